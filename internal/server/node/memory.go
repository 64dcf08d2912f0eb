package node

import "runtime/debug"

// reservationBytes is the size of the blocks of allocateUntouched. The runtime clears a whole allocation
// if any of its pages was used before, as those at the end of the heap may have been.
const reservationBytes = 4 << 20

// allocateUntouched extends the heap by byteCount without causing page faults, which take seconds
// per GiB on some virtual machines.
func allocateUntouched(byteCount int64) (blocks [][]byte) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for ; byteCount > 0; byteCount -= reservationBytes {
		blocks = append(blocks, make([]byte, min(byteCount, reservationBytes)))
	}
	return blocks
}
