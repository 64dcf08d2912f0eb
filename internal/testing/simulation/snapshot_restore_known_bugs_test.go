//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugLeaderWithoutKeyIndexNeedsTheHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "without history, a leader that lacks its key index accepts no new key, although a follower has the index", `is not attached yet`, func(t *testing.T) {
		c := startRestoreStepTest(t)
		c.writeLedger()
		c.replaceCluster(nil)
		require.NoError(t, c.waitForRepair())
		leader, downNode := c.Nodes[0], c.Nodes[1]
		c.killNode(leader, true)
		c.killNode(downNode, true)
		files := leader.disk.files
		require.NoError(t, files.RemoveAll(files.PathJoin(multiraft.GetStoreDirectory(files, dataDirectory), keyindex.DirectoryName)))
		c.startNode(leader)
		c.World.RunFor(5 * time.Second)
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			_, err := admin.CompleteAdmin(protocol.AdminRequest{
				Action: protocol.ActionTransferLeader, Key: keyspace.TableRequest.GetStartKey(), Targets: []protocol.Location{leader.GetLocation()},
			})
			return err
		}))
		c.World.RunFor(time.Second)
		c.requireOutcome(kaldenv1.Outcome_COMMITTED, newFinalTransfer(c.drawKey(), "bank", "shop", 1))
	})
}
