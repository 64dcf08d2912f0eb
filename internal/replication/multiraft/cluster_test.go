package multiraft_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// keySet is a state machine whose writes insert their operation as a key and whose reads test it.
type keySet struct{ host multiraft.Host }

func (k keySet) Apply(key, result []byte) []byte {
	if len(key) == 0 {
		return append(result, 0)
	}
	k.host.GetRows().Set(storage.ColumnData, key, make([]byte, 100))
	if bytes.HasSuffix(key, []byte(violatingSuffix)) {
		invariant.Failf("key=%q", key)
	}
	return append(result, 1)
}

func (k keySet) Read(key, result []byte, _ multiraft.ReadTicket) []byte {
	if bytes.HasSuffix(key, []byte(largeResultSuffix)) {
		return append(result, bytes.Repeat(key, largeResultRepeatCount)...)
	}
	if _, found := k.host.GetRows().Get(storage.ColumnData, key); found {
		return append(result, 1)
	}
	return append(result, 0)
}

func (keySet) Save() []byte             { return nil }
func (keySet) SetLeader(bool)           {}
func (keySet) IsBusy() bool             { return false }
func (keySet) GetLoadMedianKey() []byte { return nil }
func (keySet) Close()                   {}

func (k keySet) AlignSplitKey(key []byte) []byte {
	if !multiraft.IsInJob(k.host) {
		panic("AlignSplitKey can read rows, and runs on the loop")
	}
	return key
}

type testNode struct {
	address      string
	fs           *vfs.MemFS
	process      *simworld.Process
	store        *multiraft.Store
	failureCause error
	// listedRangeIDs stands for the ranges that placement lists for the store.
	listedRangeIDs []protocol.RangeID
	// areTablesUnreadable makes the reads of all sstables fail with EIO.
	areTablesUnreadable bool
	// An operation of hungKind on hungPath sends to hungReads when it starts, and again before it returns.
	hungKind  errorfs.OpKind
	hungReads chan struct{}
	// backlogCapacityBytes, if set, is the free space of the disk without the files of backlogs.
	backlogCapacityBytes int64
}

// clusterOptions.logBytes defaults to twice bufferBytes, and voterCount to three.
type clusterOptions struct {
	nodeCount, voterCount, rangeCount, bufferBytes, logBytes int
	hasWaitingReads                                          bool
	// startKey, if set, extends the first range below the request table, and endKey the last one above it.
	startKey, endKey []byte
	// logOutput, if set, receives the logs of all nodes.
	logOutput io.Writer
	// configureStore, if set, changes the options of each start.
	configureStore func(*multiraft.Options)
	// openMachine, if set, replaces keySet.
	openMachine func(node *testNode, host multiraft.Host) multiraft.StateMachine
}

type testCluster struct {
	clusterOptions
	t      testing.TB
	world  *simworld.World
	nodes  []*testNode
	client *simworld.Process
	router *router.Router
	// parallelCallCount counts the calls of RunParallel on all nodes.
	parallelCallCount int
}

// startCluster starts nodeCount stores, of which the first three hold the only range.
func startCluster(t testing.TB, seed uint64, nodeCount int) *testCluster {
	return startClusterWithOptions(t, seed, clusterOptions{nodeCount: nodeCount, rangeCount: 1, bufferBytes: 16 << 10})
}

// newDescriptors divides the keys of newKey evenly. The ranges take turns in their first voter.
func newDescriptors(rangeCount int, nodes []*testNode) (descriptors []*protocol.Descriptor) {
	startKey := keyspace.TableRequest.GetStartKey()
	for index := range rangeCount {
		descriptor := &protocol.Descriptor{
			ID: protocol.RangeID(index + 1), StartKey: startKey, EndKey: keyspace.TableRequest.GetEndKey(),
			Epoch: 1, Generation: 1, NextReplicaID: protocol.ReplicaID(len(nodes) + 1),
		}
		if index+1 < rangeCount {
			descriptor.EndKey = fmt.Appendf(keyspace.TableRequest.GetStartKey(), "%04x", (index+1)<<16/rangeCount)
		}
		for offset := range nodes {
			nodeIndex := (index + offset) % len(nodes)
			location := protocol.Location{Store: protocol.StoreID(nodeIndex + 1), Address: nodes[nodeIndex].address}
			descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{Location: location, ID: protocol.ReplicaID(offset + 1)})
		}
		descriptors, startKey = append(descriptors, descriptor), descriptor.EndKey
	}
	return descriptors
}

func startClusterWithOptions(t testing.TB, seed uint64, options clusterOptions) *testCluster {
	c := &testCluster{clusterOptions: options, t: t, world: simworld.New(seed)}
	var seeds []string
	for index := range options.nodeCount {
		node := &testNode{address: fmt.Sprintf("node-%d", index), fs: vfs.NewCrashableMem()}
		c.nodes, seeds = append(c.nodes, node), append(seeds, node.address)
	}
	voterCount := cmp.Or(options.voterCount, 3)
	descriptors := newDescriptors(options.rangeCount, c.nodes[:voterCount])
	if options.endKey != nil {
		descriptors[len(descriptors)-1].EndKey = options.endKey
	}
	if options.startKey != nil {
		descriptors[0].StartKey = options.startKey
	}
	for index, node := range c.nodes {
		if index < voterCount {
			manifest := multiraft.Manifest{Store: protocol.StoreID(index + 1), Descriptors: descriptors}
			require.NoError(t, multiraft.WriteManifest(node.fs, "/data", manifest))
		}
		c.startNode(node)
	}
	c.client = c.world.NewProcess("gateway/client")
	c.router = router.New(router.Options{Loop: c.client, Network: c.client, Seeds: seeds})
	c.client.Handler = c.router
	t.Cleanup(func() {
		for _, node := range c.nodes {
			c.crashNode(node, false)
		}
	})
	return c
}

func (c *testCluster) startNode(node *testNode) {
	logger := slog.New(slog.DiscardHandler)
	if c.logOutput == nil && os.Getenv("KALDEN_TEST_LOG") != "" {
		c.logOutput = os.Stdout
	}
	if c.logOutput != nil {
		logger = slog.New(slog.NewTextHandler(c.logOutput, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration("time", c.world.Now())
			}
			return attribute
		}})).With("node", node.address)
	}
	node.process = c.world.NewProcess(node.address)
	node.process.OnFail = func(cause error) {
		node.failureCause = cause
		c.crashNode(node, true)
		c.startNode(node)
	}
	options := multiraft.Options{
		Loop: concurrentLoop{node.process, &c.parallelCallCount}, Network: node.process, FS: errorfs.Wrap(limitedFS{node.fs, node}, errorfs.InjectorFunc(node.injectReadError)), Directory: "/data", Logger: logger,
		Fail: node.process.Fail, IsDeterministic: true,
		Provenance: provenancetest.NewOptions(node.address, node.fs),
		OpenStateMachine: func(host multiraft.Host, _ []byte) multiraft.StateMachine {
			if c.openMachine != nil {
				return c.openMachine(node, host)
			}
			if c.hasWaitingReads {
				return waitingKeySet{keySet{host}, map[string]multiraft.ReadTicket{}}
			}
			return keySet{host}
		},
		CacheBytes: 1 << 20, BufferBytes: c.bufferBytes, LogBytes: cmp.Or(c.logBytes, 2*c.bufferBytes),
	}
	if c.configureStore != nil {
		c.configureStore(&options)
	}
	store, err := multiraft.Open(options)
	require.NoError(c.t, err)
	node.store, node.process.Handler = store, store
	store.Start()
	eventloop.Repeat(node.process, 10*time.Millisecond, func() { store.ConfirmRanges(node.listedRangeIDs) })
}

// crashNode kills node and drops a random part of its unsynced writes.
func (c *testCluster) crashNode(node *testNode, closesConnections bool) {
	if node.store == nil {
		return
	}
	node.process.Kill(closesConnections)
	node.fs = node.fs.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: c.world.GetRandom().IntN(101), RNG: rand.New(rand.NewPCG(c.world.GetRandom().Uint64(), 0)),
	})
	require.NoError(c.t, node.store.Close())
	node.store = nil
}

func (n *testNode) getLocation() protocol.Location {
	return protocol.Location{Store: n.store.GetID(), Address: n.address}
}

func (c *testCluster) newKey() []byte {
	return fmt.Appendf(keyspace.TableRequest.GetStartKey(), "%016x", c.world.GetRandom().Uint64())
}

func (c *testCluster) sendOperation(kind protocol.Kind, key []byte, timeout time.Duration, done func([]byte, error)) {
	c.router.Send(kind, c.client.Now()+timeout, &protocol.EncodedOperation{Key: key, Payload: key, Done: done})
}

// executeOperation runs one operation to completion.
func (c *testCluster) executeOperation(kind protocol.Kind, key []byte) (err error) {
	isDone := false
	c.sendOperation(kind, key, 5*time.Second, func(_ []byte, doneErr error) { isDone, err = true, doneErr })
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

func (c *testCluster) writeKeys(count int) (keys [][]byte) {
	for range count {
		key := c.newKey()
		err := c.executeOperation(protocol.KindWrite, key)
		require.NoError(c.t, err)
		keys = append(keys, key)
	}
	return keys
}

func (c *testCluster) requireKeys(keys [][]byte) {
	remainingCount := len(keys)
	for _, key := range keys {
		c.sendOperation(protocol.KindRead, key, 10*time.Second, func(result []byte, err error) {
			require.NoError(c.t, err, "key=%q", key)
			require.Equal(c.t, []byte{1}, result, "acknowledged key=%q is missing", key)
			remainingCount--
		})
	}
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return remainingCount == 0 }))
}

// pollAdmin repeats request until it is done, refused or past deadline.
func (c *testCluster) pollAdmin(request protocol.AdminRequest, deadline time.Duration, done func(protocol.AdminResponse, error)) {
	protocol.SendAdmin(c.router, deadline, request, func(response protocol.AdminResponse, err error) {
		if err != nil || response.IsDone {
			done(response, err)
			return
		}
		request.Generation = response.Status.Descriptor.Generation
		c.client.After(20*time.Millisecond, func() {
			if c.client.Now() >= deadline {
				done(response, protocol.ErrDeadlineExceeded)
			} else {
				c.pollAdmin(request, deadline, done)
			}
		})
	})
}

func (c *testCluster) runAdmin(request protocol.AdminRequest) (response protocol.AdminResponse) {
	c.pollAdmin(request, c.client.Now()+30*time.Second, func(doneResponse protocol.AdminResponse, err error) {
		require.NoError(c.t, err, "action=%s key=%q status=%s", request.Action, request.Key, protocol.EncodeJSON(doneResponse.Status))
		response = doneResponse
	})
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return response.IsDone }))
	return response
}

// requireEqualReplicas checks that every member of every range has the same contents, and returns
// the number of members.
func (c *testCluster) requireEqualReplicas() (replicaCount int) {
	for key := keyspace.TableRequest.GetStartKey(); keyspace.GetTable(key) == keyspace.TableRequest; {
		response := c.runAdmin(protocol.AdminRequest{Action: protocol.ActionChecksum, Key: key})
		descriptor := response.Status.Descriptor
		for _, member := range descriptor.Replicas {
			require.Contains(c.t, response.Checksums, member.Store, "status=%s", protocol.EncodeJSON(response.Status))
			require.Equal(c.t, response.Checksums[descriptor.Replicas[0].Store], response.Checksums[member.Store])
		}
		key, replicaCount = descriptor.EndKey, replicaCount+len(descriptor.Replicas)
	}
	return replicaCount
}
