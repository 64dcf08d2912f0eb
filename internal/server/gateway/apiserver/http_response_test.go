package apiserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestResponseThatCannotBeEncodedHasAnErrorStatus(t *testing.T) {
	for accountID, expectedStatus := range map[string]int{"alice": http.StatusOK, "\x80": http.StatusInternalServerError} {
		recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/overview", nil)
		ctx := context.WithValue(t.Context(), httpRequestKey{}, request)
		runtime.ForwardResponseMessage(ctx, runtime.NewServeMux(), newJSONMarshaler(), recorder, request, &kaldenv1.LockInfo{AccountId: accountID}, writeResponseHeader)
		require.Equal(t, expectedStatus, recorder.Code)
		require.Equal(t, "no-store", recorder.Header().Get("Cache-Control"))
	}
}
