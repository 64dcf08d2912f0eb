package client

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestInvalidDoesNotSettleAnAmbiguousAttempt(t *testing.T) {
	for reason, expected := range map[kaldenv1.Reason]kaldenv1.Outcome{
		kaldenv1.Reason_PERMISSION_DENIED:  kaldenv1.Outcome_UNKNOWN,
		kaldenv1.Reason_INVALID_FIELD:      kaldenv1.Outcome_UNKNOWN,
		kaldenv1.Reason_REQUEST_KEY_REUSED: kaldenv1.Outcome_INVALID,
	} {
		var attemptCount atomic.Int64
		gateway := &mockGateway{answerTransfer: func(request *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
			if attemptCount.Add(1) == 1 {
				return answerWith(kaldenv1.Outcome_UNKNOWN, 0)(request)
			}
			return answerWith(kaldenv1.Outcome_INVALID, reason)(request)
		}}
		requireOutcomes(t, connectClient(t, Options{MaxAttempts: 2}, gateway.startServer(t)), 1, expected)
	}
}

func TestRetryReplacesTheResponseOfThePreviousAttempt(t *testing.T) {
	encoded, err := kaldenv1.Codec{}.Marshal(&kaldenv1.BatchOpenAccountsResponse{Results: []*kaldenv1.OpenAccountResult{{}}})
	require.NoError(t, err)
	var response kaldenv1.BatchOpenAccountsResponse
	for range 2 {
		require.NoError(t, kaldenv1.Codec{}.Unmarshal(encoded, &response))
	}
	require.Len(t, response.Results, 1)
}

func TestLongestTimeoutDoesNotExpire(t *testing.T) {
	gateway := &mockGateway{answerTransfer: func(request *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
		time.Sleep(10 * tickInterval)
		return commitTransfer(request)
	}}
	c := connectClient(t, Options{}, gateway.startServer(t))
	time.Sleep(2 * maxDeadlineMargin)
	ctx, cancel := context.WithTimeout(t.Context(), math.MaxInt64)
	defer cancel()
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(ctx, buildTransfers(1)[0]).Outcome)
}
