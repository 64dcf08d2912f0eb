package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The cells of newHoldCluster.
const (
	voidedCell = iota
	pendingCell
	reversalCell
)

// newHoldCluster extends newFakeCluster by a voided hold, a pending one, a reversal and three updates of "alice".
func newHoldCluster(t *testing.T) (*fakeCluster, Options) {
	cluster, options := newFakeCluster()
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("key"), evidence.PurposeCheckpoints, "key")
	posting := evidence.Posting{DebitAccountID: "alice", CreditAccountID: "funding", Amount: 5, Currency: "EUR"}
	hold := evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: posting, TimeoutSeconds: 1}}
	newUpdate := func(status evidence.AccountStatus, limit *int64) evidence.Record {
		return evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "alice", Status: status, OverdraftLimit: limit}}
	}
	for _, record := range []evidence.Record{
		hold,
		{Type: evidence.TypeVoid, Release: &evidence.Release{
			HoldChange: evidence.HoldChange{HoldID: 49, ExpireTimestamp: hold.Hold.GetExpireTimestamp(49), PreviousID: 49, Released: 5}, DebitAccountID: "alice",
		}},
		hold,
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Reverses: 29}},
		newUpdate(evidence.StatusFrozen, new(int64(8))), newUpdate(evidence.StatusUnchanged, new(int64(9))), newUpdate(evidence.StatusDebitsFrozen, nil),
	} {
		commitTimestamp := uint64(10 * (len(cluster.leaves) + 1))
		record.Header = evidence.Header{TransferID: commitTimestamp - 1, RequestDigest: [16]byte{byte(commitTimestamp)}}
		cluster.leaves = append(cluster.leaves, evidence.AppendLeaf(nil, commitTimestamp, signer.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0]))
		writes, err := ledger.PlanRecord(&record)
		require.NoError(t, err)
		cluster.requests = append(cluster.requests, &kaldenv1.AuditRequest{
			RequestDigest: record.RequestDigest[:], TransferId: record.TransferID, CommitTimestamp: commitTimestamp, Fingerprint: writes.Fingerprint[:],
			Outcome: kaldenv1.Outcome_COMMITTED,
		})
		if cell := writes.Cell; cell != nil {
			id := cell.GetID(record.TransferID)
			row, err := ledger.NewAuditCell(&txn.CellRow{ID: id, Cell: mvcc.Cell{StartTimestamp: record.TransferID, CommitTimestamp: commitTimestamp, Value: cell.Value}})
			require.NoError(t, err)
			cluster.cells = append(slices.DeleteFunc(cluster.cells, func(old *kaldenv1.AuditCell) bool { return old.RecordId == id.RecordID }), row)
		}
	}
	alice, funding := cluster.accounts[0], cluster.accounts[1]
	alice.Balance, alice.EntryCount, alice.Held, alice.Status, alice.OverdraftLimit = 7, 3, 5, kaldenv1.Account_DEBITS_FROZEN, 9
	funding.Balance, funding.EntryCount = -7, 3
	cluster.entries = slices.Insert(cluster.entries, 2, &kaldenv1.AuditEntry{AccountId: "funding", SequenceNumber: 3, TransferId: 79, CommitTimestamp: 80, Amount: 5, Balance: -7})
	cluster.entries = slices.Insert(cluster.entries, 0, &kaldenv1.AuditEntry{AccountId: "alice", SequenceNumber: 3, TransferId: 79, CommitTimestamp: 80, Amount: -5, Balance: 7})
	options.SignedCheckpoint = signer.SignCheckpoint(uint64(len(cluster.leaves)), evidence.ComputeRoot(evidence.HashLeaves(cluster.leaves)), 200)
	options.Concurrency = 3
	return cluster, options
}

func TestHoldsAndUpdatesPassAlsoAfterLaterChanges(t *testing.T) {
	cluster, options := newHoldCluster(t)
	for _, expectedCount := range []uint64{3, 2} {
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Equal(t, expectedCount, report.CellCount)
		pending := cluster.cells[pendingCell]
		pending.TransferId, pending.CommitTimestamp, pending.State = 199, 201, kaldenv1.Hold_VOIDED
		cluster.cells = append(cluster.cells, &kaldenv1.AuditCell{RecordId: 39, TransferId: 202, CommitTimestamp: 203})
	}
}

func TestEachInconsistentHoldOrAccountIsNamed(t *testing.T) {
	deleteCell := func(index int) func(*fakeCluster) {
		return func(c *fakeCluster) { c.cells = slices.Delete(c.cells, index, index+1) }
	}
	for problem, damage := range map[string]func(c *fakeCluster){
		`hold 49: the newest record transfer_id=59 is in the log but`:                     deleteCell(voidedCell),
		`hold 69: the newest record transfer_id=69 is in the log but`:                     deleteCell(pendingCell),
		`the reversal of transfer 29: the newest record transfer_id=79 is in the log but`: deleteCell(reversalCell),
		`the reversal of transfer 39: the newest record transfer_id=79 is in its row but`: func(c *fakeCluster) { c.cells[reversalCell].RecordId = 39 },
		`hold 49: the newest record transfer_id=49 is in its row but`: func(c *fakeCluster) {
			cell := c.cells[voidedCell]
			cell.TransferId, cell.CommitTimestamp, cell.State, cell.RemainingAmount, cell.DebitAccountId = 49, 50, kaldenv1.Hold_PENDING, 5, "alice"
		},
		`of transfer_id=59 commit_timestamp=60 is in the log but`:                                          func(c *fakeCluster) { c.cells[voidedCell].CommitTimestamp = 201 },
		`of transfer_id=69 commit_timestamp=70 is in its row but`:                                          func(c *fakeCluster) { c.cells[pendingCell].CapturedAmount++ },
		`"alice": the log's held amount differs from the account's by +5`:                                  func(c *fakeCluster) { c.accounts[0].Held = 0 },
		`overdraft_limit=9 blocked_amount=1, but the log gives`:                                            func(c *fakeCluster) { c.accounts[0].BlockedAmount = 1 },
		`with updated_amount=6 is in its row but`:                                                          func(c *fakeCluster) { c.cells[pendingCell].UpdatedAmount = 6 },
		`with remaining_amounts=[1] is in its row but`:                                                     func(c *fakeCluster) { c.cells[reversalCell].RemainingAmounts = []int64{1} },
		`the reversal with index=1 of transfer 29`:                                                         func(c *fakeCluster) { c.cells[reversalCell].ReversalIndex = 1 },
		`"alice" has status=FROZEN`:                                                                        func(c *fakeCluster) { c.accounts[0].Status = kaldenv1.Account_FROZEN },
		`overdraft_limit=8, but the log gives status=DEBITS_FROZEN allow_negative=false overdraft_limit=9`: func(c *fakeCluster) { c.accounts[0].OverdraftLimit = 8 },
		`"alice" has status=OPEN allow_negative=false overdraft_limit=0`: func(c *fakeCluster) {
			c.accounts[0].Status, c.accounts[0].OverdraftLimit = kaldenv1.Account_OPEN, 0
		},
	} {
		cluster, options := newHoldCluster(t)
		damage(cluster)
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Contains(t, strings.Join(report.Problems, "\n"), problem)
	}
}
