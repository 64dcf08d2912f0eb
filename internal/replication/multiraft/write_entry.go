package multiraft

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
)

// prefetchCount is the number of operations whose memory is loaded together.
const prefetchCount = 32

// appendWriteEntry encodes the operations of a batch, which repeat timestamps, owners and signatures.
func appendWriteEntry(buffer []byte, epoch uint64, operations []byte, machine StateMachine) []byte {
	if encoder, hasCodec := machine.(OperationCodec); hasCodec {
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
	byteCount, _ = s2.DecodedLen(block) // newOperationReader reports the error.
	return epoch, byteCount, block
}

// operationReader reads the operations of an entry, and shows them to prefetcher in advance.
type operationReader struct {
	decoded    []byte
	remaining  codec.Reader
	prefetcher Prefetcher
	// prefetched is the unread part of group.
	prefetched [][]byte
	group      [prefetchCount][]byte
}

var operationReaders = sync.Pool{New: func() any { return new(operationReader) }}

func newOperationReader(entry *raftpb.Entry, machine StateMachine) *operationReader {
	reader := operationReaders.Get().(*operationReader)
	var err error
	_, _, block := cutWriteEntry(entry)
	if decoder, hasCodec := machine.(OperationCodec); hasCodec && entry.GetData()[0] == entryEncodedWrite {
		reader.decoded, err = decoder.DecodeOperations(reader.decoded[:0], block)
	} else {
		reader.decoded, err = s2.Decode(reader.decoded[:cap(reader.decoded)], block)
	}
	if err != nil {
		invariant.Failf("decode a committed entry of size=%d: %v", len(block), err)
	}
	reader.remaining = codec.NewReader(reader.decoded)
	reader.prefetcher, _ = machine.(Prefetcher)
	return reader
}

func (o *operationReader) releaseReader() {
	*o = operationReader{decoded: o.decoded}
	operationReaders.Put(o)
}

func (o *operationReader) hasOperation() bool { return len(o.prefetched) > 0 || o.remaining.Len() > 0 }

// readOperation requires hasOperation.
func (o *operationReader) readOperation() []byte {
	if len(o.prefetched) == 0 {
		o.prefetched = o.group[:0]
		for len(o.prefetched) < prefetchCount && o.remaining.Len() > 0 {
			o.prefetched = append(o.prefetched, o.remaining.ReadBytes())
		}
		if o.prefetcher != nil {
			o.prefetcher.Prefetch(o.prefetched)
		}
	}
	operation := o.prefetched[0]
	o.prefetched = o.prefetched[1:]
	return operation
}
