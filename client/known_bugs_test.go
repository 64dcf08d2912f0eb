//go:build knownbugs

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
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugLongCallKeepsOthersOnADegradedLink(t *testing.T) {
	knownbug.ExpectFailure(t, "a call with a long deadline keeps those with a shorter one on a degraded link", `code = DeadlineExceeded`, func(t *testing.T) {
		c, _ := connectOverDegradedLink(t)
		request := &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() { _, _ = c.Ledger.OpenAccount(ctx, request) }()
		_, err := c.Ledger.OpenAccount(t.Context(), request)
		require.Equal(t, codes.AlreadyExists, status.Code(err), "err=%v", err)
	})
}

func TestKnownBugLinkJustBelowItsLoadFailsTransfers(t *testing.T) {
	knownbug.ExpectFailure(t, "transfers fail on a link to one gateway that is only a little too slow for them", `outcome beside the slow link`, func(t *testing.T) {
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
	})
}

func TestKnownBugFirstCallsFailAtAHungGatewayBehindAProxy(t *testing.T) {
	knownbug.ExpectFailure(t, "behind a proxy that ends TLS, a busy client takes Timeout to leave a hung or isolated gateway", `outcome of the first transfer`, func(t *testing.T) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, connectToHungStream(t).PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome, "outcome of the first transfer")
	})
}

func TestKnownBugUnaryCallKeepsReadsAtAnUnreadyGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "behind a proxy that ends TLS, a unary call in flight keeps the read stream at an isolated gateway", `the read stream has kept its session`, func(t *testing.T) {
		gateway := &mockGateway{failOpenAccount: func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}}
		c := connectClient(t, Options{Timeout: time.Second}, gateway.startServer(t))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() { _, _ = c.Ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{}) }()
		s := c.reads.streams[0]
		waitUntil(t, s.hasCallsInFlight)
		first := s.session.Load()
		gateway.isUnready.Store(true)
		require.Eventually(t, func() bool { return s.session.Load() != first }, 4*time.Second, tickInterval, "the read stream has kept its session")
	})
}

func TestKnownBugSlowUploadToSeveralProxiesIsRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "the first large call on a slow link to several proxies that end TLS is sent twice, and can miss its deadline", `both gateways have received the request`, func(t *testing.T) {
		requireSingleUpload(t, bufferedRequestBytes, false)
	})
}
