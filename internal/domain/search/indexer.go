package search

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	pollInterval    = 100 * time.Millisecond
	standbyInterval = 500 * time.Millisecond
	// A standby takes over once the head has not changed for takeoverDelay, before scaling.
	takeoverDelay = 1500 * time.Millisecond
	stepTimeout   = 10 * time.Second
	// A batch takes no further excerpt after maxBatchDuration or maxBatchChangeCount, so that the head advances well within takeoverDelay.
	maxBatchDuration    = 250 * time.Millisecond
	maxBatchChangeCount = 16384
	// maxWriteBytes bounds the names and values of one write, except for those of its last record.
	maxWriteBytes = 512 << 10
)

type indexer struct {
	*Service
	indexerID uint64
	// observedTime is the loop time at which the head with observedVersion was first read.
	observedVersion uint64
	observedTime    time.Duration
	// ranges has the states that the last step has left, or is nil. A write detects a wrong one.
	ranges []mvcc.IndexRange
	// stream has read ahead for the build with streamGeneration.
	stream           *sealer.Stream
	streamGeneration uint64
	report           lagReport
}

// StartIndexing makes the gateway extend the index whenever no other does.
func (s *Service) StartIndexing() {
	i := &indexer{Service: s, indexerID: s.options.Loop.GetRandom().Uint64(), stream: s.options.Sealer.NewStream()}
	eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
		for hasFailed := false; ; {
			delay, err := i.runStep(s.newStore(task, s.options.Loop.Now()+s.options.Timing.Apply(stepTimeout)))
			if err != nil && !hasFailed && !errors.Is(err, txn.ErrJournalConflict) {
				s.options.Logger.Warn("indexing failed, and is repeated", "record_count", s.lastHead.RecordCount, "error", err)
			}
			if hasFailed = err != nil; hasFailed {
				delay, i.ranges = standbyInterval, nil
			}
			task.Sleep(delay)
		}
	})
}

// runStep returns the delay before the next step.
func (i *indexer) runStep(rows *store) (time.Duration, error) {
	// A gateway that is not ready reads the head too, because it reports the lag.
	head, err := rows.readHead()
	if !i.options.Sealer.IsReady() {
		return pollInterval, nil
	}
	// A range recovery that changes the log begins a new generation.
	if head.Generation != i.streamGeneration {
		i.streamGeneration = head.Generation
		i.stream.Discard()
	}
	now := i.options.Loop.Now()
	if head.version != i.observedVersion {
		i.observedVersion, i.observedTime = head.version, now
	}
	if err != nil || head.IndexerID != 0 && head.IndexerID != i.indexerID && now-i.observedTime < i.options.Timing.Apply(takeoverDelay) {
		i.stream.Discard()
		i.report = lagReport{}
		return standbyInterval, err
	}
	if head.Generation == 0 {
		if err := rows.createFirstRange(); err != nil {
			return 0, err
		}
		return 0, rows.beginGeneration(head)
	}
	if err := i.options.History.CheckHistory(rows.task, rows.deadline); err != nil {
		return 0, err
	}
	release, err := i.options.Sealer.WaitForRelease(rows.task, 0, rows.deadline)
	if err == nil && release.Timestamp <= head.Timestamp && head.Imports.RecordCount < head.RecordCount && head.RecordCount <= release.TreeSize {
		head.IndexerID = i.indexerID
		return 0, rows.extendImports(head, release)
	}
	if err != nil || release.Timestamp <= head.Timestamp {
		return pollInterval, err
	}
	if head.IndexerID != i.indexerID || i.ranges == nil {
		if i.ranges, err = nil, rows.createFirstRange(); err != nil {
			return 0, err
		}
	}
	// Without new records, no write would find a range that has lost some.
	if i.ranges == nil || release.TreeSize == head.RecordCount {
		if i.ranges, err = rows.listRanges(); err != nil {
			return 0, err
		}
	}
	if slices.ContainsFunc(i.ranges, func(state mvcc.IndexRange) bool { return state.Generation > head.Generation }) {
		return 0, rows.beginGeneration(head)
	}
	head.IndexerID = i.indexerID
	return 0, i.extendIndex(rows, head, release)
}

func (s *store) newPlacementClient() placement.Client {
	return placement.Client{Loop: s.options.Loop, Task: s.task, Sender: s.options.Sender, Timing: s.options.Timing, Deadline: s.deadline}
}

// createFirstRange separates the index from the journals and the archive, unless it is separate already.
func (s *store) createFirstRange() error {
	client := s.newPlacementClient()
	// The end of the index shows whether the archive is separate. The first range of the archive may have no leader.
	last, err := client.DescribeRange(keyspace.AppendIndexKey(nil, []byte{0xff}))
	if err != nil {
		return fmt.Errorf("create the first index range: %w", err)
	}
	splitKeys := [][]byte{keyspace.GetArchiveStartKey(), keyspace.AppendIndexKey(nil, nil)}
	if !last.Descriptor.ContainsKey(splitKeys[0]) {
		splitKeys = splitKeys[1:]
	}
	for _, key := range splitKeys {
		if _, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key}); err != nil {
			return fmt.Errorf("create the first index range: %w", err)
		}
	}
	return nil
}

// countRecords returns the number of records that a range has of the generation of h.
func (h *Head) countRecords(state *mvcc.IndexRange) uint64 {
	if state.Generation != h.Generation {
		return 0
	}
	return state.RecordCount
}

// extendIndex derives one batch from the lowest position on, and stores the head. It updates i.ranges.
func (i *indexer) extendIndex(s *store, head Head, release sealer.Release) (err error) {
	ranges := i.ranges
	batch := derivation{storedTotals: storedTotals{head.RecordCount, head.Totals.Clone()}, imports: head.Imports.cloneSpans()}
	for index := range ranges {
		batch.RecordCount = min(batch.RecordCount, head.countRecords(&ranges[index]))
	}
	if batch.RecordCount < head.RecordCount {
		if batch.Totals, err = s.computeTotalsOfPrefix(head, batch.RecordCount); err != nil {
			return err
		}
	}
	// A build yields to transfers until it has the records that existed at its start. From then on, it has to keep up with them.
	pacing := sealer.Pacing(head.Timestamp < head.Generation)
	if batch.RecordCount < release.TreeSize {
		if err := i.deriveBatch(s.task, &batch, release, pacing); err != nil {
			return err
		}
		startTime := i.options.Loop.Now()
		if err := s.writeBatch(&head, ranges, &batch); err != nil {
			return err
		}
		i.report.writeDuration += i.options.Loop.Now() - startTime
	}
	i.report.logIfBehind(s.options, &batch, release, pacing)
	if batch.RecordCount > head.RecordCount {
		head.RecordCount, head.Timestamp, head.Totals, head.Imports = batch.RecordCount, batch.lastTimestamp, batch.Totals, batch.imports
	}
	if batch.RecordCount == release.TreeSize {
		head.Timestamp = release.Timestamp
	}
	return s.writeHead(head)
}

// deriveBatch adds at least one excerpt of release to batch.
func (i *indexer) deriveBatch(task *eventloop.Task, batch *derivation, release sealer.Release, pacing sealer.Pacing) error {
	loop := i.options.Loop
	for endTime := loop.Now() + maxBatchDuration; batch.RecordCount < release.TreeSize && len(batch.changes) < maxBatchChangeCount && loop.Now() < endTime; {
		startTime := loop.Now()
		excerpt, err := i.stream.ReadExcerpt(task, pacing, release, batch.RecordCount, i.options.Timing.Apply(stepTimeout))
		if err != nil {
			return err
		}
		readTime := loop.Now()
		if task.RunBlocking(func() { err = excerpt.VisitRecords(batch.addRecord) }); err != nil {
			return err
		}
		i.report.readDuration += readTime - startTime
		i.report.deriveDuration += loop.Now() - readTime
	}
	return nil
}

// writeBatch brings all ranges to the end of batch.
func (s *store) writeBatch(head *Head, ranges []mvcc.IndexRange, batch *derivation) (err error) {
	for changes, recordCount := batch.changes, uint64(0); err == nil && recordCount < batch.RecordCount; {
		count := countChangesOfWrite(changes)
		if recordCount = batch.RecordCount; count < len(changes) {
			recordCount = changes[count].recordIndex
		}
		err, changes = s.writeChanges(head, ranges, changes[:count], recordCount), changes[count:]
	}
	return err
}

// countChangesOfWrite returns the length of a prefix of changes that ends with a record.
func countChangesOfWrite(changes []rowChange) int {
	byteCount := 0
	for index, change := range changes {
		if byteCount >= maxWriteBytes && change.recordIndex > changes[index-1].recordIndex {
			return index
		}
		byteCount += len(change.Name) + len(change.Value)
	}
	return len(changes)
}

// writeChanges advances each of ranges that has fewer than recordCount records, with the changes that it lacks.
func (s *store) writeChanges(head *Head, ranges []mvcc.IndexRange, changes []rowChange, recordCount uint64) error {
	var operations [][]byte
	s.task.RunBlocking(func() { operations = encodeWrites(head, ranges, changes, recordCount) })
	states, err := callClient(s, (*txn.Client).WriteIndex, operations)
	for index := 0; err == nil && len(states) > 0; index++ {
		if head.countRecords(&ranges[index]) >= recordCount {
			continue
		}
		if !bytes.Equal(states[0].EndName, ranges[index].EndName) || head.countRecords(&states[0]) < recordCount {
			return fmt.Errorf("%w: an index range has split, has lost writes, or has another writer", txn.ErrJournalConflict)
		}
		ranges[index], states = states[0], states[1:]
	}
	return err
}

// encodeWrites returns one write for each range that has fewer than recordCount records.
func encodeWrites(head *Head, ranges []mvcc.IndexRange, changes []rowChange, recordCount uint64) [][]byte {
	operations := make([][]byte, len(ranges))
	for index := range ranges {
		if head.countRecords(&ranges[index]) < recordCount {
			operations[index] = mvcc.AppendWriteIndex(nil, &ranges[index], mvcc.IndexPosition{Generation: head.Generation, RecordCount: recordCount})
		}
	}
	for _, change := range changes {
		nextIndex := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].StartName, change.Name) > 0 })
		if index := nextIndex - 1; change.recordIndex >= head.countRecords(&ranges[index]) {
			operations[index] = change.AppendTo(operations[index])
		}
	}
	return slices.DeleteFunc(operations, func(operation []byte) bool { return operation == nil })
}
