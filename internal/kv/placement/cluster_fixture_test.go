package placement_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/node"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	dataDirectory = "/data"
	callTimeout   = 5 * time.Second
	merchantID    = "merchant"
	payerCount    = 16
)

// cluster is real nodes in three racks and one gateway core, in a simulated world.
type cluster struct {
	t        *testing.T
	world    *simworld.World
	settings placement.Settings
	logger   *slog.Logger
	seeds    []string
	nodes    []*testNode
	process  *simworld.Process
	core     *core.Core

	transferCount, committedCount int
}

type testNode struct {
	*node.Node
	identity   placement.Node
	fileSystem vfs.FS
	process    *simworld.Process
}

func startCluster(t *testing.T, nodeCount int, settings placement.Settings) *cluster {
	c := bootstrapCluster(t, nodeCount, settings, (*cluster).startNode)
	c.waitUntilHealthy(nodeCount)
	for index := range payerCount + 1 {
		accountID := merchantID
		if index < payerCount {
			accountID = fmt.Sprint("payer-", index)
		}
		runCall(c, ledger.NewOpenAccountCall("test", &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true}))
	}
	return c
}

// bootstrapCluster starts each node with startNode, and returns once the gateway is ready.
func bootstrapCluster(t *testing.T, nodeCount int, settings placement.Settings, startNode func(*cluster, *testNode)) *cluster {
	c := &cluster{
		t: t, world: simworld.New(1), settings: settings,
		logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	var identities []placement.Node
	for range nodeCount {
		identities = append(identities, c.createNode().identity)
	}
	for _, identity := range identities {
		c.seeds = append(c.seeds, identity.Address)
	}
	manifests, err := placement.PlanBootstrap(identities, placement.BootstrapOptions{HotVoterCount: settings.HotVoterCount}, c.world.GetRandom())
	require.NoError(t, err)
	for index, created := range c.nodes {
		require.NoError(t, multiraft.WriteManifest(created.fileSystem, dataDirectory, manifests[index]))
		startNode(c, created)
	}
	t.Cleanup(func() {
		c.process.Kill(false)
		c.stopNodes(c.nodes...)
	})

	rootKey := evidence.DeriveKey("root")
	c.process = c.world.NewProcess(transport.GatewayPrefix + "gateway")
	c.core = core.New(core.Options{
		Loop: c.process, Network: c.process, Logger: c.logger, Seeds: c.seeds,
		RecordSigner:     evidence.CertifyKey(rootKey, evidence.DeriveKey("records"), evidence.PurposeRecords, "gateway"),
		CheckpointSigner: evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
	})
	c.process.Handler = c.core
	require.True(t, c.world.RunUntil(callTimeout, c.core.Sealer.IsReady))
	return c
}

// createNode returns a stopped node with an empty disk, in the next rack.
func (c *cluster) createNode() *testNode {
	index := len(c.nodes)
	name := fmt.Sprint("node-", index+1)
	identity := placement.Node{Name: name, Rack: string(rune('a' + index%3)), Address: name + ":7400", Store: protocol.StoreID(index + 1)}
	c.nodes = append(c.nodes, &testNode{identity: identity, fileSystem: vfs.NewMem()})
	return c.nodes[index]
}

func (c *cluster) startNode(started *testNode) {
	identity, process := started.identity, c.world.NewProcess(started.identity.Address)
	opened, err := node.Open(node.Options{
		Provenance: provenancetest.NewOptions(identity.Address, started.fileSystem),
		Loop:       process, Network: process, FS: started.fileSystem, Logger: c.logger.With("node", identity.Name), Fail: process.Fail,
		Name: identity.Name, Rack: identity.Rack, Address: identity.Address, Seeds: c.seeds,
		DataDirectory: dataDirectory, MemoryBytes: 16 << 20, Placement: c.settings, IsDeterministic: true,
	})
	require.NoError(c.t, err)
	process.Handler, started.Node, started.process = opened, opened, process
}

func (c *cluster) stopNodes(nodes ...*testNode) {
	for _, stopped := range nodes {
		if stopped.process.IsAlive() {
			stopped.process.Kill(true)
			require.NoError(c.t, stopped.Close())
		}
	}
}

func (c *cluster) findNode(address string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(candidate *testNode) bool { return candidate.identity.Address == address })]
}

// callAdmin runs call in a task of the gateway and requires it to succeed.
func callAdmin[T any](c *cluster, call func(placement.Client) (T, error)) (value T) {
	c.t.Helper()
	var err error
	isDone := false
	c.process.Post(func() {
		eventloop.Spawn(c.process, func(task *eventloop.Task) {
			value, err = call(placement.Client{Loop: c.process, Task: task, Sender: c.core.Router, Deadline: c.process.Now() + callTimeout})
			isDone = true
		})
	})
	require.True(c.t, c.world.RunUntil(2*callTimeout, func() bool { return isDone }))
	require.NoError(c.t, err)
	return value
}

func runCall[R any](c *cluster, call ledger.Call[R]) R {
	c.t.Helper()
	return callAdmin(c, func(client placement.Client) (R, error) {
		return eventloop.Await(client.Task, func(done func(R, error)) { ledger.Run(c.core.Ledger, call, client.Deadline, done) })
	})
}

func (c *cluster) describeRange(key []byte) protocol.RangeStatus {
	return callAdmin(c, func(client placement.Client) (protocol.RangeStatus, error) { return client.DescribeRange(key) })
}

func (c *cluster) findLeader(key []byte) *testNode {
	status := c.describeRange(key)
	leader, _ := status.Descriptor.FindReplica(status.Leader)
	return c.findNode(leader.Address)
}

func (c *cluster) listDescriptors() (descriptors []*protocol.Descriptor) {
	for _, route := range callAdmin(c, func(client placement.Client) ([]protocol.Route, error) { return client.ListRoutes(nil, 1000) }) {
		descriptors = append(descriptors, route.Descriptor)
	}
	return descriptors
}

func (c *cluster) getNodeStatus(target *testNode) placement.NodeStatus {
	nodes := callAdmin(c, placement.Client.ListNodes)
	return nodes[slices.IndexFunc(nodes, func(status placement.NodeStatus) bool { return status.Name == target.identity.Name })]
}

func (c *cluster) setNodeState(target *testNode, state placement.NodeState) {
	require.Empty(c.t, callAdmin(c, func(client placement.Client) (*placement.NodeCheck, error) {
		return client.ChangeNodes(placement.NodeChange{Names: []string{target.identity.Name}, State: state})
	}).Refusal)
}

// countRacks returns the number of racks that hold a replica of descriptor.
func (c *cluster) countRacks(descriptor *protocol.Descriptor) int {
	racks := make(map[string]bool)
	for _, replica := range descriptor.Replicas {
		racks[c.findNode(replica.Address).identity.Rack] = true
	}
	return len(racks)
}

// waitUntil polls condition for up to a minute of simulated time.
func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.world.Now() + time.Minute; !condition(); c.world.RunFor(200 * time.Millisecond) {
		if c.world.Now() > deadline {
			c.t.Fatalf("timed out waiting until %s: summary %+v, nodes %+v", description,
				callAdmin(c, placement.Client.GetSummary), callAdmin(c, placement.Client.ListNodes))
		}
	}
}

// waitUntilHealthy waits until every range has all its voters on the liveCount live nodes. If those are
// in two racks, every range must count as dependent on a rack.
func (c *cluster) waitUntilHealthy(liveCount int) {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func() bool {
		summary := callAdmin(c, placement.Client.GetSummary)
		liveRacks, expectedCount := make(map[string]bool), 0
		for _, candidate := range c.nodes {
			if candidate.process.IsAlive() {
				liveRacks[candidate.identity.Rack] = true
			}
		}
		if len(liveRacks) == 2 {
			expectedCount = summary.RangeCount
		}
		return summary.LiveNodeCount == liveCount && summary.UnavailableRangeCount+summary.MovingRangeCount == 0 &&
			summary.UnderReplicatedRangeCount == expectedCount && summary.RackDependentRangeCount == expectedCount
	})
}

// postTransfers commits count transfers to the merchant, in one batch.
func (c *cluster) postTransfers(count int) {
	c.t.Helper()
	for range count {
		c.transferCount++
		call := ledger.NewTransferCall("test", &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprint("key-", c.transferCount), Reference: strings.Repeat("r", 100),
			Postings: []*kaldenv1.Posting{{DebitAccountId: fmt.Sprint("payer-", c.transferCount%payerCount), CreditAccountId: merchantID, Amount: 1, Currency: "EUR"}},
		})
		c.process.Post(func() {
			ledger.Run(c.core.Ledger, call, c.process.Now()+callTimeout, func(result *kaldenv1.TransferResult, _ error) {
				require.Equal(c.t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
				c.committedCount++
			})
		})
	}
	require.True(c.t, c.world.RunUntil(2*callTimeout, func() bool { return c.committedCount == c.transferCount }))
}

// requireConsistentData checks the merchant's balance, and that all voters of each range agree.
func (c *cluster) requireConsistentData() {
	c.t.Helper()
	require.EqualValues(c.t, c.committedCount, runCall(c, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: merchantID})).Balance)
	for _, descriptor := range c.listDescriptors() {
		var result protocol.AdminResponse
		c.waitUntil("the checksums are complete", func() bool { // A leader that is handing over declines.
			result = callAdmin(c, func(client placement.Client) (protocol.AdminResponse, error) {
				return client.SendAdmin(protocol.AdminRequest{Action: protocol.ActionChecksum, Key: descriptor.StartKey})
			})
			return result.IsDone
		})
		leader, _ := result.Status.Descriptor.FindReplica(result.Status.Leader)
		require.NotEmpty(c.t, result.Checksums[leader.Store])
		for _, replica := range result.Status.Descriptor.Replicas {
			if replica.Role == quorum.RoleVoter {
				require.Equal(c.t, result.Checksums[leader.Store], result.Checksums[replica.Store], "range %d on %s", descriptor.ID, replica.Address)
			}
		}
	}
}
