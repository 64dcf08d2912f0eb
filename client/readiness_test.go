package client

import (
	"testing"

	"github.com/stretchr/testify/require"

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
