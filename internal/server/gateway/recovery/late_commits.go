package recovery

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// An attempt that the replay has rolled back can have committed on the lost replicas. The commit of one of its secondary locks can then still
// be on its way, from a gateway that has crashed or from a paused resolver. It would apply a part of the transfer for as long as that lock exists.

// removeRolledBackLocks removes the locks of sources.RolledBackIDs, and fails if one has committed.
func (r *recoveryRequest) removeRolledBackLocks() error {
	if len(r.sources.RolledBackIDs) == 0 || len(r.client.ranges) == 0 {
		return nil
	}
	now, err := awaitCall(r.client, r.client.transactions.GetTimestamp)
	if err != nil {
		return err
	}
	sentRecords := map[uint64][]byte{}
	for _, state := range r.sources.Gateways {
		for _, row := range state.Unanswered {
			sentRecords[row.StartTimestamp] = row.Value
		}
	}
	return inspectConcurrently(r.client, r.sources.RolledBackIDs, func(worker *rangeClient, startTimestamp uint64) error {
		if startTimestamp > now {
			return fmt.Errorf("%w: sources has transfer_id=%d, but the cluster is at timestamp=%d", ErrRefused, startTimestamp, now)
		}
		return worker.removeLocks(startTimestamp, sentRecords[startTimestamp], now)
	})
}

// removeLocks takes the attempt's record from its evidence lock, or else from stored, which may be nil.
func (c *rangeClient) removeLocks(startTimestamp uint64, stored []byte, now uint64) error {
	evidenceKey := c.transactions.GetEvidenceKey(startTimestamp)
	survey, err := c.surveyRange(evidenceKey, nil)
	if err != nil {
		return err
	} else if survey.EvidenceLock != nil {
		stored = survey.EvidenceLock.Value
	}
	var record *evidence.Record
	var keys [][]byte
	if len(stored) > 0 {
		record = new(evidence.Record)
		if _, *record, err = evidence.ParseStored(stored); err != nil {
			return err
		}
		writes, _ := ledger.PlanRecord(record) // A key change has none.
		writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: startTimestamp}, func(key, _ []byte) { keys = append(keys, bytes.Clone(key)) })
	}
	if hasOutcome, err := c.hasSecondaryOutcome(startTimestamp, record, now); err != nil {
		return err
	} else if hasOutcome {
		return fmt.Errorf("%w: a delayed outcome of transfer_id=%d has arrived since the replay; repeat the command", ErrRefused, startTimestamp)
	}
	var rollbacks [][]byte
	for _, key := range append(keys, evidenceKey) {
		rollbacks = append(rollbacks, mvcc.AppendResolveLock(nil, key, startTimestamp, 0))
	}
	if _, err := c.executeOperations(protocol.KindWrite, rollbacks); err != nil {
		return err
	}
	hasOutcome, err := c.hasSecondaryOutcome(startTimestamp, record, now)
	if hasOutcome {
		return fmt.Errorf("%w: a delayed commit of transfer_id=%d has arrived during its rollback, so a part of it may be applied; restore a backup", ErrRefused, startTimestamp)
	}
	return err
}

// hasSecondaryOutcome reports whether the evidence table has a row of the attempt, or an account or a cell its commit. record may be nil.
func (c *rangeClient) hasSecondaryOutcome(startTimestamp uint64, record *evidence.Record, now uint64) (bool, error) {
	pages, err := awaitCall(c, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
		c.transactions.ReadAttempts([]uint64{startTimestamp}, deadline, done)
	})
	if err != nil {
		return false, err
	} else if rows := pages[0].Items; len(rows) > 0 && (rows[0].Committed != nil || rows[0].Uncommitted != nil) {
		return true, nil
	} else if record == nil {
		return false, nil
	}
	// An account's row does not name the attempt that has opened it.
	if record.Type == evidence.TypeOpening {
		if row, err := c.checkAttempt(record.RequestDigest, startTimestamp); err != nil || row.State.IsFinal() {
			return false, err
		}
	}
	commit, _, err := c.inspectSecondaries(record, startTimestamp+1, now)
	return commit != 0, err
}

// removeUnrecordedLocks is removeRolledBackLocks for the attempts whose record no source has, so that only their locks name their accounts.
// No report depends on those locks. It must follow storeDecisions, and fails if such an attempt has committed on an account since the check of the log.
func (a *planApplier) removeUnrecordedLocks() error {
	if len(a.scope.windows) == 0 || !a.scope.mayLackRequests() {
		return nil
	}
	hasRecord := map[uint64]bool{}
	for _, verdict := range a.plan.Verdicts {
		hasRecord[verdict.StartTimestamp] = len(verdict.Stored) > 0
	}
	for key := keyspace.TableAccount.GetStartKey(); keyspace.GetTable(key) == keyspace.TableAccount; {
		var survey mvcc.Survey
		payload, err := a.executeOperation(protocol.KindRead, mvcc.AppendLockSurvey(nil, key))
		if err == nil {
			err = json.Unmarshal(payload, &survey)
		}
		if err != nil {
			return err
		}
		locks := slices.DeleteFunc(survey.AccountLocks, func(held mvcc.KeyLock) bool {
			return held.StartTimestamp > a.scope.bound || hasRecord[held.StartTimestamp] || !a.lacksEvidence(held.StartTimestamp) ||
				!a.ranges.mayLackRows(keyspace.AppendRequestKey(nil, held.Primary))
		})
		if err := inspectConcurrently(a.rangeClient, locks, (*rangeClient).rollBackUnlessCommitted); err != nil {
			return err
		}
		key = survey.EndKey
	}
	stored := &planChecker{a.rangeClient, a.scope, &decision.Plan{UnverifiedTimestamp: a.plan.UnverifiedTimestamp}, func(uint64) bool { return false }}
	missing, err := stored.checkLog()
	if len(missing) > 0 {
		return fmt.Errorf("%w: %d delayed commits without a record have arrived during the replay; repeat the command to list them", ErrRefused, len(missing))
	}
	return err
}

// rollBackUnlessCommitted does what a resolver would after the release.
func (c *rangeClient) rollBackUnlessCommitted(held mvcc.KeyLock) error {
	if hasEvidenceRow, err := c.hasSecondaryOutcome(held.StartTimestamp, nil, 0); err != nil || hasEvidenceRow {
		return err
	}
	row, err := c.checkAttempt(held.Primary, held.StartTimestamp)
	if err == nil && (row.State != mvcc.RequestCommitted || row.StartTimestamp != held.StartTimestamp) {
		_, err = c.executeOperation(protocol.KindWrite, mvcc.AppendResolveLock(nil, held.Key, held.StartTimestamp, 0))
	}
	return err
}
