package search

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// After maxSequentialRangeCount ranges that were read one at a time, listRanges reads up to rangePageSize concurrently.
	maxSequentialRangeCount = 4
	rangePageSize           = 256
	// directoryTimeout, before scaling, leaves most of a step for the ranges, which the directory only helps to find.
	directoryTimeout = time.Second
)

// listRanges returns the states of all index ranges in key order. Each range names its successor, so a stale directory only costs time.
func (s *store) listRanges() (ranges []mvcc.IndexRange, _ error) {
	states, sequentialCount, canAskDirectory := map[string]mvcc.IndexRange{}, 0, true
	for startName := []byte(nil); len(ranges) == 0 || len(startName) > 0; startName = ranges[len(ranges)-1].EndName {
		if _, isRead := states[string(startName)]; !isRead {
			startNames := [][]byte{startName}
			if sequentialCount++; sequentialCount > maxSequentialRangeCount && canAskDirectory {
				laterNames, err := s.listLaterStartNames(startName)
				startNames, canAskDirectory = append(startNames, laterNames...), err == nil
			}
			if err := s.readRanges(startNames, states); err != nil {
				return nil, err
			}
		}
		ranges = append(ranges, states[string(startName)])
	}
	return ranges, nil
}

// listLaterStartNames returns those of the next index ranges after startName, by the directory.
func (s *store) listLaterStartNames(startName []byte) (startNames [][]byte, _ error) {
	routes, err := s.newPlacementClient().WithTimeout(directoryTimeout).ListRoutes(keyspace.AppendIndexKey(nil, startName), rangePageSize)
	for _, route := range routes {
		if name := keyspace.GetIndexName(route.Descriptor.StartKey); bytes.Compare(name, startName) > 0 {
			startNames = append(startNames, name)
		}
	}
	return startNames, err
}

// readRanges concurrently sets states[name] to the state of the range that has name, for each of startNames.
func (s *store) readRanges(startNames [][]byte, states map[string]mvcc.IndexRange) error {
	_, err := eventloop.Await(s.task, func(done func(struct{}, error)) {
		var firstErr error
		pendingCount := len(startNames)
		for _, name := range startNames {
			s.transactions.ScanIndex(txn.IndexScan{StartName: name, EndName: slices.Concat(name, []byte{0})}, s.deadline, func(page txn.IndexPage, err error) {
				if states[string(name)] = page.Range; firstErr == nil {
					firstErr = err
				}
				if pendingCount--; pendingCount == 0 {
					done(struct{}{}, firstErr)
				}
			})
		}
	})
	return err
}
