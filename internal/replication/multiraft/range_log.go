package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/raftlog"
)

const (
	// entryOverheadBytes is added to the size of an entry for the fixed cost of replicating, applying or replaying it.
	entryOverheadBytes = 200
	// itemMemoryBytes is the memory of a retained entry apart from its data, with spare capacity.
	itemMemoryBytes = 40
)

type position = raftlog.Position

// initialPosition is the applied position of a range created at bootstrap or by a split.
var initialPosition = position{Index: 1, Term: 1}

// rangeLog is the Raft state of one replica: its hard state and retained entries, all in memory.
//
// It can outlive its replica. After a crash, the log of a range whose split was not yet flushed
// waits until the split is applied again or a snapshot arrives, so its votes are never forgotten.
type rangeLog struct {
	rangeID   protocol.RangeID
	replicaID protocol.ReplicaID

	term, vote, commit uint64
	// base is the position before the first entry. Its term is unknown, and zero, until reconcileWithRows.
	base       position
	entries    entryList
	entryBytes int
	// durableFloor is zero, or the floor (see floor.go). Every record repeats it.
	durableFloor position

	// termGaps are those of the applied entries (see term_gaps.go).
	termGaps termGaps
	// pendingSkipCount is the number of terms to skip. forgottenTermLimit is the highest term before the last skip.
	pendingSkipCount, forgottenTermLimit uint64
	// needsReset makes the next record discard the entries of earlier records.
	needsReset bool
	// lastBatch is the sequence number of the log batch that holds the latest record.
	lastBatch uint64
	// recordedCommit is the commit index in that record.
	recordedCommit uint64
	// flushedIndex is the applied index that storage holds durably.
	flushedIndex uint64
	// markIndex was the last index when logWriter.markSegment was set. Later entries are not in
	// earlier segments.
	markIndex uint64
}

func (l *rangeLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries.items)) }

func (l *rangeLog) getLastPosition() position {
	if len(l.entries.items) == 0 {
		return l.base
	}
	return position{Index: l.getLastIndex(), Term: l.getTerm(l.getLastIndex())}
}

// getDurableIndex returns the index up to which a restart needs no entries.
func (l *rangeLog) getDurableIndex() uint64 { return max(l.flushedIndex, l.base.Index) }

// getTerm takes the index of a retained entry.
func (l *rangeLog) getTerm(index uint64) uint64 { return l.entries.items[index-l.base.Index-1].term }

// getEntries returns the entries from low up to but excluding high: one, and more up to maxBytes.
func (l *rangeLog) getEntries(low, high, maxBytes uint64) []*raftpb.Entry {
	entries, byteCount := make([]*raftpb.Entry, 0, min(high-low, 64)), uint64(0)
	for index := low; index < high; index++ {
		if byteCount += uint64(l.entries.items[index-l.base.Index-1].length); byteCount > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, l.entries.getEntry(index-l.base.Index-1, index))
	}
	return entries
}

// getMemoryBytes returns the memory of the retained entries.
func (l *rangeLog) getMemoryBytes() int {
	return l.entryBytes - len(l.entries.items)*(entryOverheadBytes-itemMemoryBytes)
}

// measureMemory returns the memory of the retained entries after previousIndex, up to lastIndex.
func (l *rangeLog) measureMemory(previousIndex, lastIndex uint64) int {
	items := l.entries.items[previousIndex-l.base.Index : lastIndex-l.base.Index]
	return measureItems(items) - len(items)*(entryOverheadBytes-itemMemoryBytes)
}

// findBaseIndex returns the lowest index after which the entries take at most maxBytes of memory.
func (l *rangeLog) findBaseIndex(maxBytes int) uint64 {
	count := 0
	for byteCount := l.getMemoryBytes(); byteCount > maxBytes; count++ {
		byteCount -= int(l.entries.items[count].length) + itemMemoryBytes
	}
	return l.base.Index + uint64(count)
}

// measureAfter is measureEntries for the retained entries that follow index.
func (l *rangeLog) measureAfter(index uint64) int {
	return measureItems(l.entries.items[index-l.base.Index:])
}

// estimateBytesAfter is measureAfter in constant time, for any index.
func (l *rangeLog) estimateBytesAfter(index uint64) int {
	return int(l.getLastIndex()-min(index, l.getLastIndex())) * (l.entryBytes / max(1, len(l.entries.items)))
}

func measureItems(items []entryItem) (byteCount int) {
	for _, item := range items {
		byteCount += int(item.length) + entryOverheadBytes
	}
	return byteCount
}

func measureEntries(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData()) + entryOverheadBytes
	}
	return byteCount
}

// appendEntries replaces the entries from the index of entries[0] on.
func (l *rangeLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	l.truncateAfter(entries[0].GetIndex() - 1)
	for _, entry := range entries {
		l.entries.appendEntry(entry)
	}
	l.entryBytes += measureEntries(entries)
	l.clearReachedFloor()
}

// truncateAfter takes the base index or that of a retained entry.
func (l *rangeLog) truncateAfter(index uint64) {
	l.entryBytes -= l.measureAfter(index)
	l.entries.items = l.entries.items[:index-l.base.Index]
}

func (l *rangeLog) resetTo(base position) { l.base, l.entries, l.entryBytes = base, entryList{}, 0 }

// compactTo drops the entries up to index.
func (l *rangeLog) compactTo(index uint64) {
	if index <= l.base.Index {
		return
	}
	l.entryBytes -= measureItems(l.entries.items[:index-l.base.Index])
	base := position{Index: index, Term: l.getTerm(index)}
	l.entries.dropFirst(index - l.base.Index)
	l.base = base
}

// reconcileWithRows makes the log consistent with rows that hold the committed state at applied. A log
// that does not contain that position is behind it or conflicts with it, and is discarded.
func (l *rangeLog) reconcileWithRows(applied position) error {
	switch {
	case l.base.Index > applied.Index:
		return fmt.Errorf("range %d: log starts after index %d, but rows end at index %d", l.rangeID, l.base.Index, applied.Index)
	case l.base.Index == applied.Index && (len(l.entries.items) == 0 || l.getTerm(applied.Index+1) >= applied.Term):
		l.base = applied
	case l.base.Index == applied.Index || l.getLastIndex() < applied.Index || l.getTerm(applied.Index) != applied.Term:
		l.resetTo(applied)
		l.needsReset = true
	case l.base.Term == 0:
		l.compactTo(l.base.Index + 1)
	}
	l.commit = min(max(l.commit, applied.Index), l.getLastIndex())
	if l.term < applied.Term {
		l.term, l.vote = applied.Term, raft.None
	}
	l.clearReachedFloor()
	return nil
}

// getRangeLog returns the log of a replica, replacing that of an earlier replica of its range.
func getRangeLog(logs map[protocol.RangeID]*rangeLog, rangeID protocol.RangeID, replicaID protocol.ReplicaID) *rangeLog {
	log := logs[rangeID]
	if log == nil || log.replicaID != replicaID {
		log = &rangeLog{rangeID: rangeID, replicaID: replicaID}
		logs[rangeID] = log
	}
	return log
}

// findTerm returns the term of the entry at index, or zero if the log does not have it.
func (l *rangeLog) findTerm(index uint64) uint64 {
	switch {
	case index < l.base.Index || index > l.getLastIndex():
		return 0
	case index == l.base.Index:
		return l.base.Term
	default:
		return l.getTerm(index)
	}
}

func (l *rangeLog) getCommittedPosition() position {
	return position{Index: l.commit, Term: l.findTerm(l.commit)}
}

// lacksPosition reports whether the log certainly does not have p, whose term may be unknown.
func (l *rangeLog) lacksPosition(p position) bool {
	term := l.findTerm(p.Index)
	return p.Index > l.getLastIndex() || term != 0 && p.Term != 0 && term != p.Term
}
