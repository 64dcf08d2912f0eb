package router

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestCacheConvergesInAnyInsertionOrder(t *testing.T) {
	// Long keys with few distinct bytes often have equal 8-byte prefixes.
	drawKey := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 255}), 0, 10), func(suffix []byte) []byte { return makeKey(suffix...) })
	rapid.Check(t, func(t *rapid.T) {
		cluster := fakeCluster{routes: []protocol.Route{{Descriptor: &protocol.Descriptor{
			ID: 1, StartKey: makeKey(), EndKey: []byte{4}, Replicas: makeReplicas(0),
		}}}}
		history := slices.Clone(cluster.routes)
		for _, key := range rapid.SliceOfN(drawKey, 0, 10).Draw(t, "splitKeys") {
			cluster.splitRange(key)
			history = append(history, cluster.routes...)
			cluster.moveRange(0, 1, 2)
			history = append(history, cluster.routes...)
		}
		cache := newRangeCache(maxCachedRanges)
		for _, route := range rapid.Permutation(history).Draw(t, "order") {
			cache.insertRange(route.Descriptor)
			cache.findRange(route.Descriptor.StartKey)
		}
		require.Equal(t, len(cluster.routes), cache.tree.Len())
		for _, key := range rapid.SliceOfN(drawKey, 20, 20).Draw(t, "keys") {
			index := slices.IndexFunc(cluster.routes, func(route protocol.Route) bool { return route.Descriptor.ContainsKey(key) })
			require.Equal(t, cluster.routes[index].Descriptor, cache.findRange(key).route.Descriptor)
		}
		require.Nil(t, cache.findRange(nil))
		require.Nil(t, cache.findRange([]byte{4}))
	})
}

func TestEvictionKeepsHotAndQueuedRanges(t *testing.T) {
	cache := newRangeCache(8)
	for index := range byte(200) {
		entry, _ := cache.insertRange(&protocol.Descriptor{
			ID: protocol.RangeID(index), StartKey: makeKey(index), EndKey: makeKey(index + 1), Replicas: makeReplicas(0),
		})
		if index == 0 {
			entry.queues[0].operations = []pendingOperation{{operation: &testOperation{key: makeKey(0)}}}
		}
		if index >= 20 {
			require.NotNil(t, cache.findRange(makeKey(20)), "index=%d", index)
		}
		require.LessOrEqual(t, cache.tree.Len(), 8)
	}
	require.True(t, bytes.Equal(makeKey(0), cache.findRange(makeKey(0)).findQueuedKey()))
}
