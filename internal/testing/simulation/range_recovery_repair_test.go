package simulation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A lagging survivor has missed the whole repair, and so the stores that it has distrusted.
func TestRecoveryOfJournalRepeatsArchiveRepairThatItHasLost(t *testing.T) {
	for name, isLagging := range map[string]bool{"lagging survivor": true, "current survivor": false} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
			c.postTransfer("archived", 1)
			c.World.RunFor(10 * time.Second)
			c.separateRanges(archiverepair.GetHeadKey())
			if isLagging {
				c.killNode(c.survivor, true)
			}
			g, savedStates := c.Gateways[0], []txn.ArchiveState{txn.ArchiveUnknown}
			g.Recovery.CheckArchiveRepair = archiverepair.Start(archiverepair.Options{
				Loop: g.Process, Logger: slog.New(slog.DiscardHandler), Router: g.Router, Transactions: g.Transactions, RandomReads: g.RandomReads,
				ReadUncommittedFrom: func(*eventloop.Task, time.Duration) (uint64, error) { return 1, nil },
				LoadState:           func() txn.ArchiveState { return txn.ArchiveUnknown },
				SaveState:           func(state txn.ArchiveState) { savedStates = append(savedStates, state) },
				ListProcesses: func(placement.Client) (placement.ProcessList, error) {
					exposed := placement.Process{Version: placement.Format4Version, Attributes: map[string]string{placement.ClipsMasksAttribute: placement.AttributeIsSet}}
					return placement.ProcessList{Processes: []placement.ProcessStatus{{Process: exposed}}}, nil
				},
			})
			isComplete := func() bool { return savedStates[len(savedStates)-1] == txn.ArchiveComplete }
			require.True(t, c.World.RunUntil(time.Minute, isComplete))
			c.World.RunFor(time.Second)
			savedStates = savedStates[len(savedStates)-1:]
			c.loseDisks()
			c.requireRecovery(false)

			require.True(t, c.World.RunUntil(time.Minute, isComplete))
			expected := []txn.ArchiveState{txn.ArchiveComplete}
			if isLagging {
				expected = append(expected, txn.ArchiveUnknown, txn.ArchiveUnchecked, txn.ArchiveUnderRepair, txn.ArchiveComplete)
			}
			require.Equal(t, expected, savedStates)
			require.True(t, c.postTransfer("archived", 1).Replayed)
		})
	}
}
