package apiserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestBatchIsRefusedBeforeDecodingWhileWritesAreRefused(t *testing.T) {
	h := &httpAPI{Server: &Server{metrics: newMetrics(prometheus.NewRegistry())}, marshaler: newJSONMarshaler()}
	var isRefusing atomic.Bool
	handler := h.refuseBatches(isRefusing.Load, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusOK) }))
	postBody := func(path string) *httptest.ResponseRecorder {
		response, body := httptest.NewRecorder(), strings.NewReader(`{"transfers": [{"postings": []}, {"postings": []}]}`)
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, body))
		return response
	}
	require.Equal(t, http.StatusOK, postBody("/v1/transfers:batch").Code)

	isRefusing.Store(true)
	require.Equal(t, http.StatusOK, postBody("/v1/transfers").Code)
	refusal := postBody("/v1/transfers:batch")
	require.Equal(t, http.StatusTooManyRequests, refusal.Code)
	require.Equal(t, "1", refusal.Header().Get("Retry-After"))
	statistics, err := h.ReadTransferStatistics()
	require.NoError(t, err)
	require.EqualValues(t, 2, statistics[kaldenv1.Outcome_NOT_ATTEMPTED-kaldenv1.Outcome_COMMITTED].TransferCount)
}
