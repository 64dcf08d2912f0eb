package router

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	gatewayName = "gateway/test"
	testTimeout = 30 * time.Second
)

// fakeCluster is a router and nodes that share one table of routes. A leader answers an operation,
// whose encoding starts with its key, with "ok:" and that encoding.
type fakeCluster struct {
	world   *simworld.World
	gateway *simworld.Process
	router  *Router
	nodes   []*fakeNode
	routes  []protocol.Route
}

type fakeNode struct {
	cluster *fakeCluster
	process *simworld.Process
	// intercept returns true if it has handled request.
	intercept func(request protocol.Request) bool
	// confirmation, if set, replaces the node's answer to KindConfirm. A zero Status sends none.
	confirmation *protocol.Response
	// requests records all requests but KindLocate and KindConfirm.
	requests                                []protocol.Request
	frameCount, heartbeatCount, locateCount int
}

func makeKey(suffix ...byte) []byte { return append([]byte{byte(keyspace.TableAccount)}, suffix...) }

func getAddress(nodeIndex int) string { return fmt.Sprintf("store-%d:1", nodeIndex) }

// makeReplicas gives the replica on node i the ID i+1.
func makeReplicas(nodeIndexes ...int) (replicas []protocol.Replica) {
	for _, index := range nodeIndexes {
		location := protocol.Location{Store: protocol.StoreID(index + 1), Address: getAddress(index)}
		replicas = append(replicas, protocol.Replica{Location: location, ID: protocol.ReplicaID(index + 1)})
	}
	return replicas
}

// newFakeCluster starts with one range for the account table, on nodes 0 to 2 and led by node 0.
func newFakeCluster(t *testing.T, seed uint64, nodeCount int) *fakeCluster {
	t.Helper()
	cluster := &fakeCluster{world: simworld.New(seed), nodes: make([]*fakeNode, nodeCount)}
	t.Cleanup(cluster.world.Close)
	var seeds []string
	for index := range nodeCount {
		cluster.startNode(index)
		seeds = append(seeds, getAddress(index))
	}
	cluster.routes = []protocol.Route{{Leader: 1, Term: 1, Descriptor: &protocol.Descriptor{
		ID: 1, StartKey: makeKey(), EndKey: keyspace.TableAccount.GetEndKey(), Epoch: 1, Generation: 1, Replicas: makeReplicas(0, 1, 2),
	}}}
	cluster.gateway = cluster.world.NewProcess(gatewayName)
	cluster.router = New(Options{Loop: cluster.gateway, Network: cluster.gateway, Seeds: seeds})
	cluster.gateway.Handler = cluster.router
	return cluster
}

// newCachedCluster is newFakeCluster with 3 nodes and the route already in the router's cache.
func newCachedCluster(t *testing.T) *fakeCluster {
	t.Helper()
	cluster := newFakeCluster(t, 1, 3)
	cluster.router.AddRoutes(cluster.routes)
	return cluster
}

func (c *fakeCluster) startNode(index int) {
	c.nodes[index] = &fakeNode{cluster: c, process: c.world.NewProcess(getAddress(index))}
	c.nodes[index].process.Handler = c.nodes[index]
}

func (c *fakeCluster) electLeader(rangeIndex, nodeIndex int) {
	c.routes[rangeIndex].Leader = protocol.ReplicaID(nodeIndex + 1)
	c.routes[rangeIndex].Term++
}

func (c *fakeCluster) moveRange(rangeIndex int, nodeIndexes ...int) {
	descriptor := *c.routes[rangeIndex].Descriptor
	descriptor.Generation++
	descriptor.Replicas = makeReplicas(nodeIndexes...)
	c.routes[rangeIndex].Descriptor = &descriptor
	c.electLeader(rangeIndex, nodeIndexes[0])
}

func (c *fakeCluster) splitRange(key []byte) {
	index := slices.IndexFunc(c.routes, func(route protocol.Route) bool { return route.Descriptor.ContainsKey(key) })
	left := *c.routes[index].Descriptor
	if bytes.Equal(left.StartKey, key) {
		return
	}
	left.Epoch++
	left.Generation++
	right := left
	left.EndKey, right.StartKey, right.ID = key, key, protocol.RangeID(len(c.routes)+1)
	c.routes[index].Descriptor = &left
	c.routes = append(c.routes, protocol.Route{Descriptor: &right, Leader: c.routes[index].Leader, Term: 1})
}

func (*fakeNode) HandleDisconnect(string) {}

func (n *fakeNode) HandleFrame(_ string, frame []byte) {
	if frame[0] == protocol.FrameHealth {
		return
	}
	reader := codec.NewReader(frame[1:])
	reader.ReadUint64()
	if reader.Len() == 0 {
		n.heartbeatCount++
		n.sendResponses()
		return
	}
	n.frameCount++
	for reader.Len() > 0 {
		request := protocol.ReadRequest(&reader)
		if request.Kind == protocol.KindLocate {
			n.locateCount++
			n.redirectRequest(request, func(descriptor *protocol.Descriptor) bool { return descriptor.ContainsKey(request.Operations) })
			continue
		}
		if request.Kind == protocol.KindConfirm {
			n.confirmClaim(request)
			continue
		}
		n.requests = append(n.requests, request)
		if n.intercept == nil || !n.intercept(request) {
			n.executeRequest(request)
		}
	}
}

func (n *fakeNode) confirmClaim(request protocol.Request) {
	response, route := protocol.Response{Status: protocol.StatusUnconfirmed}, n.cluster.routes[request.RangeID-1]
	for _, replica := range route.Descriptor.Replicas {
		if replica.Address == n.process.GetName() && route.Term == request.Claim.Term {
			response = makeConfirmation(replica.ID)
		}
	}
	if n.confirmation != nil {
		response = *n.confirmation
	}
	if response.RequestID = request.ID; response.Status != 0 {
		n.sendResponses(response)
	}
}

func makeConfirmation(replicaID protocol.ReplicaID) protocol.Response {
	return protocol.Response{Status: protocol.StatusConfirmed, Results: codec.AppendUvarint(nil, replicaID)}
}

func (n *fakeNode) executeRequest(request protocol.Request) {
	route := n.cluster.routes[request.RangeID-1]
	leader, _ := route.Descriptor.FindReplica(route.Leader)
	if leader.Address != n.process.GetName() || route.Descriptor.Epoch != request.Epoch {
		n.redirectRequest(request, func(descriptor *protocol.Descriptor) bool { return descriptor.ID == request.RangeID })
		return
	}
	claim := protocol.Claim{Leader: route.Leader, Term: route.Term, Generation: route.Descriptor.Generation}
	if request.Kind == protocol.KindProvisionalRead && request.Claim != claim {
		n.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusUnconfirmed, Routes: []protocol.Route{route}})
		return
	}
	var results []byte
	for _, operation := range splitOperations(request) {
		if len(operation) > 0 && !route.Descriptor.ContainsKey(operation) {
			panic(fmt.Sprintf("operation=%x was routed to range=%d", operation, request.RangeID))
		}
		results = codec.AppendBytes(results, "ok:"+string(operation))
	}
	n.sendResponses(protocol.Response{RequestID: request.ID, Status: protocol.StatusOK, Results: results})
}

// redirectRequest answers with the routes that match and that have a replica on this node.
func (n *fakeNode) redirectRequest(request protocol.Request, matches func(*protocol.Descriptor) bool) {
	response := protocol.Response{RequestID: request.ID, Status: protocol.StatusRedirect}
	isLocal := func(replica protocol.Replica) bool { return replica.Address == n.process.GetName() }
	for _, route := range n.cluster.routes {
		if matches(route.Descriptor) && slices.ContainsFunc(route.Descriptor.Replicas, isLocal) {
			response.Routes = append(response.Routes, route)
		}
	}
	n.sendResponses(response)
}

func (n *fakeNode) sendResponses(responses ...protocol.Response) {
	frame := []byte{protocol.FrameResponse}
	for _, response := range responses {
		frame = response.AppendTo(frame)
	}
	n.process.Send(gatewayName, frame)
}

func splitOperations(request protocol.Request) (operations [][]byte) {
	for reader := codec.NewReader(request.Operations); reader.Len() > 0; {
		operations = append(operations, reader.ReadBytes())
	}
	return operations
}

// testOperation uses its key as its encoding, and panics if the router uses it after Complete.
type testOperation struct {
	key, result []byte
	err         error
	isComplete  bool
}

func (o *testOperation) GetKey() []byte {
	if o.isComplete {
		panic(fmt.Sprintf("operation with key=%x was used after Complete", o.key))
	}
	return o.key
}

func (o *testOperation) AppendTo(buffer []byte) []byte { return append(buffer, o.GetKey()...) }

func (o *testOperation) Complete(result []byte, err error) {
	o.GetKey()
	o.result, o.err, o.isComplete = result, err, true
}

func (c *fakeCluster) sendOperation(kind protocol.Kind, timeout time.Duration, key []byte) *testOperation {
	operation := &testOperation{key: key}
	c.router.Send(kind, c.gateway.Now()+timeout, operation)
	return operation
}

func (c *fakeCluster) sendWrites(count int) (operations []*testOperation) {
	for index := range count {
		operations = append(operations, c.sendOperation(protocol.KindWrite, testTimeout, makeKey(byte(index), byte(index>>8))))
	}
	return operations
}

// requireSuccess runs the world until operations complete, for at most limit of simulated time.
func (c *fakeCluster) requireSuccess(t *testing.T, limit time.Duration, operations ...*testOperation) {
	t.Helper()
	deadline := c.world.Now() + limit
	for _, operation := range operations {
		isComplete := c.world.RunUntil(deadline-c.world.Now(), func() bool { return operation.isComplete })
		require.True(t, isComplete, "key=%x has no result after limit=%s", operation.key, limit)
		require.NoError(t, operation.err)
		require.Equal(t, "ok:"+string(operation.key), string(operation.result))
	}
}

// requireIdle checks that the router releases all operations and then stops all timers.
func (c *fakeCluster) requireIdle(t *testing.T) {
	t.Helper()
	c.world.RunFor(5 * time.Second)
	eventCount := c.world.GetEventCount()
	c.world.RunFor(time.Minute)
	require.Equal(t, eventCount, c.world.GetEventCount())
	require.Empty(t, c.router.transmissions)
	require.Empty(t, c.router.routes.missesByGap)
	require.Empty(t, c.router.blockedRanges)
}
