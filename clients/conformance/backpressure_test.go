//go:build clients

package conformance

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// longSilenceTimeout keeps a busy machine from ending a stream.
const longSilenceTimeout = 3 * time.Second

// startReceiptCalls starts callCount calls that the gateway never answers, and waits until it has expectedCount of them.
func startReceiptCalls(t *testing.T, connection grpc.ClientConnInterface, gateway *linkGateway, callCount int, expectedCount int64) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	for index := range uint64(callCount) {
		go func() {
			_, _ = kaldenv1.NewEvidenceClient(connection).GetReceipt(ctx, &kaldenv1.GetReceiptRequest{TransferId: index})
		}()
	}
	require.Eventually(t, func() bool { return gateway.receiptCallCount.Load() >= expectedCount }, recoveryTimeout, 10*time.Millisecond)
}

func TestRestartOrPauseOfAGatewayKeepsTheLimitOfUnaryCalls(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		const callCount = 850
		gateway := new(linkGateway)
		startReceiptCalls(t, open(gateway.startServer(t)), gateway, callCount, callCount)
		requireRepeatedCalls := func(fault *streamFault) {
			expectedCount := gateway.receiptCallCount.Load() + callCount
			gateway.fault.Store(fault)
			require.Eventually(t, func() bool { return gateway.receiptCallCount.Load() > expectedCount-callCount }, recoveryTimeout, 10*time.Millisecond)
			// A reduced limit would take 17 s.
			require.Eventually(t, func() bool { return gateway.receiptCallCount.Load() >= expectedCount }, 12*time.Second, 10*time.Millisecond, "fault=%v", fault)
		}
		requireRepeatedCalls(&streamFault{err: status.Error(codes.Aborted, "injected shutdown")})
		time.Sleep(4 * time.Second) // An earlier silence counts as the effect of the calls.
		requireRepeatedCalls(new(streamFault))
	})
}

func TestWaitingCallsLeaveRoomForOtherMethods(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := new(linkGateway)
		connection := open(gateway.startServer(t))
		startReceiptCalls(t, connection, gateway, 1500, 850)
		time.Sleep(time.Second) // The client takes the remaining calls.
		_, err := kaldenv1.NewLedgerClient(connection).OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: "a"})
		require.NoError(t, err)
	})
}

func TestSeveralWaitingMethodsLeaveRoomForAnother(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := new(linkGateway)
		connection := open(gateway.startServer(t))
		startReceiptCalls(t, connection, gateway, 1000, 880)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		for _, method := range kaldenv1.Backup_ServiceDesc.Methods[:2] {
			startWaitingCalls(ctx, t, connection, gateway, "/"+kaldenv1.Backup_ServiceDesc.ServiceName+"/"+method.MethodName)
		}
		for _, method := range kaldenv1.Search_ServiceDesc.Methods[:3] {
			startWaitingCalls(ctx, t, connection, gateway, "/"+kaldenv1.Search_ServiceDesc.ServiceName+"/"+method.MethodName)
		}
		_, err := kaldenv1.NewLedgerClient(connection).OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: "a"})
		require.NoError(t, err)
	})
}

// startWaitingCalls starts more calls of method than the limit has room for, and waits until the gateway has one of them.
func startWaitingCalls(ctx context.Context, t *testing.T, connection grpc.ClientConnInterface, gateway *linkGateway, method string) {
	earlierCount := gateway.waitingCallCount.Load()
	for range 150 {
		go func() { _ = connection.Invoke(ctx, method, new(emptypb.Empty), new(emptypb.Empty)) }()
	}
	require.Eventually(t, func() bool { return gateway.waitingCallCount.Load() > earlierCount }, 30*time.Second, 10*time.Millisecond, "method=%s", method)
	time.Sleep(500 * time.Millisecond) // The client takes the remaining calls.
}

func TestRetryGoesBeforeWaitingCalls(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := &linkGateway{receiptErrors: make(chan error)}
		startReceiptCalls(t, open(gateway.startServer(t)), gateway, 1900, 850)
		time.Sleep(time.Second) // The client takes the remaining calls.
		// Each error frees one permit. About 1,000 calls wait for one.
		for errorCount := 0; gateway.retryCount.Load() == 0; errorCount++ {
			require.Less(t, errorCount, 500)
			gateway.receiptErrors <- status.Error(codes.Unavailable, "injected")
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestHeartbeatsCountDuringASlowUpload(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := &linkGateway{uploadTimePerByte: 300 * time.Nanosecond}
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		// The part of the request that exceeds the socket buffers takes longer than longSilenceTimeout.
		_, err := kaldenv1.NewLedgerClient(open(gateway.startServer(t))).OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 24<<20)})
		require.NoError(t, err)
		require.Zero(t, gateway.endedStreamCount.Load())
	})
}

func TestExpiredTransfersAreNotUploadedOnASlowLink(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := &linkGateway{uploadTimePerByte: 10 * time.Microsecond}
		ledger := kaldenv1.NewLedgerClient(open(gateway.startServer(t)))
		postBatch := func(keyPrefix string, transferCount, referenceBytes int, timeout time.Duration) []*kaldenv1.TransferResult {
			batch := new(kaldenv1.BatchPostTransfersRequest)
			for index := range transferCount {
				batch.Transfers = append(batch.Transfers, buildTransfer(fmt.Sprint(keyPrefix, index), "a", "b", 1))
				batch.Transfers[index].Reference = strings.Repeat("x", referenceBytes)
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			response, err := ledger.BatchPostTransfers(ctx, batch)
			require.NoError(t, err)
			return response.Results
		}
		requireCommittedBatch := func(keyPrefix string) {
			for _, result := range postBatch(keyPrefix, 200, 0, recoveryTimeout) {
				require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message)
			}
		}
		requireCommittedBatch("first-")
		// The link carries a tenth of this batch by its deadline.
		results := postBatch("expiring-", 1500, 1500, 2*time.Second)
		requireCommittedBatch("last-")
		var receivedCount int
		for index, result := range results {
			if _, isReceived := gateway.requestKeys.Load(fmt.Sprint("expiring-", index)); isReceived {
				receivedCount++
				require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_UNKNOWN}, result.Outcome, "index=%d", index)
			}
		}
		require.Less(t, receivedCount, len(results)/2)
	})
}
