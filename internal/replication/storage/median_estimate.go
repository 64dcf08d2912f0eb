package storage

import (
	"bytes"
	"slices"
	"sort"
)

// minEstimateKeyCount sstables must start within a span for their first keys to divide it about evenly.
const minEstimateKeyCount = 16

// EstimateMedianKey returns the first key of an sstable that about halves the flushed bytes of [startKey, endKey),
// or nil if the span has too few sstables. Unlike Snapshot.FindMedianKey it reads no rows. It blocks.
func (e *Engine) EstimateMedianKey(startKey, endKey []byte) []byte {
	var keys [][]byte
	for _, table := range e.ListTables() {
		_, key, isRowKey := cutRunKey(table.bounds.start)
		if first := table.bounds.start; len(first) > 0 && slices.Contains(dataColumns[:], Column(first[0])) {
			key, isRowKey = first[1:], true
		}
		if isRowKey && bytes.Compare(startKey, key) < 0 && bytes.Compare(key, endKey) < 0 {
			keys = append(keys, key)
		}
	}
	if len(keys) < minEstimateKeyCount {
		return nil
	}
	slices.SortFunc(keys, bytes.Compare)
	totalBytes := e.EstimateBytes(startKey, endKey)
	median := keys[sort.Search(len(keys)-1, func(index int) bool { return 2*e.EstimateBytes(startKey, keys[index]) >= totalBytes })]
	// The sstables of level 0, or of small runs, can all start near startKey.
	if leftBytes := e.EstimateBytes(startKey, median); leftBytes < totalBytes/3 || leftBytes > totalBytes*2/3 {
		return nil
	}
	return bytes.Clone(median)
}
