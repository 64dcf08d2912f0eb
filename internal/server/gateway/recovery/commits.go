package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxIntervalRowCount bounds the records that are sorted in memory.
const maxIntervalRowCount = 1 << 18

var errIntervalTooLong = errors.New("the interval has too many rows")

// coverageGap is a span of archive keys that lacks periodID, although its hot range has archived that.
type coverageGap struct {
	startKey, endKey []byte
	periodID         uint64
	// purgedBound is that of the hot range if the span lacks a period which that has purged, and otherwise 0.
	purgedBound uint64
}

// findGaps compares the coverage of each cold range with the periods of its hot ranges.
func (r *replay) findGaps() error {
	for _, cold := range r.ranges {
		for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
			key := getHigherKey(cold.StartKey, keyspace.AppendArchiveKey(nil, table.GetStartKey()))
			for endKey := getLowerKey(cold.EndKey, keyspace.AppendArchiveKey(nil, table.GetEndKey())); bytes.Compare(key, endKey) < 0; {
				hot, err := r.surveyRange(keyspace.GetHotKey(key), nil)
				if err != nil {
					return err
				}
				hotEndKey := getLowerKey(endKey, keyspace.AppendArchiveKey(nil, hot.EndKey))
				cursor := getLowerKey(hotEndKey, getHigherKey(key, keyspace.AppendArchiveKey(nil, hot.Cursor)))
				if err := cmp.Or(r.checkCoverage(cold, &hot, coverageGap{key, cursor, hot.FrozenID, 0}), r.checkCoverage(cold, &hot, coverageGap{cursor, hotEndKey, hot.PurgedID, 0})); err != nil {
					return err
				}
				key = hotEndKey
			}
		}
	}
	return nil
}

func (r *replay) checkCoverage(cold *incompleteRange, hot *mvcc.Survey, required coverageGap) error {
	if bytes.Equal(required.startKey, required.endKey) {
		return nil
	}
	survey, err := r.surveyRange(required.startKey, required.endKey)
	if survey.CoveredID < hot.PurgedID {
		required.purgedBound = hot.PurgedBound
	}
	if err == nil && survey.CoveredID < required.periodID {
		cold.gaps = append(cold.gaps, required)
	}
	if err == nil && keyspace.GetTable(keyspace.GetHotKey(required.startKey)) == keyspace.TableRequest {
		r.lacksFirstRequestPeriod = r.lacksFirstRequestPeriod || survey.CoveredID < min(required.periodID, r.journal.uncommittedFrom)
		if survey.CoveredID < hot.PurgedID {
			r.lostRowBound = max(r.lostRowBound, hot.PurgedBound)
		}
	}
	return err
}

func (s *step) hasGaps() bool {
	return slices.ContainsFunc(s.ranges, func(cold *incompleteRange) bool { return len(cold.gaps) > 0 })
}

// mayLackRows reports whether the range of a hot key, or its cold range, may lack rows of that key.
func (s *step) mayLackRows(key []byte) bool {
	cold := s.findRange(keyspace.AppendArchiveKey(nil, key))
	return s.findRange(key) != nil || cold != nil && len(cold.gaps) > 0
}

func getLowerKey(keys ...[]byte) []byte  { return slices.MinFunc(keys, bytes.Compare) }
func getHigherKey(keys ...[]byte) []byte { return slices.MaxFunc(keys, bytes.Compare) }

// visitRecords passes the records of the interval and those of added to visit, in commit order and outside the loop.
// It calls finishBatch on the loop in between. As in sealing, a record that commits after the part of the interval in
// which it started waits for a later one.
func (r *replay) visitRecords(added []mvcc.Evidence, visit func(*mvcc.Evidence) error, finishBatch func() error) (err error) {
	const batchBytes = 64 << 10
	pending := added
	for minTimestamp, length := r.minTimestamp, uint64(time.Second); err == nil && minTimestamp <= r.bound; {
		maxTimestamp := minTimestamp + min(length, r.bound-minTimestamp)
		records, rowCount, scanErr := r.readInterval(minTimestamp, maxTimestamp)
		if errors.Is(scanErr, errIntervalTooLong) {
			length /= 8
			continue
		}
		if err = scanErr; rowCount < maxIntervalRowCount/4 {
			length = min(2*length+1, math.MaxInt64)
		}
		pending, minTimestamp = append(pending, records...), maxTimestamp+1
		r.task.RunBlocking(func() {
			slices.SortFunc(pending, func(first, second mvcc.Evidence) int {
				return cmp.Compare(first.CommitTimestamp, second.CommitTimestamp)
			})
		})
		hasNext := func() bool {
			return err == nil && len(pending) > 0 && (pending[0].CommitTimestamp <= maxTimestamp || maxTimestamp == r.bound)
		}
		for hasNext() {
			r.task.RunBlocking(func() {
				for byteCount := 0; byteCount < batchBytes && hasNext(); pending = pending[1:] {
					err, byteCount = visit(&pending[0]), byteCount+len(pending[0].Value)
				}
			})
			if err == nil {
				err = finishBatch()
			}
		}
	}
	return err
}

func (r *replay) readInterval(minTimestamp, maxTimestamp uint64) (records []mvcc.Evidence, rowCount int, err error) {
	err = scanPages(r.step, r.client.ScanAttempts, txn.Scan{MinTimestamp: minTimestamp, Timestamp: maxTimestamp}, func(rows []mvcc.AttemptRow) error {
		if rowCount += len(rows); rowCount > maxIntervalRowCount {
			return errIntervalTooLong
		}
		for _, row := range rows {
			if row.Committed != nil {
				records = append(records, *row.Committed)
			}
		}
		return nil
	})
	return records, rowCount, err
}

// replayCommits applies the records to the account and cold ranges, and verifies those. Only then does it raise the
// coverage of a cold range, which lets that answer reads.
func (r *replay) replayCommits() error {
	ranges := slices.DeleteFunc(slices.Clone(r.ranges), func(target *incompleteRange) bool {
		return !target.isInTable(keyspace.TableAccount) && len(target.gaps) == 0
	})
	if len(ranges) == 0 {
		return nil
	}
	for _, target := range r.listRanges(keyspace.TableAccount) {
		target.steps = mvcc.AppendResetStep(nil, target.StartKey)
	}
	previousRows, err := r.findPreviousRows()
	if err == nil {
		err = r.visitRecords(nil, func(row *mvcc.Evidence) error { return r.addCommitSteps(row, previousRows) }, func() error { return r.flushSteps(maxStepBytes, ranges...) })
	}
	if err == nil {
		err = r.flushSteps(0, ranges...)
	}
	if err == nil {
		err = r.verifyRanges(ranges)
	}
	for _, cold := range ranges {
		for index := 0; index < len(cold.gaps) && err == nil; index++ {
			gap := cold.gaps[index]
			_, err = r.execute(protocol.KindWrite, mvcc.AppendArchiveRows(nil, gap.startKey, gap.endKey, gap.periodID, nil))
		}
	}
	return err
}

func haveSameAccount(firstArchiveKey, secondArchiveKey []byte) bool {
	if !keyspace.IsArchiveKey(firstArchiveKey) {
		return false
	}
	accountKey, _, isValid := keyspace.CutAccountKey(keyspace.GetHotKey(firstArchiveKey))
	return isValid && bytes.HasPrefix(secondArchiveKey, keyspace.AppendArchiveKey(nil, accountKey))
}

// findPreviousRows returns the row that follows each cold range with gaps. It can be the newest entry of its last account.
func (r *replay) findPreviousRows() (map[*incompleteRange]mvcc.Row, error) {
	rows, endKey := map[*incompleteRange]mvcc.Row{}, keyspace.AppendArchiveKey(nil, keyspace.TableAccount.GetEndKey())
	for _, cold := range r.ranges {
		for key := cold.EndKey; len(cold.gaps) > 0 && rows[cold].Key == nil && bytes.Compare(key, endKey) < 0; {
			survey, err := r.surveyRange(key, endKey)
			if err != nil {
				return nil, err
			}
			rows[cold], key = survey.FirstRow, survey.EndKey
		}
	}
	return rows, nil
}

// addCommitSteps only adds steps, so it may run outside the loop.
func (r *replay) addCommitSteps(committed *mvcc.Evidence, previousRows map[*incompleteRange]mvcc.Row) error {
	_, record, err := evidence.ParseStored(committed.Value)
	if err != nil || record.Type == evidence.TypeKeyChange {
		return err
	}
	writes, err := ledger.PlanRecord(&record)
	if err != nil {
		return err
	}
	commit := committed.CommitTimestamp
	writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: committed.StartTimestamp, Primary: record.RequestDigest}, func(key, prewrite []byte) {
		if hot := r.findRange(key); hot != nil && commit > hot.Recovery.GetWatermark() {
			hot.steps = mvcc.AppendCommitStep(hot.steps, key, prewrite, commit, mvcc.Row{})
		}
		// A later commit can follow one that started after the bound.
		coldKey := mvcc.GetCommittedRowKey(key, commit)
		if cold := r.findRange(coldKey); cold != nil && len(cold.gaps) > 0 && commit <= r.bound {
			var previous mvcc.Row
			if row := previousRows[cold]; haveSameAccount(row.Key, coldKey) {
				previous = row
			}
			cold.steps = mvcc.AppendCommitStep(cold.steps, coldKey, prewrite, commit, previous)
		}
	})
	return nil
}
