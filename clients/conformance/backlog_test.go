//go:build clients

package conformance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// backlogTransferCount transfers of startLargeBatch exceed the first window of a stream about twenty times.
const backlogTransferCount = 200

// startLargeBatch posts backlogTransferCount transfers in the background. The returned function waits for their results.
func startLargeBatch(t *testing.T, ledger kaldenv1.LedgerClient, keyPrefix string, timeout time.Duration) func() []*kaldenv1.TransferResult {
	batch := new(kaldenv1.BatchPostTransfersRequest)
	for index := range backlogTransferCount {
		batch.Transfers = append(batch.Transfers, buildTransfer(fmt.Sprint(keyPrefix, index), "a", "b", 1))
		batch.Transfers[index].Reference = strings.Repeat("x", 1500)
	}
	var response *kaldenv1.BatchPostTransfersResponse
	errs := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var err error
		response, err = ledger.BatchPostTransfers(ctx, batch)
		errs <- err
	}()
	return func() []*kaldenv1.TransferResult {
		require.NoError(t, <-errs)
		return response.Results
	}
}

func TestBacklogSendsTransfersNearTheirDeadlineLast(t *testing.T) {
	t.Parallel()
	// With this silence timeout, a call is near its deadline after half of its timeout.
	runWithSilenceTimeout(t, time.Minute, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := new(linkGateway)
		gateway.receivedBytesOverride.Store(new(uint64(1))) // The window stays full.
		ledger := kaldenv1.NewLedgerClient(open(gateway.startServer(t)))
		waitForOldResults := startLargeBatch(t, ledger, "old-", 20*time.Second)
		require.Eventually(t, func() bool { return gateway.itemCount.Load() > 0 }, recoveryTimeout, 10*time.Millisecond)
		waitForNewResults := startLargeBatch(t, ledger, "new-", 5*time.Minute)
		time.Sleep(16 * time.Second)
		firstWindowCount := gateway.itemCount.Load()
		gateway.receivedBytesOverride.Store(new(uint64(0))) // The window has no limit.

		for _, result := range waitForNewResults() {
			require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
		}
		lastNewNumber, _ := gateway.requestKeys.Load(fmt.Sprint("new-", backlogTransferCount-1))
		for index, result := range waitForOldResults() {
			if number, isReceived := gateway.requestKeys.Load(fmt.Sprint("old-", index)); isReceived {
				require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_UNKNOWN}, result.Outcome, "index=%d", index)
				require.True(t, number.(int64) <= firstWindowCount || number.(int64) > lastNewNumber.(int64), "old transfer index=%d was sent before a new one", index)
			}
		}
	})
}

// This test needs the built clients, so it has their build tag instead of knownbugs.
func TestKnownBugUnsentTransfersStayAtASlowGateway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the Java and TypeScript clients do not move unsent transfers to another gateway", `transfers have not committed`, func(t *testing.T) {
		runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
			if strings.HasSuffix(t.Name(), "/go") {
				return
			}
			t.Parallel()
			slowGateway := new(linkGateway)
			slowGateway.receivedBytesOverride.Store(new(uint64(1))) // The window stays full.
			cluster := slowGateway.startServer(t)
			cluster.Gateways = append(cluster.Gateways, new(linkGateway).startServer(t).Gateways...)
			ledger := kaldenv1.NewLedgerClient(open(cluster))
			isUnfinished := func(result *kaldenv1.TransferResult) bool { return result.Outcome != kaldenv1.Outcome_COMMITTED }
			for batchIndex := range 100 {
				results := startLargeBatch(t, ledger, fmt.Sprint(batchIndex, "-"), 5*time.Second)()
				if !assert.False(t, slices.ContainsFunc(results, isUnfinished), "transfers have not committed") {
					return
				}
			}
		})
	})
}
