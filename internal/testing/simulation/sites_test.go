package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The second node stops, so the first and the third commit all pages of the archive.
func TestPurgeWaitsForCopiesInTwoSites(t *testing.T) {
	for thirdRack, isPurgeExpected := range map[string]bool{GetRackName(0): false, GetRackName(2): true} {
		t.Run(thirdRack, func(t *testing.T) {
			r, err := newRun(simworld.New(1), Scenario{
				Cluster: ClusterOptions{
					NodeCount: 3, MemoryBytes: 4 << 20, Placement: placement.Settings{PreferredRacks: []string{GetRackName(0)}},
					Archive: archive.Settings{PeriodBytes: 1 << 10, PurgeDelay: 200 * time.Millisecond, CheckInterval: 100 * time.Millisecond},
				},
				GatewayCount: 1, AccountCount: 12, BurstSize: 2, OldKeyRate: 0.5, Latency: 300 * time.Microsecond, PreserveOrder: true,
			}, nil)
			require.NoError(t, err)
			r.Nodes[2].Rack = thirdRack
			require.NoError(t, r.prepareTraffic())
			r.runLoad(3*time.Second, 2*callInterval)
			require.NoError(t, r.Nodes[1].killProcess(true))
			r.runLoad(time.Second, 2*callInterval)
			purgeCount := r.countPurges()
			require.NotZero(t, purgeCount)
			r.runLoad(7*time.Second, 2*callInterval)
			require.Equal(t, isPurgeExpected, r.countPurges() > purgeCount)

			r.startNode(r.Nodes[1])
			history, err := r.checkHistory()
			require.NoError(t, err)
			require.NoError(t, r.checkArchive(len(history.Log)))
			require.Greater(t, r.countPurges(), purgeCount)
			require.NoError(t, r.failure)
			require.NoError(t, r.Close())
		})
	}
}
