package multiraft

import (
	"sync"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/prefetch"
)

const (
	// prefetchCount is the number of operations whose memory is loaded together.
	prefetchCount = 32
	// prefetchBytes of the entry are loaded ahead of them.
	prefetchBytes = 2 << 10
)

// operationReader reads the operations of an entry, and shows them to prefetcher in advance.
type operationReader struct {
	remaining  codec.Reader
	prefetcher Prefetcher
	// prefetched is the unread part of group.
	prefetched [][]byte
	group      [prefetchCount][]byte
}

var operationReaders = sync.Pool{New: func() any { return new(operationReader) }}

func newOperationReader(operations []byte, machine StateMachine) *operationReader {
	reader := operationReaders.Get().(*operationReader)
	reader.remaining = codec.NewReader(operations)
	reader.prefetcher, _ = machine.(Prefetcher)
	return reader
}

func (o *operationReader) release() {
	*o = operationReader{}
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
		rest := o.remaining
		prefetch.ForRead(rest.ReadRest(), uintptr(min(o.remaining.Len(), prefetchBytes)))
		if o.prefetcher != nil {
			o.prefetcher.Prefetch(o.prefetched)
		}
	}
	operation := o.prefetched[0]
	o.prefetched = o.prefetched[1:]
	return operation
}
