package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestUnreadyGatewayGetsCallsOnlyIfNoOtherTakesThem(t *testing.T) {
	for name, test := range map[string]struct {
		answerOfOther                  func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error)
		isOtherUnready, isUsedExpected bool
	}{
		"other is ready":      {answerOfOther: commitTransfer},
		"other is unready":    {answerOfOther: commitTransfer, isOtherUnready: true, isUsedExpected: true},
		"other is overloaded": {answerOfOther: answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_OVERLOADED), isUsedExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			unready, other := &mockGateway{answerTransfer: commitTransfer}, &mockGateway{answerTransfer: test.answerOfOther}
			unready.isUnready.Store(true)
			other.isUnready.Store(test.isOtherUnready)
			requireOutcomes(t, connectClient(t, Options{}, unready.startServer(t), other.startServer(t)), 4*runLength, kaldenv1.Outcome_COMMITTED)
			require.Equal(t, test.isUsedExpected, unready.itemCount.Load() > 0)
		})
	}
}

func TestCallsInFlightLeaveUnreadyGateway(t *testing.T) {
	stuck := &mockGateway{}
	stuck.answerTransfer = func(request *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		stuck.isUnready.Store(true)
		return ignoreTransfer(request)
	}
	c := connectClient(t, Options{}, stuck.startServer(t), (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	requireOutcomes(t, c, 4*runLength, kaldenv1.Outcome_COMMITTED)
	require.Positive(t, stuck.itemCount.Load())
}

func TestFirstCallWaitsForAReadyGateway(t *testing.T) {
	unready := &mockGateway{answerTransfer: commitTransfer, failOpenAccount: func(context.Context) error { return status.Error(codes.Internal, "not ready") }}
	unready.isUnready.Store(true)
	ready := &mockGateway{answerTransfer: commitTransfer, failOpenAccount: func(context.Context) error { return status.Error(codes.AlreadyExists, "ready") }}
	var delayOnce sync.Once
	c := createClient(t, Options{}, unready.startServer(t), startProxy(t, ready, func(bool, int) bool {
		delayOnce.Do(func() { time.Sleep(100 * time.Millisecond) })
		return true
	}))
	results := make(chan *kaldenv1.TransferResult, 1)
	require.NoError(t, c.PostOperationAsync(buildTransfers(1)[0], func(result *kaldenv1.TransferResult) { results <- result }))
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, (<-results).Outcome)
	require.Zero(t, unready.itemCount.Load())
}

func TestFirstCallUsesAnUnreadyGatewayIfTheOtherNeverAnswers(t *testing.T) {
	unready, silent := &mockGateway{answerTransfer: commitTransfer}, &mockGateway{}
	unready.isUnready.Store(true)
	silent.isSilent.Store(true)
	requireOutcomes(t, createClient(t, Options{}, unready.startServer(t), silent.startServer(t)), 1, kaldenv1.Outcome_COMMITTED)
}
