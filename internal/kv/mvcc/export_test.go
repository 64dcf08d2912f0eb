package mvcc

// EvictAccounts empties all slots.
func (c *Cache) EvictAccounts() {
	for index := range c.shards {
		shard := &c.shards[index]
		clear(shard.slots)
		shard.usedCount, shard.lossCount = 0, shard.lossCount+1
	}
}
