package decision

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestGatewaysCoverAttempt(t *testing.T) {
	newFacts := func(gap MemoryGap, options ...attemptOption) Facts {
		return Facts{Attempts: listOneAttempt(options...), MemoryGaps: []MemoryGap{gap}}
	}
	newEviction := func(coverage *txn.LockCoverage) MemoryGap {
		return MemoryGap{Name: "g1", EvictedTimestamps: [keyspace.MaxTailCount]uint64{10}, LockCoverage: coverage}
	}
	listed, lost := []string{"rolled back, listed"}, []string{"rolled back, loss"}
	runScenarios(t, map[string]scenario{
		"restart before its start":  {facts: newFacts(MemoryGap{Name: "g1", ProcessTimestamp: 9}), expected: listed},
		"restart before its commit": {facts: newFacts(MemoryGap{Name: "g1", ProcessTimestamp: 14}, withSentCommit(15)), expected: listed},
		"restart at its start":      {facts: newFacts(MemoryGap{Name: "g1", ProcessTimestamp: 10}), expected: lost, expectedReason: "g1 has restarted"},
		"silent gateway":            {facts: newFacts(MemoryGap{Name: "g1", ProcessTimestamp: math.MaxUint64}), expected: lost, expectedReason: "g1 has not answered"},
		"removed gateway":           {facts: newFacts(MemoryGap{ProcessTimestamp: 10}), expected: lost, expectedReason: "may have answered until timestamp=10"},
		"unrecorded removal":        {facts: newFacts(MemoryGap{ProcessTimestamp: 10, IsBeforeUpgrade: true}), expected: lost, expectedReason: "has not recorded"},
		"eviction in its tail":      {facts: newFacts(newEviction(nil)), expected: lost, expectedReason: "g1 has dropped"},
		"eviction in another tail":  {facts: newFacts(newEviction(nil), func(a *Attempt) { a.TailIndex = 1 }), expected: listed},
		"resolved evictions":        {facts: newFacts(newEviction(&txn.LockCoverage{})), expected: listed},
		"evictions in a lost tail":  {facts: newFacts(newEviction(&txn.LockCoverage{}), withLostTail), expected: lost},
		"evicted lookup":            {facts: newFacts(newEviction(&txn.LockCoverage{EvictedLookupTimestamp: 10})), expected: lost},
		"unread commit": {
			facts: Facts{Attempts: listOneAttempt(withSentCommit(15)), GatewayReads: []GatewayReads{{UnreadTransferIDs: []uint64{10}}}}, expected: listed,
		},
		"commit that a read may have shown": {
			facts: Facts{Attempts: listOneAttempt(withSentCommit(15)), GatewayReads: []GatewayReads{{Name: "g1"}}}, expected: lost, expectedReason: "a read through gateway g1",
		},
	})
}

func TestLossWithoutTrace(t *testing.T) {
	for name, test := range map[string]struct {
		facts             Facts
		expectedTimestamp uint64
	}{
		"complete request table":    {Facts{MemoryGaps: restartedGateway}, 0},
		"gateways cover the time":   {Facts{RequestWindow: Window{0, 100}}, 0},
		"evidence watermark":        {Facts{RequestWindow: Window{0, 100}, MemoryGaps: restartedGateway}, 20},
		"request watermark":         {Facts{RequestWindow: Window{40, 100}, MemoryGaps: restartedGateway}, 40},
		"backup before the restart": {Facts{RequestWindow: Window{0, 100}, MemoryGaps: restartedGateway, Backup: BackupCoverage{CoveredStart: 50, RecoveryPoint: 999}}, 50},
		"backup up to the restart":  {Facts{RequestWindow: Window{0, 100}, MemoryGaps: restartedGateway, Backup: BackupCoverage{CoveredStart: 50, RecoveryPoint: 1000}}, 0},
	} {
		test.facts.EvidenceWindows = []EvidenceWindow{{Window{30, 100}, 0}, {Window{20, 100}, 1}, {Window{25, 100}, 2}}
		plan, _, err := Decide(&test.facts)
		require.NoError(t, err, name)
		require.Equal(t, test.expectedTimestamp, plan.UnverifiedTimestamp, name)
		require.Equal(t, test.expectedTimestamp != 0, plan.MayLackCommit(), name)
	}
}
