package recovery

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// incompleteRange is a range that the step writes to.
type incompleteRange struct {
	*protocol.Descriptor
	// steps waits for flushSteps.
	steps []byte
	// deferredRequests waits for addDeferredSteps.
	deferredRequests []*mvcc.UncommittedRequest
	// gaps lists, for a cold range, the spans that lack a period.
	gaps []coverageGap
	// lacksFirstPeriod is set if a gap has no period at all, not even that of a restore.
	lacksFirstPeriod bool
	// lacksHistory is set if a gap is in a range without the history of a restore, from which its entries continue.
	lacksHistory bool
	// coveredWatermark is the lowest mvcc.Survey.CoveredWatermark of a cold range.
	coveredWatermark uint64
	// purgedBound is that of an account range.
	purgedBound uint64
}

func (r *incompleteRange) isInTable(table keyspace.Table) bool {
	return keyspace.GetTable(r.StartKey) == table && !keyspace.IsArchiveKey(r.StartKey)
}

// isUnfinished includes the replay of an earlier release, which has stored an estimate, and was neither checked nor accepted.
func isUnfinished(target *incompleteRange) bool {
	return target.Recovery.Stage != protocol.StageReplayed || target.Recovery.Timestamp != target.Recovery.GetWatermark()
}

// coverageGap is a span of archive keys that lacks periodID, although its hot range has archived that.
type coverageGap struct {
	startKey, endKey []byte
	periodID         uint64
	// purgedBound is that of the hot range if the span lacks a period which that has purged, and otherwise 0.
	purgedBound uint64
}

// rangeSet has the incomplete ranges, in key order.
type rangeSet []*incompleteRange

func (s rangeSet) sortByKey() {
	slices.SortFunc(s, func(first, second *incompleteRange) int { return bytes.Compare(first.StartKey, second.StartKey) })
}

// findRange returns the range that contains key, or nil.
func (s rangeSet) findRange(key []byte) *incompleteRange {
	index, _ := slices.BinarySearchFunc(s, key, func(r *incompleteRange, key []byte) int { return cmp.Or(bytes.Compare(r.EndKey, key), -1) })
	if index < len(s) && s[index].ContainsKey(key) {
		return s[index]
	}
	return nil
}

func (s rangeSet) listRanges(table keyspace.Table) []*incompleteRange {
	return slices.DeleteFunc(slices.Clone(s), func(r *incompleteRange) bool { return !r.isInTable(table) })
}

// coversTable reports whether every range of table is incomplete.
func (s rangeSet) coversTable(table keyspace.Table) bool {
	key := table.GetStartKey()
	for target := s.findRange(key); target != nil && target.isInTable(table); target = s.findRange(key) {
		key = target.EndKey
	}
	return keyspace.GetTable(key) != table
}

// findTail returns the last range of a tail if that is incomplete, or nil.
func (s rangeSet) findTail(tailIndex int) *incompleteRange {
	return s.findRange(keyspace.AppendEvidenceKey(nil, byte(tailIndex), math.MaxUint64))
}

func (s rangeSet) hasGaps() bool {
	return slices.ContainsFunc(s, func(cold *incompleteRange) bool { return len(cold.gaps) > 0 })
}

// findLowestCoveredWatermark considers only the cold ranges with gaps.
func (s rangeSet) findLowestCoveredWatermark() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, cold := range s {
		if len(cold.gaps) > 0 {
			lowest = min(lowest, cold.coveredWatermark)
		}
	}
	return lowest
}

// mayLackRows reports whether the range of a hot key, or its cold range, may lack rows of that key.
func (s rangeSet) mayLackRows(key []byte) bool {
	cold := s.findRange(keyspace.AppendArchiveKey(nil, key))
	return s.findRange(key) != nil || cold != nil && len(cold.gaps) > 0
}

func (s rangeSet) convertRanges() (converted []*kaldenv1.RecoveredRange) {
	for _, target := range s {
		converted = append(converted, convertRange(target.Descriptor, ""))
	}
	return converted
}

// listDecidingRanges returns those that store outcomes.
func (s rangeSet) listDecidingRanges() []*incompleteRange {
	return slices.Concat(s.listRanges(keyspace.TableEvidence), s.listRanges(keyspace.TableRequest))
}

func convertRange(descriptor *protocol.Descriptor, survivor string) *kaldenv1.RecoveredRange {
	table := keyspace.GetTable(descriptor.StartKey).String()
	if keyspace.IsArchiveKey(descriptor.StartKey) {
		table = "archive"
	}
	return &kaldenv1.RecoveredRange{RangeId: uint64(descriptor.ID), Table: table, Survivor: survivor, StartKey: descriptor.StartKey}
}

func findLowestTimestamp(ranges []*incompleteRange) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, r := range ranges {
		lowest = min(lowest, r.Recovery.GetWatermark())
	}
	return lowest
}

func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

func getLowerKey(keys ...[]byte) []byte  { return slices.MinFunc(keys, bytes.Compare) }
func getHigherKey(keys ...[]byte) []byte { return slices.MaxFunc(keys, bytes.Compare) }
