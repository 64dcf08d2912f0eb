package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

func TestHistoryWithACheckOfItsOwnIsNotSuperseded(t *testing.T) {
	const era = rejoin.TermsPerEra
	shared := termGap{position{Index: 5, Term: 3}, era + 100}
	own := termGap{position{Index: 9, Term: era + 100}, 2*era + 200}
	other := termGaps{shared, {position{Index: 8, Term: era + 100}, 2*era + 300}, {position{Index: 20, Term: 2*era + 300}, 3*era + 400}}
	require.True(t, other.containsChecksOf(termGaps{shared, {position{Index: 9, Term: era + 100}, era + 500}}))
	require.False(t, other.containsChecksOf(termGaps{shared, own}))
}

func TestSupersededReplicaTakesOnlyASnapshotOfTheSupersedingLog(t *testing.T) {
	const senderID protocol.ReplicaID = 2
	before, after := position{Index: 8, Term: 3}, position{Index: 9, Term: rejoin.TermsPerEra + 100}
	failed := &failedReplica{replica: &replica{applied: position{Index: 9, Term: 4}}, isSuperseded: true}
	failed.recordSource(senderID, rejoin.Answer{Committed: before, Last: before})
	require.True(t, failed.refusesSource(senderID, before))
	require.False(t, failed.refusesSource(senderID, after))
	failed.recordSource(senderID, rejoin.Answer{Committed: before, Last: after})
	require.False(t, failed.refusesSource(senderID, before))
	require.True(t, failed.refusesSource(senderID+1, before))
}
