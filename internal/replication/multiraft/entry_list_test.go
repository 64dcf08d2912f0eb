package multiraft

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

// Entries that the log has handed out must also stay unchanged when it replaces or drops them.
func TestRangeLogMatchesSliceOfEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := &rangeLog{base: initialPosition}
		var model, returned, expected []*raftpb.Entry
		term := initialPosition.Term
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				term++
				model = model[:len(model)-rapid.IntRange(0, min(len(model), 1)).Draw(t, "replaced_count")]
				for _, size := range rapid.SliceOfN(rapid.IntRange(0, 2*maxCopiedBytes), 1, 8).Draw(t, "sizes") {
					at := position{Index: log.base.Index + uint64(len(model)) + 1, Term: term}
					model = append(model, newEntry(raftpb.EntryType(size%3), at, bytes.Repeat([]byte{byte(at.Index + term)}, size)))
					log.appendEntries(model[len(model)-1:])
				}
			},
			"compact": func(t *rapid.T) {
				count := rapid.IntRange(0, len(model)).Draw(t, "dropped_count")
				log.compactTo(log.base.Index + uint64(count))
				model = model[count:]
			},
			"": func(t *rapid.T) {
				require.Equal(t, measureEntries(model), log.entryBytes)
				returned = append(returned, log.getEntries(log.base.Index+1, log.getLastIndex()+1, math.MaxUint64)...)
				expected = append(expected, model...)
			},
		})
		require.Len(t, returned, len(expected))
		for index := range expected {
			require.True(t, bytes.Equal(appendEntries(nil, expected[index:index+1]), appendEntries(nil, returned[index:index+1])), "index=%d", index)
		}
	})
}

func TestSmallEntriesBetweenLargeOnesReserveNoSpareMemory(t *testing.T) {
	log := &rangeLog{base: initialPosition}
	for index := range 1000 {
		size := []int{4 * maxCopiedBytes, 50, 50, 50}[index%4]
		log.appendEntries([]*raftpb.Entry{newEntry(raftpb.EntryNormal, position{Index: log.getLastIndex() + 1, Term: 1}, make([]byte, size))})
	}
	capacityBytes := 0
	for _, chunk := range log.entries.chunks {
		capacityBytes += cap(chunk)
	}
	require.LessOrEqual(t, capacityBytes, log.getMemoryBytes())
}
