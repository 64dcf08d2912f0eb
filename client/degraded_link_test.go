package client

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// connectOverDegradedLink connects to two gateways, of which the first receives 50 KB/s. It returns that one too.
func connectOverDegradedLink(t *testing.T) (*Client, *mockGateway) {
	confirmArrival := func(context.Context) error { return status.Error(codes.AlreadyExists, "the request has arrived") }
	degraded := &mockGateway{answerTransfer: commitTransfer, failOpenAccount: confirmArrival}
	healthy := &mockGateway{answerTransfer: commitTransfer, failOpenAccount: confirmArrival}
	c := connectClient(t, Options{Timeout: 8 * time.Second, SilenceTimeout: 2 * time.Second}, startProxy(t, degraded, func(isRequest bool, byteCount int) bool {
		if isRequest {
			time.Sleep(time.Duration(byteCount) * 20 * time.Microsecond)
			degraded.receivedBytes.Add(uint64(byteCount))
		}
		return true
	}), healthy.startServer(t))
	waitUntil(t, func() bool { return c.reads.streams[0].isOpen.Load() && c.transfers.streams[0].isOpen.Load() })
	c.reads.callNumber.Store(0)
	c.transfers.callNumber.Store(0)
	return c, degraded
}

func TestUploadLeavesALinkThatCannotMeetTheTimeout(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
	require.Greater(t, degraded.receivedBytes.Load(), uint64(16<<10))
}

func TestTransfersLeaveALinkThatDeliversOnlySomeInTime(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	var callers sync.WaitGroup
	for _, transfer := range buildTransfers(runLength) {
		transfer.Reference = strings.Repeat("x", 16<<10)
		callers.Go(func() { assert.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostOperation(t.Context(), transfer).Outcome) })
		time.Sleep(5 * time.Millisecond) // Each transfer has its own message, so results keep arriving.
	}
	callers.Wait()
	require.Greater(t, degraded.receivedBytes.Load(), uint64(16<<10))
}

func TestUploadStaysOnALinkThatMeetsItsOwnDeadline(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	first := c.reads.streams[0].session.Load()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go func() { _, _ = c.Ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)}) }()
	waitUntil(t, func() bool { return degraded.receivedBytes.Load() > 150<<10 })
	require.NoError(t, first.ctx.Err())
}

// startLongUpload starts a call of 1 MiB with timeout, and waits until its upload to degraded has begun.
func startLongUpload(t *testing.T, c *Client, degraded *mockGateway, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	go func() { _, _ = c.Ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)}) }()
	waitUntil(t, func() bool { return degraded.receivedBytes.Load() > 16<<10 })
}

func TestLongCallKeepsNoOtherOnADegradedLink(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	startLongUpload(t, c, degraded, time.Hour)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)})
	require.Equal(t, codes.AlreadyExists, status.Code(err), "err=%v", err)
}

func TestTransferLeavesALinkThatALongCallFills(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	startLongUpload(t, c, degraded, time.Hour)
	upload, transfer := c.reads.streams[0].session.Load(), buildTransfers(1)[0]
	transfer.Reference = strings.Repeat("x", 300<<10) // Alone, it would meet its timeout.
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostOperation(t.Context(), transfer).Outcome)
	require.NoError(t, upload.ctx.Err())
}

func TestUploadIsRepeatedOnlyIfItsLongCallsCanAffordIt(t *testing.T) {
	c, _ := connectOverDegradedLink(t)
	s := c.reads.streams[0]
	s.addUnaryBytes(1, 10*time.Second)
	s.addUnaryBytes(1, time.Minute)
	for uploadSeconds, expected := range map[float64]bool{5: false, 15: true, 30: false, 70: true} {
		require.Equal(t, expected, s.shouldRepeatUpload(uploadSeconds), "uploadSeconds=%v", uploadSeconds)
	}
}

func TestUploadStaysWhileTheOtherGatewayHasABacklogToo(t *testing.T) {
	c, degraded := connectOverDegradedLink(t)
	first := c.reads.streams[0].session.Load()
	c.reads.streams[1].addUnaryBytes(1<<20, 0)
	go func() {
		_, _ = c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)})
	}()
	waitUntil(t, func() bool { return first.ctx.Err() != nil || degraded.receivedBytes.Load() > 120<<10 })
	require.NoError(t, first.ctx.Err())
}

func TestLinkJustBelowItsLoadFailsNoTransfer(t *testing.T) {
	degraded := &mockGateway{answerTransfer: commitTransfer}
	c := connectClient(t, Options{Timeout: 5 * time.Second}, startProxy(t, degraded, func(isRequest bool, byteCount int) bool {
		for ; isRequest && byteCount > 0; byteCount -= 256 { // 8 KB/s
			time.Sleep(time.Duration(min(byteCount, 256)) * 125 * time.Microsecond)
			degraded.receivedBytes.Add(uint64(min(byteCount, 256)))
		}
		return true
	}), (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	var callers sync.WaitGroup
	ticks := time.Tick(4 * time.Millisecond)
	for _, transfer := range buildTransfers(7500) {
		transfer.Reference = strings.Repeat("x", 150)
		callers.Go(func() {
			assert.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostOperation(t.Context(), transfer).Outcome, "outcome beside the slow link")
		})
		if <-ticks; t.Failed() {
			break
		}
	}
	callers.Wait()
}
