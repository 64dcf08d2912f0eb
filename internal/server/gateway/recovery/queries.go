package recovery

import (
	"cmp"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// answerQuery adds the facts that query names.
func (r *outcomeReconciler) answerQuery(query *decision.Query) (err error) {
	if err := inspectConcurrently(r.client, query.UninspectedAttempts, func(worker *rangeClient, a *decision.Attempt) error {
		commit, hasReleasedLock, err := worker.inspectSecondaries(a.Record, cmp.Or(a.SentCommit, a.StartTimestamp+1), cmp.Or(a.SentCommit, r.scope.bound))
		if a.Secondaries = (&decision.Secondaries{CommitTimestamp: commit, HasReleasedLock: hasReleasedLock}); err == nil {
			a.Secondaries.IsCellPurged, err = worker.isCellPurged(a)
		}
		return err
	}); err != nil {
		return err
	}
	if query.Dependents != nil {
		if r.facts.Dependents, err = r.readDependents(query.Dependents); err != nil {
			return err
		}
	}
	for _, prefix := range query.ChainPrefixes {
		acceptPartial := func(map[int]uint64) bool {
			r.facts.LacksChainHistory[prefix] = true
			return true
		}
		if r.facts.ChainCommits[prefix], err = r.client.readSegmentCommits(prefix, &r.scope, r.facts.HasAttempt, acceptPartial); err != nil {
			return err
		}
	}
	if query.NearbyTimestamp != 0 {
		r.facts.NearbyCommits[query.NearbyTimestamp], err = r.readNearbyCommits(query.NearbyTimestamp)
	}
	return err
}

// inspectSecondaries returns the commit timestamp in [low, high] that an account or a cell has of the attempt that wrote
// record, or 0. hasReleasedLock reports that a complete range has neither its lock nor its entry, so that it has not committed.
func (c *rangeClient) inspectSecondaries(record *evidence.Record, low, high uint64) (commit uint64, hasReleasedLock bool, err error) {
	if record.Type == evidence.TypeKeyChange {
		return 0, false, nil
	}
	start := record.TransferID
	writes, err := ledger.PlanRecord(record)
	if writes.Put != nil {
		writes.Adds = []txn.Add{{AccountID: writes.Put.AccountID}}
	}
	if writes.Cell != nil && err == nil {
		key := keyspace.AppendCellKey(nil, writes.Cell.GetID(start))
		findCommit := func(trace mvcc.Trace) {
			if trace.StartTimestamp == start {
				commit = trace.Timestamp
			}
		}
		replacedKey := keyspace.AppendReplacedVersionKey(nil, key, start)
		// A version moves in this order.
		for _, key := range [][]byte{key, replacedKey, keyspace.AppendArchiveKey(nil, key), keyspace.AppendArchiveKey(nil, replacedKey)} {
			err = cmp.Or(err, c.visitTraces(key, getNextKey(key), low, findCommit))
		}
	}
	for index := 0; index < len(writes.Adds) && commit == 0 && err == nil; index++ {
		id := txn.LockID{StartTimestamp: start, AccountID: writes.Adds[index].AccountID}
		key := keyspace.AppendAccountKey(nil, id.AccountID)
		var status mvcc.Status
		status, err = awaitCall(c, func(deadline time.Duration, done func(mvcc.Status, error)) {
			c.transactions.ExecuteOperation(protocol.KindRead, key, mvcc.AppendReadLock(nil, key, start), deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
		})
		// A delayed copy of a prewrite can lock an account again after its commit, unless that has opened it.
		if err != nil || status == mvcc.StatusLocked && writes.Put != nil {
			continue
		}
		commit, err = awaitCall(c, func(deadline time.Duration, done func(uint64, error)) {
			if writes.Put != nil {
				c.transactions.FindOpeningCommit(*writes.Put, low, high, deadline, done)
			} else {
				c.transactions.FindEntryCommit(id, low, high, deadline, done)
			}
		})
		hasReleasedLock = hasReleasedLock || status != mvcc.StatusLocked && !c.ranges.mayLackRows(key)
	}
	return commit, hasReleasedLock, err
}

func (r *outcomeReconciler) readDependents(query *decision.DependentsQuery) (*decision.Dependents, error) {
	accounts := map[string]*decision.Account{}
	if err := r.client.readModelAccounts(accounts, query.Events); err != nil {
		return nil, err
	}
	// No attempt of the facts has committed by the start of the first.
	if err := r.client.derivePurgedAccounts(accounts, query.Events, r.scope.bound, r.facts.Attempts[0].StartTimestamp); err != nil {
		return nil, err
	}
	dependents := query.NewDependents(accounts)
	return dependents, r.client.visitParsedRecords(r.scope.interval, nil, dependents.AddRecord)
}

func (r *outcomeReconciler) readNearbyCommits(timestamp uint64) (commits []uint64, err error) {
	err = r.client.scanInterval(r.scope.narrowTo(r.scope.minTimestamp, min(timestamp, r.scope.bound)), func(rows []mvcc.AttemptRow) error {
		for _, row := range rows {
			if row.Committed != nil && row.Committed.CommitTimestamp+decision.NearbyDistance >= timestamp {
				commits = append(commits, row.Committed.CommitTimestamp)
			}
		}
		return nil
	})
	return commits, err
}

// readSealedLog keeps only the leaves from the first candidate on.
func (r *outcomeReconciler) readSealedLog(plan *decision.Plan) (*decision.SealedLog, error) {
	log, candidates, isCandidate := &decision.SealedLog{Prefix: r.scope.sealedPrefix.Clone(), Checkpoints: r.scope.checkpoints}, plan.ListSealedCandidates(), map[uint64]bool{}
	for _, candidate := range candidates {
		isCandidate[candidate.StartTimestamp] = true
	}
	return log, r.client.visitRecords(r.scope.interval, append(plan.ListCommittedRecords(), candidates...), func(row *mvcc.Evidence) error {
		switch commit, hash := row.CommitTimestamp, evidence.HashStored(row.CommitTimestamp, row.Value); {
		case commit <= r.scope.prefixTimestamp || commit > r.scope.journal.sealedTimestamp:
		case !isCandidate[row.StartTimestamp] && len(log.Leaves) == 0:
			log.Prefix.AppendSubtree(0, hash, nil)
		default:
			log.Leaves = append(log.Leaves, decision.Leaf{StartTimestamp: row.StartTimestamp, CommitTimestamp: commit, Hash: hash})
		}
		return nil
	}, nil)
}
