package storage

import "hash/maphash"

const minHashSlotCount = 16

var hashSeed = maphash.MakeSeed()

// hashSlot refers to the latest item of a key. It is empty if itemNumber, an index plus one, is zero.
type hashSlot struct{ hash, itemNumber uint32 }

// hashTable is the point index of a buffer, with linear probing. A miss touches one cache line.
type hashTable struct {
	slots []hashSlot
	// hashedCount is the number of the buffer's items that the table covers.
	hashedCount int
}

// getValue returns a nil value and true for a tombstone.
func (b *buffer) getValue(key []byte) (value []byte, found bool) {
	if b == nil {
		return nil, false
	}
	if b.hashedCount < len(b.items) {
		b.updateHashTable()
	}
	slot, _ := b.findSlot(key)
	if slot.itemNumber == 0 {
		return nil, false
	}
	_, value = b.readRecord(b.items[slot.itemNumber-1])
	return value, true
}

// findSlot returns the slot of key, or the empty slot in which it belongs.
func (b *buffer) findSlot(key []byte) (slot *hashSlot, hash uint32) {
	hash = uint32(maphash.Bytes(hashSeed, key))
	for index := hash; ; index++ {
		slot = &b.slots[index&uint32(len(b.slots)-1)]
		if slot.itemNumber == 0 || slot.hash == hash && b.compareKey(b.items[slot.itemNumber-1], key) == 0 {
			return slot, hash
		}
	}
}

func (b *buffer) updateHashTable() {
	if slotCount := max(len(b.slots), minHashSlotCount); len(b.slots) < 2*len(b.items) {
		for slotCount < 2*len(b.items) {
			slotCount *= 2
		}
		b.resizeSlots(slotCount)
	}
	for ; b.hashedCount < len(b.items); b.hashedCount++ {
		key, _ := b.readRecord(b.items[b.hashedCount])
		slot, hash := b.findSlot(key)
		*slot = hashSlot{hash: hash, itemNumber: uint32(b.hashedCount + 1)}
	}
}

func (t *hashTable) resizeSlots(slotCount int) {
	slots, mask := make([]hashSlot, slotCount), uint32(slotCount-1)
	for _, slot := range t.slots {
		if slot.itemNumber != 0 {
			index := slot.hash & mask
			for slots[index].itemNumber != 0 {
				index = (index + 1) & mask
			}
			slots[index] = slot
		}
	}
	t.slots = slots
}
