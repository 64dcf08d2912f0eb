package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestAllMembersLeadWhileAccountsMissTheCache(t *testing.T) {
	m := newModel(t, makeNodes(18, 3), 1)
	m.totalLoad, m.totalUsage.Reads = 2*modelOperationRate, 3*0.9
	m.runUntilIdle()
	m.requireSingleLeaders(3)

	m.totalUsage.Reads = 3 * 1.5
	m.runUntilIdle()
	require.Len(t, m.listRole(RoleHotLeader), 9)

	m.totalUsage.Reads = 3 * 0.4
	m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
	m.runUntilIdle()
	m.requireSingleLeaders(3)
}

func TestAccountsBeyondTheCachesStaySpreadWithoutLoad(t *testing.T) {
	t.Run("evicting", func(t *testing.T) { testSpreadOfAccounts(t, usage{Memory: 2 * 3 * 1.5}) })
	t.Run("restarted", func(t *testing.T) { testSpreadOfAccounts(t, usage{HasUncachedAccounts: true}) })
}

func testSpreadOfAccounts(t *testing.T, totalUsage usage) {
	m := newModel(t, makeNodes(9, 3), 1)
	m.totalLoad, m.totalUsage = modelOperationRate, totalUsage
	m.runUntilIdle()
	m.requireSingleLeaders(2)

	m.totalUsage.Reads = 2 * 1.5
	m.runFor(m.machine.timing.Apply(imbalanceRunCount*scheduleInterval + 3*time.Second))
	for _, node := range m.nodes {
		accountCount := countFunc(node.leaders, func(led leaderReport) bool { return keyspace.GetTable(led.StartKey) == keyspace.TableAccount })
		require.Equal(t, m.machine.hotSet.hasMember(node.Store), accountCount > 0, "store=%d leads accountCount=%d", node.Store, accountCount)
	}

	m.totalUsage.Reads, m.totalUsage.Memory = 0, 0
	m.reopenMachine()
	m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
	require.Len(t, m.listRole(RoleHotLeader), 6)

	m.machine.settings.ShrinkAfter = time.Minute
	m.runFor(3 * m.machine.timing.Apply(leaderShrinkAfter))
	m.runUntilIdle()
	m.requireSingleLeaders(2)
}

func TestLoadRateCoversTheLatestSample(t *testing.T) {
	var meter cacheMeter
	for index, loadCount := range []uint64{1000, 9000} {
		meter.updateLoadRate(mvcc.CacheStatistics{LoadCount: loadCount}, time.Duration(index+1)*2*time.Second)
		meter.addSample(mvcc.CacheStatistics{LoadCount: loadCount})
		meter.restartWindow()
	}
	require.Equal(t, 4000.0, meter.loadRate)
}

func TestStatementPagesCountAsReadsOfTheLeader(t *testing.T) {
	var meter cacheMeter
	meter.updateLoadRate(mvcc.CacheStatistics{LoadCount: 5000, PageCount: 60_000}, 2*time.Second)
	require.Equal(t, 2.5, meter.getReadUsage())
}
