package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestDetailsNameWhatTheSummaryCounts(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 10)
	getDetails := func() *Details { return m.executeRead(request{Action: actionGetDetails}).Details }
	require.Equal(t, &Details{}, getDetails())

	journal := m.machine.directory.findRange(keyspace.TableJournal.GetStartKey())
	accountKey, requestKey := keyspace.TableAccount.GetStartKey(), keyspace.TableRequest.GetStartKey()
	oldest := mvcc.LockStatus{Count: 1, OldestAge: time.Minute, OldestKey: requestKey, OldestAttempt: mvcc.Attempt{StartTimestamp: 1<<62 + 1, Primary: mvcc.Digest{7}}}
	m.executeRead(request{Action: actionReport, Node: &m.nodes[0].Node, Report: &report{
		Locks: oldest, Leaders: []leaderReport{{ID: 101, StartKey: accountKey, Load: 5}, {ID: 102, StartKey: requestKey, Load: 99}},
		Degraded: []degradedRanges{{Copyset: newCopyset(journal).id, UnhealthyStores: []protocol.StoreID{3}, RangeCount: 1, SampleKey: journal.StartKey}},
	}})
	m.executeRead(request{Action: actionReport, Node: &m.nodes[1].Node, Report: &report{
		Locks:   mvcc.LockStatus{Count: 9, OldestAge: time.Second},
		Leaders: []leaderReport{{ID: 103, StartKey: accountKey, Load: 8}, {ID: 102, StartKey: requestKey, Term: 1, Load: 7}},
	}})
	busiest, leastBusy := HotRange{ID: 103, StartKey: accountKey, Load: 8, Leader: "node-2"}, HotRange{ID: 101, StartKey: accountKey, Load: 5, Leader: "node-1"}
	lagging, _ := journal.FindStore(3)
	require.Equal(t, &Details{
		UnderReplicatedRanges: []protocol.RangeStatus{{Route: protocol.Route{Descriptor: journal}, UnhealthyReplicas: []protocol.ReplicaID{lagging.ID}}},
		HotAccountRanges:      []HotRange{busiest, leastBusy},
		BusiestRanges:         []HotRange{busiest, {ID: 102, StartKey: requestKey, Load: 7, Leader: "node-2"}, leastBusy},
		Locks:                 oldest, OldestLockNode: "node-1",
	}, getDetails())

	m.nodes[0].isDown = true
	m.runSteps(10)
	require.Empty(t, getDetails().UnavailableRanges)
	require.Len(t, getDetails().UnderReplicatedRanges, MaxDetailRangeCount)

	m.nodes[1].isDown = true
	m.runSteps(10)
	require.Empty(t, getDetails().UnderReplicatedRanges)
	require.Len(t, getDetails().UnavailableRanges, MaxDetailRangeCount)
	require.Len(t, getDetails().UnavailableRanges[0].UnhealthyReplicas, 2)
}
