package keyindex

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
)

// maxHistoryLength is the number of periods by which a partition may lag and still be extended.
const maxHistoryLength = 64

// History is an immutable list of the IDs of the latest periods that a range has frozen. It is replicated.
//
// A range that loses log entries freezes the same period numbers again, with other rows and higher IDs. A run
// therefore has the ID of its last period. If that is in a replica's History, so is the log that the run came from.
type History struct {
	// periodCount includes the periods whose IDs have been dropped.
	periodCount uint64
	// ids is ascending.
	ids []uint64
}

// AddPeriod returns h with a further period, whose ID is timestamp unless that would not be the highest.
func (h History) AddPeriod(timestamp uint64) History {
	kept := h.ids[max(0, len(h.ids)+1-maxHistoryLength):]
	return History{h.periodCount + 1, append(slices.Clip(kept), max(timestamp, h.GetNewestID()+1))}
}

// GetID returns the ID of the last of the first periodCount periods, or 0 if h lacks it.
func (h History) GetID(periodCount uint64) uint64 {
	if periodCount > h.periodCount || h.periodCount-periodCount >= uint64(len(h.ids)) {
		return 0
	}
	return h.ids[len(h.ids)-1-int(h.periodCount-periodCount)]
}

// GetNewestID returns 0 if no period has been frozen.
func (h History) GetNewestID() uint64 { return h.GetID(h.periodCount) }

func (h History) containsID(periodID uint64) bool {
	_, found := slices.BinarySearch(h.ids, periodID)
	return found
}

// excludesID reports whether neither h nor any later History of its range contains periodID.
func (h History) excludesID(periodID uint64) bool {
	return periodID < h.GetNewestID() && !h.containsID(periodID)
}

// AppendTo encodes h.
func (h History) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, h.periodCount), len(h.ids))
	previous := uint64(0)
	for _, id := range h.ids {
		buffer, previous = codec.AppendUvarint(buffer, id-previous), id
	}
	return buffer
}

// ReadHistory is the inverse of AppendTo.
func ReadHistory(reader *codec.Reader) History {
	h, id := History{periodCount: reader.ReadUvarint()}, uint64(0)
	for range reader.ReadCount() {
		id += reader.ReadUvarint()
		h.ids = append(h.ids, id)
	}
	return h
}
