//go:build clients

package conformance

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// recoveryTimeout exceeds the time after which each client gives up a handshake.
const recoveryTimeout = time.Minute

// hangingListener accepts connections while isHung, and never reads or closes them, like a machine that hangs and is then reset.
type hangingListener struct {
	net.Listener
	isHung *atomic.Bool
	// hungConnections belongs to the goroutine that calls Accept.
	hungConnections []net.Conn
}

func (l *hangingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			for _, hung := range l.hungConnections {
				hung.Close()
			}
		}
		if err != nil || !l.isHung.Load() {
			return connection, err
		}
		l.hungConnections = append(l.hungConnections, connection)
	}
}

// OpenAccount answers after a second, unless its caller has left.
func (g *mockGateway) OpenAccount(ctx context.Context, request *kaldenv1.OpenAccountRequest) (*kaldenv1.Account, error) {
	g.itemCount.Add(1)
	select {
	case <-time.After(time.Second):
		return &kaldenv1.Account{Id: request.Id}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSteadyCallsCommitAgainAfterAnOutageBeyondTheirDeadline(t *testing.T) {
	t.Parallel()
	const timeout, interval = 3 * time.Second, 4 * time.Millisecond
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{committed}, resultDelay: 200 * time.Millisecond}
		gateway.isDown.Store(true)
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		var calls sync.WaitGroup
		defer calls.Wait()
		// consecutiveCount counts the commits since the latest failure. The outage ends with the 100th failure.
		var consecutiveCount, failureCount atomic.Int64
		for deadline := time.Now().Add(30 * time.Second); consecutiveCount.Load() < int64(timeout/interval); time.Sleep(interval) {
			require.True(t, time.Now().Before(deadline), "failure_count=%d", failureCount.Load())
			calls.Go(func() {
				if result, _ := postWithTimeout(t, ledger, timeout); result.GetOutcome() == kaldenv1.Outcome_COMMITTED {
					consecutiveCount.Add(1)
				} else if consecutiveCount.Store(0); failureCount.Add(1) == 100 {
					gateway.isDown.Store(false)
				}
			})
		}
	})
}

func TestTimeoutBelowTheRoundTripLeavesTheStreamOpen(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{committed}, resultDelay: 200 * time.Millisecond}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout))
		const callCount = 10
		streamCount := gateway.streamCount.Load()
		for range callCount {
			_, err := postWithTimeout(t, ledger, 100*time.Millisecond)
			require.NoError(t, err)
			expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout))
		}
		// A pause of the mock can end a stream too, as silence.
		require.Less(t, gateway.streamCount.Load()-streamCount, int64(callCount/2))
	})
}

func TestCallsLeaveAGatewayThatIsNoLongerReady(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		isolated, other := &mockGateway{reactions: []any{nil}, isUnreadyAfterItem: true}, &mockGateway{reactions: []any{committed}, rank: 1}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, isolated, other)))
		for deadline := time.Now().Add(recoveryTimeout); isolated.itemCount.Load() == 0; {
			require.True(t, time.Now().Before(deadline), "the preferred gateway gets no call")
			expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout))
		}
	})
}

func TestClientReturnsToAGatewayThatWasResetDuringAHandshake(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := &mockGateway{reactions: []any{committed}}
		gateway.isHung.Store(true)
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		expectOutcome(t, kaldenv1.Outcome_NOT_ATTEMPTED)(postWithTimeout(t, ledger, 3*time.Second))
		gateway.isHung.Store(false)
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, recoveryTimeout))
	})
}

// The cleanup of a driver requires its exit, and runs before that of the gateways.
func TestProgramExitsBesideAHungGateway(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		hung := new(mockGateway)
		hung.isHung.Store(true)
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, hung, &mockGateway{reactions: []any{committed}})))
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout))
	})
}

func TestDeniedReadFailsNoOtherCall(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := new(mockGateway)
		ledger, openingErr := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway))), make(chan error, 1)
		go func() {
			_, err := ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: "a"})
			openingErr <- err
		}()
		require.Eventually(t, func() bool { return gateway.itemCount.Load() > 0 }, defaultTimeout, time.Millisecond)
		_, err := ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "a"})
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)
		require.NoError(t, <-openingErr)
	})
}

func TestOperationPastItsDeadlineIsNotAttempted(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateway := &mockGateway{reactions: []any{committed}}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateway)))
		for _, timeout := range []time.Duration{0, -time.Second} {
			result := expectOutcome(t, kaldenv1.Outcome_NOT_ATTEMPTED)(postWithTimeout(t, ledger, timeout))
			require.Equal(t, kaldenv1.Reason_DEADLINE_EXCEEDED, result.Reason)
		}
		require.Zero(t, gateway.itemCount.Load())
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, 365*24*time.Hour))
	})
}

func TestProxyForPlainHTTPIsNotUsed(t *testing.T) {
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	t.Setenv("http_proxy", "http://"+proxy.Addr().String())
	for _, name := range []string{"https_proxy", "grpc_proxy", "no_proxy", "no_grpc_proxy"} {
		t.Setenv(name, "")
	}
	runForEachClient(t, func(t *testing.T, open openFunc) {
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, &mockGateway{reactions: []any{committed}})))
		expectOutcome(t, kaldenv1.Outcome_COMMITTED)(postWithTimeout(t, ledger, defaultTimeout))
	})
}

// isCongested stands for a proxy that passes nothing while it opens connections for too many unary calls.
func (g *mockGateway) isCongested() bool { return g.cancellationCount.Load() > 200 }

// CancelRequest answers after 200 ms, unless the gateway is congested.
func (g *mockGateway) CancelRequest(ctx context.Context, _ *kaldenv1.CancelRequestRequest) (*kaldenv1.TransferResult, error) {
	g.cancellationCount.Add(1)
	defer g.cancellationCount.Add(-1)
	for {
		if time.Sleep(200 * time.Millisecond); ctx.Err() != nil || !g.isCongested() {
			return committed, ctx.Err()
		}
	}
}

func TestBurstOfUnaryCallsEndsBehindACongestedProxy(t *testing.T) {
	t.Parallel()
	runForEachClient(t, func(t *testing.T, open openFunc) {
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, new(mockGateway))))
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		var calls errgroup.Group
		for range 900 {
			calls.Go(func() error {
				_, err := ledger.CancelRequest(ctx, &kaldenv1.CancelRequestRequest{RequestKey: "key"})
				return err
			})
		}
		require.NoError(t, calls.Wait())
	})
}

func TestResultsJustBeforeTheEndOfAStreamAreNotTakenForUnattempted(t *testing.T) {
	t.Parallel()
	runWithSilenceTimeout(t, longSilenceTimeout, func(t *testing.T, open openFunc) {
		t.Parallel()
		gateway := &linkGateway{endsAfterFirstMessage: true}
		for index, result := range startLargeBatch(t, kaldenv1.NewLedgerClient(open(gateway.startServer(t))), "key-", defaultTimeout)() {
			if _, hasCommitted := gateway.requestKeys.Load(fmt.Sprint("key-", index)); hasCommitted {
				require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_UNKNOWN}, result.Outcome, "index=%d", index)
			}
		}
		require.Positive(t, gateway.itemCount.Load())
	})
}
