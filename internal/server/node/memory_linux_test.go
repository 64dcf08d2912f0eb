package node

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/ballast"
)

// retainedBlocks are never freed, because a repeated test would reuse and clear them.
var retainedBlocks [][]byte

func TestAllocateUntouchedAfterFreedPages(t *testing.T) {
	getResidentBytes := func() int {
		process, err := procfs.Self()
		require.NoError(t, err)
		statistics, err := process.Stat()
		require.NoError(t, err)
		return statistics.ResidentMemory()
	}
	previousBytes := getResidentBytes()
	for index := range 4 {
		// Each block is too large for the gaps of earlier ones, so it is at the end of the heap.
		runtime.GC()
		runtime.KeepAlive(make([]byte, (index+2)*4<<20))
		runtime.GC()
		retainedBlocks = append(retainedBlocks, ballast.AllocateUntouched(256<<20)...)
	}
	require.Less(t, getResidentBytes()-previousBytes, 200<<20)
}
