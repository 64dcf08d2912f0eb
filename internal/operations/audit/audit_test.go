package audit

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// fakeCluster serves one row per page, so that every check crosses page boundaries.
type fakeCluster struct {
	kaldenv1.EvidenceClient
	leaves   [][]byte
	accounts []*kaldenv1.AuditAccount
	entries  []*kaldenv1.AuditEntry
	requests []*kaldenv1.AuditRequest
	cells    []*kaldenv1.AuditCell
	replicas []*kaldenv1.ReplicaChecksum
}

// getPage assigns accounts to segments by the first byte of their ID.
func getPage[T any](rows []T, getAccountID func(T) string, request *kaldenv1.AuditScanRequest) (page []T, nextToken []byte) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row T) bool { return uint32(getAccountID(row)[0])%request.SegmentCount != request.SegmentIndex })
	index := len(request.PageToken)
	if index+1 < len(rows) {
		nextToken = make([]byte, index+1)
	}
	return rows[index:min(index+1, len(rows))], nextToken
}

func (c *fakeCluster) ListSealedRecords(_ context.Context, request *kaldenv1.ListSealedRecordsRequest, _ ...grpc.CallOption) (*kaldenv1.ListSealedRecordsResponse, error) {
	if c.leaves[request.StartIndex] == nil {
		return nil, status.Error(codes.NotFound, "no such evidence row")
	}
	return &kaldenv1.ListSealedRecordsResponse{Records: []*kaldenv1.SealedRecord{{Leaf: c.leaves[request.StartIndex]}}}, nil
}

func (c *fakeCluster) ScanAccounts(_ context.Context, request *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanAccountsResponse, error) {
	page, nextToken := getPage(c.accounts, (*kaldenv1.AuditAccount).GetId, request)
	return &kaldenv1.ScanAccountsResponse{Accounts: page, NextPageToken: nextToken}, nil
}

func (c *fakeCluster) ScanEntries(_ context.Context, request *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanEntriesResponse, error) {
	page, nextToken := getPage(c.entries, (*kaldenv1.AuditEntry).GetAccountId, request)
	return &kaldenv1.ScanEntriesResponse{Entries: page, NextPageToken: nextToken}, nil
}

func (c *fakeCluster) ScanRequests(_ context.Context, request *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanRequestsResponse, error) {
	page, nextToken := getPage(c.requests, func(row *kaldenv1.AuditRequest) string { return string(row.RequestDigest) }, request)
	return &kaldenv1.ScanRequestsResponse{Requests: page, NextPageToken: nextToken}, nil
}

func (c *fakeCluster) ScanCells(_ context.Context, request *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanCellsResponse, error) {
	page, nextToken := getPage(c.cells, func(cell *kaldenv1.AuditCell) string { return string(rune(cell.RecordId)) }, request)
	return &kaldenv1.ScanCellsResponse{Cells: page, NextPageToken: nextToken}, nil
}

func (c *fakeCluster) ScanRequestCopies(context.Context, *kaldenv1.AuditScanRequest, ...grpc.CallOption) (*kaldenv1.ScanRequestsResponse, error) {
	return &kaldenv1.ScanRequestsResponse{}, nil
}

func (c *fakeCluster) ComputeChecksums(context.Context, *kaldenv1.ComputeChecksumsRequest, ...grpc.CallOption) (*kaldenv1.ComputeChecksumsResponse, error) {
	return &kaldenv1.ComputeChecksumsResponse{Ranges: []*kaldenv1.RangeChecksums{{RangeId: 7, Replicas: c.replicas}}}, nil
}

// newFakeCluster returns a consistent ledger in which "funding" pays "alice" 5 and then 7.
func newFakeCluster() (*fakeCluster, Options) {
	rootKey := evidence.DeriveKey("root")
	signer := evidence.CertifyKey(rootKey, evidence.DeriveKey("key"), evidence.PurposeCheckpoints, "key")
	newTransfer := func(transferID uint64, amount int64) []byte {
		return evidence.AppendTransfer(nil, &evidence.Header{TransferID: transferID, RequestDigest: [16]byte{byte(transferID)}}, &evidence.Transfer{
			Postings: []evidence.Posting{{DebitAccountID: "funding", CreditAccountID: "alice", Amount: amount, Currency: "EUR"}},
		})
	}
	cluster := &fakeCluster{
		accounts: []*kaldenv1.AuditAccount{
			{Id: "alice", Currency: "EUR", Status: kaldenv1.Account_OPEN, OpenTimestamp: 20, Balance: 12, EntryCount: 2},
			{Id: "funding", Currency: "EUR", Status: kaldenv1.Account_OPEN, AllowNegative: true, OpenTimestamp: 10, Balance: -12, EntryCount: 2},
		},
		entries: []*kaldenv1.AuditEntry{
			{AccountId: "alice", SequenceNumber: 2, TransferId: 39, CommitTimestamp: 40, Amount: 7, Balance: 12},
			{AccountId: "alice", SequenceNumber: 1, TransferId: 29, CommitTimestamp: 30, Amount: 5, Balance: 5},
			{AccountId: "funding", SequenceNumber: 2, TransferId: 39, CommitTimestamp: 40, Amount: -7, Balance: -12},
			{AccountId: "funding", SequenceNumber: 1, TransferId: 29, CommitTimestamp: 30, Amount: -5, Balance: -5},
		},
		replicas: []*kaldenv1.ReplicaChecksum{{Address: "a"}, {Address: "b", Checksum: "01"}, {Address: "c", Checksum: "01"}},
	}
	for index, stored := range signer.SignRecords([][]byte{
		evidence.AppendOpening(nil, &evidence.Header{}, &evidence.Opening{AccountID: "funding", Currency: "EUR", AllowNegative: true}),
		evidence.AppendOpening(nil, &evidence.Header{RequestDigest: [16]byte{1}}, &evidence.Opening{AccountID: "alice", Currency: "EUR"}),
		newTransfer(29, 5), newTransfer(39, 7),
	}) {
		cluster.leaves = append(cluster.leaves, evidence.AppendLeaf(nil, uint64(10*(index+1)), stored))
		leaf, _ := evidence.ParseLeaf(cluster.leaves[index])
		fingerprint := ledger.ComputeTransferFingerprint(&leaf.Transfer)
		if leaf.Type == evidence.TypeOpening {
			fingerprint = ledger.ComputeOpeningFingerprint(&leaf.Opening)
		}
		cluster.requests = append(cluster.requests, &kaldenv1.AuditRequest{
			RequestDigest: leaf.RequestDigest[:], TransferId: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp, Fingerprint: fingerprint[:],
			Outcome: kaldenv1.Outcome_COMMITTED,
		})
	}
	return cluster, Options{
		Client: cluster, RootKey: evidence.GetPublicKey(rootKey), RowsPerSecond: 1000,
		SignedCheckpoint: signer.SignCheckpoint(4, evidence.ComputeRoot(evidence.HashLeaves(cluster.leaves)), 50),
	}
}

func TestConsistentClusterPasses(t *testing.T) {
	_, options := newFakeCluster()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, &Report{
		IsConsistent: true, Timestamp: 50, RecordCount: 4, AccountCount: 2, EntryCount: 4, RequestCount: 4, Totals: map[string]string{"EUR": "0"},
		RangeCount: 1, ReplicaCount: 3, UncheckedReplicaCount: 1, Problems: []string{},
	}, report)
}

func TestEachInconsistencyIsNamed(t *testing.T) {
	for problem, damage := range map[string]func(c *fakeCluster){
		`the balances in "EUR" sum to 1`:                                 func(c *fakeCluster) { c.accounts[0].Balance++ },
		`"alice": balance 12 after 3 entries is shown by the account`:    func(c *fakeCluster) { c.accounts[0].EntryCount++ },
		`"funding" has status=OPEN allow_negative=false`:                 func(c *fakeCluster) { c.accounts[1].AllowNegative = false },
		`"alice" has status=OPEN allow_negative=true`:                    func(c *fakeCluster) { c.accounts[0].AllowNegative = true },
		`transfer_id=39 commit_timestamp=40 amount=7 is in the log but`:  func(c *fakeCluster) { c.entries = c.entries[1:] },
		`transfer_id=28 commit_timestamp=30 amount=5 is in the account`:  func(c *fakeCluster) { c.entries[1].TransferId-- },
		`transfer_id=29 commit_timestamp=30 amount=5 is in the account`:  func(c *fakeCluster) { c.entries = slices.Insert(c.entries, 1, c.entries[1]) },
		`"funding": entry 1 with amount=-5 balance=-4 does not continue`: func(c *fakeCluster) { c.entries[3].Balance++ },
		`do not have the root hash`:                                      func(c *fakeCluster) { c.leaves[2][20] ^= 1 },
		`lacks a sealed record at index 2`:                               func(c *fakeCluster) { c.leaves[2] = nil },
		`range 7 has checksum 01 on b but 02 on c`:                       func(c *fakeCluster) { c.replicas[2].Checksum = "02" },
		`the replicas of range 7 were not compared`:                      func(c *fakeCluster) { c.replicas = c.replicas[:1] },
	} {
		cluster, options := newFakeCluster()
		damage(cluster)
		for _, options.Concurrency = range []int{1, 3} {
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.False(t, report.IsConsistent)
			require.Contains(t, strings.Join(report.Problems, "\n"), problem)
		}
	}
}

func TestRequestRowsMustMatchTheLog(t *testing.T) {
	const missing, unexpected = `^request_digest=1d0+: .*transfer_id=29 .* is in the log but`, ` is in the request table but`
	for name, test := range map[string]struct {
		damage   func(c *fakeCluster)
		patterns []string
	}{
		"lost row": {func(c *fakeCluster) { c.requests = slices.Delete(c.requests, 2, 3) }, []string{missing}},
		"row without a record": {func(c *fakeCluster) {
			c.requests = append(c.requests, &kaldenv1.AuditRequest{RequestDigest: []byte{2}, Outcome: kaldenv1.Outcome_COMMITTED})
		}, []string{unexpected}},
		"other transfer":  {func(c *fakeCluster) { c.requests[2].TransferId++ }, []string{missing, unexpected}},
		"other timestamp": {func(c *fakeCluster) { c.requests[2].CommitTimestamp++ }, []string{missing, unexpected}},
		"other body":      {func(c *fakeCluster) { c.requests[2].Fingerprint[0]++ }, []string{missing, unexpected}},
	} {
		cluster, options := newFakeCluster()
		test.damage(cluster)
		options.Concurrency = 3
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Len(t, report.Problems, len(test.patterns), name)
		for index, pattern := range test.patterns {
			require.Regexp(t, pattern, report.Problems[index], name)
		}
	}
}

// barrierCluster answers a scan of accounts only once every segment has been requested.
type barrierCluster struct {
	*fakeCluster
	arrivals sync.WaitGroup
}

func (c *barrierCluster) ScanAccounts(ctx context.Context, request *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanAccountsResponse, error) {
	c.arrivals.Done()
	c.arrivals.Wait()
	return c.fakeCluster.ScanAccounts(ctx, request)
}

func TestSegmentsAreReadConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := newFakeCluster()
		barrier := &barrierCluster{fakeCluster: cluster}
		options.Client, options.Concurrency = barrier, 3
		barrier.arrivals.Add(options.Concurrency)
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.EqualValues(t, 2, report.AccountCount)
	})
}

func TestCheckpointOfANewLedgerIsRefused(t *testing.T) {
	_, options := newFakeCluster()
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("key"), evidence.PurposeCheckpoints, "key")
	options.SignedCheckpoint = signer.SignCheckpoint(0, evidence.ComputeRoot(nil), 0)
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "timestamp=0: the ledger has released nothing to audit yet")
}
