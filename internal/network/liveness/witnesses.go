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

// isSuperseded reports whether counter is of an earlier incarnation than witnessedCounter. A delayed frame of
// the same incarnation trails by far less, and zero is what a store sends while it may be foreign.
func isSuperseded(counter, witnessedCounter uint64) bool {
	return counter != 0 && witnessedCounter > counter && witnessedCounter-counter > StartIncrement/2
}

// Witnesses holds the highest sync counter seen from each other store. The store persists it.
type Witnesses struct {
	counters map[protocol.StoreID]uint64
	changed  []protocol.StoreID
	// abandoned lists the stores with abandonedCounter.
	abandoned []protocol.StoreID
}

// NewWitnesses returns an empty table.
func NewWitnesses() *Witnesses { return &Witnesses{counters: make(map[protocol.StoreID]uint64)} }

func (w *Witnesses) raiseCounter(store protocol.StoreID, counter uint64) {
	if w.mergeCounter(store, counter) && !slices.Contains(w.changed, store) {
		w.changed = append(w.changed, store)
	}
}

func (w *Witnesses) mergeCounter(store protocol.StoreID, counter uint64) (hasRisen bool) {
	if counter <= w.counters[store] {
		return false
	}
	if w.counters[store] = counter; counter == abandonedCounter {
		w.abandoned = append(w.abandoned, store)
	}
	return true
}

// HasChanges reports whether AppendChanges has counters to write.
func (w *Witnesses) HasChanges() bool { return len(w.changed) > 0 }

// MarkAllChanged makes the next AppendChanges write every counter.
func (w *Witnesses) MarkAllChanged() { w.changed = slices.Sorted(maps.Keys(w.counters)) }

// AppendChanges appends the counters that have risen since the last call.
func (w *Witnesses) AppendChanges(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(w.changed))
	for _, store := range w.changed {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, store), w.counters[store])
	}
	w.changed = w.changed[:0]
	return buffer
}

// ReadChanges replays the output of AppendChanges.
func (w *Witnesses) ReadChanges(reader *codec.Reader) {
	for range reader.ReadCount() {
		w.mergeCounter(protocol.StoreID(reader.ReadUint64()), reader.ReadUvarint())
	}
}
