package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The gateway's cache names leaders in a rack that has gone silent. All times are simulated.
func TestChecksumsCoverEveryRangeWithoutWaitingForSilentRack(t *testing.T) {
	const maxDuration = 1500 * time.Millisecond
	r, err := newRun(simworld.New(1), Scenario{
		Cluster:      ClusterOptions{NodeCount: 30, MemoryBytes: 1 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 150}},
		GatewayCount: 1, AccountCount: 12, Latency: time.Millisecond, PreserveOrder: true,
	}, nil)
	require.NoError(t, err)
	require.NoError(t, r.prepareTraffic())
	computeAll := func() (ranges []*kaldenv1.RangeChecksums) {
		require.NoError(t, r.waitForCallback("compute checksums", func(done func(error)) {
			r.runOperator(time.Minute, func(g *Gateway, admin placement.Client) {
				var err error
				for key := keyspace.TablePlacement.GetStartKey(); key != nil && err == nil; {
					var page *kaldenv1.ComputeChecksumsResponse
					page, err = g.ComputeChecksums(admin, key, core.AuditRangeCount)
					ranges, key = append(ranges, page.GetRanges()...), page.GetNextPageToken()
				}
				done(err)
			})
		}))
		return ranges
	}
	computeAll()
	r.World.RunFor(3 * time.Second)
	for _, n := range r.Nodes {
		n.Process.SetPaused(n.Rack == "rack-1")
	}
	r.World.RunFor(3 * time.Second)

	startTime := r.World.Now()
	var rangeIDs, expectedIDs []protocol.RangeID
	for _, checksums := range computeAll() {
		rangeIDs = append(rangeIDs, protocol.RangeID(checksums.RangeId))
		answered := slices.DeleteFunc(checksums.Replicas, func(replica *kaldenv1.ReplicaChecksum) bool { return replica.Checksum == "" })
		require.GreaterOrEqual(t, len(answered), 2)
		require.Equal(t, answered[0].Checksum, answered[1].Checksum)
	}
	require.Less(t, r.World.Now()-startTime, maxDuration)
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if status.IsLeader && n.Rack != "rack-1" {
			expectedIDs = append(expectedIDs, status.Descriptor.ID)
		}
	})
	require.ElementsMatch(t, expectedIDs, rangeIDs)
	require.NoError(t, r.Close())
}
