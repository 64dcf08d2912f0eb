//go:build cluster

package main

import (
	"bufio"
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

type feedRecord struct{ Index, Cursor, Type, Reference string }

func parseFeedRecord(t *testing.T, line string) (record feedRecord) {
	require.NoError(t, json.Unmarshal([]byte(line), &record), line)
	return record
}

func TestStatementAndFeed(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 3, GatewayCount: 2})
	clusterFlag := "--cluster=" + cluster.GetClusterFile()
	runKalden(t, "account", "open", clusterFlag, "funding", "--currency=KWD", "--allow-negative")
	runKalden(t, "account", "open", clusterFlag, "alice", "--currency=KWD")
	commitTime := runKaldenJSON(t, "transfer", clusterFlag, "funding", "alice", "1250", "KWD", "--reference==1+1", "--request-key=a/b+c==")["commit_time"].(string)
	require.Equal(t, "COMMITTED", runKaldenJSON(t, "request", "show", clusterFlag, "a/b+c==")["outcome"])

	day := commitTime[:len("2027-01-31")]
	require.Contains(t, runKalden(t, "statement", clusterFlag, "alice", "--from", day, "--to", day), "\n1,"+day+",,1.250,KWD,1.250,funding,'=1+1,")
	require.Equal(t, "-1.250", runKaldenJSON(t, "statement", clusterFlag, "funding")["closing_balance"])
	require.Equal(t, "0.000", runKaldenJSON(t, "statement", clusterFlag, "funding", "--to=2020-01-01")["closing_balance"])
	require.Contains(t, runKalden(t, "statement", clusterFlag, "alice", "--format=camt053", "--time-zone=Asia/Kuwait"), `<Amt Ccy="KWD">1.250</Amt>`)
	requireKaldenFailure(t, `"carol"`, "statement", clusterFlag, "carol")
	requireKaldenFailure(t, `format="pdf"`, "statement", clusterFlag, "alice", "--format=pdf")

	lines := strings.Split(strings.TrimSpace(runKalden(t, "feed", clusterFlag, "--follow=false")), "\n")
	opening, transfer := parseFeedRecord(t, lines[len(lines)-2]), parseFeedRecord(t, lines[len(lines)-1])
	require.Equal(t, []string{"0", "account_opening", "=1+1"}, []string{parseFeedRecord(t, lines[0]).Index, opening.Type, transfer.Reference})
	requireKaldenFailure(t, "was altered", "feed", clusterFlag, "--cursor", transfer.Cursor[1:])
	lines = strings.Split(strings.TrimSpace(runKalden(t, "feed", clusterFlag, "--follow=false", "--complete-timestamp")), "\n")
	var completion map[string]string
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &completion))
	require.Equal(t, transfer.Cursor, completion["cursor"])
	require.Greater(t, completion["complete_time"], commitTime)
	require.Regexp(t, `^\d{19}$`, completion["complete_timestamp"])

	follower := newKaldenCommand(t, "feed", clusterFlag, "--cursor", opening.Cursor)
	output, err := follower.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	scanner := bufio.NewScanner(output)
	require.True(t, scanner.Scan())
	require.Equal(t, transfer, parseFeedRecord(t, scanner.Text()))
	cluster.Gateways[0].Kill()
	runKalden(t, "transfer", clusterFlag, "funding", "alice", "1", "KWD", "--reference=after the kill", "--timeout=1m")
	require.True(t, scanner.Scan())
	require.Equal(t, "after the kill", parseFeedRecord(t, scanner.Text()).Reference)
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait())

	cluster.Gateways[1].Kill()
	follower = newKaldenCommand(t, "feed", clusterFlag, "--timeout=100ms")
	follower.Stderr = nil
	output, err = follower.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, follower.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "retrying", "an outage before the first page")
	require.NoError(t, follower.Process.Signal(syscall.SIGTERM))
	require.NoError(t, follower.Wait())
}
