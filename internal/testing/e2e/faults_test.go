//go:build cluster

package e2e

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// testGatewayFailover takes each gateway away in turn, under load. The second fault is survived
// only if the client has reconnected to the first gateway.
func (f *fixture) testGatewayFailover(t *testing.T) {
	newHTTPClient(t, f.admin).openAccounts("failover")
	c := openClient(t, f.admin)
	ctx, stopLoad := context.WithCancel(t.Context())
	var posters sync.WaitGroup
	defer posters.Wait()
	defer stopLoad()
	var nextKey, committedCount atomic.Int64
	for range 32 {
		posters.Go(func() {
			for ctx.Err() == nil {
				result := c.PostTransfer(t.Context(), buildDeposit("failover", strconv.FormatInt(nextKey.Add(1), 10), 1))
				if !assert.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, result.Message) {
					return
				}
				committedCount.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	waitForProgress := func() {
		target := committedCount.Load() + 300
		waitUntil(t, func() bool { return committedCount.Load() >= target })
	}

	first, second := f.cluster.Gateways[0], f.cluster.Gateways[1]
	for _, fault := range []struct{ inject, repair func() error }{
		{func() error { first.Kill(); return nil }, first.Start},
		{second.Pause, second.Resume},
		{func() error { first.Stop(); return nil }, first.Start},
	} {
		waitForProgress()
		require.NoError(t, fault.inject())
		waitForProgress()
		require.NoError(t, fault.repair())
		require.NoError(t, f.cluster.WaitUntilReady(t.Context()))
	}
	stopLoad()
	posters.Wait()
	newHTTPClient(t, f.admin).requireBalance("failover-alice", int(committedCount.Load()))
}

// testDeadlines checks that calls end with the gateway's own answer while no node responds.
func (f *fixture) testDeadlines(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("deadline")
	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Pause())
	}
	shortTimeout := newHTTPClient(t, f.admin)
	shortTimeout.header.Set("Grpc-Timeout", "200m")
	httpStatus, content := shortTimeout.sendRequest("/v1/transfers", formatDeposit("deadline", "1", 1))
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, httpStatus)
	require.Regexp(t, `"outcome": ?"(UNKNOWN|NOT_ATTEMPTED)"`, content)
	shortTimeout.requireResponse("/v1/requests/deadline-1", "", http.StatusServiceUnavailable, nil)
	shortTimeout.requireResponse("/v1/accounts/deadline-alice", "", http.StatusServiceUnavailable, nil)
	shortTimeout.header.Set("Grpc-Timeout", "soon")
	require.Contains(t, shortTimeout.requireResponse("/v1/accounts/deadline-alice", "", http.StatusBadRequest, nil)["message"], "grpc-timeout: soon")

	options := f.admin
	options.Timeout = 300 * time.Millisecond
	result := openClient(t, options).PostTransfer(t.Context(), buildDeposit("deadline", "2", 1))
	require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_UNKNOWN, kaldenv1.Outcome_NOT_ATTEMPTED}, result.Outcome)

	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Resume())
	}
	c := openClient(t, f.admin)
	committedCount := 0
	for _, requestKey := range []string{"deadline-1", "deadline-2"} {
		settled, err := c.Ledger.CancelRequest(t.Context(), &kaldenv1.CancelRequestRequest{RequestKey: requestKey})
		require.NoError(t, err)
		if settled.Outcome == kaldenv1.Outcome_COMMITTED {
			committedCount++
		}
	}
	account, err := c.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "deadline-alice"})
	require.NoError(t, err)
	require.EqualValues(t, committedCount, account.Balance)
}

// testStatusWithoutMajority checks the counts that the gateway derives while placement is down.
func (f *fixture) testStatusWithoutMajority(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	for _, node := range f.cluster.Nodes[:2] {
		require.NoError(t, node.Pause())
	}
	waitUntil(t, func() bool {
		status := h.requireResponse("/v1/status", "", http.StatusOK, nil)
		unavailableCount := status["unavailable_range_count"].(float64)
		return status["is_partial"] == true && status["live_node_count"] == 1.0 && unavailableCount > 3 && unavailableCount <= status["range_count"].(float64)
	})
	for _, node := range f.cluster.Nodes[:2] {
		require.NoError(t, node.Resume())
	}
	require.NoError(t, f.cluster.WaitUntilReady(t.Context()))
}
