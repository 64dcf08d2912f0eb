//go:build knownbugs

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugRestartBesideWaitingHistoryNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "a restart forgets which replicas of an untrusted store have caught up", `the oracle has no leader after the restart`, func(t *testing.T) {
		c := startSixNodes(t, 300*time.Microsecond, ClusterOptions{})
		archiveVoters := c.listMembers(keyspace.GetArchiveStartKey())
		c.cutPowerAndLoseArchiveVoter()
		c.World.RunFor(8 * time.Second)
		c.stopNodes(c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return !slices.Contains(archiveVoters, n) })])
		c.World.RunFor(3 * time.Second)
		c.postTransfer("beside-two-dead", false)
		c.stopNodes(archiveVoters[1:]...)
		c.startNodes(archiveVoters[1:]...)
		c.World.RunFor(20 * time.Second)
		require.True(t, c.hasLeader(keyspace.TableOracle.GetStartKey()), "the oracle has no leader after the restart")
		c.postTransfer("after-restart", false)
	})
}
