package recovery

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A candidate is an attempt whose record and commit timestamp are known, but not whether it has committed. A later
// checkpoint or record can depend on it.

// maxSearchedHashCount bounds the search among the candidates.
const maxSearchedHashCount = 1 << 23

// visitWithCandidates is visitRecords with the decided commits and the selected candidates. candidate is nil for the others.
func (r *replay) visitWithCandidates(candidates []*attempt, visit func(row *mvcc.Evidence, candidate *attempt) error) error {
	rows, byStart := r.listDecidedRecords(), map[uint64]*attempt{}
	for _, next := range candidates {
		rows, byStart[next.start] = append(rows, mvcc.Evidence{StartTimestamp: next.start, CommitTimestamp: next.getSentCommit(), Value: next.stored}), next
	}
	return r.visitRecords(rows, func(row *mvcc.Evidence) error { return visit(row, byStart[row.StartTimestamp]) }, func() error { return nil })
}

func (r *replay) listCandidates(isSelected func(*attempt) bool) []*attempt {
	return slices.DeleteFunc(r.listAttempts(), func(next *attempt) bool {
		return next.decision.State.IsFinal() || next.record == nil || next.getSentCommit() == 0 || !isSelected(next)
	})
}

type searchedLeaf struct {
	commit    uint64
	hash      tlog.Hash
	candidate *attempt
}

// checkLogWithSealedAttempts is checkLog. If that finds a fork, it commits the candidates with which the log has its checkpoints.
func (r *replay) checkLogWithSealedAttempts() error {
	forkErr, candidates := r.checkLog(), r.listCandidates(func(next *attempt) bool { return next.mayBeSealed })
	if !errors.Is(forkErr, errFork) || len(candidates) == 0 {
		return forkErr
	}
	tree, remainingCount := r.sealedPrefix.Clone(), maxSearchedHashCount
	var leaves []searchedLeaf
	err := r.visitWithCandidates(candidates, func(row *mvcc.Evidence, candidate *attempt) error {
		switch commit, hash := row.CommitTimestamp, evidence.HashStored(row.CommitTimestamp, row.Value); {
		case commit <= r.prefixTimestamp || commit > r.journal.sealedTimestamp:
		case candidate == nil && len(leaves) == 0:
			tree.AppendSubtree(0, hash, nil)
		default:
			leaves = append(leaves, searchedLeaf{commit, hash, candidate})
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.task.RunBlocking(func() {
		for _, known := range r.listCheckpoints() {
			if count, _ := slices.BinarySearchFunc(leaves, known.Timestamp+1, func(leaf searchedLeaf, end uint64) int { return cmp.Compare(leaf.commit, end) }); count > 0 {
				tree, _ = searchLeaves(tree, leaves[:count], &known, &remainingCount)
				leaves = leaves[count:]
			}
		}
	})
	clear(r.missing)
	return r.checkLog()
}

// searchLeaves appends leaves to tree, without some of the candidates, such that it becomes that of known. It commits the others.
func searchLeaves(tree evidence.Tree, leaves []searchedLeaf, known *evidence.Checkpoint, remainingCount *int) (_ evidence.Tree, isFound bool) {
	if *remainingCount < 0 || tree.Size > known.TreeSize || tree.Size+uint64(len(leaves)) < known.TreeSize {
		return tree, false
	}
	for *remainingCount--; len(leaves) > 0 && leaves[0].candidate == nil; *remainingCount-- {
		tree.AppendSubtree(0, leaves[0].hash, nil)
		leaves = leaves[1:]
	}
	if len(leaves) == 0 {
		return tree, tree.Size == known.TreeSize && tree.ComputeRoot(nil) == known.RootHash
	}
	extended := tree.Clone()
	extended.AppendSubtree(0, leaves[0].hash, nil)
	if found, isFound := searchLeaves(extended, leaves[1:], known, remainingCount); isFound {
		leaves[0].candidate.commitAt(leaves[0].commit)
		return found, true
	}
	return searchLeaves(tree, leaves[1:], known, remainingCount)
}

// modelAccount is an account of a lost range that a candidate changes, from its watermark on.
type modelAccount struct {
	txn.Account
	watermark uint64
	// pending holds the omitted candidates that would have let it admit more, in order.
	pending []*attempt
}

func (m *modelAccount) admitsAdd(add txn.Add) bool {
	modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{})
	change := add.Amount - modifiers.HeldChange
	if change >= 0 || modifiers.IsForced {
		return m.Exists && (add.Amount == 0 || m.Status != mvcc.AccountFrozen)
	}
	return m.Exists && m.Status == mvcc.AccountOpen && (m.Minimum == math.MinInt64 || m.Balance-m.Held+change >= m.Minimum)
}

func (m *modelAccount) applyAdd(add txn.Add) {
	modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{})
	if m.Balance, m.Held = m.Balance+add.Amount, m.Held+modifiers.HeldChange; modifiers.SetsMinimum {
		m.Minimum = modifiers.Minimum
	}
	if modifiers.SetsStatus {
		m.Status = modifiers.Status
	}
}

// accountModel follows those accounts through the records. It only guesses: the account ranges enforce the rules.
type accountModel struct {
	accounts   map[string]*modelAccount
	writes     map[*attempt]ledger.Writes
	hasOutcome map[mvcc.Digest]bool
}

func (m *accountModel) applyWrites(writes ledger.Writes, commit uint64) {
	if writes.Put != nil && m.accounts[writes.Put.AccountID] != nil && !m.accounts[writes.Put.AccountID].Exists {
		m.accounts[writes.Put.AccountID].Account = txn.Account{Exists: true, Minimum: writes.Put.Minimum}
	}
	for _, add := range writes.Adds {
		account := m.accounts[add.AccountID]
		if account == nil || commit <= account.watermark {
			continue
		}
		for len(account.pending) > 0 && account.pending[0].getSentCommit() < commit && !account.admitsAdd(add) {
			needed := account.pending[0]
			if account.pending = account.pending[1:]; !m.hasOutcome[needed.digest] {
				m.hasOutcome[needed.digest], needed.isUndecided, needed.mayBeAcknowledged = true, false, true
				needed.commitAt(needed.getSentCommit())
				m.applyWrites(m.writes[needed], needed.decision.Timestamp)
			}
		}
		account.applyAdd(add)
	}
}

// listFavouredAccounts returns the accounts that admit more after writes.
func listFavouredAccounts(writes ledger.Writes) (accountIDs []string) {
	if writes.Put != nil {
		return []string{writes.Put.AccountID}
	}
	for _, add := range writes.Adds {
		if modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{}); add.Amount > modifiers.HeldChange || modifiers.IsUpdate() {
			accountIDs = append(accountIDs, add.AccountID)
		}
	}
	return accountIDs
}

// assumeNeededCommits commits the undecided candidates without which an account would refuse a later record. They stay part of the loss.
func (r *replay) assumeNeededCommits() (err error) {
	candidates := r.listCandidates(func(next *attempt) bool { return next.isUndecided })
	model := &accountModel{map[string]*modelAccount{}, map[*attempt]ledger.Writes{}, map[mvcc.Digest]bool{}}
	for _, next := range r.attempts {
		model.hasOutcome[next.digest] = model.hasOutcome[next.digest] || next.decision.State.IsFinal()
	}
	for _, next := range candidates {
		model.writes[next], _ = ledger.PlanRecord(next.record) // A key change has none.
		for _, accountID := range listFavouredAccounts(model.writes[next]) {
			if target := r.findRange(keyspace.AppendAccountKey(nil, accountID)); target != nil && model.accounts[accountID] == nil && err == nil {
				model.accounts[accountID], err = r.readModelAccount(accountID, target.Recovery.GetWatermark())
			}
		}
	}
	if err != nil || len(model.accounts) == 0 {
		return err
	}
	err = r.visitWithCandidates(candidates, func(row *mvcc.Evidence, candidate *attempt) error {
		if candidate == nil {
			_, record, err := evidence.ParseStored(row.Value)
			writes, _ := ledger.PlanRecord(&record)
			model.applyWrites(writes, row.CommitTimestamp)
			return err
		}
		for _, accountID := range listFavouredAccounts(model.writes[candidate]) {
			if account := model.accounts[accountID]; account != nil {
				account.pending = append(account.pending, candidate)
			}
		}
		return nil
	})
	if slices.ContainsFunc(candidates, func(next *attempt) bool { return !next.isUndecided }) {
		r.addLossReason("a later record needs some of the commits whose calls ended UNKNOWN, and the oldest are assumed")
	}
	return err
}

func (r *replay) readModelAccount(accountID string, watermark uint64) (*modelAccount, error) {
	snapshot, err := awaitCall(r.step, func(deadline time.Duration, done func(txn.Snapshot, error)) {
		r.client.ReadAccounts([]string{accountID}, max(watermark, 1), deadline, done)
	})
	if err != nil {
		return nil, err
	}
	return &modelAccount{Account: snapshot.Accounts[0], watermark: watermark}, nil
}
