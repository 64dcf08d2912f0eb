package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesHaveTheirTypeAndThePolicy(t *testing.T) {
	for name, expectedType := range map[string]string{"": "text/html", "main.js": "text/javascript", "console.css": "text/css", "icon.svg": "image/svg+xml"} {
		response := httptest.NewRecorder()
		NewHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, Path+name, nil))
		require.Equal(t, http.StatusOK, response.Code, name)
		require.Contains(t, response.Header().Get("Content-Type"), expectedType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotContains(t, response.Header().Get("Content-Security-Policy"), "unsafe")
	}
}
