package mvcc

import (
	"bytes"

	"github.com/kalden/kalden/internal/replication/storage"
)

// EvictAccounts empties all slots.
func (c *Cache) EvictAccounts() { c.evictStripes(lossStripeCount) }

// EvictFirstStripes drops half of the accounts.
func (c *Cache) EvictFirstStripes() { c.evictStripes(lossStripeCount / 2) }

func (c *Cache) evictStripes(stripeCount uint32) {
	for index := range c.shards {
		shard := &c.shards[index]
		for slotIndex, slot := range shard.slots {
			if slot.rowSize != 0 && slot.id.getStripe() < stripeCount {
				shard.slots[slotIndex] = cacheSlot{}
				shard.lossCounts[slot.id.getStripe()]++
			}
		}
		c.resizeShard(uint32(index), len(shard.slots))
	}
}

// PrepareWarming takes the snapshot of a warming scan, and returns the function that runs it. The range starts no other.
func (m *Machine) PrepareWarming() (warm func()) {
	t := m.table.(*accountTable)
	t.isWarmed = true
	columns, visit := t.newCacheWarmer()
	var visits []func()
	t.rows.ScanColumnsInBackground(columns, func(column storage.Column, key, value []byte) bool {
		key, value = bytes.Clone(key), bytes.Clone(value)
		visits = append(visits, func() { visit(column, key, value) })
		return true
	})
	return func() {
		for _, visitRow := range visits {
			visitRow()
		}
	}
}
