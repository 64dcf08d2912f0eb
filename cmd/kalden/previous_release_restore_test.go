//go:build cluster

package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// recordedExchange is a call that a release has answered. It is a GET if Body is empty.
type recordedExchange struct {
	Path     string          `json:"path"`
	Body     json.RawMessage `json:"body"`
	Response any             `json:"response"`
}

func TestBackupOfStorageFormat4IsRestored(t *testing.T) {
	t.Parallel()
	t.Run("from the log", func(t *testing.T) { checkRestoreOfPreviousRelease(t, false) })
	t.Run("from a snapshot", func(t *testing.T) { checkRestoreOfPreviousRelease(t, true) })
}

func checkRestoreOfPreviousRelease(t *testing.T, isFromSnapshot bool) {
	directory := copyPreviousRelease(t)
	nodeAddress, releaseNodeAddress, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	gatewayAddress, releaseGatewayAddress, err := devcluster.ReserveAddress()
	require.NoError(t, err)
	// Without --skip-gateway-check, the restore would dial the address that the fixture's gateway had.
	args := []string{
		"restore", directory + "backup", "--assume-stopped", "--skip-gateway-check", "--moved", "--root-key", directory + "root.key", "--checkpoint", directory + "checkpoint.txt",
		"--directory", directory + "restored", "--node=node-1,a," + nodeAddress, "--gateway=gateway-1," + gatewayAddress,
	}
	if isFromSnapshot {
		args = append(args, "--from-snapshot")
	}
	runKalden(t, args...)
	// The cluster takes the reservations over.
	releaseNodeAddress()
	releaseGatewayAddress()
	restored := devclustertest.Start(t, devcluster.Options{Directory: directory + "restored"})
	selectCluster(t, restored.GetClusterFile())
	if isFromSnapshot {
		runKalden(t, "restore-history", directory+"backup", "--temporary-directory", t.TempDir())
	}
	require.Subset(t, runKaldenJSON(t, "audit"), map[string]any{"consistent": true})

	var exchanges []recordedExchange
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, directory+"expected.json")), &exchanges))
	require.NotEmpty(t, exchanges)
	for _, exchange := range exchanges {
		require.Equal(t, exchange.Response, selectFields(repeatExchange(t, restored.GetClusterFile(), exchange), exchange.Response), "path=%s", exchange.Path)
	}
	runKalden(t, "evidence", "export", "--output", directory+"export")
	require.Contains(t, runKalden(t, "verify", directory+"export", "--key", directory+"bank.pem", "--checkpoint", directory+"checkpoint.txt", "--account=alice"),
		"12 entries and a balance of 3570")
}

func repeatExchange(t *testing.T, clusterFile string, exchange recordedExchange) (answer any) {
	httpClient, cluster := newHTTPClient(t, clusterFile)
	defer httpClient.CloseIdleConnections()
	method := http.MethodPost
	if len(exchange.Body) == 0 {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.Gateways[0].URL+exchange.Path, bytes.NewReader(exchange.Body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Token)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

// selectFields removes from the JSON value actual the fields that expected lacks, because a later release may add some.
func selectFields(actual, expected any) any {
	switch actual := actual.(type) {
	case map[string]any:
		expectedFields, _ := expected.(map[string]any)
		for name, value := range actual {
			if expectedValue, isExpected := expectedFields[name]; isExpected {
				actual[name] = selectFields(value, expectedValue)
			} else {
				delete(actual, name)
			}
		}
	case []any:
		expectedItems, _ := expected.([]any)
		for index := range min(len(actual), len(expectedItems)) {
			actual[index] = selectFields(actual[index], expectedItems[index])
		}
	}
	return actual
}
