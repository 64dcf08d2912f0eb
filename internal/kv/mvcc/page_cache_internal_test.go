package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesStayWithinTheirBudget(t *testing.T) {
	const shardBytes, pageBytes = 64 << 10, 1 << 10
	cache := NewCache(shardBytes * pageCacheDivisor << shardBits)
	for index := range 200 {
		cache.putPage(cacheID{digest: [12]byte{byte(index)}}, cachedPage{encoded: make([]byte, pageBytes-cachedPageOverheadBytes)})
	}
	shard := &cache.pageShards[0]
	require.InDelta(t, 0.75*shardBytes, (len(shard.current)+len(shard.previous))*pageBytes, 0.25*shardBytes)
	cache.SetBudget(shardBytes)
	require.LessOrEqual(t, (len(shard.current)+len(shard.previous))*pageBytes, shardBytes/2)
}
