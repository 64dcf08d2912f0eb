package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestCommandRefusesGatewayOfEarlierReleaseBeforeAnyChange(t *testing.T) {
	command := Command{SendStep: func(_ string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		require.Equal(t, kaldenv1.RecoverRangesRequest_PLAN, request.Step)
		return nil, errors.New("RecoverRangesRequest has the unknown field number 7")
	}}
	err := command.Run()
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "upgrade every node and gateway")
}
