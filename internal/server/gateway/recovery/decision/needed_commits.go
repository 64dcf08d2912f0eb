package decision

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// maxEvaluatedEventCount bounds one commitSearch.
const maxEvaluatedEventCount = 1 << 28

// assumeNeededCommits commits the candidates that a later record names or that have closed a purged cell, or without which
// an account would refuse a record, or differ from a read or from its PurgedState. They stay part of the loss.
func (d decider) assumeNeededCommits(candidates []*Verdict) {
	if len(candidates) == 0 {
		return
	}
	dependents := d.extendDependents(candidates)
	search := &commitSearch{
		accounts: dependents.accounts, events: dependents.events, candidates: indexByStart(candidates),
		assumed: map[mvcc.Digest]*Verdict{}, hasSuccessor: map[SuccessionKey]bool{},
	}
	for _, verdict := range d.plan.Verdicts {
		if verdict.Outcome.State.IsFinal() {
			search.assumed[verdict.Digest] = verdict
		}
	}
	for _, successor := range dependents.successions {
		search.assumeCommit(search.candidates[successor.predecessorID])
		search.hasSuccessor[successor.SuccessionKey] = true
	}
	for _, candidate := range d.listSoleCellWriters(candidates) {
		if !search.hasSuccessor[GetSuccessionKey(candidate.Record)] {
			search.assumeCommit(candidate)
		}
	}
	required := maps.Clone(search.assumed)
	if !search.assumeIndexedCommits(candidates) && !search.searchCommits(map[*Verdict]bool{}) {
		// A read can also have shown a commit that no source has.
		search.events, search.evaluatedCount = slices.DeleteFunc(search.events, func(event Event) bool { return event.observation != nil }), 0
		d.plan.hasFailedSearch = !search.searchCommits(map[*Verdict]bool{})
	}
	if !d.plan.hasFailedSearch {
		search.assumeCommitsForTerms(required)
	}
	for _, candidate := range candidates {
		if search.assumed[candidate.Digest] == candidate {
			candidate.IsUndecided, candidate.MayBeAcknowledged = false, true
			candidate.commitAt(candidate.GetSentCommit())
			d.plan.addLossReason("a later record or read needs some of the commits whose calls ended UNKNOWN, and the oldest that fit are assumed")
		}
	}
}

// listSoleCellWriters returns the candidates whose cell is purged, unless another attempt can have replaced the same version of that.
func (d decider) listSoleCellWriters(candidates []*Verdict) []*Verdict {
	writerCounts := map[SuccessionKey]int{}
	for _, verdict := range d.plan.Verdicts {
		if verdict.Record != nil && (!verdict.isDisproved || verdict.mayBeSealed) {
			writerCounts[GetSuccessionKey(verdict.Record)]++
		}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *Verdict) bool {
		return !candidate.Secondaries.IsCellPurged || writerCounts[GetSuccessionKey(candidate.Record)] > 1
	})
}

// commitSearch follows the accounts that candidates change through the records.
type commitSearch struct {
	accounts map[string]*Account
	// events are in commit order, and candidates is indexed by start timestamp.
	events     []Event
	candidates map[uint64]*Verdict
	assumed    map[mvcc.Digest]*Verdict
	// hasSuccessor has the keys of the committed records that share a candidate's predecessor, or name a candidate.
	hasSuccessor   map[SuccessionKey]bool
	evaluatedCount int
	// The events before termsEndIndex, except those of isExempt, must also obey the rules of terms.go.
	termsEndIndex int
	isExempt      map[int]bool
}

// assumeCommit adds candidate, which may be nil, and the candidates that it names to assumed. It returns the new keys.
func (s *commitSearch) assumeCommit(candidate *Verdict) (digests []mvcc.Digest) {
	for ; candidate != nil && s.assumed[candidate.Digest] == nil; candidate = s.candidates[GetPredecessorID(candidate.Record)] {
		s.assumed[candidate.Digest], digests = candidate, append(digests, candidate.Digest)
	}
	return digests
}

// hasSecondSuccessor reports whether one of the assumed digests continues a hold, or reverses a transfer, as another record does.
func (s *commitSearch) hasSecondSuccessor(digests []mvcc.Digest) bool {
	for _, digest := range digests {
		assumed := s.assumed[digest]
		key := GetSuccessionKey(assumed.Record)
		if key.predecessorID == 0 {
			continue
		} else if s.hasSuccessor[key] {
			return true
		}
		s.evaluatedCount += len(s.candidates)
		for _, other := range s.candidates {
			if other != assumed && s.assumed[other.Digest] == other && GetSuccessionKey(other.Record) == key {
				return true
			}
		}
	}
	return false
}

// findRefusal returns the index of the first event that an account refuses, and that account at the time, or nil.
func (s *commitSearch) findRefusal() (int, *Account) {
	accounts := map[string]*Account{}
	for index, event := range s.events {
		if s.evaluatedCount++; event.candidate != nil && s.assumed[event.candidate.Digest] != event.candidate {
			continue
		}
		account := accounts[event.Add.AccountID]
		if account == nil {
			account = new(*s.accounts[event.Add.AccountID])
			accounts[event.Add.AccountID] = account
		}
		if s.breaksTerms(index, account) || !account.ApplyEvent(&event) {
			return index, account
		}
	}
	return 0, nil
}

// assumeIndexedCommits tries the candidates that a purged state can have, and whose keys the key index has: a search ends at about
// 20 of them. It applies only if the index lacks another, because one that is unavailable lacks no key. If it fails, assumed is unchanged.
func (s *commitSearch) assumeIndexedCommits(candidates []*Verdict) (isFound bool) {
	if !slices.ContainsFunc(candidates, func(candidate *Verdict) bool { return candidate.IsAbsentFromIndex }) {
		return false
	}
	var digests []mvcc.Digest
	for _, event := range s.events {
		purged := s.accounts[event.Add.AccountID].Purged
		if next := event.candidate; next != nil && next.MayHaveLostRow && !next.IsAbsentFromIndex && purged != nil && event.timestamp <= purged.CommitTimestamp {
			digests = append(digests, s.assumeCommit(next)...)
		}
	}
	if _, account := s.findRefusal(); account == nil && !s.hasSecondSuccessor(digests) {
		return true
	}
	for _, digest := range digests {
		delete(s.assumed, digest)
	}
	return false
}

// searchCommits extends assumed, oldest candidates first, until no account refuses an event. If it fails, assumed is unchanged.
func (s *commitSearch) searchCommits(isExcluded map[*Verdict]bool) (isFound bool) {
	refusedIndex, account := s.findRefusal()
	if account == nil {
		return true
	}
	for _, event := range s.events[:refusedIndex] {
		next := event.candidate
		if next == nil || s.evaluatedCount > maxEvaluatedEventCount || isExcluded[next] || s.assumed[next.Digest] != nil || !event.mayEnable(&s.events[refusedIndex], account) {
			continue
		}
		digests := s.assumeCommit(next)
		if !s.hasSecondSuccessor(digests) && s.searchCommits(isExcluded) {
			return true
		}
		for _, digest := range digests {
			delete(s.assumed, digest)
		}
		isExcluded[next] = true
		defer delete(isExcluded, next)
	}
	return false
}

// mayEnable reports whether e, if it came first, could help account to admit refused.
func (e *Event) mayEnable(refused *Event, account *Account) bool {
	modifiers := cmp.Or(e.Add.Modifiers, &txn.Modifiers{})
	switch {
	case e.Add.AccountID != refused.Add.AccountID:
		return false
	case refused.observation != nil || refused.requiresPurgedState:
		return true
	case !account.Exists:
		return e.opened != nil
	case account.isOutOfRange(refused.Add):
		return true
	case isClosing(refused.Add) && account.Balance > 0:
		return e.Add.Amount < 0
	}
	return e.Add.Amount > modifiers.HeldChange || modifiers.IsUpdate()
}
