package txn

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// A resolver can finish a commit whose gateway has had no answer, and a read can then show it. A range recovery must
// know whether one has, so the client keeps the highest timestamp of its reads of each account and cell.

const (
	accountSlotBits = 14
	// Each of tailGroupCount groups of tails has tailSlotCount slots for its records.
	tailGroupCount, tailSlotCount = 16, 256
	readSlotCount                 = 1<<accountSlotBits + tailGroupCount*tailSlotCount
)

// readSlot has the timestamp of the key that was read last, and the highest of all other keys in the slot.
type readSlot struct {
	// mutex is held for changes, which siblings make concurrently.
	mutex                     sync.Mutex
	hash                      uint32
	timestamp, otherTimestamp uint64
	// observation is that of the key with hash.
	observation Observation
}

// Observation is the newest state of an account that a read has returned. It tells which unanswered commits that read has shown.
type Observation struct {
	// Timestamp is zero if there is none.
	Timestamp, StateHash uint64
}

// HashState covers the fields of an account that commits change, apart from EntryCount.
func (a *Account) HashState() (hash uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	// Blocked comes first, so that 0 gives the hash of a release without it.
	for _, field := range [...]int64{a.Blocked, a.Balance, a.Held, a.Minimum, int64(a.Status)} {
		hash = (hash + uint64(field)) * multiplier
	}
	if a.Exists {
		hash++
	}
	return hash
}

// recentReads is shared by a client, its background client and its siblings.
type recentReads struct {
	slots [readSlotCount]readSlot
	// scanTimestamp is the highest snapshot of an audit's scans, which count as reads of every key.
	scanTimestamp uint64
}

func (c *OutcomeCache) getRecentReads() *recentReads {
	if c.recentRecords.reads == nil {
		c.recentRecords.reads = new(recentReads)
	}
	return c.recentRecords.reads
}

// RememberScan must precede the answer to a scan that has seen the commits of any keys up to timestamp.
func (c *OutcomeCache) RememberScan(timestamp uint64) {
	reads := c.getRecentReads()
	reads.scanTimestamp = max(reads.scanTimestamp, timestamp)
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// findReadSlot separates the ranges, so that reads of the others do not count for a lost one. An account key starts with a hash.
func (c *OutcomeCache) findReadSlot(key []byte) (slot *readSlot, hash uint32) {
	slots, hash := &c.getRecentReads().slots, crc32.Checksum(key, castagnoliTable)
	if keyspace.GetTable(key) == keyspace.TableAccount {
		return &slots[binary.BigEndian.Uint16(key[1:])>>(16-accountSlotBits)], hash
	}
	return &slots[1<<accountSlotBits+uint32(key[1])%tailGroupCount*tailSlotCount+hash%tailSlotCount], hash
}

// rememberRead must precede the answer to a read that has seen the commits of key up to timestamp.
func (c *OutcomeCache) rememberRead(key []byte, timestamp uint64) {
	c.rememberAccount(key, timestamp, nil)
}

// rememberAccount is rememberRead for a read that has returned account, unless that is nil.
func (c *OutcomeCache) rememberAccount(key []byte, timestamp uint64, account *Account) {
	slot, hash := c.findReadSlot(key)
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.hash != hash {
		slot.hash, slot.timestamp, slot.otherTimestamp, slot.observation = hash, 0, max(slot.timestamp, slot.otherTimestamp), Observation{}
	}
	if slot.timestamp = max(slot.timestamp, timestamp); account != nil && timestamp > slot.observation.Timestamp {
		slot.observation = Observation{timestamp, account.HashState()}
	}
}

// GetObservation returns that of the account with key.
func (c *OutcomeCache) GetObservation(key []byte) Observation {
	if slot, hash := c.findReadSlot(key); slot.hash == hash {
		return slot.observation
	}
	return Observation{}
}

// MayHaveScanned reports whether a scan may have shown a commit at commitTimestamp.
func (c *OutcomeCache) MayHaveScanned(commitTimestamp uint64) bool {
	return c.getRecentReads().scanTimestamp >= commitTimestamp
}

// MayHaveRead reports whether a read of the account, cell or record with key may have shown a commit at commitTimestamp.
func (c *OutcomeCache) MayHaveRead(key []byte, commitTimestamp uint64) bool {
	slot, hash := c.findReadSlot(key)
	return c.MayHaveScanned(commitTimestamp) || slot.otherTimestamp >= commitTimestamp || slot.hash == hash && slot.timestamp >= commitTimestamp
}

// rememberedCall is the replyHandler of an accountCall at its timestamp.
type rememberedCall accountCall

func (c *rememberedCall) handleReply(answer reply) {
	if answer.err == nil {
		c.reader.outcomes.rememberRead(c.accountKey, c.timestamp)
	}
	c.query.handleReply(answer)
}
