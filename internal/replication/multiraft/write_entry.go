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

// appendWriteEntry encodes an entryWrite. The operations of a batch repeat timestamps, owners and
// signatures, so compression halves the log and the replication traffic.
func appendWriteEntry(buffer []byte, epoch uint64, operations []byte) []byte {
	buffer = slices.Grow(codec.AppendUvarint(append(buffer, entryWrite), epoch), s2.MaxEncodedLen(len(operations)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], operations))]
}

func cutWriteEntry(entry *raftpb.Entry) (epoch uint64, block []byte) {
	reader := codec.NewReader(entry.GetData()[1:])
	return reader.ReadUvarint(), reader.ReadRest()
}

// measureOperations returns the uncompressed size of the operations of an entryWrite.
func measureOperations(entry *raftpb.Entry) int {
	_, block := cutWriteEntry(entry)
	byteCount, _ := s2.DecodedLen(block) // newOperationReader reports the error.
	return byteCount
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

func newOperationReader(block []byte, machine StateMachine) *operationReader {
	reader := operationReaders.Get().(*operationReader)
	var err error
	if reader.decoded, err = s2.Decode(reader.decoded[:cap(reader.decoded)], block); err != nil {
		invariant.Failf("decompress a committed entry of size=%d: %v", len(block), err)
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
