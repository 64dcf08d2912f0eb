package multiraft

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/prefetch"
)

// Data of less than maxCopiedBytes is copied into a chunk, which has twice the capacity of the one
// before, up to maxChunkBytes. Larger data is a chunk of its own, after which the capacity starts again at zero.
const (
	maxCopiedBytes = 1 << 10
	maxChunkBytes  = 8 << 10
)

// entryList holds consecutive log entries without a pointer per entry. A store retains up to a million
// small ones, and marking them made each garbage collection long enough to show in the latency.
type entryList struct {
	items []entryItem
	// chunks[0] has the number firstChunk. The bytes of a chunk are never overwritten.
	chunks     [][]byte
	firstChunk uint32
}

type entryItem struct {
	term                  uint64
	chunk, offset, length uint32
	entryType             raftpb.EntryType
}

func (l *entryList) appendEntry(entry *raftpb.Entry) {
	data := entry.GetData()
	var last []byte
	if len(l.items) > 0 && l.items[len(l.items)-1].length < maxCopiedBytes {
		last = l.chunks[len(l.chunks)-1]
	}
	switch {
	case len(data) >= maxCopiedBytes:
		l.chunks = append(l.chunks, slices.Clip(data))
	case last == nil || len(data) > cap(last)-len(last):
		l.chunks = append(l.chunks, append(make([]byte, 0, max(len(data), min(2*cap(last), maxChunkBytes))), data...))
	default:
		l.chunks[len(l.chunks)-1] = append(last, data...)
	}
	chunkIndex := len(l.chunks) - 1
	l.items = append(l.items, entryItem{
		term: entry.GetTerm(), entryType: entry.GetType(),
		chunk: l.firstChunk + uint32(chunkIndex), offset: uint32(len(l.chunks[chunkIndex]) - len(data)), length: uint32(len(data)),
	})
}

// detachEntries copies the data that appendEntry would keep. A received entry would otherwise keep its whole frame
// in memory, with the entries of other ranges that have been dropped or compacted.
func detachEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if len(entry.GetData()) >= maxCopiedBytes {
			entry.Data = bytes.Clone(entry.GetData())
		}
	}
}

func (l *entryList) prefetchTail() {
	if len(l.items) > 0 {
		prefetch.ForWrite(&l.items[len(l.items)-1])
		prefetch.ForWrite(&l.chunks[len(l.chunks)-1])
	}
}

// getEntry returns items[itemIndex] as the entry at logIndex.
func (l *entryList) getEntry(itemIndex, logIndex uint64) *raftpb.Entry {
	item := l.items[itemIndex]
	data := l.chunks[item.chunk-l.firstChunk][item.offset:]
	return newEntry(item.entryType, position{Index: logIndex, Term: item.term}, slices.Clip(data[:item.length]))
}

// dropFirst removes count entries from the start, in time proportional to count.
func (l *entryList) dropFirst(count uint64) {
	if count == uint64(len(l.items)) {
		*l = entryList{}
		return
	}
	if l.items = l.items[count:]; count >= uint64(len(l.items)) {
		l.items = slices.Clone(l.items)
	}
	chunkCount := l.items[0].chunk - l.firstChunk
	clear(l.chunks[:chunkCount])
	l.chunks, l.firstChunk = l.chunks[chunkCount:], l.items[0].chunk
}

// newEntry makes one allocation for the entry and its pointer fields.
func newEntry(entryType raftpb.EntryType, at position, data []byte) *raftpb.Entry {
	e := &struct {
		raftpb.Entry
		entryType raftpb.EntryType
		at        position
	}{entryType: entryType, at: at}
	e.Type, e.Term, e.Index, e.Data = &e.entryType, &e.at.Term, &e.at.Index, data
	return &e.Entry
}
