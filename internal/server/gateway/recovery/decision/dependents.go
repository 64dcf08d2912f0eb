package decision

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// SuccessionKey is unique in a valid log, unless it is zero. A capture can have both a reversal and a further change of its hold.
type SuccessionKey struct {
	predecessorID uint64
	isReversal    bool
}

// GetSuccessionKey returns the key of record.
func GetSuccessionKey(record *evidence.Record) SuccessionKey {
	return SuccessionKey{GetPredecessorID(record), record.Transfer.Reverses != 0}
}

// GetPredecessorID returns the transfer ID of the previous record of the hold or transfer that record changes or reverses, or 0.
func GetPredecessorID(record *evidence.Record) uint64 {
	if change := record.GetHoldChange(); change != nil {
		return change.PreviousID
	}
	return cmp.Or(record.Transfer.GetReversal().PreviousID, record.Transfer.Reverses)
}

// DependentsQuery selects the records that can depend on an undecided commit.
type DependentsQuery struct {
	// Events has the writes of those commits.
	Events []Event
	// isPredecessor has their transfer IDs, and those that they name.
	isPredecessor map[uint64]bool
}

// Dependents has the parts of the evidence table that a DependentsQuery selects.
type Dependents struct {
	accounts      map[string]*Account
	isPredecessor map[uint64]bool
	events        []Event
	successions   []succession
}

// succession is a committed record that names another.
type succession struct {
	SuccessionKey
	commitTimestamp uint64
}

// queryDependents returns nil if the facts suffice.
func (d decider) queryDependents(candidates []*Verdict) *DependentsQuery {
	if len(candidates) == 0 || d.facts.Dependents != nil {
		return nil
	}
	query := &DependentsQuery{isPredecessor: map[uint64]bool{}}
	for _, candidate := range candidates {
		query.Events = append(query.Events, ListEvents(candidate.Record)...)
		query.isPredecessor[candidate.StartTimestamp], query.isPredecessor[GetPredecessorID(candidate.Record)] = true, true
	}
	delete(query.isPredecessor, 0)
	return query
}

// NewDependents begins the answer. accounts has those of Events that are in lost ranges or have a PurgedState, as of their watermarks.
func (q *DependentsQuery) NewDependents(accounts map[string]*Account) *Dependents {
	return &Dependents{accounts: accounts, isPredecessor: q.isPredecessor}
}

// AddRecord must be called for each record of the evidence table that follows a watermark. It retains no part of record.
func (d *Dependents) AddRecord(record *evidence.Record, commitTimestamp uint64) {
	d.addEvents(record, commitTimestamp, nil)
	if key := GetSuccessionKey(record); d.isPredecessor[key.predecessorID] {
		d.successions = append(d.successions, succession{key, commitTimestamp})
	}
}

func (d *Dependents) addEvents(record *evidence.Record, commitTimestamp uint64, candidate *Verdict) {
	for _, event := range ListEvents(record) {
		if account := d.accounts[event.Add.AccountID]; account != nil && (event.opened != nil || commitTimestamp > account.Watermark) {
			event.timestamp, event.candidate = commitTimestamp, candidate
			d.events = append(d.events, event)
		}
	}
}

func (d *Dependents) addObservations(observations map[string]txn.Observation) {
	for _, accountID := range slices.Sorted(maps.Keys(observations)) {
		if observation, account := observations[accountID], d.accounts[accountID]; account != nil && observation.Timestamp > account.Watermark {
			d.events = append(d.events, Event{Add: txn.Add{AccountID: accountID}, observation: &observation, timestamp: observation.Timestamp})
		}
	}
}

func (d *Dependents) addPurgedStates() {
	for _, accountID := range slices.Sorted(maps.Keys(d.accounts)) {
		if account := d.accounts[accountID]; account.Purged != nil && account.Purged.CommitTimestamp > account.Watermark {
			d.events = append(d.events, Event{Add: txn.Add{AccountID: accountID}, requiresPurgedState: true, timestamp: account.Purged.CommitTimestamp})
		}
	}
}

// extendDependents returns a copy of those of the facts with the commits of the plan, candidates, the purged states and the reads, in the order of their timestamps.
func (d decider) extendDependents(candidates []*Verdict) *Dependents {
	extended := *d.facts.Dependents
	extended.events, extended.successions = slices.Clone(extended.events), slices.Clone(extended.successions)
	for _, verdict := range d.plan.Verdicts {
		if verdict.Outcome.State == mvcc.RequestCommitted && !verdict.LacksRecord() {
			extended.AddRecord(verdict.Record, verdict.Outcome.Timestamp)
		}
	}
	for _, candidate := range candidates {
		extended.addEvents(candidate.Record, candidate.GetSentCommit(), candidate)
	}
	// A purged state or a read follows the commit that has its timestamp.
	extended.addPurgedStates()
	for _, reads := range d.facts.GatewayReads {
		extended.addObservations(reads.Observations)
	}
	slices.SortStableFunc(extended.events, func(first, second Event) int { return cmp.Compare(first.timestamp, second.timestamp) })
	slices.SortStableFunc(extended.successions, func(first, second succession) int { return cmp.Compare(first.commitTimestamp, second.commitTimestamp) })
	return &extended
}
