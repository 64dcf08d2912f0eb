package stallbench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/testing/workload"
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

func newCommit(scheduledMilliseconds, completedMilliseconds int, timestamp uint64) workload.Result {
	return workload.Result{
		Kind: workload.KindTransfer, IsMerchant: scheduledMilliseconds%10 == 0,
		Scheduled: time.Duration(scheduledMilliseconds) * time.Millisecond, Completed: time.Duration(completedMilliseconds) * time.Millisecond,
		Transfer: &kaldenv1.TransferResult{TransferId: timestamp, CommitTimestamp: timestamp + 1},
	}
}

func TestRecorderMeasuresStall(t *testing.T) {
	var r recorder
	for scheduled := range 2000 {
		completed := scheduled + 5
		if scheduled >= 600 && scheduled < 900 {
			completed = 905
		}
		r.addResult(newCommit(scheduled, completed, uint64(scheduled+1)*10))
	}
	require.Equal(t, Metrics{
		metricStall: 301, metricMerchantStall: 310, metricMaxLatency: 305, metricMaxReadLatency: 0,
		metricRecovery: 500, metricErrors: 0, metricCommitRate: 1000, metricReadRate: 0,
	}, r.measureWindow(window{500, 2000}))
	require.Equal(t, 255, r.getLatePermille(window{0, 1000}))
	require.NoError(t, r.checkTimestampOrder())

	r.addResult(newCommit(1500, 1505, 100))
	require.ErrorContains(t, r.checkTimestampOrder(), "commit_timestamp=101 was sent at 1500 ms")
}

func TestGoodputLossOfTransfersAndReads(t *testing.T) {
	metrics := Metrics{}
	addGoodputLoss(metrics, finalPrefix, Metrics{metricCommitRate: 900, metricReadRate: 940}, 1000)
	require.Equal(t, Metrics{"final_capacity": 1000, "final_goodput_loss_percent": 10, "final_read_goodput_loss_percent": 53}, metrics)
}
