package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
)

// startColdGapTest leaves the archive on lagging and imaged without the period of the request "archived". The other ranges are on the other three nodes.
// Only the dead node sees the sync counters of the image's node while they archive a period, so nothing reveals the image.
func startColdGapTest(t *testing.T) (c *rangeLossTest, lagging, imaged, dead *Node) {
	c = startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
	c.postTransfer("first", 1)
	c.World.RunFor(5 * time.Second)
	c.separateRanges(keyspace.GetArchiveStartKey())
	c.moveSystemRangesOffVictims()
	lagging, imaged, dead = c.survivor, c.victims[0], c.victims[1]
	c.killNode(lagging, true)
	route := c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if from == imaged.Process.GetName() && to != dead.Address && len(frame) > 0 && frame[0] != protocol.FrameResponse {
			return nil
		}
		return route(from, to, frame)
	}
	c.World.RunFor(time.Second)
	image, purgeCount := c.injector.CopyDisk(imaged.Name), c.countPurges()
	c.postTransfer("archived", 1)
	require.True(t, c.World.RunUntil(20*time.Second, func() bool { return c.countPurges() > purgeCount }))
	c.World.RunFor(3 * time.Second)
	c.killNode(dead, true)
	c.killNode(imaged, true)
	c.injector.RestoreDisk(imaged.Name, image, faults.CopyOfMachine)
	require.NoError(t, imaged.eraseMemory())
	c.World.Route = route
	c.startNode(lagging)
	c.startNode(imaged)
	c.World.RunFor(5 * time.Second)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		require.Contains(t, fmt.Sprint(recovery.TrustDisks(g.Core, admin.Task)), recovery.DiskConfirmed)
		return nil
	}))
	c.World.RunFor(5 * time.Second)
	return c, lagging, imaged, dead
}

func TestRecoveryFillsGapInColdRangeWithQuorum(t *testing.T) {
	c, lagging, imaged, dead := startColdGapTest(t)
	c.victims, c.survivor = nil, lagging
	c.requireRefusalWithoutExclusion("lacks a period that " + dead.Name + " may have")
	// The dead node is no member any more.
	c.moveTo(keyspace.GetArchiveStartKey(), []*Node{lagging, imaged, c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n != lagging && n != imaged && n != dead })]})
	c.victims = []*Node{dead}
	c.requireRecovery(false)
	require.Equal(t, []protocol.StoreID{dead.Store}, lagging.GetStore().ListAbandonedStores())
	c.requireArchivedRequest()
}

// The replay of the request range reads the archive.
func TestRecoveryFillsGapInColdRangeBesideLostRanges(t *testing.T) {
	c, lagging, imaged, dead := startColdGapTest(t)
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == lagging || n == imaged || n == dead })
	c.moveTo(keyspace.TableRequest.GetStartKey(), []*Node{lagging, others[0], others[1]})
	c.World.RunFor(time.Second)
	c.victims, c.survivor = others[:2], lagging
	c.killVictims()
	c.victims = []*Node{others[0], others[1], dead}
	c.World.RunFor(3 * time.Second)
	c.requireRecovery(false)
	c.requireArchivedRequest()
}

func (c *rangeLossTest) requireArchivedRequest() {
	err := c.waitForCallback("read the request", func(done func(error)) {
		startFixtureCall(c.Gateways[0], &kaldenv1.GetRequestRequest{RequestKey: "archived"}, func(_ proto.Message, err error) { done(err) })
	})
	require.NoError(c.t, err, "the archived request is unavailable")
	require.True(c.t, c.postTransfer("archived", 1).Replayed)
	require.Equal(c.t, []int64{1, 2}, c.listPayeeBalances())
}
