package decision

import (
	"math"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestLaterRecordOrReadNeedsCommit(t *testing.T) {
	unanswered := Facts{Attempts: []*Attempt{newAttempt(10, withSentCommit(15)), newAttempt(20, withSentCommit(25))}}
	withRead := func(timestamp uint64, balance int64) Facts {
		observation := txn.Observation{Timestamp: timestamp, StateHash: (&txn.Account{Exists: true, Balance: balance}).HashState()}
		return Facts{Attempts: unanswered.Attempts, GatewayReads: []GatewayReads{{Observations: map[string]txn.Observation{"alice": observation}}}}
	}
	newReversal := func(record *evidence.Record, transferID uint64) *evidence.Record {
		record.Transfer.Reverses = transferID
		return record
	}
	laterReversal := newReversal(newTransfer("bank", "alice"), 5)
	laterReversal.Transfer.Reversal = &evidence.Reversal{Index: 1, PreviousID: 20}
	asFirstReversal := func(a *Attempt) { a.Record.Transfer.Reverses = 5 }
	block := &evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "alice", BlockedAmount: new(int64(1))}}
	emptyAlice, payment := map[string]int64{"alice": 0}, newTransfer("alice", "bob")
	runScenarios(t, map[string]scenario{
		"payment needs one credit": {
			facts: unanswered, balances: emptyAlice, records: map[uint64]*evidence.Record{30: payment},
			expected: []string{"committed at 15, loss", "rolled back, listed"}, expectedReason: "the oldest that fit are assumed",
		},
		"payment in the plan needs one credit": {
			facts:    Facts{Attempts: []*Attempt{newAttempt(10, withSentCommit(15)), newAttempt(20, withAccountCommit(30), func(a *Attempt) { a.Record = payment })}},
			balances: emptyAlice, expected: []string{"committed at 15, loss", "committed at 30"},
		},
		"payment has other funds": {
			facts: unanswered, balances: map[string]int64{"alice": 1}, records: map[uint64]*evidence.Record{30: payment},
			expected: []string{"rolled back, listed", "rolled back, listed"},
		},
		"payment precedes the credits": {
			facts: unanswered, balances: emptyAlice, records: map[uint64]*evidence.Record{12: payment}, expected: []string{"rolled back, listed", "rolled back, listed"},
		},
		"reversal names the commit": {
			facts: unanswered, records: map[uint64]*evidence.Record{30: newReversal(newTransfer("alice", "bank"), 20)},
			expected: []string{"rolled back, listed", "committed at 25, loss"},
		},
		"oldest credit would be a second reversal": {
			facts:    Facts{Attempts: []*Attempt{newAttempt(10, withSentCommit(15), func(a *Attempt) { a.Record.Transfer.Reverses = 5 }), newAttempt(20, withSentCommit(25))}},
			balances: emptyAlice, records: map[uint64]*evidence.Record{30: payment, 40: newReversal(newTransfer("bank", "alice"), 5)},
			expected: []string{"rolled back, listed", "committed at 25, loss"},
		},
		"later reversal names one of two partial reversals": {
			facts:   Facts{Attempts: []*Attempt{newAttempt(10, withSentCommit(15), asFirstReversal), newAttempt(20, withSentCommit(25), asFirstReversal)}},
			records: map[uint64]*evidence.Record{30: laterReversal}, expected: []string{"rolled back, listed", "committed at 25, loss"},
		},
		"payment beside a blocked amount needs both credits": {
			facts: unanswered, balances: emptyAlice, records: map[uint64]*evidence.Record{12: block, 30: payment},
			expected: []string{"committed at 15, loss", "committed at 25, loss"},
		},
		"read at the second commit": {facts: withRead(25, 2), balances: emptyAlice, expected: []string{"committed at 15, loss", "committed at 25, loss"}},
		"read that no commit explains": {
			facts: withRead(25, 7), balances: emptyAlice, records: map[uint64]*evidence.Record{30: payment}, expected: []string{"committed at 15, loss", "rolled back, loss"},
		},
	})
}

func TestCheckpointSelectsUnansweredCommit(t *testing.T) {
	var sealed evidence.Tree
	sealed.AppendSubtree(0, tlog.Hash{2}, nil)
	sealed.AppendSubtree(0, tlog.Hash{3}, nil)
	newFacts := func(rootHash tlog.Hash) Facts {
		return Facts{Attempts: []*Attempt{newAttempt(10, withSentCommit(15)), newAttempt(20, withSentCommit(25))}, SealedTimestamp: 30, SealedLog: &SealedLog{
			Leaves:      []Leaf{{10, 15, tlog.Hash{1}}, {16, 17, tlog.Hash{2}}, {20, 25, tlog.Hash{3}}},
			Checkpoints: []evidence.Checkpoint{{TreeSize: 2, RootHash: rootHash, Timestamp: 30}},
		}}
	}
	runScenarios(t, map[string]scenario{
		"matching root hash": {facts: newFacts(sealed.ComputeRoot(nil)), expected: []string{"rolled back", "committed at 25"}},
		"other root hash":    {facts: newFacts(tlog.Hash{9}), expected: []string{"rolled back", "rolled back"}},
	})
}

func TestCreditNeedsDebitThatPreventsItsOverflow(t *testing.T) {
	debit := newAttempt(10, withSentCommit(15), func(a *Attempt) { a.Record = newTransfer("alice", "bank") })
	runScenarios(t, map[string]scenario{"highest balance": {
		facts: Facts{Attempts: []*Attempt{debit}}, balances: map[string]int64{"alice": math.MaxInt64},
		records: map[uint64]*evidence.Record{30: newTransfer("bank", "alice")}, expected: []string{"committed at 15, loss"},
	}})
}
