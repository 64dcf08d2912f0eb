package rollingrestart

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const rebootDuration = 4 * time.Minute

// fakeCluster has nodes in three racks, and by default no gateway.
type fakeCluster struct {
	kaldenv1.AdminClient
	mutex    sync.Mutex
	nodes    []*kaldenv1.NodeInfo
	gateways []*kaldenv1.GatewayInfo
	// voterNames are the voters of one range.
	voterNames     []string
	failingName    string
	drainedBatches [][]string
}

func newFakeCluster(nodeCount int) *fakeCluster {
	cluster := new(fakeCluster)
	for index := range nodeCount {
		cluster.nodes = append(cluster.nodes, &kaldenv1.NodeInfo{Name: fmt.Sprint("node-", index+1), Rack: fmt.Sprint(index % 3), State: "active", IsLive: true, StartTime: 1})
	}
	return cluster
}

func (c *fakeCluster) ListNodes(context.Context, *kaldenv1.ListNodesRequest, ...grpc.CallOption) (*kaldenv1.ListNodesResponse, error) {
	return proto.CloneOf(&kaldenv1.ListNodesResponse{Nodes: c.nodes}), nil
}

func (c *fakeCluster) ListGateways(context.Context, *kaldenv1.ListGatewaysRequest, ...grpc.CallOption) (*kaldenv1.ListGatewaysResponse, error) {
	return proto.CloneOf(&kaldenv1.ListGatewaysResponse{Gateways: c.gateways}), nil
}

func (c *fakeCluster) GetStatus(context.Context, *kaldenv1.GetStatusRequest, ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	status := &kaldenv1.ClusterStatus{ClusterVersion: 5, NodeCount: uint32(len(c.nodes))}
	for _, node := range c.nodes {
		if node.IsLive {
			status.LiveNodeCount++
		}
	}
	return status, nil
}

func (c *fakeCluster) DrainNodes(_ context.Context, request *kaldenv1.ChangeNodesRequest, _ ...grpc.CallOption) (*kaldenv1.ChangeNodesResponse, error) {
	if !request.DryRun {
		c.drainedBatches = append(c.drainedBatches, request.Names)
		c.updateNodes(request.Names, func(node *kaldenv1.NodeInfo) { node.State = "drained" })
	}
	voterNames := slices.DeleteFunc(slices.Clone(request.Names), func(name string) bool { return !slices.Contains(c.voterNames, name) })
	return &kaldenv1.ChangeNodesResponse{HasDisjointRanges: len(voterNames) < 2}, nil
}

func (c *fakeCluster) UndrainNodes(_ context.Context, request *kaldenv1.ChangeNodesRequest, _ ...grpc.CallOption) (*kaldenv1.ChangeNodesResponse, error) {
	c.updateNodes(request.Names, func(node *kaldenv1.NodeInfo) { node.State = "active" })
	return &kaldenv1.ChangeNodesResponse{}, nil
}

func (c *fakeCluster) updateNodes(names []string, update func(*kaldenv1.NodeInfo)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if slices.Contains(names, node.Name) {
			update(node)
		}
	}
}

func (c *fakeCluster) rebootNode(_ context.Context, _, name string) error {
	if name == c.failingName {
		return errors.New("injected failure")
	}
	time.Sleep(rebootDuration)
	c.updateNodes([]string{name}, func(node *kaldenv1.NodeInfo) { node.StartTime++ })
	return nil
}

func (c *fakeCluster) restartAll(t *testing.T, batchSize int) (Result, error) {
	return RestartProcesses(t.Context(), Options{Admin: c, RestartProcess: c.rebootNode, BatchSize: batchSize, WaitTimeout: time.Minute, Progress: io.Discard})
}

func TestDefaultBatchIsATenthOfTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startTime := newFakeCluster(600), time.Now()
		result, err := cluster.restartAll(t, 0)
		require.NoError(t, err)
		require.ElementsMatch(t, listNames(cluster.nodes), result.RestartedNames)
		require.Len(t, cluster.drainedBatches[0], 60)
		require.Equal(t, 12*rebootDuration, time.Since(startTime))
	})
}

func TestBatchHasOneRackAndOneVoterOfARange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(9)
		cluster.voterNames = []string{"node-1", "node-4"}
		_, err := cluster.restartAll(t, 9)
		require.NoError(t, err)
		require.Equal(t, [][]string{{"node-1", "node-7"}, {"node-2", "node-5", "node-8"}, {"node-3", "node-6", "node-9"}, {"node-4"}}, cluster.drainedBatches)
	})
}

func TestFailedRestartCompletesAndUndrainsItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(6)
		cluster.failingName = "node-1"
		_, err := cluster.restartAll(t, 2)
		require.EqualError(t, err, `with ["node-1" "node-2" "node-3" "node-5" "node-6"] not yet restarted: restart node-1, node-4: injected failure`)
		require.Len(t, cluster.drainedBatches, 1)
		for _, node := range cluster.nodes {
			require.Equal(t, "active", node.State, node.Name)
		}
	})
}

func TestVoterBesideADeadOneWaitsForTheRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(9)
		cluster.voterNames, cluster.nodes[1].IsLive = []string{"node-2", "node-4", "node-6"}, false
		_, err := cluster.restartAll(t, 9)
		require.ErrorContains(t, err, "a range would lack two voters")
		require.ElementsMatch(t, []string{"node-1", "node-3", "node-5", "node-7", "node-8", "node-9"}, slices.Concat(cluster.drainedBatches...))
	})
}

func TestNamedGatewayThatIsDownRestartsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(3)
		cluster.gateways = []*kaldenv1.GatewayInfo{{Name: "gateway-1", IsLive: true, StartTime: 1}, {Name: "gateway-2", StartTime: 1}}
		restartGateway := func(_ context.Context, _, name string) error {
			gateway := cluster.gateways[slices.IndexFunc(cluster.gateways, func(gateway *kaldenv1.GatewayInfo) bool { return gateway.Name == name })]
			gateway.IsLive, gateway.StartTime = true, 2
			return nil
		}
		result, err := RestartProcesses(t.Context(), Options{
			Admin: cluster, RestartProcess: restartGateway, Names: []string{"gateway-1", "gateway-2"}, WaitTimeout: time.Minute, Progress: io.Discard,
		})
		require.NoError(t, err)
		require.Equal(t, []string{"gateway-2", "gateway-1"}, result.RestartedNames)
	})
}
