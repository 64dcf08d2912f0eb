package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// verifyRollbacks asks what a resolver will, about each attempt that is left without an outcome.
func (a *planApplier) verifyRollbacks() error {
	for _, next := range a.plan.Verdicts {
		if next.Digest == (mvcc.Digest{}) || next.Outcome.State.IsFinal() {
			continue
		}
		if row, err := a.checkAttempt(next.Digest, next.StartTimestamp); err != nil {
			return err
		} else if row.State.IsFinal() && row.StartTimestamp == next.StartTimestamp {
			return fmt.Errorf("%w: after the replay, transfer_id=%d has an outcome only in the request table; repeat the command, or else restore a backup", ErrRefused, next.StartTimestamp)
		}
	}
	return nil
}

// verifyRanges reads the request rows and entries of ranges back, and compares them with the evidence table. It derives them
// from the postings, without the ledger's plans or the steps of the replay, and includes the rows that the survivor had.
func (a *planApplier) verifyRanges(ranges []*incompleteRange) error {
	if len(ranges) == 0 {
		return nil
	}
	// differences holds the sum of the hashes of the expected rows, less those of the stored ones.
	differences := map[*incompleteRange]uint64{}
	expectRow := func(row mvcc.Trace) {
		for _, target := range []*incompleteRange{a.ranges.findRange(row.Key), a.ranges.findRange(keyspace.AppendArchiveKey(nil, row.Key))} {
			if target != nil {
				differences[target] += a.hashComparedRow(target, row)
			}
		}
	}
	err := a.scanInterval(a.scope.interval, func(rows []mvcc.AttemptRow) (err error) {
		a.task.RunBlocking(func() {
			for index := 0; index < len(rows) && err == nil; index++ {
				err = visitImpliedRows(rows[index], expectRow)
			}
		})
		return err
	})
	if err != nil {
		return err
	}
	for _, target := range ranges {
		var newer mvcc.Trace
		isContinuous, isCold := true, keyspace.IsArchiveKey(target.StartKey)
		err := a.visitTraces(target.StartKey, target.EndKey, 0, func(row mvcc.Trace) {
			if row.IsEntry || keyspace.GetTable(row.Key) == keyspace.TableRequest {
				differences[target] -= a.hashComparedRow(target, row)
			}
			if accountKey, _, _ := keyspace.CutAccountKey(row.Key); row.IsEntry {
				if bytes.HasPrefix(newer.Key, accountKey) {
					isContinuous = isContinuous && followsEntry(newer, row)
				} else if isCold && newer.IsEntry {
					isContinuous = isContinuous && followsEntry(newer, mvcc.Trace{})
				}
				newer = row
			}
		})
		// A hot range has purged the oldest entries of its accounts.
		if accountKey, _, _ := keyspace.CutAccountKey(newer.Key); err == nil && isCold && newer.IsEntry {
			var older mvcc.Trace
			older, err = a.findOlderEntry(target, accountKey)
			isContinuous = isContinuous && followsEntry(newer, older)
		}
		if err == nil && differences[target] != 0 && !target.isInTable(keyspace.TableAccount) {
			var supersededSum uint64
			supersededSum, err = a.settleRepeatedKeys(target)
			differences[target] -= supersededSum
		}
		if err != nil {
			return err
		}
		if differences[target] != 0 || !isContinuous {
			return fmt.Errorf("%w: after the replay, %s range %d differs from the evidence table (has_equal_rows=%t, has_continuous_balances=%t); restore a backup",
				ErrRefused, convertRange(target.Descriptor, "").Table, target.ID, differences[target] == 0, isContinuous)
		}
	}
	return a.flushSteps(0, ranges...) // Those of settleRepeatedKeys.
}

func followsEntry(newer, older mvcc.Trace) bool {
	return newer.SequenceNumber == older.SequenceNumber+1 && newer.Balance == older.Balance+newer.Amount
}

func visitImpliedRows(row mvcc.AttemptRow, visit func(mvcc.Trace)) error {
	if copied := row.Uncommitted; copied != nil {
		visit(mvcc.Trace{Key: keyspace.AppendRequestKey(nil, copied.Digest), StartTimestamp: row.StartTimestamp, Timestamp: copied.Timestamp, IsUncommitted: true})
	}
	if row.Committed == nil {
		return nil
	}
	_, record, err := evidence.ParseStored(row.Committed.Value)
	commit, amounts := row.Committed.CommitTimestamp, map[string]int64{}
	visit(mvcc.Trace{Key: keyspace.AppendRequestKey(nil, record.RequestDigest), StartTimestamp: row.StartTimestamp, Timestamp: commit})
	for _, posting := range record.Transfer.Postings {
		amounts[posting.DebitAccountID] -= posting.Amount
		amounts[posting.CreditAccountID] += posting.Amount
	}
	for accountID, amount := range amounts {
		key := keyspace.AppendDescending(keyspace.AppendAccountKey(nil, accountID), commit)
		visit(mvcc.Trace{Key: key, StartTimestamp: row.StartTimestamp, Timestamp: commit, IsEntry: true, Amount: amount})
	}
	return err
}

// hashComparedRow returns 0 for a row that target may have purged, that precedes the replay, or that the evidence table need not have.
func (a *planApplier) hashComparedRow(target *incompleteRange, row mvcc.Trace) uint64 {
	switch {
	case row.IsUncommitted && row.Timestamp < a.scope.journal.uncommittedFrom,
		target.isInTable(keyspace.TableRequest) && row.StartTimestamp <= target.Recovery.GetWatermark(),
		target.isInTable(keyspace.TableAccount) && row.Timestamp <= target.purgedBound,
		keyspace.IsArchiveKey(target.StartKey) && (row.Timestamp <= target.coveredWatermark || !row.IsEntry && row.StartTimestamp <= target.coveredWatermark),
		keyspace.IsArchiveKey(target.StartKey) && row.Timestamp > a.scope.bound:
		return 0
	}
	content := codec.AppendUint64(codec.AppendUint64(slices.Clone(row.Key), row.StartTimestamp), row.Timestamp)
	hash := sha256.Sum256(codec.AppendBool(codec.AppendUint64(content, uint64(row.Amount)), row.IsUncommitted))
	return binary.BigEndian.Uint64(hash[:])
}
