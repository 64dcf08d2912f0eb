//go:build cluster

package main

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

const importHeader = "id,currency,allow_negative,debit_account_id,credit_account_id,amount,original_time,reference\n"

// buildHistory returns transfers that all touch the account shop. Each debit needs the credit just before it.
func buildHistory(transferCount int) string {
	var history strings.Builder
	history.WriteString(importHeader + "bank,EUR,true,,,,,\nshop,EUR,,,,,1999-01-01T00:00:00Z,\n")
	for index := range transferCount {
		accounts := [...]string{"bank,shop", "shop,bank"}[index%2]
		fmt.Fprintf(&history, ",EUR,,%s,%d,%s,row %d\n", accounts, 100-index%2, time.Date(1999, 12, 31, 23, 58, index, 0, time.UTC).Format(time.RFC3339), index)
	}
	return history.String()
}

// limitRequestBytes returns a cluster file for one connection to the first gateway, which gets only the first byteCount bytes.
func limitRequestBytes(t *testing.T, cluster *devcluster.Cluster, byteCount int64) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	upstream, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Gateways[0].Address)
	require.NoError(t, err)
	t.Cleanup(func() { upstream.Close() })
	go func() {
		if downstream, err := listener.Accept(); err == nil {
			defer downstream.Close()
			go func() { _, _ = io.CopyN(upstream, downstream, byteCount) }()
			_, _ = io.Copy(downstream, upstream)
		}
	}()
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	settings.Gateways = []config.ClusterGateway{{Name: "proxy", URL: "https://" + listener.Addr().String()}}
	path := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, config.WriteJSON(path, settings, config.SecretMode))
	return path
}

func TestImportResumesInOrder(t *testing.T) {
	t.Parallel()
	const transferCount = 30_000
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 2})
	clusterFlag := "--cluster=" + cluster.GetClusterFile()
	history := buildHistory(transferCount)
	path := writeTemporaryFile(t, history)
	require.Contains(t, runKalden(t, "import", clusterFlag, path, "--dry-run"), "Would import 2 accounts and 30000 transfers")
	requireKaldenFailure(t, `"shop"`, "account", "show", clusterFlag, "shop")
	requireKaldenFailure(t, "line 4: account \"nobody\" is neither in the file nor in the ledger\nline 5: account \"shop\" would fall to balance=-99",
		"import", clusterFlag, writeTemporaryFile(t, strings.Replace(buildHistory(2), "bank,shop", "bank,nobody", 1)))
	requireKaldenFailure(t, "line 5: original_time=1998-12-31T23:58:01Z precedes that of line 4",
		"import", clusterFlag, writeTemporaryFile(t, strings.Replace(history, "1999-12-31T23:58:01Z", "1998-12-31T23:58:01Z", 1)))
	require.EqualValues(t, 10, runKaldenJSON(t, "import", clusterFlag, writeTemporaryFile(t, buildHistory(10)))["transfer_count"])

	killed := newKaldenCommand(t, "import", "--cluster="+limitRequestBytes(t, cluster, int64(len(history)*3/4)), path)
	require.NoError(t, killed.Start())
	waitUntil(t, "the import has begun", func() bool {
		return runKaldenJSON(t, "account", "show", clusterFlag, "shop", "--timeout=1m")["balance"] != "5"
	})
	cluster.Gateways[0].Kill()
	require.NoError(t, killed.Process.Kill())
	require.ErrorContains(t, killed.Wait(), "killed")
	existingCount := runKaldenJSON(t, "import", clusterFlag, writeTemporaryFile(t, strings.ReplaceAll(history, ",", ";")))["existing_transfer_count"]
	require.GreaterOrEqual(t, existingCount, 11.0)
	require.Less(t, existingCount, float64(transferCount))

	rows := strings.Split(strings.TrimSpace(runKalden(t, "statement", clusterFlag, "shop")), "\n")[1:]
	require.Len(t, rows, transferCount)
	for index, row := range rows {
		require.Contains(t, row, fmt.Sprintf(",bank,row %d,", index))
	}
	lastDay := runKaldenJSON(t, "statement", clusterFlag, "shop", "--from=1999-12-31", "--to=1999-12-31")
	require.Equal(t, "0.60", lastDay["closing_balance"])
	require.Len(t, lastDay["entries"], 120)

	requireKaldenFailure(t, "line 7: an earlier run has imported another transfer", "import", clusterFlag, writeTemporaryFile(t, strings.Replace(history, "row 3\n", "changed\n", 1)))
	requireKaldenFailure(t, "already has a later entry", "import", clusterFlag, path, "--import-id=again")
	lastRow := history[strings.LastIndex(history, ",EUR,"):]
	requireKaldenFailure(t, "has entries of another import", "import", clusterFlag, writeTemporaryFile(t, importHeader+lastRow))
	runKalden(t, "transfer", clusterFlag, "bank", "shop", "1", "EUR")
	require.Contains(t, runKalden(t, "import", clusterFlag, path), "Imported 0 accounts and 0 transfers")
	requireKaldenFailure(t, "which was not imported", "import", clusterFlag, writeTemporaryFile(t, buildHistory(transferCount+1)))

	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	exportDirectory := t.TempDir()
	runKalden(t, "evidence", "export", clusterFlag, "--output", exportDirectory, "--timeout=1m")
	runKalden(t, "verify", exportDirectory, "--key", settings.EvidenceKeyFile)
	runKalden(t, "audit", clusterFlag)
}
