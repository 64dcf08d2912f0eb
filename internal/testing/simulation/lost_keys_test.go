package simulation

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
)

func TestEmptyRequestRangeKeepsCancelledLostKeys(t *testing.T) {
	requireLostKeyAfterRecovery(t, lostKeyScenario{isRowInBackup: true})
}

func TestEmptyRequestRangeKeepsCancelledLostKeysThatTheBackupLacks(t *testing.T) {
	requireLostKeyAfterRecovery(t, lostKeyScenario{})
}

func TestEmptyRequestRangeKeepsRepairedOutcomesThatTheBackupLacks(t *testing.T) {
	requireLostKeyAfterRecovery(t, lostKeyScenario{isOriginalRow: true})
}

type lostKeyScenario struct {
	isRowInBackup bool
	// isOriginalRow gives the key a cancellation of storage format 1 instead of a substitute. The backup then lacks all rows of that format.
	isOriginalRow bool
}

func requireLostKeyAfterRecovery(t *testing.T, scenario lostKeyScenario) {
	t.Parallel()
	r := newFixtureRun(t, 2)
	r.options.Placement.HotVoterCount, r.options.Archive = 3, immediateArchiving
	loadFixtureStores(t, r, filepath.Join("testdata/format-1", fixtureStoresFile))
	c := &rangeLossTest{run: r, t: t, isIdle: true}
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	require.True(t, r.World.RunUntil(stageTimeout, r.isFirstPeriodPurged))
	// The recovered range must not make a pass at once.
	r.options.Archive = archive.Settings{}
	for _, n := range r.Nodes {
		require.NoError(t, r.RestartNode(n, false))
		r.World.RunFor(3 * time.Second)
	}
	for range 3 {
		r.startNode(r.addNode())
	}
	for _, id := range []string{"payer", "payee"} {
		callGateway[*kaldenv1.Account](t, r, &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true})
	}

	// The archive repair leaves this row, and its prefix in the key indexes.
	key := keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(callers[0], "cancelled"))
	row := mvcc.NewLostRequestRow(keyindex.GetPrefix(key))
	if scenario.isOriginalRow {
		var timestamp uint64
		require.NoError(t, runTask(r, stageTimeout, func(g *Gateway, _ placement.Client) error {
			timestamp = g.Sealer.GetLastHead().UncommittedFrom - 1
			return nil
		}))
		row = mvcc.Row{Key: key, Value: (&mvcc.Request{State: mvcc.RequestCancelled, StartTimestamp: timestamp, Timestamp: timestamp}).EncodeRow()}
	}
	coldKey := keyspace.AppendArchiveKey(nil, row.Key)
	c.sendWrites(mvcc.AppendArchiveRows(nil, coldKey, keyspace.AppendArchiveKey(nil, append(slices.Clone(key), 0)), 0, []mvcc.Row{row}))
	for _, n := range r.Nodes {
		n.GetKeyIndex().RequireRebuild()
	}
	c.World.RunFor(10 * time.Second)
	require.Equal(t, kaldenv1.Outcome_CANCELLED, c.postTransfer("cancelled", 1).Outcome)
	expected := callGateway[*kaldenv1.TransferResult](t, r, &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"})

	c.takeBackup()
	// takeBackup omits the rows of storage format 1, which a backup lists by digest.
	olderRequests := listFormat1Requests(t, r)
	expectedRequests := slices.Clone(olderRequests)
	isLostRow := func(request *kaldenv1.UncommittedRequest) bool {
		return bytes.Equal(request.RequestDigest, row.Key[1:])
	}
	require.True(t, slices.ContainsFunc(olderRequests, isLostRow))
	if scenario.isOriginalRow {
		require.True(t, slices.ContainsFunc(olderRequests, func(request *kaldenv1.UncommittedRequest) bool { return len(request.Fingerprint) > 0 }), "the fixture has no refusal")
		olderRequests = nil
	} else if !scenario.isRowInBackup {
		olderRequests = slices.DeleteFunc(olderRequests, isLostRow)
	}
	visitNewer := c.command.VisitBackup
	c.command.VisitBackup = func(minTimestamp uint64, visit func([][]byte, []*kaldenv1.UncommittedRequest) error) error {
		return errors.Join(visit(nil, olderRequests), visitNewer(minTimestamp, visit))
	}
	c.isolateOnVictims(key)
	c.killVictims()
	c.restartGateways()
	c.requireEmptyReplica(keyspace.TableRequest.GetStartKey())
	requireCancellation := func(newKey string) {
		require.Equal(t, kaldenv1.Outcome_CANCELLED, c.postTransfer("cancelled", 1).Outcome, "the cancelled key has paid")
		cancelled := callGateway[*kaldenv1.TransferResult](t, r, &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"})
		require.True(t, proto.Equal(expected, cancelled), "the cancellation has result=%v", cancelled)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, c.postTransfer(newKey, 1).Outcome)
		actualRequests := listFormat1Requests(t, r)
		require.True(t, slices.EqualFunc(expectedRequests, actualRequests, func(first, second *kaldenv1.UncommittedRequest) bool { return proto.Equal(first, second) }),
			"the rows of storage format 1 differ: expected=%v, actual=%v", expectedRequests, actualRequests)
	}
	require.False(t, r.isFirstPeriodPurged())
	requireCancellation("before-pass")

	r.options.Archive = immediateArchiving
	for _, n := range r.Nodes {
		if !slices.Contains(c.victims, n) {
			require.NoError(t, r.RestartNode(n, false))
			r.World.RunFor(3 * time.Second)
		}
	}
	require.True(t, r.World.RunUntil(stageTimeout, r.isFirstPeriodPurged))
	requireCancellation("after-pass")
}

func listFormat1Requests(t *testing.T, r *run) (requests []*kaldenv1.UncommittedRequest) {
	require.NoError(t, runTask(r, stageTimeout, func(g *Gateway, admin placement.Client) error {
		scan := &kaldenv1.ScanUncommittedRequestsRequest{MaxTimestamp: g.Sealer.GetLastHead().UncommittedFrom - 1}
		for {
			page, err := g.Backup.ScanUncommittedRequests(admin.Task, scan, admin.Deadline)
			requests = append(requests, page.GetRequests()...)
			if scan.PageToken = page.GetNextPageToken(); err != nil || len(scan.PageToken) == 0 {
				return err
			}
		}
	}))
	return requests
}
