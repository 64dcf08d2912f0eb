//go:build clients

package conformance

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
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

func requireCommittedResults(t *testing.T, results []*kaldenv1.TransferResult) {
	for _, result := range results {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
	}
}

func TestUnsentTransfersLeaveASlowGateway(t *testing.T) {
	t.Parallel()
	// A gateway of a higher rank gets each backlog only after longSilenceTimeout.
	for _, test := range []struct {
		otherRank  uint32
		batchCount int
		timeout    time.Duration
	}{{0, 100, 5 * time.Second}, {1, 2, 30 * time.Second}} {
		t.Run(fmt.Sprint("rank=", test.otherRank), func(t *testing.T) {
			t.Parallel()
			runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
				t.Parallel()
				slowGateway := new(linkGateway)
				slowGateway.receivedBytesOverride.Store(new(uint64(1))) // The window stays full.
				cluster := slowGateway.startServer(t)
				cluster.Gateways = append(cluster.Gateways, (&linkGateway{rank: test.otherRank}).startServer(t).Gateways...)
				ledger := kaldenv1.NewLedgerClient(open(cluster))
				// This call goes to another stream. It keeps the first handshake of a new process out of test.timeout.
				expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, recoveryTimeout))
				slowGateway.itemCount.Store(0)
				for batchIndex := 0; slowGateway.itemCount.Load() == 0 || batchIndex < test.batchCount; batchIndex++ {
					require.Less(t, batchIndex, 1000, "the slow gateway has received no transfer")
					requireCommittedResults(t, startLargeBatch(t, ledger, fmt.Sprint(batchIndex, "-"), test.timeout)())
				}
			})
		})
	}
}

func TestSentTransfersLeaveALinkThatCarriesOnlyHeartbeats(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		preferred := new(linkGateway)
		cluster := preferred.startServer(t)
		cluster.Gateways = append(cluster.Gateways, (&linkGateway{rank: 1}).startServer(t).Gateways...)
		ledger := kaldenv1.NewLedgerClient(open(cluster))
		for deadline := time.Now().Add(recoveryTimeout); preferred.itemCount.Load() == 0; {
			require.True(t, time.Now().Before(deadline), "the preferred gateway gets no call")
			expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, recoveryTimeout))
		}
		preferred.isLinkPaused.Store(true)
		transfer := buildTransfer("last", "a", "b", 1)
		transfer.Reference = strings.Repeat("x", 1500)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(ledger.PostTransfer(ctx, transfer))
	})
}

func TestShortBacklogStaysAtThePreferredGateway(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, time.Minute, func(t *testing.T, open openFunc) {
		t.Parallel()
		preferred, distant := new(linkGateway), &linkGateway{rank: 1}
		cluster := preferred.startServer(t)
		cluster.Gateways = append(cluster.Gateways, distant.startServer(t).Gateways...)
		ledger := kaldenv1.NewLedgerClient(open(cluster))
		preferred.receivedBytesOverride.Store(new(uint64(0))) // The window has no limit.
		for batchIndex := 0; preferred.itemCount.Swap(0) != backlogTransferCount; batchIndex++ {
			require.Less(t, batchIndex, 1000, "the preferred gateway has received no whole batch")
			requireCommittedResults(t, startLargeBatch(t, ledger, fmt.Sprint(batchIndex, "-"), recoveryTimeout)())
		}
		distant.itemCount.Store(0)
		preferred.receivedBytesOverride.Store(new(uint64(1))) // The window is full.
		time.Sleep(time.Second)
		waitForResults := startLargeBatch(t, ledger, "last-", recoveryTimeout)
		time.Sleep(2 * time.Second)
		preferred.receivedBytesOverride.Store(new(uint64(0)))
		requireCommittedResults(t, waitForResults())
		require.Zero(t, distant.itemCount.Load())
	})
}

// Pauses of the process prolong its ticks, as a large backlog does. The Go client runs in this process, and has a test of its own.
func TestWindowHoldsASecondOfItemsDespiteLateTicks(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, time.Second, func(t *testing.T, open openFunc) {
		t.Parallel()
		const itemsPerSecond = 64
		gateway := &linkGateway{uploadTimePerByte: 10 * time.Microsecond}
		connection, isDriver := open(gateway.startServer(t)).(*driver)
		if !isDriver {
			t.Skip("TestWindowKeepsASlowLinkBusyAndItsQueueShort covers this client")
		}
		ledger := kaldenv1.NewLedgerClient(connection)
		requireCommittedResults(t, startLargeBatch(t, ledger, "first-", recoveryTimeout)())
		var batches []func() []*kaldenv1.TransferResult
		for batchIndex := range 9 {
			batches = append(batches, startLargeBatch(t, ledger, fmt.Sprint(batchIndex, "-"), 15*time.Second))
		}
		var pauses sync.WaitGroup
		ctx, stopPauses := context.WithCancel(t.Context())
		pauses.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_ = connection.process.Signal(syscall.SIGSTOP) // It fails only if the driver has exited, which fails its calls.
				time.Sleep(150 * time.Millisecond)
				_ = connection.process.Signal(syscall.SIGCONT)
			}
		})
		time.Sleep(15 * time.Second)
		stopPauses()
		pauses.Wait()
		for _, waitForResults := range batches {
			waitForResults()
		}
		earlierCount := gateway.itemCount.Load()
		requireCommittedResults(t, startLargeBatch(t, ledger, "last-", recoveryTimeout)())
		var lateCount int
		for key, number := range gateway.requestKeys.Range {
			if number.(int64) > earlierCount && !strings.HasPrefix(key.(string), "last-") {
				lateCount++
			}
		}
		require.Less(t, lateCount, 4*itemsPerSecond, "expired transfers in the transport")
	})
}

// The window does not limit this stream, as when received_bytes counts other calls of its connection.
func TestExpiredTransfersAreNotBufferedForAStreamThatIsNotRead(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, time.Minute, func(t *testing.T, open openFunc) {
		t.Parallel()
		const batchCount = 20
		gateway := &linkGateway{streamWindowBytes: 64 << 10}
		gateway.receivedBytesOverride.Store(new(uint64(0)))
		ledger := kaldenv1.NewLedgerClient(open(gateway.startServer(t)))
		requireCommittedResults(t, startLargeBatch(t, ledger, "first-", recoveryTimeout)())
		gateway.isStreamPaused.Store(true)
		for batchIndex := range batchCount {
			startLargeBatch(t, ledger, fmt.Sprint(batchIndex, "-"), 300*time.Millisecond)()
		}
		gateway.isStreamPaused.Store(false)
		requireCommittedResults(t, startLargeBatch(t, ledger, "last-", recoveryTimeout)())
		require.Less(t, gateway.itemCount.Load(), int64(batchCount/2*backlogTransferCount))
	})
}

func TestExpiredUnaryCallsAreNotBufferedForALinkThatCarriesNothing(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := new(linkGateway)
		connection := open(gateway.startServer(t))
		openAccount := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := kaldenv1.NewLedgerClient(connection).OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: "a"})
			return err
		}
		require.NoError(t, openAccount(recoveryTimeout))
		gateway.isLinkPaused.Store(true)
		for deadline := time.Now().Add(30 * time.Second); !strings.Contains(fmt.Sprint(openAccount(500*time.Millisecond)), "was not sent"); {
			require.True(t, time.Now().Before(deadline), "the client still writes each call to its transport")
		}
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, _ = kaldenv1.NewEvidenceClient(connection).GetReceipt(ctx, new(kaldenv1.GetReceiptRequest))
			cancel()
		}
		gateway.isLinkPaused.Store(false)
		require.NoError(t, openAccount(recoveryTimeout))
		require.Zero(t, gateway.receiptHeaderCount.Load())
	})
}

func readHoldWithTimeout(t *testing.T, ledger kaldenv1.LedgerClient, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := ledger.GetHold(ctx, new(kaldenv1.GetHoldRequest))
	return err
}

// expireReads returns once 1,000 reads have expired, whose results take 50 s at a linkGateway.
func expireReads(t *testing.T, ledger kaldenv1.LedgerClient) {
	var reads sync.WaitGroup
	for range 1000 {
		reads.Go(func() { _ = readHoldWithTimeout(t, ledger, 3*time.Second) })
	}
	reads.Wait()
}

func TestReadDoesNotWaitBehindTheResultsOfExpiredOnes(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, time.Minute, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := new(linkGateway)
		connection := open(gateway.startServer(t))
		ledger := kaldenv1.NewLedgerClient(connection)
		startReceiptCalls(t, connection, gateway, 1, 1)
		require.NoError(t, readHoldWithTimeout(t, ledger, recoveryTimeout))
		expireReads(t, ledger)
		require.NoError(t, readHoldWithTimeout(t, ledger, 25*time.Second))
		time.Sleep(time.Second) // A retry would follow its backoff.
		require.EqualValues(t, 1, gateway.receiptCallCount.Load(), "the unary call must outlast the stream")
	})
}

func TestUnaryCallLeavesAGatewayThatFallsSilentAfterExpiredReads(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		first, second := new(linkGateway), new(linkGateway)
		second.isReadOpeningPaused.Store(true)
		cluster := first.startServer(t)
		cluster.Gateways = append(cluster.Gateways, second.startServer(t).Gateways...)
		connection := open(cluster)
		ledger := kaldenv1.NewLedgerClient(connection)
		require.NoError(t, readHoldWithTimeout(t, ledger, recoveryTimeout))
		startReceiptCalls(t, connection, first, 1, 1)
		first.isReadOpeningPaused.Store(true)
		expireReads(t, ledger)
		require.Eventually(t, func() bool { return first.endedStreamCount.Load() > 0 }, recoveryTimeout, 10*time.Millisecond, "the stream carries the expired results")
		second.isReadOpeningPaused.Store(false)
		require.Eventually(t, func() bool { return second.receiptCallCount.Load() > 0 }, recoveryTimeout, 10*time.Millisecond, "the unary call stays at the silent gateway")
	})
}
