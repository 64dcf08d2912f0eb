package recovery

import (
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// replayCommits applies the records to the account and cold ranges, and verifies those. Only then does it raise the
// coverage of a cold range, which lets that answer reads.
func (a *planApplier) replayCommits() error {
	ranges := slices.DeleteFunc(slices.Clone(a.ranges), func(target *incompleteRange) bool {
		return !target.isInTable(keyspace.TableAccount) && len(target.gaps) == 0
	})
	if len(ranges) == 0 {
		return nil
	}
	for _, target := range a.ranges.listRanges(keyspace.TableAccount) {
		target.steps = mvcc.AppendResetStep(nil, target.StartKey)
	}
	histories, replayed := splitHistories{}, a.scope.interval
	if slices.ContainsFunc(ranges, func(cold *incompleteRange) bool { return cold.lacksHistory }) {
		replayed = interval{minTimestamp: 1, bound: a.scope.bound}
	}
	err := a.visitRecords(replayed, nil, func(row *mvcc.Evidence) error { return a.addCommitSteps(row, histories) }, func() error {
		if err := a.continueSplitHistories(histories, ranges); err != nil {
			return err
		}
		return a.flushSteps(maxStepBytes, ranges...)
	})
	if err == nil {
		err = a.flushSteps(0, ranges...)
	}
	if err == nil {
		err = a.verifyRanges(ranges)
	}
	for _, cold := range ranges {
		for index := 0; index < len(cold.gaps) && err == nil; index++ {
			gap := cold.gaps[index]
			_, err = a.executeOperation(protocol.KindWrite, mvcc.AppendArchiveRows(nil, gap.startKey, gap.endKey, gap.periodID, nil))
		}
	}
	return err
}

// addCommitSteps only adds steps, so it may run outside the loop.
func (a *planApplier) addCommitSteps(committed *mvcc.Evidence, histories splitHistories) error {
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
		if hot := a.ranges.findRange(key); hot != nil && commit > hot.Recovery.GetWatermark() {
			hot.steps = mvcc.AppendCommitStep(hot.steps, key, prewrite, commit, mvcc.Row{})
		}
		// A later commit can follow one that started after the bound.
		if cold := a.ranges.findRange(mvcc.GetCommittedRowKey(key, commit)); cold != nil && len(cold.gaps) > 0 && commit <= a.scope.bound {
			histories.addCommitStep(cold, key, prewrite, commit)
		}
	})
	return nil
}
