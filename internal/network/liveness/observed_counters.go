package liveness

import (
	"maps"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// abandonedCounter marks a store that an operator has given up. Every copy of that store is below it.
const abandonedCounter = math.MaxUint64

// StartIncrement is what the start of a store adds to its sync counter. If the directory was copied, the
// process on the original may still run, and its own log writes must not take it to the counter of its successor.
const StartIncrement = 1 << 32

// CopyIncrement replaces StartIncrement at the first start on files that may be a copy. The original is still
// trusted, and its own starts, where no observer knows of the copy, must not take it to that counter either.
const CopyIncrement = 1 << 44

// isSuperseded reports whether counter is of an earlier incarnation than observedCounter. A delayed frame of
// the same incarnation trails by far less, and zero is what a store sends while it may be foreign.
func isSuperseded(counter, observedCounter uint64) bool {
	return counter != 0 && isLaterIncarnation(observedCounter, counter)
}

func isLaterIncarnation(counter, other uint64) bool {
	return counter > other && counter-other > StartIncrement/2
}

// ObservedCounters holds the highest sync counter seen from each other store. The store persists it.
type ObservedCounters struct {
	counters map[protocol.StoreID]uint64
	changed  []protocol.StoreID
	// abandoned lists the stores with abandonedCounter.
	abandoned []protocol.StoreID
	// unsyncedStarts lists the stores whose counter has superseded an incarnation, and is not durable yet.
	// The first writingCount of them are in the output of the last AppendChanges.
	unsyncedStarts []protocol.StoreID
	writingCount   int
}

// NewObservedCounters returns an empty table.
func NewObservedCounters() *ObservedCounters {
	return &ObservedCounters{counters: make(map[protocol.StoreID]uint64)}
}

func (w *ObservedCounters) raiseCounter(store protocol.StoreID, counter uint64) {
	previous := w.mergeCounter(store, counter)
	if counter <= previous {
		return
	}
	if !slices.Contains(w.changed, store) {
		w.changed = append(w.changed, store)
	}
	if isLaterIncarnation(counter, previous) {
		w.unsyncedStarts = append(w.unsyncedStarts, store)
	}
}

func (w *ObservedCounters) mergeCounter(store protocol.StoreID, counter uint64) (previous uint64) {
	if previous = w.counters[store]; counter <= previous {
		return previous
	}
	if w.counters[store] = counter; counter == abandonedCounter {
		w.abandoned = append(w.abandoned, store)
	}
	return previous
}

// HasUnsyncedStart reports whether a crash would forget the latest start or the exclusion of store.
func (w *ObservedCounters) HasUnsyncedStart(store protocol.StoreID) bool {
	return slices.Contains(w.unsyncedStarts, store)
}

// HasUnwrittenStarts reports whether AppendChanges has such a counter to write.
func (w *ObservedCounters) HasUnwrittenStarts() bool { return len(w.unsyncedStarts) > w.writingCount }

// MarkSynced records that the output of the last AppendChanges is durable.
func (w *ObservedCounters) MarkSynced() {
	w.unsyncedStarts, w.writingCount = slices.Delete(w.unsyncedStarts, 0, w.writingCount), 0
}

// HasChanges reports whether AppendChanges has counters to write.
func (w *ObservedCounters) HasChanges() bool { return len(w.changed) > 0 }

// MarkAllChanged makes the next AppendChanges write every counter.
func (w *ObservedCounters) MarkAllChanged() { w.changed = slices.Sorted(maps.Keys(w.counters)) }

// AppendChanges appends the counters that have risen since the last call.
func (w *ObservedCounters) AppendChanges(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(w.changed))
	for _, store := range w.changed {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, store), w.counters[store])
	}
	w.changed, w.writingCount = w.changed[:0], len(w.unsyncedStarts)
	return buffer
}

// ReadChanges replays the output of AppendChanges.
func (w *ObservedCounters) ReadChanges(reader *codec.Reader) {
	for range reader.ReadCount() {
		w.mergeCounter(protocol.StoreID(reader.ReadUint64()), reader.ReadUvarint())
	}
}
