package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestEmptyListOfAmountsIsNoWholeReversal(t *testing.T) {
	decodeReversal := func(fields string) error {
		request := &kaldenv1.ReverseTransferRequest{}
		decodeMessage([]byte(`{"request_key": "refund"`+fields+`}`), request)
		require.Equal(t, "refund", request.RequestKey)
		return checkFields(request)
	}
	require.ErrorContains(t, decodeReversal(`, "amounts": [ ]`), "amounts=[] is empty")
	require.NoError(t, decodeReversal(`, "amounts": ["1"]`))
	require.NoError(t, decodeReversal(""))
}
