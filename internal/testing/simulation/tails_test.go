package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// startTailCluster has a MaxTailRate of 40. openAccounts adds records at recordRate for duration, and returns the tail count.
func startTailCluster(t *testing.T) (cluster *Cluster, openAccounts func(recordRate int, duration time.Duration) int) {
	cluster, err := NewCluster(simworld.New(1), slog.New(slog.DiscardHandler), ClusterOptions{NodeCount: 3, MemoryBytes: 16 << 20, MaxTailRate: 40})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	gateway := cluster.AddGateway()
	require.NoError(t, cluster.WaitUntilReady(10*time.Second))
	accountCount := 0
	return cluster, func(recordRate int, duration time.Duration) int {
		for range int(duration.Seconds()) * recordRate {
			accountCount++
			request := &kaldenv1.OpenAccountRequest{Id: fmt.Sprint("account-", accountCount), Currency: "EUR"}
			gateway.StartCall("shop", request, time.Second, func(_ proto.Message, err error) { require.NoError(t, err) })
			cluster.World.RunFor(time.Second / time.Duration(recordRate))
		}
		return gateway.Transactions.GetTailSchedule().GetLatestCount()
	}
}

// A tail saturates at 1.27 times MaxTailRate.
func TestTailsGrowBeforeARampSaturatesTheFirst(t *testing.T) {
	_, openAccounts := startTailCluster(t)
	for recordRate := 2; openAccounts(recordRate, time.Second) == 1; recordRate += 2 {
		require.Less(t, recordRate, 50)
	}
}

func TestTailsGrowWithTheRecordRate(t *testing.T) {
	cluster, openAccounts := startTailCluster(t)
	for _, phase := range []struct{ recordRate, expectedTailCount int }{{35, 1}, {50, 3}, {1, 3}} {
		require.Equal(t, phase.expectedTailCount, openAccounts(phase.recordRate, 15*time.Second), "record_rate=%d", phase.recordRate)
	}
	for _, n := range cluster.Nodes {
		ledTailCount := 0
		n.opened.Store.VisitRanges(func(status protocol.RangeStatus) {
			if status.IsLeader && keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableEvidence {
				ledTailCount++
			}
		})
		require.Equal(t, 1, ledTailCount, "node=%s", n.Name)
	}
}
