package decision

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// scenario is one row of a table test. expected has the result of describeVerdict for each attempt.
type scenario struct {
	facts Facts
	// balances and records are the accounts of the lost ranges at timestamp 0, and the evidence table by commit timestamp.
	balances map[string]int64
	records  map[uint64]*evidence.Record

	expected                      []string
	expectedReason, expectedError string
}

// runScenarios answers only the query for the dependents, and fails for any other.
func runScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			encodedFacts := protocol.EncodeJSON(test.facts.Attempts)
			plan, query, err := Decide(&test.facts)
			if query != nil && query.Dependents != nil {
				test.answerDependentsQuery(query.Dependents)
				plan, query, err = Decide(&test.facts)
			}
			require.Nil(t, query)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			var described []string
			for _, verdict := range plan.Verdicts {
				described = append(described, describeVerdict(verdict))
			}
			require.Equal(t, test.expected, described)
			require.Contains(t, strings.Join(plan.LossReasons, "\n"), test.expectedReason)

			repeated, _, _ := Decide(&test.facts)
			require.Equal(t, plan, repeated)
			require.Equal(t, encodedFacts, protocol.EncodeJSON(test.facts.Attempts))
		})
	}
}

func (s *scenario) answerDependentsQuery(query *DependentsQuery) {
	accounts := map[string]*Account{}
	for accountID, balance := range s.balances {
		accounts[accountID] = &Account{Account: txn.Account{Exists: true, Balance: balance}}
	}
	s.facts.Dependents = query.NewDependents(accounts)
	for commit, record := range s.records {
		s.facts.Dependents.AddRecord(record, commit)
	}
}

func describeVerdict(v *Verdict) string {
	text := "rolled back"
	switch {
	case v.LacksRecord():
		text = "committed without a record"
	case v.Outcome.State == mvcc.RequestCommitted:
		text = fmt.Sprint("committed at ", v.Outcome.Timestamp)
	case v.Outcome.State == mvcc.RequestRefused:
		text = "refused"
	}
	if v.MayBeAcknowledged {
		return text + ", loss"
	} else if v.IsUndecided {
		return text + ", listed"
	}
	return text
}

func newTransfer(debitAccountID, creditAccountID string) *evidence.Record {
	return &evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{
		Postings: []evidence.Posting{{DebitAccountID: debitAccountID, CreditAccountID: creditAccountID, Amount: 1, Currency: "EUR"}},
	}}
}

type attemptOption = func(*Attempt)

// newAttempt returns a transfer of 1 from bank to alice. It holds its evidence lock, its request range is lost, and no account shows its outcome.
func newAttempt(start uint64, options ...attemptOption) *Attempt {
	attempt := &Attempt{
		StartTimestamp: start, Digest: mvcc.Digest{byte(start)}, IsEvidenceComplete: true, IsLocked: true,
		Stored: []byte("record"), Record: newTransfer("bank", "alice"), Secondaries: &Secondaries{},
	}
	for _, applyOption := range options {
		applyOption(attempt)
	}
	return attempt
}

// listOneAttempt returns an attempt that started at timestamp 10.
func listOneAttempt(options ...attemptOption) []*Attempt {
	return []*Attempt{newAttempt(10, options...)}
}

func withRow(state mvcc.RequestState, start, timestamp uint64) attemptOption {
	return func(a *Attempt) { a.Row = mvcc.Request{State: state, StartTimestamp: start, Timestamp: timestamp} }
}

func withSentCommit(timestamp uint64) attemptOption {
	return func(a *Attempt) { a.SentCommit = timestamp }
}

func withAccountCommit(timestamp uint64) attemptOption {
	return func(a *Attempt) { a.Secondaries.CommitTimestamp = timestamp }
}

func withTrustedRow(a *Attempt)   { a.IsRowTrusted = true }
func withSealedID(a *Attempt)     { a.IsSealed = true }
func withReleasedLock(a *Attempt) { a.Secondaries.HasReleasedLock = true }
func withoutLock(a *Attempt)      { a.IsLocked, a.Stored, a.Record = false, nil, nil }
func withLostTail(a *Attempt)     { a.IsEvidenceComplete = false }

var restartedGateway = []MemoryGap{{Name: "g1", ProcessTimestamp: 1000}}
