package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func buildTransfers(count int) []*kaldenv1.TransferRequest {
	transfers := make([]*kaldenv1.TransferRequest, count)
	for index := range transfers {
		transfers[index] = &kaldenv1.TransferRequest{
			RequestKey: "0123456789abcdef-" + strconv.Itoa(index),
			Postings:   []*kaldenv1.Posting{{DebitAccountId: "account-0000001", CreditAccountId: "account-0000002", Amount: 100, Currency: "EUR"}},
		}
	}
	return transfers
}

func requireOutcomes(t *testing.T, c *Client, count int, expected kaldenv1.Outcome) {
	t.Helper()
	transfers := buildTransfers(count)
	for index, result := range c.PostTransfers(t.Context(), transfers) {
		require.Equal(t, expected, result.Outcome, result.Message)
		require.Equal(t, transfers[index].RequestKey, result.RequestKey)
	}
}

func ignoreTransfer(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) { return nil, nil }

func TestCallsAreBatchedAndSpreadOverGateways(t *testing.T) {
	first, second := (&mockGateway{answerTransfer: commitTransfer}).startServer(t), (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
	requireOutcomes(t, connectClient(t, Options{SilenceTimeout: testTimeout}, first, second), 200*runLength, kaldenv1.Outcome_COMMITTED)
	for _, gateway := range []*mockGateway{first, second} {
		require.GreaterOrEqual(t, gateway.itemCount.Load(), int64(40*runLength))
		require.Less(t, gateway.messageCount.Load(), gateway.itemCount.Load())
	}
}

func TestOnlyLargeBatchesAreBulkWork(t *testing.T) {
	gateway := (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
	c := connectClient(t, Options{}, gateway)
	requireOutcomes(t, c, maxOnlinePostingCount, kaldenv1.Outcome_COMMITTED)
	require.Zero(t, gateway.bulkItemCount.Load())
	requireOutcomes(t, c, maxOnlinePostingCount+1, kaldenv1.Outcome_COMMITTED)
	require.EqualValues(t, maxOnlinePostingCount+1, gateway.bulkItemCount.Load())
	require.NoError(t, c.Close())
	requireOutcomes(t, c, maxOnlinePostingCount+1, kaldenv1.Outcome_NOT_ATTEMPTED)
}

func TestStreamWithMoreUnansweredCallsGetsFewerRuns(t *testing.T) {
	for _, test := range []struct {
		unansweredCounts  [3]int64
		expectedRunCounts [3]int
	}{
		{[3]int64{1000, 1050, 950}, [3]int{90, 90, 90}},
		{[3]int64{1000, 1500, 950}, [3]int{120, 30, 120}},
		{[3]int64{0, 5000, 5000}, [3]int{180, 45, 45}},
	} {
		d := &dispatcher[int, int]{}
		for index, count := range test.unansweredCounts {
			d.streams = append(d.streams, newStream(d, index))
			d.streams[index].isOpen.Store(true)
			d.streams[index].unansweredCount.Store(count)
		}
		var callCounts [3]int
		for range 270 * runLength {
			callCounts[d.selectStream(-1, false).gatewayIndex]++
		}
		for index, expected := range test.expectedRunCounts {
			require.InDelta(t, expected, callCounts[index]/runLength, 2, "unanswered_counts=%v", test.unansweredCounts)
		}
	}
}

func TestOutcomeAfterRetries(t *testing.T) {
	type answer = func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error)
	unknown := answerWith(kaldenv1.Outcome_UNKNOWN, kaldenv1.Reason_UNAVAILABLE)
	notAttempted := answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_UNAVAILABLE)
	endStream := func(code codes.Code) answer {
		return func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
			return nil, status.Error(code, "ended")
		}
	}
	for name, test := range map[string]struct {
		answers  []answer
		expected kaldenv1.Outcome
	}{
		"retry commits":                 {[]answer{notAttempted, unknown, commitTransfer}, kaldenv1.Outcome_COMMITTED},
		"never attempted":               {[]answer{notAttempted, notAttempted}, kaldenv1.Outcome_NOT_ATTEMPTED},
		"unknown, then not attempted":   {[]answer{unknown, notAttempted}, kaldenv1.Outcome_UNKNOWN},
		"stream failed, not attempted":  {[]answer{endStream(codes.Unavailable), notAttempted}, kaldenv1.Outcome_UNKNOWN},
		"stream drained, not attempted": {[]answer{endStream(codes.Aborted), notAttempted}, kaldenv1.Outcome_NOT_ATTEMPTED},
		"unknown, then denied":          {[]answer{unknown, endStream(codes.PermissionDenied)}, kaldenv1.Outcome_UNKNOWN},
		"denied":                        {[]answer{endStream(codes.PermissionDenied)}, kaldenv1.Outcome_NOT_ATTEMPTED},
		"unrecognized outcome":          {[]answer{answerWith(99, 0), notAttempted}, kaldenv1.Outcome_UNKNOWN},
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int64
			gateway := (&mockGateway{answerTransfer: func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
				return test.answers[attemptCount.Add(1)-1](transfer)
			}}).startServer(t)
			requireOutcomes(t, connectClient(t, Options{MaxAttempts: len(test.answers)}, gateway), 1, test.expected)
			require.EqualValues(t, len(test.answers), attemptCount.Load())
		})
	}
}

func TestFailover(t *testing.T) {
	for name, injectFault := range map[string]func(*mockGateway){
		"stopped": func(gateway *mockGateway) { gateway.server.Stop() },
		"silent":  func(gateway *mockGateway) { gateway.isSilent.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			failing, healthy := (&mockGateway{answerTransfer: ignoreTransfer}).startServer(t), (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
			c := connectClient(t, Options{}, failing, healthy)
			go func() {
				for failing.itemCount.Load() == 0 && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				injectFault(failing)
			}()
			requireOutcomes(t, c, 4*runLength, kaldenv1.Outcome_COMMITTED)
			require.Positive(t, failing.itemCount.Load())
		})
	}
}

func TestUnaryCallLeavesSilentGatewayAndRetriesFailedItems(t *testing.T) {
	var callCount atomic.Int64
	gateways := []*mockGateway{{}, {}}
	for _, gateway := range gateways {
		gateway.openAccounts = func(ctx context.Context, request *kaldenv1.BatchOpenAccountsRequest) *kaldenv1.BatchOpenAccountsResponse {
			response := &kaldenv1.BatchOpenAccountsResponse{}
			if callCount.Add(1) == 1 {
				gateway.isSilent.Store(true)
				<-ctx.Done()
			}
			for index, account := range request.Accounts {
				result := &kaldenv1.OpenAccountResult{Account: &kaldenv1.Account{Id: account.Id}}
				if index > 0 {
					result = &kaldenv1.OpenAccountResult{Error: &kaldenv1.Error{Code: int32(codes.Unavailable)}}
				}
				response.Results = append(response.Results, result)
			}
			return response
		}
		gateway.startServer(t)
	}
	request := &kaldenv1.BatchOpenAccountsRequest{Accounts: []*kaldenv1.OpenAccountRequest{{Id: "a"}, {Id: "b"}, {Id: "c"}}}
	response, err := connectClient(t, Options{}, gateways...).Ledger.BatchOpenAccounts(t.Context(), request)
	require.NoError(t, err)
	for index, account := range request.Accounts {
		require.Equal(t, account.Id, response.Results[index].GetAccount().GetId())
	}
}

func TestSlowCallStaysOnResponsiveGatewayAndEndsUnknown(t *testing.T) {
	first, second := (&mockGateway{answerTransfer: ignoreTransfer}).startServer(t), (&mockGateway{answerTransfer: ignoreTransfer}).startServer(t)
	requireOutcomes(t, connectClient(t, Options{Timeout: 1500 * time.Millisecond, SilenceTimeout: time.Second}, first, second), 1, kaldenv1.Outcome_UNKNOWN)
	require.EqualValues(t, 1, first.itemCount.Load()+second.itemCount.Load())
}

func TestReconnectsToRestartedGateway(t *testing.T) {
	gateway := (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
	c := connectClient(t, Options{}, gateway)
	gateway.server.Stop()
	waitUntil(t, func() bool { return !c.transfers.streams[0].isOpen.Load() })
	results := make(chan *kaldenv1.TransferResult, 1)
	_, err := c.transfers.submitCall(buildTransfers(1)[0], 50*time.Millisecond, func(result *kaldenv1.TransferResult) { results <- result })
	require.NoError(t, err)
	require.Equal(t, kaldenv1.Outcome_NOT_ATTEMPTED, (<-results).Outcome)
	gateway.startServer(t)
	requireOutcomes(t, c, 1, kaldenv1.Outcome_COMMITTED)
}

func TestRetriesDoNotAmplifyOverload(t *testing.T) {
	const transferCount = 50_000
	gateway := (&mockGateway{answerTransfer: answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_OVERLOADED)}).startServer(t)
	requireOutcomes(t, connectClient(t, Options{}, gateway), transferCount, kaldenv1.Outcome_NOT_ATTEMPTED)
	require.EqualValues(t, transferCount+maxTokenCount/retryTokenCount, gateway.itemCount.Load())
}

func TestLastingOverloadIsRefusedInClientUntilGatewayRecovers(t *testing.T) {
	const batchSize, batchCount = 10_000, 20
	var hasRecovered atomic.Bool
	gateway := (&mockGateway{answerTransfer: func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		if hasRecovered.Load() {
			return commitTransfer(transfer)
		}
		return answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_OVERLOADED)(transfer)
	}}).startServer(t)
	c := connectClient(t, Options{MaxAttempts: 1}, gateway)
	for range batchCount {
		requireOutcomes(t, c, batchSize, kaldenv1.Outcome_NOT_ATTEMPTED)
	}
	// A slow machine skips ticks, which only lowers the count.
	admittedCount := activeDebt/refusalDebt + 2*batchSize + int64(c.getTime()/tickInterval)*tickCredit/callCredit
	require.LessOrEqual(t, gateway.itemCount.Load(), admittedCount)

	require.Zero(t, gateway.withheldCount.Load(), "an older gateway refuses the field")
	gateway.retryDelayMs.Store(1)
	waitUntil(t, func() bool {
		requireOutcomes(t, c, batchSize, kaldenv1.Outcome_NOT_ATTEMPTED)
		return gateway.withheldCount.Load() > batchSize
	})

	hasRecovered.Store(true)
	waitUntil(t, func() bool {
		results := c.PostTransfers(t.Context(), buildTransfers(batchSize))
		return !slices.ContainsFunc(results, func(result *kaldenv1.TransferResult) bool { return result.Outcome != kaldenv1.Outcome_COMMITTED })
	})
}

func TestRetriesDuringOutageAreLimitedAndResumeAfterIt(t *testing.T) {
	const transferCount, burstCount = 30_000, maxTokenCount / retryTokenCount
	var isAvailable atomic.Bool
	gateway := (&mockGateway{answerTransfer: func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		if isAvailable.Load() {
			return commitTransfer(transfer)
		}
		return answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_UNAVAILABLE)(transfer)
	}}).startServer(t)
	c := connectClient(t, Options{Timeout: 10 * time.Minute}, gateway)
	var committedCount atomic.Int64
	for _, transfer := range buildTransfers(transferCount) {
		require.NoError(t, c.PostTransferAsync(transfer, func(result *kaldenv1.TransferResult) {
			if result.Outcome == kaldenv1.Outcome_COMMITTED {
				committedCount.Add(1)
			}
		}))
	}
	waitUntil(t, func() bool { return gateway.itemCount.Load() > transferCount+burstCount+50*outageRetriesPerTick })
	// A slow machine skips ticks, which only lowers the count.
	require.LessOrEqual(t, gateway.itemCount.Load(), transferCount+burstCount+int64(c.getTime()/tickInterval)*outageRetriesPerTick)
	isAvailable.Store(true)
	waitUntil(t, func() bool { return committedCount.Load() == transferCount })
}

func TestLimitsAndClose(t *testing.T) {
	gateway := (&mockGateway{answerTransfer: ignoreTransfer}).startServer(t)
	c := connectClient(t, Options{MaxPendingCalls: 1}, gateway)
	oversized := c.PostTransfer(t.Context(), &kaldenv1.TransferRequest{Reference: strings.Repeat("x", maxItemBytes)})
	require.Equal(t, kaldenv1.Outcome_INVALID, oversized.Outcome)

	results := make(chan *kaldenv1.TransferResult, 1)
	require.NoError(t, c.PostTransferAsync(buildTransfers(1)[0], func(result *kaldenv1.TransferResult) { results <- result }))
	waitUntil(t, func() bool { return gateway.itemCount.Load() == 1 })
	require.Equal(t, kaldenv1.Reason_OVERLOADED, c.PostTransfer(t.Context(), buildTransfers(1)[0]).Reason)

	require.NoError(t, c.Close())
	require.Equal(t, kaldenv1.Outcome_UNKNOWN, (<-results).Outcome)
	requireOutcomes(t, c, 1, kaldenv1.Outcome_NOT_ATTEMPTED)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{})
	require.Equal(t, codes.Canceled, status.Code(err))
	require.Equal(t, codes.Canceled, status.Code(c.PostTransferAsync(buildTransfers(1)[0], nil)))
}

func TestRefusedCallsTakeNoMemory(t *testing.T) {
	const maxPendingCalls, refusalCount = 10, 10_000
	c := connectClient(t, Options{MaxPendingCalls: maxPendingCalls}, (&mockGateway{answerTransfer: ignoreTransfer}).startServer(t))
	transfer, read := buildTransfers(1)[0], &kaldenv1.GetAccountRequest{Id: "alice"}
	var callbackCount atomic.Int64
	onTransfer := func(*kaldenv1.TransferResult) { callbackCount.Add(1) }
	onRead := func(*kaldenv1.Account, error) { callbackCount.Add(1) }
	for range maxPendingCalls {
		require.NoError(t, c.PostTransferAsync(transfer, onTransfer))
		require.NoError(t, c.GetAccountAsync(read, onRead))
	}
	var transferErr, readErr error
	require.Zero(t, testing.AllocsPerRun(refusalCount, func() {
		transferErr, readErr = c.PostTransferAsync(transfer, onTransfer), c.GetAccountAsync(read, onRead)
	}))
	for _, err := range []error{transferErr, readErr} {
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.ErrorContains(t, err, "MaxPendingCalls=10")
	}
	_, err := c.Ledger.GetAccount(t.Context(), read)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.NoError(t, c.Close())
	require.EqualValues(t, 2*maxPendingCalls, callbackCount.Load())
}

func TestOptions(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"ca_file": "ca.pem", "token": "t", "gateways": [{"url": "https://127.0.0.1:1", "pid": 7}]}`), 0o600))
	options, err := LoadOptions(path)
	require.NoError(t, err)
	require.Equal(t, Options{URLs: []string{"https://127.0.0.1:1"}, CAFile: filepath.Join(directory, "ca.pem"), Token: "t"}, options)

	for expected, options := range map[string]Options{
		"URLs is empty":          {Token: "t"},
		"credential is required": {URLs: options.URLs},
		`"http://127.0.0.1:1"`:   {URLs: []string{"http://127.0.0.1:1"}, Token: "t"},
		"Timeout=-1s":            {URLs: options.URLs, Token: "t", Timeout: -time.Second},
		"ca.pem":                 options,
	} {
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

// BenchmarkPostTransferAsync includes the mock gateway, which runs in the same process.
func BenchmarkPostTransferAsync(b *testing.B) {
	c := connectClient(b, Options{}, (&mockGateway{answerTransfer: commitTransfer}).startServer(b))
	transfers := buildTransfers(4096)
	var pending sync.WaitGroup
	callback := func(*kaldenv1.TransferResult) { pending.Done() }
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(transfers) {
		if index == 0 {
			pending.Wait()
		}
		pending.Add(1)
		if err := c.PostTransferAsync(transfers[index], callback); err != nil {
			b.Fatal(err)
		}
	}
	pending.Wait()
}
