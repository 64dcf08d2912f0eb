package multiraft

import (
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
)

// appendWriteEntry encodes the operations of a batch, which repeat timestamps, owners and signatures.
func appendWriteEntry(buffer []byte, epoch uint64, operations []byte, machine StateMachine) []byte {
	if encoder, hasCodec := machine.(BatchMachine); hasCodec {
		buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, entryEncodedWrite), epoch), len(operations))
		return encoder.EncodeOperations(buffer, operations)
	}
	buffer = slices.Grow(codec.AppendUvarint(append(buffer, entryWrite), epoch), s2.MaxEncodedLen(len(operations)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], operations))]
}

func isWriteEntry(data []byte) bool {
	return len(data) > 0 && (data[0] == entryWrite || data[0] == entryEncodedWrite)
}

// cutWriteEntry returns the decoded size of the operations as byteCount.
func cutWriteEntry(entry *raftpb.Entry) (epoch uint64, byteCount int, block []byte) {
	reader := codec.NewReader(entry.GetData())
	if reader.ReadUint8() == entryEncodedWrite {
		return reader.ReadUvarint(), int(reader.ReadUvarint()), reader.ReadRest()
	}
	epoch, block = reader.ReadUvarint(), reader.ReadRest()
	byteCount, _ = s2.DecodedLen(block) // decodeOperations reports the error.
	return epoch, byteCount, block
}

func assertEntryDecoded(err error, entry *raftpb.Entry) {
	if err != nil {
		invariant.Failf("decode a committed entry of size=%d: %v", len(entry.GetData()), err)
	}
}

// decodeOperations returns the length-prefixed operations of entry.
func decodeOperations(entry *raftpb.Entry, machine StateMachine) (operations []byte) {
	var err error
	_, byteCount, block := cutWriteEntry(entry)
	if decoder, hasCodec := machine.(BatchMachine); hasCodec && entry.GetData()[0] == entryEncodedWrite {
		operations, err = decoder.DecodeOperations(make([]byte, 0, min(uint(byteCount), maxEntryBytes)), block)
	} else {
		operations, err = s2.Decode(nil, block)
	}
	assertEntryDecoded(err, entry)
	return operations
}

func openBatch(entry *raftpb.Entry, machine StateMachine) Batch {
	opener, hasBatches := machine.(BatchMachine)
	if !hasBatches {
		return &plainBatch{machine, codec.NewReader(decodeOperations(entry, machine))}
	}
	_, _, block := cutWriteEntry(entry)
	if entry.GetData()[0] != entryEncodedWrite { // An earlier release has written it.
		block = opener.EncodeOperations(nil, decodeOperations(entry, machine))
	}
	return opener.OpenBatch(block)
}

// plainBatch is the Batch of a StateMachine that is no BatchMachine.
type plainBatch struct {
	machine    StateMachine
	operations codec.Reader
}

func (b *plainBatch) ApplyAsLeader(count int, results []byte, _ *Outcomes) []byte {
	for range count {
		extended, offset := codec.BeginBytes(results)
		results = codec.EndBytes(b.machine.Apply(b.operations.ReadBytes(), extended), offset)
	}
	return results
}

func (b *plainBatch) ApplyAsFollower([]byte) (count int) {
	for result := make([]byte, 0, 64); b.operations.Len() > 0; count++ {
		result = b.machine.Apply(b.operations.ReadBytes(), result[:0])
	}
	return count
}

func (*plainBatch) Close() error { return nil }
