package restore

import (
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/provision"
)

func TestStreamOfSeveralPagesSurvivesTruncatedResponses(t *testing.T) {
	source, random := task{stageVerify, 0}, rand.NewChaCha8([32]byte{})
	store := outputStore{directory: t.TempDir(), outputs: map[string]*storedOutput{source.String(): {isReady: make(chan struct{})}}}
	var expected [][]byte
	require.NoError(t, store.runTask(source, func(output *taskOutput, _ string) (any, error) {
		for _, size := range []int{1, pageBytes, 0, pageBytes / 2, pageBytes / 2, 7, 2 * pageBytes} {
			block := make([]byte, size)
			_, _ = random.Read(block)
			expected = append(expected, block)
			require.NoError(t, output.appendBlock("1", block))
			require.NoError(t, output.appendBlock("10", []byte("another stream")))
		}
		return true, nil
	}))
	defer func() { require.NoError(t, store.closeOutputs()) }()
	var requestCount atomic.Int64
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{task}/{stream}/{index}", func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%2 == 1 {
			response.Header().Set("Content-Length", "100")
			return
		}
		store.servePage(response, request)
	})
	server := httptest.NewTLSServer(routes)
	defer server.Close()
	client := outputClient{Client: server.Client(), nodes: []provision.Member{{Address: server.Listener.Addr().String()}}, logger: slog.New(slog.DiscardHandler)}
	var blocks [][]byte
	require.NoError(t, client.readStreams(t.Context(), 1, func(int) (task, string) { return source, "1" }, func(_, _ int, block []byte) error {
		blocks = append(blocks, append([]byte{}, block...))
		return nil
	}))
	require.Equal(t, expected, blocks)
	require.EqualValues(t, 8, requestCount.Load())
}
