package decision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestSourceConfirmsOutcome(t *testing.T) {
	withSeenCommit := func(a *Attempt) {
		a.SeenOutcome = mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: 10, Timestamp: 15}
	}
	ownCommit, committed := withRow(mvcc.RequestCommitted, 10, 15), []string{"committed at 15"}
	runScenarios(t, map[string]scenario{
		"trusted commit":                   {facts: Facts{Attempts: listOneAttempt(ownCommit, withTrustedRow)}, expected: committed},
		"trusted refusal":                  {facts: Facts{Attempts: listOneAttempt(withRow(mvcc.RequestRefused, 10, 15), withTrustedRow)}, expected: []string{"refused"}},
		"untrusted commit":                 {facts: Facts{Attempts: listOneAttempt(ownCommit)}, expected: []string{"rolled back, listed"}},
		"gateway":                          {facts: Facts{Attempts: listOneAttempt(withSeenCommit)}, expected: committed},
		"account":                          {facts: Facts{Attempts: listOneAttempt(withAccountCommit(15))}, expected: committed},
		"log":                              {facts: Facts{Attempts: listOneAttempt(withSealedID, withSentCommit(15))}, expected: committed},
		"log without the commit timestamp": {facts: Facts{Attempts: listOneAttempt(withSealedID)}, expected: []string{"committed without a record"}},
		"trusted commit in a lost tail": {
			facts: Facts{Attempts: listOneAttempt(ownCommit, withTrustedRow, withoutLock, withLostTail)}, expected: []string{"committed without a record"},
		},
		"trusted commit that a complete tail lacks": {
			facts: Facts{Attempts: listOneAttempt(ownCommit, withTrustedRow, withoutLock)}, expectedError: "which a complete evidence range lacks",
		},
	})
}

func TestSourceDisprovesOutcome(t *testing.T) {
	otherCommit := withRow(mvcc.RequestCommitted, 20, 25)
	scenarios := map[string]scenario{}
	for name, test := range map[string]struct {
		facts       Facts
		isDisproved bool
	}{
		"no source":                      {Facts{Attempts: listOneAttempt()}, false},
		"complete request range":         {Facts{Attempts: listOneAttempt(withTrustedRow)}, true},
		"purged row in a lost archive":   {Facts{Attempts: listOneAttempt(withTrustedRow, func(a *Attempt) { a.MayHaveLostRow = true })}, false},
		"trusted other outcome":          {Facts{Attempts: listOneAttempt(otherCommit, func(a *Attempt) { a.IsOtherOutcomeTrusted = true })}, true},
		"untrusted other outcome":        {Facts{Attempts: listOneAttempt(otherCommit)}, false},
		"complete tail without its lock": {Facts{Attempts: listOneAttempt(withoutLock)}, true},
		"lost tail without its lock":     {Facts{Attempts: listOneAttempt(withoutLock, withLostTail)}, false},
		"backup up to its start":         {Facts{Attempts: listOneAttempt(), Backup: BackupCoverage{CoveredStart: 10}}, true},
		"backup before its start":        {Facts{Attempts: listOneAttempt(), Backup: BackupCoverage{CoveredStart: 9, CheckpointTimestamp: 99}}, false},
		"undecided in the backup":        {Facts{Attempts: listOneAttempt(), Backup: BackupCoverage{CoveredStart: 10, UndecidedStarts: []uint64{10}}}, false},
		"backup up to its commit":        {Facts{Attempts: listOneAttempt(withSentCommit(15)), Backup: BackupCoverage{CheckpointTimestamp: 15}}, true},
		"checkpoint at its commit":       {Facts{Attempts: listOneAttempt(withSentCommit(15)), SealedTimestamp: 15}, true},
		"checkpoint before its commit":   {Facts{Attempts: listOneAttempt(withSentCommit(15)), SealedTimestamp: 14}, false},
		"released lock of a sent commit": {Facts{Attempts: listOneAttempt(withSentCommit(15), withReleasedLock)}, true},
		"released lock of a refusal":     {Facts{Attempts: listOneAttempt(withReleasedLock)}, false},
	} {
		expected := "rolled back, loss"
		if test.facts.MemoryGaps = restartedGateway; test.isDisproved {
			expected = "rolled back"
		}
		scenarios[name] = scenario{facts: test.facts, expected: []string{expected}}
	}
	runScenarios(t, scenarios)
}

func TestLossKeepsOutcomeOfSurvivor(t *testing.T) {
	newFacts := func(options ...attemptOption) Facts {
		return Facts{Attempts: listOneAttempt(options...), MemoryGaps: restartedGateway}
	}
	runScenarios(t, map[string]scenario{
		"commit":                  {facts: newFacts(withRow(mvcc.RequestCommitted, 10, 15)), expected: []string{"committed at 15, loss"}},
		"refusal":                 {facts: newFacts(withRow(mvcc.RequestRefused, 10, 15), withReleasedLock), expected: []string{"refused, loss"}},
		"commit without a record": {facts: newFacts(withRow(mvcc.RequestCommitted, 10, 15), withoutLock, withLostTail), expected: []string{"rolled back, loss"}},
	})
}

func TestRequestHasOneOutcome(t *testing.T) {
	newFacts := func(recordType evidence.RecordType, attempts ...*Attempt) Facts {
		for _, attempt := range attempts {
			attempt.Digest, attempt.Record.Type = mvcc.Digest{1}, recordType
		}
		return Facts{Attempts: attempts, MemoryGaps: restartedGateway}
	}
	opened, firstCommit := withAccountCommit(25), withRow(mvcc.RequestCommitted, 10, 25)
	runScenarios(t, map[string]scenario{
		"one confirmed attempt": {
			facts: newFacts(evidence.TypeTransfer, newAttempt(10), newAttempt(20, withAccountCommit(25))), expected: []string{"rolled back", "committed at 25"},
		},
		"two confirmed attempts": {
			facts:         newFacts(evidence.TypeTransfer, newAttempt(10, withAccountCommit(15)), newAttempt(20, withAccountCommit(25))),
			expectedError: "has outcomes with start_timestamp=10 and start_timestamp=20",
		},
		"equal openings": {
			facts: newFacts(evidence.TypeOpening, newAttempt(10, opened), newAttempt(20, opened)), expected: []string{"rolled back", "committed at 25, loss"},
		},
		"equal openings with a request row": {
			facts: newFacts(evidence.TypeOpening, newAttempt(10, opened, firstCommit), newAttempt(20, opened, firstCommit)), expected: []string{"committed at 25", "rolled back"},
		},
	})
}

func TestOnlyOpenAttemptsNeedTheirSecondaries(t *testing.T) {
	withoutSecondaries := func(a *Attempt) { a.Secondaries = nil }
	attempts := []*Attempt{newAttempt(10, withoutSecondaries, withTrustedRow), newAttempt(20), newAttempt(30, withoutSecondaries)}
	plan, query, err := Decide(&Facts{Attempts: attempts})
	require.NoError(t, err)
	require.Nil(t, plan)
	require.Equal(t, &Query{UninspectedAttempts: attempts[2:]}, query)
}
