package apiserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
)

func TestBatchIsRefusedBeforeDecodingWhileWritesAreRefused(t *testing.T) {
	s, ctx := newTestServer(t, config.RolePost)
	var isRefusing atomic.Bool
	h := &httpAPI{Server: s, refuseEarly: func(admission.Class, int) bool { return isRefusing.Load() }}
	postBody := func(method string) error {
		body := strings.NewReader(`{"transfers": [{"postings": []}, {"postings": []}]}`)
		_, err := h.receiveBody(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body), method, s.newReservation(ctx))
		return err
	}
	require.NoError(t, postBody(kaldenv1.Ledger_BatchPostTransfers_FullMethodName))

	isRefusing.Store(true)
	require.NoError(t, postBody(kaldenv1.Ledger_PostTransfer_FullMethodName))
	refusal := httptest.NewRecorder()
	h.marshaler = newJSONMarshaler()
	h.writeError(refusal, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/transfers:batch", nil), postBody(kaldenv1.Ledger_BatchPostTransfers_FullMethodName))
	require.Equal(t, http.StatusTooManyRequests, refusal.Code)
	require.Equal(t, "1", refusal.Header().Get("Retry-After"))
	statistics, err := h.ReadTransferStatistics()
	require.NoError(t, err)
	require.EqualValues(t, 2, statistics[kaldenv1.Outcome_NOT_ATTEMPTED-kaldenv1.Outcome_COMMITTED].TransferCount)
}

func TestBodyIsReadOnlyWithTheRoleAndTheMemory(t *testing.T) {
	s, ctx := newTestServer(t, config.RoleRead)
	s.memory = admission.NewMemoryBudget(1 << 20)
	for method, expectedCode := range map[string]codes.Code{
		kaldenv1.Ledger_BatchPostTransfers_FullMethodName: codes.PermissionDenied, kaldenv1.Ledger_ReadBalances_FullMethodName: codes.ResourceExhausted,
	} {
		body := strings.NewReader(strings.Repeat(" ", 1<<20))
		_, err := (&httpAPI{Server: s}).receiveBody(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body), method, s.newReservation(ctx))
		require.Equal(t, expectedCode, status.Code(err))
		require.Equal(t, 1<<20, body.Len())
	}
}

func TestBodyWithoutLengthHasTheSameLimit(t *testing.T) {
	s, ctx := newTestServer(t, config.RoleRead)
	for _, length := range []int{0, minBodyBufferBytes, maxRequestBytes, maxRequestBytes + 1} {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", length)))
		request.ContentLength = -1
		if body, err := readBody(request, s.newReservation(ctx)); length > maxRequestBytes {
			require.ErrorIs(t, err, errBodyTooLarge)
		} else {
			require.NoError(t, err)
			require.Equal(t, length, len(body))
		}
	}
}
