package mvcc

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// maxUncommittedIndexSize bounds the index of one range to 1.5 MiB.
	maxUncommittedIndexSize = 1 << 16
	// uncommittedRetention is how far below the previous closed bound the index reaches, for a second
	// backup and for a round that is repeated.
	uncommittedRetention = uint64(time.Minute)
)

// uncommittedIndex lists the recent refusals and cancellations of a request range in memory, so
// that an incremental backup need not scan the committed rows. Results never depend on it.
type uncommittedIndex struct {
	// items holds every refusal and cancellation of the range with a timestamp above floor.
	items []uncommittedItem
	floor uint64
}

type uncommittedItem struct {
	digest    Digest
	timestamp uint64
}

// removeUpTo removes the items at or below timestamp.
func (i *uncommittedIndex) removeUpTo(timestamp uint64) {
	i.items = slices.DeleteFunc(i.items, func(item uncommittedItem) bool {
		if item.timestamp <= timestamp {
			i.floor = max(i.floor, item.timestamp)
		}
		return item.timestamp <= timestamp
	})
	if len(i.items) == 0 {
		i.items = nil
	}
}

// recordUncommitted notes that the row of key is a refusal or a cancellation with timestamp.
func (m *Machine) recordUncommitted(key []byte, timestamp uint64) {
	m.highestUncommitted = max(m.highestUncommitted, timestamp)
	isOverflowing := len(m.uncommitted.items) == maxUncommittedIndexSize
	if isOverflowing {
		m.uncommitted.removeUpTo(m.closedBound)
		isOverflowing = len(m.uncommitted.items) > maxUncommittedIndexSize/2
	}
	// A range that was never closed has no backup to serve.
	if m.closedBound == 0 || isOverflowing {
		m.uncommitted = uncommittedIndex{floor: m.highestUncommitted}
		return
	}
	m.uncommitted.items = append(m.uncommitted.items, uncommittedItem{Digest(key[1:]), timestamp})
}

// visitIndexedRows visits the rows of a ScanUncommittedRequests whose MinTimestamp is above the floor.
func (s *scanner) visitIndexedRows() {
	var keys [][]byte
	for _, item := range s.machine.uncommitted.items {
		if s.MinTimestamp <= item.timestamp && item.timestamp <= s.MaxTimestamp {
			if key := keyspace.AppendRequestKey(nil, item.digest); bytes.Compare(s.StartKey, key) <= 0 && bytes.Compare(key, s.EndKey) < 0 {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		if row, _ := s.machine.rows.Get(storage.ColumnData, key); !s.visitRow(key, row) {
			return
		}
	}
}
