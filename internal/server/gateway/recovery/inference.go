package recovery

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A candidate is an attempt whose record and commit timestamp are known, but not whether it has committed. A later
// checkpoint or record can depend on it.

// Bounds of the searches among the candidates.
const (
	maxSearchedHashCount   = 1 << 23
	maxEvaluatedEventCount = 1 << 28
)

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

// modelAccount is an account of a lost range, from its watermark on.
type modelAccount struct {
	txn.Account
	watermark uint64
}

func (m *modelAccount) admitsAdd(add txn.Add) bool {
	modifiers := cmp.Or(add.Modifiers, &txn.Modifiers{})
	change := add.Amount - modifiers.HeldChange
	if isClosing(add) {
		return m.Exists && m.Balance == 0 && m.Held == 0
	} else if change >= 0 || modifiers.IsForced {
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

// applyEvent changes nothing unless the account admits event. It refuses only what an account range would.
func (m *modelAccount) applyEvent(event *modelEvent) (isAdmitted bool) {
	switch {
	case event.observation != nil:
		return m.HashState() == event.observation.StateHash
	case event.opened == nil && !m.admitsAdd(event.add):
		return false
	case event.opened == nil:
		m.applyAdd(event.add)
	case !m.Exists:
		m.Account = *event.opened
	}
	return true
}

func isClosing(add txn.Add) bool {
	return add.Modifiers != nil && add.Modifiers.SetsStatus && add.Modifiers.Status == mvcc.AccountClosed
}

// modelEvent is what a record, or its candidate, writes to one account. An opening has only add.AccountID.
// So has an observation, which the account refuses unless it has that state.
type modelEvent struct {
	add         txn.Add
	opened      *txn.Account
	observation *txn.Observation
	candidate   *attempt
}

// mayEnable reports whether e, if it came first, could help account to admit refused.
func (e *modelEvent) mayEnable(refused *modelEvent, account *modelAccount) bool {
	modifiers := cmp.Or(e.add.Modifiers, &txn.Modifiers{})
	switch {
	case e.add.AccountID != refused.add.AccountID:
		return false
	case refused.observation != nil:
		return true
	case !account.Exists:
		return e.opened != nil
	case isClosing(refused.add) && account.Balance > 0:
		return e.add.Amount < 0
	}
	return e.add.Amount > modifiers.HeldChange || modifiers.IsUpdate()
}

// accountModel follows the accounts that candidates change through the records.
type accountModel struct {
	accounts map[string]*modelAccount
	// events are in commit order, and candidates is indexed by start timestamp.
	events     []modelEvent
	candidates map[uint64]*attempt
	assumed    map[mvcc.Digest]*attempt
	// hasSuccessor has the key of each candidate. It is true if a decided record has that too.
	hasSuccessor   map[successionKey]bool
	evaluatedCount int
}

// listEvents returns events that do not alias record.
func listEvents(record *evidence.Record, candidate *attempt) (events []modelEvent) {
	writes, _ := ledger.PlanRecord(record) // A key change has none.
	if put := writes.Put; put != nil {
		events = append(events, modelEvent{add: txn.Add{AccountID: strings.Clone(put.AccountID)}, opened: &txn.Account{Exists: true, Minimum: put.Minimum}, candidate: candidate})
	}
	for _, add := range writes.Adds {
		add.AccountID, add.Guard = strings.Clone(add.AccountID), ""
		events = append(events, modelEvent{add: add, candidate: candidate})
	}
	return events
}

func (m *accountModel) addEvents(record *evidence.Record, commit uint64, candidate *attempt) {
	for _, event := range listEvents(record, candidate) {
		if account := m.accounts[event.add.AccountID]; account != nil && (event.opened != nil || commit > account.watermark) {
			m.events = append(m.events, event)
		}
	}
}

// assumeCommit adds candidate, which may be nil, and the candidates that it names to assumed. It returns the new keys.
func (m *accountModel) assumeCommit(candidate *attempt) (digests []mvcc.Digest) {
	for ; candidate != nil && m.assumed[candidate.digest] == nil; candidate = m.candidates[getPredecessorID(candidate.record)] {
		m.assumed[candidate.digest], digests = candidate, append(digests, candidate.digest)
	}
	return digests
}

// hasSecondSuccessor reports whether one of the assumed digests continues a hold, or reverses a transfer, as another record does.
func (m *accountModel) hasSecondSuccessor(digests []mvcc.Digest) bool {
	for _, digest := range digests {
		assumed := m.assumed[digest]
		key := getSuccessionKey(assumed.record)
		if key.predecessorID == 0 {
			continue
		} else if m.hasSuccessor[key] {
			return true
		}
		m.evaluatedCount += len(m.candidates)
		for _, other := range m.candidates {
			if other != assumed && m.assumed[other.digest] == other && getSuccessionKey(other.record) == key {
				return true
			}
		}
	}
	return false
}

// findRefusal returns the index of the first event that an account refuses, and that account at the time, or nil.
func (m *accountModel) findRefusal() (int, *modelAccount) {
	accounts := map[string]*modelAccount{}
	for index, event := range m.events {
		if m.evaluatedCount++; event.candidate != nil && m.assumed[event.candidate.digest] != event.candidate {
			continue
		}
		account := accounts[event.add.AccountID]
		if account == nil {
			account = new(*m.accounts[event.add.AccountID])
			accounts[event.add.AccountID] = account
		}
		if !account.applyEvent(&event) {
			return index, account
		}
	}
	return 0, nil
}

// searchCommits extends assumed, oldest candidates first, until no account refuses an event. If it fails, assumed is unchanged.
func (m *accountModel) searchCommits(isExcluded map[*attempt]bool) (isFound bool) {
	refusedIndex, account := m.findRefusal()
	if account == nil {
		return true
	}
	for _, event := range m.events[:refusedIndex] {
		next := event.candidate
		if next == nil || m.evaluatedCount > maxEvaluatedEventCount || isExcluded[next] || m.assumed[next.digest] != nil || !event.mayEnable(&m.events[refusedIndex], account) {
			continue
		}
		digests := m.assumeCommit(next)
		if !m.hasSecondSuccessor(digests) && m.searchCommits(isExcluded) {
			return true
		}
		for _, digest := range digests {
			delete(m.assumed, digest)
		}
		isExcluded[next] = true
		defer delete(isExcluded, next)
	}
	return false
}

// listObservations returns those of accounts above their watermarks, in the order of their timestamps.
func (r *replay) listObservations(accounts map[string]*modelAccount) (events []modelEvent) {
	for _, state := range r.sources.Gateways {
		for _, accountID := range slices.Sorted(maps.Keys(state.Observations)) {
			if observation, account := state.Observations[accountID], accounts[accountID]; account != nil && observation.Timestamp > account.watermark {
				events = append(events, modelEvent{add: txn.Add{AccountID: accountID}, observation: &observation})
			}
		}
	}
	slices.SortStableFunc(events, func(first, second modelEvent) int {
		return cmp.Compare(first.observation.Timestamp, second.observation.Timestamp)
	})
	return events
}

// assumeNeededCommits commits the undecided candidates that a later record names, or without which an account would refuse it or differ from a read.
// They stay part of the loss.
func (r *replay) assumeNeededCommits() (err error) {
	candidates := r.listCandidates(func(next *attempt) bool { return next.isUndecided })
	model := &accountModel{accounts: map[string]*modelAccount{}, candidates: map[uint64]*attempt{}, assumed: map[mvcc.Digest]*attempt{}, hasSuccessor: map[successionKey]bool{}}
	for _, next := range r.attempts {
		if next.decision.State.IsFinal() {
			model.assumed[next.digest] = next
		}
	}
	for _, next := range candidates {
		if model.candidates[next.start], model.hasSuccessor[getSuccessionKey(next.record)] = next, false; err == nil {
			err = r.readModelAccounts(model.accounts, listEvents(next.record, next))
		}
	}
	if err != nil || len(candidates) == 0 {
		return err
	}
	observations := r.listObservations(model.accounts)
	err = r.visitWithCandidates(candidates, func(row *mvcc.Evidence, candidate *attempt) error {
		for ; len(observations) > 0 && observations[0].observation.Timestamp < row.CommitTimestamp; observations = observations[1:] {
			model.events = append(model.events, observations[0])
		}
		_, record, err := evidence.ParseStored(row.Value)
		if model.addEvents(&record, row.CommitTimestamp, candidate); candidate == nil {
			key := getSuccessionKey(&record)
			model.assumeCommit(model.candidates[key.predecessorID])
			if _, isNamed := model.hasSuccessor[key]; isNamed {
				model.hasSuccessor[key] = true
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	r.task.RunBlocking(func() {
		if model.events = append(model.events, observations...); !model.searchCommits(map[*attempt]bool{}) {
			// A read can also have shown a commit that no source has.
			model.events, model.evaluatedCount = slices.DeleteFunc(model.events, func(event modelEvent) bool { return event.observation != nil }), 0
			r.hasFailedSearch = !model.searchCommits(map[*attempt]bool{})
		}
	})
	for _, next := range candidates {
		if model.assumed[next.digest] == next {
			next.isUndecided, next.mayBeAcknowledged = false, true
			next.commitAt(next.getSentCommit())
			r.addLossReason("a later record or read needs some of the commits whose calls ended UNKNOWN, and the oldest that fit are assumed")
		}
	}
	return nil
}
