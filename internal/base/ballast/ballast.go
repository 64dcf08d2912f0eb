// Package ballast allocates heap that the garbage collector counts, but that takes no physical memory.
package ballast

import "runtime/debug"

// BlockBytes is the size of the blocks of AllocateUntouched. The runtime clears a whole allocation
// if any of its pages was used before, as those at the end of the heap may have been.
const BlockBytes = 4 << 20

// AllocateUntouched extends the heap by byteCount without causing page faults, which take seconds
// per GiB on some virtual machines.
func AllocateUntouched(byteCount int64) (blocks [][]byte) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for ; byteCount > 0; byteCount -= BlockBytes {
		blocks = append(blocks, make([]byte, min(byteCount, BlockBytes)))
	}
	return blocks
}
