package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const simulatedTimeout = 5 * time.Second

// startClientWithoutGateways returns a client that has no connection, and so can run in simulated time.
func startClientWithoutGateways(t *testing.T) *Client {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{options: Options{Timeout: simulatedTimeout, MaxPendingCalls: 1}, startTime: time.Now(), stop: stop}
	c.transfers, c.reads = startDispatcher(ctx, c, transferProtocol{}, transferSilenceTimeout), startDispatcher(ctx, c, readProtocol{}, readSilenceTimeout)
	c.bulkReads = c.reads
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestAsynchronousCallsEndBeforeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClientWithoutGateways(t)
		time.Sleep(tickInterval / 10)
		startTime, latencies := time.Now(), make(chan time.Duration, 2)
		require.NoError(t, c.PostTransferAsync(buildTransfers(1)[0], func(*kaldenv1.TransferResult) { latencies <- time.Since(startTime) }))
		require.NoError(t, c.GetAccountAsync(&kaldenv1.GetAccountRequest{}, func(*kaldenv1.Account, error) { latencies <- time.Since(startTime) }))
		for range 2 {
			latency := <-latencies
			require.Less(t, latency, simulatedTimeout)
			require.GreaterOrEqual(t, latency, simulatedTimeout-maxDeadlineMargin)
		}
	})
}

// Visiting each waiting call several times a second made ticks, and so all timeouts, late during an outage.
func TestCallsAwaitingOutageBudgetAreNotRescheduled(t *testing.T) {
	const callCount = 100_000
	for name, endCalls := range map[string]func(*Client){
		"deadline": func(c *Client) { time.Sleep(simulatedTimeout - c.getTime()) },
		"close":    func(c *Client) { _ = c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClientWithoutGateways(t)
				d := c.transfers
				var failedCount atomic.Int64
				for range callCount {
					d.scheduleRetry(&transferCall{
						request:  &kaldenv1.TransferRequest{},
						deadline: simulatedTimeout, attemptCount: 1, lastStatus: attemptUnavailable,
						callback: func(*kaldenv1.TransferResult) { failedCount.Add(1) },
					}, minRetryDelay)
				}
				time.Sleep(10 * tickInterval)
				synctest.Wait()
				d.mutex.Lock()
				backoffCount, delayedCount := len(d.backoff), len(d.delayed)
				d.mutex.Unlock()
				require.Zero(t, backoffCount)
				require.Equal(t, maxTokenCount/retryTokenCount+9*outageRetriesPerTick, delayedCount)
				require.Zero(t, failedCount.Load())
				endCalls(c)
				synctest.Wait()
				require.EqualValues(t, callCount, failedCount.Load())
			})
		})
	}
}
