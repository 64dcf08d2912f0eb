package txn

import "hash/crc32"

// A resolver can finish a commit whose gateway has had no answer, and a read can then show it. A range recovery must
// know whether one has, so the client keeps the highest timestamp of its reads of each account and cell.

const readSlotCount = 1 << 14

// readSlot has the timestamp of the key that was read last, and the highest of all other keys in the slot.
type readSlot struct {
	hash                      uint32
	timestamp, otherTimestamp uint64
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// rememberRead must precede the answer to a read that has seen the commits of key up to timestamp.
func (c *Client) rememberRead(key []byte, timestamp uint64) {
	if c.recentRecords.readSlots == nil {
		c.recentRecords.readSlots = new([readSlotCount]readSlot)
	}
	hash := crc32.Checksum(key, castagnoliTable)
	slot := &c.recentRecords.readSlots[hash%readSlotCount]
	if slot.hash != hash {
		*slot = readSlot{hash: hash, otherTimestamp: max(slot.timestamp, slot.otherTimestamp)}
	}
	slot.timestamp = max(slot.timestamp, timestamp)
}

// MayHaveRead reports whether a read of the account or cell with key may have shown a commit at commitTimestamp.
func (c *Client) MayHaveRead(key []byte, commitTimestamp uint64) bool {
	if c.recentRecords.readSlots == nil {
		return false
	}
	hash := crc32.Checksum(key, castagnoliTable)
	slot := c.recentRecords.readSlots[hash%readSlotCount]
	return slot.otherTimestamp >= commitTimestamp || slot.hash == hash && slot.timestamp >= commitTimestamp
}

// rememberedCall is the replyHandler of an accountCall at its timestamp.
type rememberedCall accountCall

func (c *rememberedCall) handleReply(answer reply) {
	if answer.err == nil {
		c.client.rememberRead(c.accountKey, c.timestamp)
	}
	c.query.handleReply(answer)
}
