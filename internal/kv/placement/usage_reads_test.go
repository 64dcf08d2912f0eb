package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestLoadRateCoversTheLatestSample(t *testing.T) {
	var meter cacheMeter
	for index, loadCount := range []uint64{1000, 9000} {
		meter.updateLoadRate(mvcc.CacheStatistics{LoadCount: loadCount}, time.Duration(index+1)*2*time.Second)
		meter.addSample(mvcc.CacheStatistics{LoadCount: loadCount})
		meter.restartWindow()
	}
	require.Equal(t, 4000.0, meter.loadRate)
}
