//go:build cluster

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// hookedIndex passes each page of ScanIndex to handlePage.
type hookedIndex struct {
	kaldenv1.SearchClient
	handlePage func(*kaldenv1.ScanIndexResponse)
}

func (h hookedIndex) ScanIndex(ctx context.Context, request *kaldenv1.ScanIndexRequest, _ ...grpc.CallOption) (*kaldenv1.ScanIndexResponse, error) {
	page, err := h.SearchClient.ScanIndex(ctx, request)
	if err == nil {
		h.handlePage(page)
	}
	return page, err
}

// indexedLedger has the accounts bank and alice.
type indexedLedger struct {
	t       *testing.T
	api     *client.Client
	options audit.IncrementalOptions
}

func startIndexedLedger(t *testing.T) *indexedLedger {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, cluster.GetClusterFile())
	runKalden(t, "account", "open", "bank", "--currency=EUR", "--allow-negative")
	runKalden(t, "account", "open", "alice", "--currency=EUR", "--owner-id=customer")
	settings, err := config.LoadCluster(cluster.GetClusterFile())
	require.NoError(t, err)
	rootKey, err := evidence.ReadPublicKey(settings.EvidenceKeyFile)
	require.NoError(t, err)
	api := devclustertest.OpenClient(t, cluster)
	return &indexedLedger{t, api, audit.IncrementalOptions{
		Options:   audit.Options{Client: api.Evidence, Search: api.Search, RootKey: rootKey, RowsPerSecond: 1_000_000, Concurrency: 8},
		StatePath: filepath.Join(t.TempDir(), "state"), CycleLength: 1,
	}}
}

// takeSnapshot selects a checkpoint with all earlier changes, which the index has reached.
func (l *indexedLedger) takeSnapshot() {
	require.NoError(l.t, wait.PollUntilSuccess(l.t.Context(), time.Millisecond, time.Minute, func() error {
		checkpoint, err := l.api.Evidence.GetCheckpoint(l.t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
		if l.options.SignedCheckpoint = []byte(checkpoint.GetCheckpoint()); err == nil {
			_, err = l.api.Search.GetTrialBalance(l.t.Context(), &kaldenv1.GetTrialBalanceRequest{Timestamp: checkpoint.Timestamp})
		}
		return err
	}))
}

// runIncrementalAudit returns the problems.
func (l *indexedLedger) runIncrementalAudit(options audit.IncrementalOptions) string {
	report, err := audit.RunIncremental(l.t.Context(), options)
	require.NoError(l.t, err)
	return strings.Join(report.Problems, "\n")
}

func (l *indexedLedger) createHold() string {
	return runKaldenJSON(l.t, "hold", "create", "bank", "alice", "10", "EUR", "--expires-in=1h")["transfer_id"].(string)
}

// rebuildDuringScan returns a client that rebuilds the index after its first page.
func (l *indexedLedger) rebuildDuringScan() hookedIndex {
	var rebuild sync.Once
	return hookedIndex{l.api.Search, func(*kaldenv1.ScanIndexResponse) {
		rebuild.Do(func() {
			_, err := l.api.Search.RebuildIndex(l.t.Context(), &kaldenv1.RebuildIndexRequest{})
			require.NoError(l.t, err)
		})
	}}
}

func TestAuditReportsAnIndexThatIsRebuiltMeanwhile(t *testing.T) {
	t.Parallel()
	l := startIndexedLedger(t)
	runKalden(t, "transfer", "bank", "alice", "100", "EUR")
	for _, isAllowed := range []bool{false, true} {
		l.takeSnapshot()
		options := l.options.Options
		options.Search, options.AllowsUncheckedIndex = l.rebuildDuringScan(), isAllowed
		report, err := audit.Run(t.Context(), options)
		require.NoError(t, err)
		require.NotEmpty(t, report.IndexError)
		require.EqualValues(t, 2, report.EntryCount)
		if require.Equal(t, isAllowed, report.IsConsistent, report.Problems); !isAllowed {
			require.Len(t, report.Problems, 1)
			require.Contains(t, report.Problems[0], "the search index was not checked")
		}
	}
}

func TestEachCycleOfIncrementalAuditsChecksTheIndex(t *testing.T) {
	t.Parallel()
	l := startIndexedLedger(t)
	l.takeSnapshot()
	require.Empty(t, l.runIncrementalAudit(l.options))
	runKalden(t, "transfer", "bank", "alice", "100", "EUR", "--external-id=invoice-1")
	runKalden(t, "hold", "update", l.createHold(), "--amount=8")
	runKalden(t, "account", "update", "alice", "--status=debits_frozen")
	// The new records end an interval of the totals within a page.
	_, err := l.api.Ledger.BatchOpenAccounts(t.Context(), buildOpenings("customer:%d", 2100))
	require.NoError(t, err)
	runKalden(t, "transfer", "bank", "customer:1", "5", "EUR")
	l.takeSnapshot()
	require.Empty(t, l.runIncrementalAudit(l.options))
	damaged := l.options
	for kind := kaldenv1.IndexRow_TOTALS; kind <= kaldenv1.IndexRow_HOLD_CHANGE; kind++ {
		damaged.Search = hookedIndex{l.api.Search, func(page *kaldenv1.ScanIndexResponse) {
			page.Rows = slices.DeleteFunc(page.Rows, func(row *kaldenv1.IndexRow) bool { return row.Kind == kind })
		}}
		require.Contains(t, l.runIncrementalAudit(damaged), "search index: the rows", kind)
	}
	damaged.Search = hookedIndex{l.api.Search, func(page *kaldenv1.ScanIndexResponse) {
		if len(page.Rows) > 0 && len(page.Rows[0].Totals) > 0 {
			page.Rows[0].Totals[0].Class = "other"
		}
	}}
	require.Contains(t, l.runIncrementalAudit(damaged), "search index: the totals")

	// A waived check is due again in the next audit.
	waived := l.options
	waived.Search, waived.AllowsUncheckedIndex = l.rebuildDuringScan(), true
	require.Empty(t, l.runIncrementalAudit(waived))
	l.takeSnapshot()
	damaged.SignedCheckpoint, damaged.CycleLength = l.options.SignedCheckpoint, 90
	require.Contains(t, l.runIncrementalAudit(damaged), "search index: the totals")
}

func buildOpenings(idFormat string, count int) *kaldenv1.BatchOpenAccountsRequest {
	request := &kaldenv1.BatchOpenAccountsRequest{}
	for index := range count {
		request.Accounts = append(request.Accounts, &kaldenv1.OpenAccountRequest{Id: fmt.Sprintf(idFormat, index), Currency: "EUR"})
	}
	return request
}

func TestIncrementalAuditChecksTotalsWithMergedClasses(t *testing.T) {
	t.Parallel()
	l := startIndexedLedger(t)
	l.takeSnapshot()
	require.Empty(t, l.runIncrementalAudit(l.options))
	openings, transfers := buildOpenings("%d:savings", 1100), &kaldenv1.BatchPostTransfersRequest{}
	for _, opening := range openings.Accounts {
		transfers.Transfers = append(transfers.Transfers, &kaldenv1.TransferRequest{
			RequestKey: opening.Id, Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: opening.Id, Amount: 1, Currency: "EUR"}},
		})
	}
	_, err := l.api.Ledger.BatchOpenAccounts(t.Context(), openings)
	require.NoError(t, err)
	_, err = l.api.Ledger.BatchPostTransfers(t.Context(), transfers)
	require.NoError(t, err)
	l.takeSnapshot()
	require.Empty(t, l.runIncrementalAudit(l.options))
	l.options.Search = hookedIndex{l.api.Search, func(page *kaldenv1.ScanIndexResponse) {
		if len(page.Rows) > 0 && page.Rows[0].ExceedsLimit {
			page.Rows[0].Totals[0].Debits += "1"
		}
	}}
	require.Contains(t, l.runIncrementalAudit(l.options), "search index: the totals")
}

func TestIncrementalAuditPassesWhileHoldsChange(t *testing.T) {
	t.Parallel()
	l := startIndexedLedger(t)
	capturedID, voidedID, updatedID := l.createHold(), l.createHold(), l.createHold()
	l.createHold()
	for _, changes := range [][][]string{
		{{"hold", "capture", capturedID, "--amount=1", "--final-capture=false"}, {"hold", "update", updatedID, "--amount=20"}},
		{{"hold", "capture", updatedID, "--amount=2", "--final-capture=false"}, {"hold", "update", updatedID, "--amount=7"}, {"hold", "void", voidedID}},
		{{"hold", "capture", capturedID, "--amount=3"}, {"hold", "create", "bank", "alice", "10", "EUR", "--expires-in=1h"}, {"account", "update", "alice", "--status=frozen"}},
		{},
	} {
		l.takeSnapshot()
		options := l.options
		for _, arguments := range changes {
			runKalden(t, arguments...)
		}
		l.takeSnapshot()
		require.Empty(t, l.runIncrementalAudit(options), changes)
	}
}

func TestAuditReportsTotalsThatAnEarlierReleaseHasDropped(t *testing.T) {
	t.Parallel()
	l := startIndexedLedger(t)
	l.takeSnapshot()
	require.Empty(t, l.runIncrementalAudit(l.options))
	l.options.Search = hookedIndex{l.api.Search, func(page *kaldenv1.ScanIndexResponse) {
		if len(page.Rows) > 0 && page.Rows[0].Kind == kaldenv1.IndexRow_TOTALS {
			page.Rows[0].ExceedsLimit, page.Rows[0].Totals = true, nil
		}
	}}
	const problem = "the search index was not checked: an earlier release has dropped some of its totals"
	report, err := audit.Run(t.Context(), l.options.Options)
	require.NoError(t, err)
	require.Contains(t, strings.Join(report.Problems, "\n"), problem)
	require.Contains(t, l.runIncrementalAudit(l.options), problem)
}
