package multiraft_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// uncachedKeySet is a keySet that always misses its cache. The outcome of a write is its key.
type uncachedKeySet struct {
	keySet
	readAheadCount, prefetchCount *atomic.Int64
}

func (uncachedKeySet) UsesOutcomes() bool    { return false }
func (uncachedKeySet) IsMissingCache() bool  { return true }
func (k uncachedKeySet) ReadAhead([][]byte)  { k.readAheadCount.Add(1) }
func (k uncachedKeySet) PrefetchRows([]byte) { k.prefetchCount.Add(1) }

func (uncachedKeySet) EncodeOperations(buffer, keys []byte) []byte { return append(buffer, keys...) }

func (uncachedKeySet) DecodeOperations(buffer, keys []byte) ([]byte, error) {
	return append(buffer, keys...), nil
}

func (k uncachedKeySet) OpenBatch(keys []byte) multiraft.Batch {
	return &keyBatch{k.keySet, codec.NewReader(keys)}
}

type keyBatch struct {
	machine keySet
	keys    codec.Reader
}

func (b *keyBatch) Close() error { return b.keys.Finish() }

func (b *keyBatch) ApplyAsLeader(count int, results []byte, outcomes *multiraft.Outcomes) []byte {
	for range count {
		key := b.keys.ReadBytes()
		if results = codec.AppendBytes(results, b.machine.Apply(key, nil)); outcomes != nil {
			outcomes.Encoded = codec.AppendBytes(outcomes.Encoded, key)
		}
	}
	return results
}

func (b *keyBatch) ApplyAsFollower(outcomes []byte) (count int) {
	for remaining := codec.NewReader(outcomes); b.keys.Len() > 0; count++ {
		key := b.keys.ReadBytes()
		if outcome := remaining.ReadBytes(); len(outcomes) > 0 && !bytes.Equal(key, outcome) {
			invariant.Failf("key=%q has outcome=%q", key, outcome)
		}
		b.machine.Apply(key, nil)
	}
	return count
}

func TestOnlyTheLeaderReadsForWrites(t *testing.T) {
	const writeCount = 200
	var readAheadCounts, prefetchCounts [3]atomic.Int64
	options := clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 1 << 20}
	options.openMachine = func(node *testNode, host multiraft.Host) multiraft.StateMachine {
		index := node.address[len(node.address)-1] - '0'
		return uncachedKeySet{keySet{host}, &readAheadCounts[index], &prefetchCounts[index]}
	}
	c := startClusterWithOptions(t, 1, options)
	keys := c.writeKeys(40) // Meanwhile the followers ask for outcomes.
	c.world.RunFor(20 * time.Millisecond)
	for index := range readAheadCounts {
		readAheadCounts[index].Store(0)
		prefetchCounts[index].Store(0)
	}
	for range writeCount {
		keys = append(keys, c.writeKeys(1)...)
		c.world.RunFor(10 * time.Millisecond)
	}
	require.EqualValues(t, writeCount, readAheadCounts[0].Load())
	require.EqualValues(t, writeCount, prefetchCounts[0].Load())
	require.Zero(t, readAheadCounts[1].Load()+readAheadCounts[2].Load()+prefetchCounts[1].Load()+prefetchCounts[2].Load())

	c.crashNode(c.nodes[0], true)
	c.requireKeys(append(keys, c.writeKeys(10)...))
	readAheadCounts[0].Store(0)
	c.startNode(c.nodes[0])
	c.world.RunFor(time.Second)
	// The replayed entries have no outcomes, and those of a round are read ahead together.
	require.Positive(t, readAheadCounts[0].Load())
	require.Less(t, readAheadCounts[0].Load(), int64(writeCount/10))
	require.Equal(t, 3, c.requireEqualReplicas())
}

// Node 2 receives the outcomes of entries that it lacks. The others lose those entries, and later ones take their indexes.
func TestOutcomesOfLostEntriesAreNotApplied(t *testing.T) {
	options := clusterOptions{nodeCount: 3, rangeCount: 1, bufferBytes: 1 << 20}
	options.openMachine = func(_ *testNode, host multiraft.Host) multiraft.StateMachine {
		return uncachedKeySet{keySet{host}, new(atomic.Int64), new(atomic.Int64)}
	}
	c := startClusterWithOptions(t, 1, options)
	keptKeys, lagging, route := c.writeKeys(40), c.nodes[2], c.world.Route
	c.world.RunFor(300 * time.Millisecond)
	var lostKeys [][]byte
	for range 10 {
		key, hasDroppedEntry := c.newKey(), false
		c.world.Route = func(from, to string, frame []byte) []time.Duration {
			isEntry := to == lagging.address && !hasDroppedEntry && bytes.Contains(frame, key)
			if hasDroppedEntry = hasDroppedEntry || isEntry; isEntry || from == lagging.address {
				return nil
			}
			return route(from, to, frame)
		}
		require.NoError(t, c.executeOperation(protocol.KindWrite, key))
		c.world.RunFor(2 * time.Millisecond)
		lostKeys = append(lostKeys, key)
	}
	for _, node := range c.nodes[:2] {
		c.crashNode(node, true)
		c.damageLoggedKey(node, lostKeys[0])
	}
	c.world.Route = route
	c.startNode(c.nodes[0])
	c.startNode(c.nodes[1])
	require.Error(t, c.executeOperation(protocol.KindRead, lostKeys[0]))
	for _, node := range c.nodes[:2] {
		node.process.Post(node.store.ForgetLostEntries)
	}
	keptKeys = append(keptKeys, c.writeKeys(1)...)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: keptKeys[0], Targets: []protocol.Location{c.nodes[0].getLocation()}})
	c.requireKeys(append(keptKeys, c.writeKeys(10)...))
	c.world.RunFor(time.Second)
	require.Empty(t, lagging.store.ListStoppedRanges())
	require.Equal(t, 3, c.requireEqualReplicas())
}
