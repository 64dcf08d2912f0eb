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

const (
	// lockDuration, before scaling, bounds how long before the freeze of one period a row of the next can have started.
	lockDuration = time.Hour
	// maxIntervalRowCount bounds the outcomes whose steps are sorted in memory.
	maxIntervalRowCount = 1 << 18
)

var errIntervalTooLong = errors.New("the interval has too many rows")

// coverageGap is a span of archive keys that lacks periodID, although its hot range has archived that.
type coverageGap struct {
	startKey, endKey []byte
	periodID         uint64
}

// findGaps compares the coverage of each cold range with the periods of its hot ranges.
func (r *replay) findGaps() error {
	for _, cold := range r.ranges {
		for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
			key := getHigherKey(cold.StartKey, keyspace.AppendArchiveKey(nil, table.GetStartKey()))
			for endKey := getLowerKey(cold.EndKey, keyspace.AppendArchiveKey(nil, table.GetEndKey())); bytes.Compare(key, endKey) < 0; {
				hot, err := r.surveyRange(keyspace.GetHotKey(key), nil, false)
				if err != nil {
					return err
				}
				hotEndKey := getLowerKey(endKey, keyspace.AppendArchiveKey(nil, hot.EndKey))
				cursor := getLowerKey(hotEndKey, getHigherKey(key, keyspace.AppendArchiveKey(nil, hot.Cursor)))
				if err := cmp.Or(r.checkCoverage(cold, &hot, coverageGap{key, cursor, hot.FrozenID}), r.checkCoverage(cold, &hot, coverageGap{cursor, hotEndKey, hot.PurgedID})); err != nil {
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
	survey, err := r.surveyRange(required.startKey, required.endKey, false)
	if err == nil && survey.CoveredID < required.periodID {
		cold.gaps, r.minTimestamp = append(cold.gaps, required), min(r.minTimestamp, r.subtractDuration(survey.CoveredID, lockDuration))
	}
	if err == nil && survey.CoveredID < hot.PurgedID {
		r.lostRowBound = max(r.lostRowBound, hot.PurgedBound)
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

// commitStep is one account's or cell's part of a record.
type commitStep struct {
	target        *incompleteRange
	key, prewrite []byte
	commit        uint64
}

// replayCommits applies the records to the account and cold ranges, in commit order. As in sealing, a record
// that commits after the interval in which it started waits for a later one.
func (r *replay) replayCommits() error {
	accountRanges := r.listRanges(keyspace.TableAccount)
	if len(accountRanges) == 0 && !r.hasGaps() {
		return nil
	}
	for _, target := range accountRanges {
		target.steps = mvcc.AppendResetStep(nil, target.StartKey)
	}
	previousRows, err := r.findPreviousRows()
	var pending []commitStep
	for minTimestamp, length := r.minTimestamp, uint64(time.Second); err == nil && minTimestamp <= r.bound; {
		maxTimestamp := minTimestamp + min(length, r.bound-minTimestamp)
		steps, rowCount, scanErr := r.planInterval(minTimestamp, maxTimestamp)
		if errors.Is(scanErr, errIntervalTooLong) {
			length /= 8
			continue
		}
		if err = scanErr; rowCount < maxIntervalRowCount/4 {
			length = min(2*length+1, math.MaxInt64)
		}
		pending, minTimestamp = append(pending, steps...), maxTimestamp+1
		slices.SortStableFunc(pending, func(first, second commitStep) int { return cmp.Compare(first.commit, second.commit) })
		for ; err == nil && len(pending) > 0 && (pending[0].commit <= maxTimestamp || maxTimestamp == r.bound); pending = pending[1:] {
			next, previous := pending[0], mvcc.Row{}
			if row := previousRows[next.target]; haveSameAccount(row.Key, next.key) {
				previous = row
			}
			next.target.steps = mvcc.AppendCommitStep(next.target.steps, next.key, next.prewrite, next.commit, previous)
			err = r.flushSteps(maxStepBytes, next.target)
		}
	}
	if err == nil {
		err = r.flushSteps(0, r.ranges...)
	}
	for _, cold := range r.ranges {
		for index := 0; index < len(cold.gaps) && err == nil; index++ {
			gap := cold.gaps[index]
			_, err = r.execute(protocol.KindWrite, gap.startKey, mvcc.AppendArchiveRows(nil, gap.startKey, gap.endKey, gap.periodID, nil))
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
			survey, err := r.surveyRange(key, endKey, false)
			if err != nil {
				return nil, err
			}
			rows[cold], key = survey.FirstRow, survey.EndKey
		}
	}
	return rows, nil
}

func (r *replay) planInterval(minTimestamp, maxTimestamp uint64) (steps []commitStep, rowCount int, err error) {
	err = scanPages(r.step, r.client.ScanAttempts, txn.Scan{MinTimestamp: minTimestamp, Timestamp: maxTimestamp}, func(rows []mvcc.AttemptRow) (err error) {
		if rowCount += len(rows); rowCount > maxIntervalRowCount {
			return errIntervalTooLong
		}
		r.task.RunBlocking(func() {
			for index := 0; index < len(rows) && err == nil; index++ {
				if committed := rows[index].Committed; committed != nil {
					steps, err = r.appendCommitSteps(steps, committed)
				}
			}
		})
		return err
	})
	return steps, rowCount, err
}

func (r *replay) appendCommitSteps(steps []commitStep, committed *mvcc.Evidence) ([]commitStep, error) {
	_, record, err := evidence.ParseStored(committed.Value)
	if err != nil || record.Type == evidence.TypeKeyChange {
		return steps, err
	}
	writes, err := ledger.PlanRecord(&record)
	if err != nil {
		return steps, err
	}
	commit := committed.CommitTimestamp
	writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: committed.StartTimestamp, Primary: record.RequestDigest}, func(key, prewrite []byte) {
		if hot := r.findRange(key); hot != nil && commit > hot.Recovery.Timestamp {
			steps = append(steps, commitStep{hot, bytes.Clone(key), prewrite, commit})
		}
		// A later commit can follow one that started after the bound.
		coldKey := mvcc.GetCommittedRowKey(key, commit)
		if cold := r.findRange(coldKey); cold != nil && len(cold.gaps) > 0 && commit <= r.bound {
			steps = append(steps, commitStep{cold, coldKey, prewrite, commit})
		}
	})
	return steps, nil
}
