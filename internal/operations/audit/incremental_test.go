package audit

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// keyedCluster is a fakeCluster with the segments of the stored keys, and with three ranges.
type keyedCluster struct {
	*fakeCluster
	earlierAccounts []*kaldenv1.AuditAccount
	leafHashes      []tlog.Hash
	copies          []*kaldenv1.AuditRequest
}

func selectRows[T any](rows []T, isSelected func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(rows), func(row T) bool { return !isSelected(row) })
}

func isInSegment(key []byte, scan *kaldenv1.AuditScanRequest) bool {
	return uint32(key[1])*scan.SegmentCount/segmentCount == scan.SegmentIndex
}

func (c *keyedCluster) ScanAccounts(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanAccountsResponse, error) {
	return &kaldenv1.ScanAccountsResponse{Accounts: selectRows(c.accounts, func(row *kaldenv1.AuditAccount) bool {
		return isInSegment(keyspace.AppendAccountKey(nil, row.Id), scan)
	})}, nil
}

func (c *keyedCluster) ScanEntries(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanEntriesResponse, error) {
	return &kaldenv1.ScanEntriesResponse{Entries: selectRows(c.entries, func(row *kaldenv1.AuditEntry) bool {
		return isInSegment(keyspace.AppendAccountKey(nil, row.AccountId), scan)
	})}, nil
}

func (c *keyedCluster) ScanRequests(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanRequestsResponse, error) {
	return &kaldenv1.ScanRequestsResponse{Requests: selectRows(c.requests, func(row *kaldenv1.AuditRequest) bool {
		return row.CommitTimestamp <= scan.Timestamp && isInSegment(keyspace.AppendRequestKey(nil, [16]byte(row.RequestDigest)), scan)
	})}, nil
}

func (c *keyedCluster) ScanCells(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanCellsResponse, error) {
	return &kaldenv1.ScanCellsResponse{Cells: selectRows(c.cells, func(row *kaldenv1.AuditCell) bool {
		return isInSegment(keyspace.AppendCellKey(nil, keyspace.CellID{RecordID: row.RecordId}), scan)
	})}, nil
}

func (c *keyedCluster) ScanRequestCopies(_ context.Context, scan *kaldenv1.AuditScanRequest, _ ...grpc.CallOption) (*kaldenv1.ScanRequestsResponse, error) {
	return &kaldenv1.ScanRequestsResponse{Requests: selectRows(c.copies, func(row *kaldenv1.AuditRequest) bool {
		return scan.MinStartTimestamp <= row.TransferId && row.TransferId <= scan.Timestamp && (scan.MinStartTimestamp != 0 || row.CommitTimestamp <= scan.Timestamp)
	})}, nil
}

func (c *keyedCluster) ReadAuditRows(_ context.Context, lookup *kaldenv1.ReadAuditRowsRequest, _ ...grpc.CallOption) (*kaldenv1.ReadAuditRowsResponse, error) {
	rows := &kaldenv1.ReadAuditRowsResponse{
		Accounts: selectRows(c.earlierAccounts, func(row *kaldenv1.AuditAccount) bool { return slices.Contains(lookup.AccountIds, row.Id) }),
		Entries: selectRows(c.entries, func(row *kaldenv1.AuditEntry) bool {
			return row.CommitTimestamp >= lookup.MinTimestamp && slices.ContainsFunc(lookup.Entries, func(key *kaldenv1.AuditEntrySelector) bool { return key.AccountId == row.AccountId })
		}),
		Requests: selectRows(c.requests, func(row *kaldenv1.AuditRequest) bool {
			return slices.ContainsFunc(lookup.RequestDigests, func(digest []byte) bool { return bytes.Equal(digest, row.RequestDigest) })
		}),
		Cells: selectRows(c.cells, func(row *kaldenv1.AuditCell) bool {
			return slices.ContainsFunc(lookup.Cells, func(key *kaldenv1.AuditCellKey) bool { return key.RecordId == row.RecordId })
		}),
	}
	slices.Reverse(rows.Entries)
	return rows, nil
}

func (c *keyedCluster) GetConsistencyProof(_ context.Context, request *kaldenv1.GetConsistencyProofRequest, _ ...grpc.CallOption) (*kaldenv1.ConsistencyProof, error) {
	proof, err := tlog.ProveTree(int64(request.NewTreeSize), int64(request.OldTreeSize), tlog.HashReaderFunc(func(storedIndexes []int64) (hashes []tlog.Hash, _ error) {
		for _, storedIndex := range storedIndexes {
			height, index := tlog.SplitStoredHashIndex(storedIndex)
			hashes = append(hashes, evidence.ComputeRoot(c.leafHashes[index<<height:][:1<<height]))
		}
		return hashes, nil
	}))
	response := &kaldenv1.ConsistencyProof{}
	for _, hash := range proof {
		response.Hashes = append(response.Hashes, hash[:])
	}
	return response, err
}

func (c *keyedCluster) ComputeChecksums(_ context.Context, request *kaldenv1.ComputeChecksumsRequest, _ ...grpc.CallOption) (*kaldenv1.ComputeChecksumsResponse, error) {
	if len(request.PageToken) < 2 {
		return &kaldenv1.ComputeChecksumsResponse{Ranges: []*kaldenv1.RangeChecksums{{}}, NextPageToken: append(request.PageToken, 0)}, nil
	}
	return &kaldenv1.ComputeChecksumsResponse{Ranges: []*kaldenv1.RangeChecksums{{RangeId: 7, Replicas: c.replicas}}}, nil
}

const testCycleLength = 4

// startIncrementalAudits audits newFakeCluster during a refusal, and then extends it to newHoldCluster.
func startIncrementalAudits(t *testing.T) (*keyedCluster, IncrementalOptions) {
	earlier, _ := newFakeCluster()
	later, laterOptions := newHoldCluster(t)
	newRefusal := func() *kaldenv1.AuditRequest {
		return &kaldenv1.AuditRequest{RequestDigest: bytes.Repeat([]byte{0xee}, 16), TransferId: 44, CommitTimestamp: 46, Outcome: kaldenv1.Outcome_REFUSED}
	}
	later.requests = append(later.requests, newRefusal())
	later.entries[0].Details = &kaldenv1.Entry{CounterpartyAccountIds: []string{"funding"}, Reverses: 29}
	cluster := &keyedCluster{fakeCluster: earlier, earlierAccounts: earlier.accounts, copies: []*kaldenv1.AuditRequest{newRefusal()}, leafHashes: evidence.HashLeaves(later.leaves)}
	options := IncrementalOptions{Options: laterOptions, StatePath: filepath.Join(t.TempDir(), "state"), CycleLength: testCycleLength}
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("key"), evidence.PurposeCheckpoints, "key")
	options.Client, options.Concurrency, options.SignedCheckpoint = cluster, 1, signer.SignCheckpoint(4, evidence.ComputeRoot(cluster.leafHashes[:4]), 45)
	report, err := RunIncremental(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, &Progress{CyclePercent: 100, CoveredTimestamp: 45}, report.Incremental, report.Problems)
	cluster.fakeCluster, options.SignedCheckpoint = later, laterOptions.SignedCheckpoint
	return cluster, options
}

// runAudits returns the problems of the last of count audits.
func runAudits(t *testing.T, options IncrementalOptions, count int) (problems string) {
	for range count {
		report, err := RunIncremental(t.Context(), options)
		require.NoError(t, err)
		problems = strings.Join(report.Problems, "\n")
	}
	return problems
}

func TestOneCycleChecksEveryRowRecordAndRange(t *testing.T) {
	t.Parallel()
	cluster, options := startIncrementalAudits(t)
	require.Empty(t, runAudits(t, options, testCycleLength))
	rowCount, rangeCount := 0, 0
	for number := 1; number <= testCycleLength; number++ {
		report, err := RunIncremental(t.Context(), options)
		require.NoError(t, err)
		expected := &Progress{PreviousTimestamp: 200, OldRowCount: report.Incremental.OldRowCount, CyclePercent: float64(25 * number), RemainingAuditCount: 4 - number, CoveredTimestamp: 45}
		if number == testCycleLength {
			expected.CoveredTimestamp = 200
		}
		require.Equal(t, expected, report.Incremental)
		rowCount, rangeCount = rowCount+int(expected.OldRowCount), rangeCount+report.RangeCount
	}
	require.Equal(t, []int{len(cluster.leaves) + len(cluster.entries) + len(cluster.requests) + len(cluster.cells), 3}, []int{rowCount, rangeCount})
}

func TestIncrementalAuditFindsDamageOfNewRowsAtOnceAndOfOldOnesWithinACycle(t *testing.T) {
	const alice = `, at account "alice"`
	for name, test := range map[string]struct {
		newProblem, oldProblem string
		damage                 func(c *keyedCluster)
	}{
		"moved balance": {alice, alice, func(c *keyedCluster) { c.accounts[0].Balance++; c.accounts[1].Balance-- }},
		"entry count":   {alice, alice, func(c *keyedCluster) { c.accounts[0].EntryCount++ }},
		"held amount":   {alice, alice, func(c *keyedCluster) { c.accounts[0].Held = 0 }},
		"status":        {alice, alice, func(c *keyedCluster) { c.accounts[0].Status = kaldenv1.Account_OPEN }},
		"opening":       {alice, alice, func(c *keyedCluster) { c.accounts[0].OpenTimestamp++ }},
		"entry":         {"transfer_id=78 commit_timestamp=80 amount=-5 is in the account", alice, func(c *keyedCluster) { c.entries[0].TransferId-- }},
		"details":       {`reference="rent"`, alice, func(c *keyedCluster) { c.entries[0].Details.Reference = "rent" }},
		"lost request":  {"in the log but not in the request table", "starts with 3c000000", func(c *keyedCluster) { c.requests = slices.Delete(c.requests, 5, 6) }},
		"lost refusal":  {"in the evidence table but not", "starts with eeeeeeee", func(c *keyedCluster) { c.requests = c.requests[:len(c.requests)-1] }},
		"lost reversal": {"the reversal of transfer 29", "the reversals", func(c *keyedCluster) { c.cells = c.cells[:reversalCell] }},
		"reopened hold": {"hold 49", "the closed holds", func(c *keyedCluster) { c.cells[voidedCell].State = kaldenv1.Hold_PENDING }},
		"record":        {"root hash", "root hash", func(c *keyedCluster) { c.leaves[5][20]++ }},
		"lost record":   {"lacks a sealed record", "lacks a sealed record", func(c *keyedCluster) { c.leaves[5] = nil }},
		"open hold":     {"hold 69", "the open holds", func(c *keyedCluster) { c.cells[pendingCell].RemainingAmount++ }},
		"updated hold":  {"hold 69", "the open holds", func(c *keyedCluster) { c.cells[pendingCell].UpdatedAmount++ }},
		"lost hold":     {"hold 69", "the open holds", func(c *keyedCluster) { c.cells = slices.Delete(c.cells, pendingCell, pendingCell+1) }},
		"extra hold": {"", "the open holds", func(c *keyedCluster) {
			c.cells = append(c.cells, &kaldenv1.AuditCell{RecordId: 5, TransferId: 5, ExpireTimestamp: 999, State: kaldenv1.Hold_PENDING})
		}},
		"earlier terms": {alice, "", func(c *keyedCluster) { c.earlierAccounts[0].OverdraftLimit++ }},
		"old balance":   {"", "does not continue", func(c *keyedCluster) { c.entries[1].Balance++ }},
		"replica":       {"", "range 7 has checksum", func(c *keyedCluster) { c.replicas[2].Checksum = "02" }},
		"extra request": {"", "starts with 99999999", func(c *keyedCluster) {
			c.requests = append(c.requests, &kaldenv1.AuditRequest{RequestDigest: bytes.Repeat([]byte{0x99}, 16), Outcome: kaldenv1.Outcome_COMMITTED})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if test.newProblem != "" {
				cluster, options := startIncrementalAudits(t)
				test.damage(cluster)
				require.Contains(t, runAudits(t, options, 1), test.newProblem)
				require.Contains(t, runAudits(t, options, 1), test.newProblem, "a failed audit must not advance the state")
			}
			if test.oldProblem != "" {
				cluster, options := startIncrementalAudits(t)
				require.Empty(t, runAudits(t, options, testCycleLength))
				test.damage(cluster)
				require.Contains(t, runAudits(t, options, testCycleLength), test.oldProblem)
			}
		})
	}
}

func TestStateOfAnotherLogOrWithDamageIsRefused(t *testing.T) {
	t.Parallel()
	_, options := startIncrementalAudits(t)
	require.Empty(t, runAudits(t, options, 1))
	_, earlier := newFakeCluster()
	options.SignedCheckpoint = earlier.SignedCheckpoint
	require.Contains(t, runAudits(t, options, 1), "the log does not extend the 11 records")
	content, err := os.ReadFile(options.StatePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(options.StatePath, bytes.Replace(content, []byte(`"200"`), []byte(`"201"`), 1), 0o600))
	_, err = RunIncremental(t.Context(), options)
	require.ErrorContains(t, err, "is damaged")
}

// A change of this encoding needs a new stateFormat.
func TestEncodingOfFactsIsStable(t *testing.T) {
	encoded := fact{kind: factTerms, accountID: "alice", amount: -1, cell: cellFact{recordID: 3}, details: detailsFact{reference: "rent"}}
	require.Equal(t, "kind=\x0aaccountID=\x05alicecell{recordID=\x03}details{reference=\x04rent}amount=\x01", string(appendFields(nil, reflect.ValueOf(encoded), factFields)))
}

func TestStateOfAnEarlierReleaseCausesOneFullAudit(t *testing.T) {
	t.Parallel()
	cluster, options := startIncrementalAudits(t)
	require.Empty(t, runAudits(t, options, 1))
	earlier, err := readState(options.StatePath)
	require.NoError(t, err)
	earlier.Index, earlier.Sums.Segments[sumOpenHolds] = nil, [segmentCount]segmentSum{}
	require.NoError(t, earlier.writeToFile(options.StatePath))
	report, err := RunIncremental(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, &Progress{CyclePercent: 100, CoveredTimestamp: 200}, report.Incremental, report.Problems)
	require.Empty(t, runAudits(t, options, testCycleLength))
	cluster.cells[pendingCell].RemainingAmount++
	require.Contains(t, runAudits(t, options, testCycleLength), "the open holds")
}
