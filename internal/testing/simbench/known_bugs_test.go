//go:build knownbugs

package simbench

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/testing/knownbug"
	"github.com/kalden/kalden/internal/testing/simulation"
)

func TestKnownBugSenderThatIsLateByLessThanARoundTripKeepsItsLeaders(t *testing.T) {
	knownbug.ExpectFailure(t, "a leader that sends 2 ms late stays below twice its peers' round trip, and latency stays at 1.3 times normal", `p(50|99) of (reads|transfers) with`, func(t *testing.T) {
		requireNormalLatencyBesideLateSender(t, 2*time.Millisecond)
	})
}

// Nine nodes have two hot copysets, and fifteen have three. The ratio depends on the seed, which only the child process changes.
func TestKnownBugThirdCopysetAddsOverHalfOfTheFrames(t *testing.T) {
	knownbug.ExpectFailure(t, "a third hot copyset adds more than half of the frames per transfer of two", `grow faster than the copysets`, func(t *testing.T) {
		measureCluster := func(nodeCount int) *Report {
			return measurePeakLoad(t, Options{NodeCount: nodeCount, Placement: placement.Settings{HotVoterCount: 3}}, 6*time.Second, 200*time.Millisecond)
		}
		for loadOptions.Seed = 0; loadOptions.Seed < 8; loadOptions.Seed++ {
			smallest, base := measureCluster(9), measureCluster(15)
			ratio := max(base.GatewayFrames/smallest.GatewayFrames, base.RaftFrames/smallest.RaftFrames, base.Entries/smallest.Entries)
			require.LessOrEqual(t, ratio, 1.5, "the frames or entries per transfer grow faster than the copysets: seed=%d", loadOptions.Seed)
		}
	})
}

// failDuringHandover makes the nodes of the first site exchange their leaders. It calls failVictims after the vote requests
// have reached the other sites, and before the votes have returned, so the survivors know no leader.
func failDuringHandover(b *siteBench, failVictims func()) {
	for _, node := range b.listNodes(firstSite) {
		node.Process.After(0, func() {
			node.GetStore().HandOverLeaders(func(address string) (int, bool) {
				return 0, address != node.Address && b.siteIndexes[address] == firstSite
			})
		})
	}
	b.World.After(b.roundTrips[thirdSite]*9/10, failVictims)
}

func TestKnownBugLeastPreferredSiteWinsAnElection(t *testing.T) {
	knownbug.ExpectFailure(t, "after the loss of the first site, the third can win an election that the second could have won", `won an election without a longer log`, func(t *testing.T) {
		for seed := uint64(0); seed < 30 && !t.Failed(); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				checkScheduledSiteFailover(t, seed, func(b *siteBench) []*simulation.Node { return b.listNodes(firstSite) }, nodeFailures["killed"], failDuringHandover)
			})
		}
	})
}
