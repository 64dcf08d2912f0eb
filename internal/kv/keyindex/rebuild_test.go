package keyindex

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

func TestRebuildReplacesPartitionsFromAnIncompleteArchiveOnce(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.runPasses(3, 3000)
	archived := c.ranges[0]
	lostKeys := archived.periods[1]
	archived.periods[1] = nil
	for _, n := range c.nodes {
		c.restartNode(n, vfs.NewCrashableMem())
	}
	c.world.RunFor(time.Minute)
	archived.periods[1] = lostKeys
	for _, n := range c.nodes {
		n.index.SetVerified(false)
	}
	// The peers of the first node still lack the keys, and those of the last one can serve it.
	for _, n := range c.nodes {
		require.True(t, n.isAbsent(archived, lostKeys[0], archived.purgedCount))
		n.index.SuspendLookups(true)
		c.requireNoFalseAbsence(n, 1)
		n.index.SuspendLookups(false)
		n.index.RequireRebuild()
		c.requireNoFalseAbsence(n, 1)
		c.world.RunFor(time.Minute)
		c.requireComplete(n)
	}
	c.runPasses(5, 3000)
	for _, n := range c.nodes {
		c.restartNode(n, nil)
		n.index.RequireRebuild()
		c.world.RunFor(time.Second)
		c.requireComplete(n)
		require.Zero(t, n.index.GetStatistics().ArchiveCopyCount+n.index.GetStatistics().PeerCopyCount)
	}
}

func TestRebuiltIndexIsCopiedOnlyFromVerifiedPeers(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, smallMemoryBytes)
		c.runPasses(3, 3000)
		for _, n := range c.nodes {
			n.index.SetVerified(isVerified)
		}
		rebuilt := c.nodes[0]
		rebuilt.index.RequireRebuild()
		c.world.RunFor(time.Minute)
		c.requireComplete(rebuilt)
		statistics := rebuilt.index.GetStatistics()
		require.Equal(t, []bool{isVerified, !isVerified}, []bool{statistics.PeerCopyCount > 0, statistics.ArchiveCopyCount > 0})
	}
}

func TestAbandonedPartitionsDoNotAwaitTheReturnOfTheirReplica(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, smallMemoryBytes)
		c.runPasses(3, 3000)
		n := c.nodes[0]
		n.index.options.IsAbandoned = func([]byte) bool { return isAbandoned }
		n.index.SetVerified(false)
		c.world.RunFor(time.Second)
		c.requireComplete(n)
		n.replicas[c.ranges[0]].Close()
		c.world.RunFor(time.Second)
		require.Equal(t, isAbandoned, len(n.listFiles()) == 0)
	}
}

func TestStoreThatJoinsARangeAgainKeepsOnlyAVerifiedIndex(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, smallMemoryBytes)
		c.runPasses(3, 3000)
		n, archived := c.nodes[0], c.ranges[0]
		n.index.SetVerified(isVerified)
		n.replicas[archived].Close()
		descriptor := archived.Descriptor
		descriptor.Replicas = []protocol.Replica{{Location: protocol.Location{Store: n.index.options.StoreID}, Role: quorum.RoleLearner}}
		n.replicas[archived] = n.index.AddReplica(&descriptor)
		n.replicas[archived].SetPeriods(archived.history, archived.purgedCount)
		require.Equal(t, isVerified, n.isAbsent(archived, c.drawKey(archived), archived.purgedCount))
		c.world.RunFor(time.Minute)
		c.requireComplete(n)
		require.Equal(t, isVerified, n.index.GetStatistics().PeerCopyCount == 0)
	}
}

func TestDemotedVoterKeepsItsUnverifiedIndex(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.runPasses(3, 3000)
	n, archived := c.nodes[0], c.ranges[0]
	n.index.SetVerified(false)
	n.replicas[archived].Close()
	descriptor := archived.Descriptor
	descriptor.Replicas = []protocol.Replica{{Location: protocol.Location{Store: n.index.options.StoreID}, ID: 1, Role: quorum.RoleLearner}, {ID: 2, Role: quorum.RoleVoter}}
	n.replicas[archived] = n.index.AddReplica(&descriptor)
	n.replicas[archived].SetPeriods(archived.history, archived.purgedCount)
	c.world.RunFor(time.Minute)
	c.requireComplete(n)
	require.Zero(t, n.index.GetStatistics().PeerCopyCount)
}

func TestProbeTellsAnAbsentKeyFromAnIndexThatProvesNothing(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.runPasses(3, 3000)
	n, archived := c.nodes[0], c.ranges[0]
	keys, purgedID := [][]byte{archived.periods[0][0], c.drawKey(archived)}, archived.history.GetNewestID()
	probeKeys := func(purgedID uint64) []Verdict { return n.replicas[archived].ProbeKeys(keys, purgedID) }
	require.Equal(t, []Verdict{VerdictMatch, VerdictAbsent}, probeKeys(purgedID))
	require.Equal(t, []Verdict{VerdictMatch, VerdictUnknown}, probeKeys(purgedID+1), "behind")
	n.index.SetVerified(false)
	require.Equal(t, []Verdict{VerdictMatch, VerdictUnverified}, probeKeys(purgedID), "unverified")
	n.index.SuspendLookups(true)
	require.Equal(t, []Verdict{VerdictMatch, VerdictUnverified}, probeKeys(purgedID), "suspended")
	c.restartNode(n, nil)
	require.Equal(t, []Verdict{VerdictUnknown, VerdictUnknown}, probeKeys(purgedID), "loading")
	c.world.RunFor(time.Second)
	n.index.RequireRebuild()
	require.Equal(t, []Verdict{VerdictUnindexed, VerdictUnindexed}, probeKeys(purgedID))
}

func TestPagesOfPrefixesHaveEachKeyOfTheReplica(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.runPasses(4, 50000)
	c.splitRange(0)
	c.world.RunFor(time.Minute)
	for _, archived := range c.ranges {
		var expected, actual []uint64
		for _, key := range slices.Concat(archived.periods...) {
			expected = append(expected, GetPrefix(key))
		}
		for startKey := archived.StartKey; startKey != nil; {
			prefixes, endKey, err := c.nodes[0].replicas[archived].ReadPrefixes(startKey)
			require.NoError(t, err)
			actual, startKey = append(actual, prefixes...), endKey
		}
		slices.Sort(expected)
		require.True(t, slices.Equal(expected, actual), "expected prefix_count=%d, got %d", len(expected), len(actual))
	}
}
