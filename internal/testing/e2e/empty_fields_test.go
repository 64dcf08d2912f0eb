//go:build cluster

package e2e

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func (f *fixture) testEmptyFieldsWidenNoCall(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("empty")
	depositID := h.requireCommit("/v1/transfers", formatDeposit("empty", "deposit", 1000))
	reversalPath := "/v1/transfers/" + depositID + ":reverse"
	capturePath := "/v1/holds/" + h.requireCommit("/v1/holds", formatHold("empty", "hold", 600, 3600)) + ":capture"
	for _, call := range []struct{ path, body, expectedText string }{
		{capturePath, `{"request_key": "empty-capture", "amount": null}`, "amount=null"},
		{capturePath, `{"request_key": "empty-capture", "amount": 1, "finalCapture": null}`, "finalCapture=null"},
		{reversalPath, `{"request_key": "empty-refund", "amounts": null}`, "amounts=null"},
		{reversalPath, `{"request_key": "empty-refund", "amounts": []}`, "amounts=[] is empty"},
		{reversalPath, `{"request_key": "empty-refund", "all_remaining": false}`, "amounts=[] is empty"},
		{reversalPath, `{"request_key": "empty-refund", "amounts": [1], "all_remaining": true}`, "excludes amounts"},
		{"/v1/transfers", formatWithdrawal("empty", "withdrawal", 1, `, "original_time": null`), "original_time=null"},
		{"/v1/transfers:import", `{"import_id": "empty", "compare_only": null}`, "compare_only=null"},
		{"/v1/accounts/empty-alice/entries?from=&page_token=", "", `from="" is empty`},
	} {
		require.Contains(t, h.requireResponse(call.path, call.body, http.StatusBadRequest, nil)["message"], call.expectedText)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, h.url+"/v1/accounts/empty-alice", strings.NewReader(`{"timestamp": "1"}`))
	require.NoError(t, err)
	request.Header = h.header.Clone()
	response, err := h.transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)

	transferID, err := strconv.ParseUint(depositID, 10, 64)
	require.NoError(t, err)
	library := openClient(t, f.admin)
	emptyReversal := &kaldenv1.ReverseTransferRequest{RequestKey: "empty-refund", TransferId: transferID, Force: true}
	require.Equal(t, kaldenv1.Outcome_INVALID, library.PostOperation(t.Context(), emptyReversal).Outcome)
	h.requireBalance("empty-alice", 1000)

	// These commits have the fingerprints that earlier releases gave the requests above, whose keys must still replay.
	captureID := h.requireCommit(capturePath, `{"request_key": "empty-capture"}`)
	h.requireResponse(capturePath, `{"request_key": "empty-capture", "amount": null}`, http.StatusOK, object{"transfer_id": captureID, "replayed": true})
	reversalID := h.requireCommit(reversalPath, `{"request_key": "empty-refund", "force": true, "reference": null}`)
	replay := library.PostOperation(t.Context(), emptyReversal)
	require.True(t, replay.Replayed)
	require.Equal(t, reversalID, strconv.FormatUint(replay.TransferId, 10))
	emptyReversal.RequestKey = "empty-capture"
	require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, library.PostOperation(t.Context(), emptyReversal).Reason)
	h.requireBalance("empty-alice", -600)
}
