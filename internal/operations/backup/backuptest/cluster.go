// Package backuptest has the mock clusters and stores of the tests of the packages backup and restore.
package backuptest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
)

const signatureBatchSize = 16

// Cluster is the Backup service of a ledger in memory, whose timestamps are in the year 2100.
// It attaches to any backup that asks.
type Cluster struct {
	kaldenv1.BackupClient
	RootKey                        ed25519.PrivateKey
	RecordSigner, CheckpointSigner *evidence.Signer
	Random                         *rand.Rand
	accountCount                   int
	Leaves                         [][]byte
	Tree                           evidence.Tree
	Requests                       []*kaldenv1.UncommittedRequest
	Timestamp                      uint64
	AttachedID, Epoch              uint64
	ReleasedCheckpoint             string
	RevokedKeyIDs                  []uint64
	rootState                      rootState
}

// GetAccountID returns the ID of an account that NewCluster has opened.
func GetAccountID(index int) string { return fmt.Sprint("account-", index) }

// NewCluster opens accountCount accounts, which may all go negative.
func NewCluster(accountCount int) *Cluster {
	return NewClusterAt(accountCount, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
}

// NewClusterAt is NewCluster with timestamps from startTime on.
func NewClusterAt(accountCount int, startTime time.Time) *Cluster {
	rootKey := evidence.DeriveKey("root")
	c := &Cluster{
		RootKey: rootKey, Epoch: 1, accountCount: accountCount, Random: rand.New(rand.NewPCG(1, 2)),
		RecordSigner:     evidence.CertifyKey(rootKey, evidence.DeriveKey("records"), evidence.PurposeRecords, "gateway-1"),
		CheckpointSigner: evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
		Timestamp:        uint64(startTime.UnixNano()),
	}
	c.CommitRecord(c.RecordSigner.GetCertificate().AppendStored(nil, c.IssueTimestamp(), "gateway-1"))
	c.AddRecords(accountCount, func(index int) []byte {
		opening := &evidence.Opening{AccountID: GetAccountID(index), Currency: "EUR", AllowNegative: true}
		return evidence.AppendOpening(nil, c.NewHeader(evidence.ComputeOpeningDigest(opening.AccountID)), opening)
	})
	return c
}

// IssueTimestamp advances the time of the ledger.
func (c *Cluster) IssueTimestamp() uint64 {
	c.Timestamp += 1001
	return c.Timestamp
}

// NewHeader starts a record for the request digest.
func (c *Cluster) NewHeader(digest [evidence.DigestSize]byte) *evidence.Header {
	return &evidence.Header{KeyID: c.RecordSigner.GetKeyID(), TransferID: c.IssueTimestamp(), RequestDigest: digest, Caller: provision.AdminCredential}
}

// CommitRecord appends a signed record to the log.
func (c *Cluster) CommitRecord(stored []byte) {
	c.Leaves = append(c.Leaves, evidence.AppendLeaf(nil, c.IssueTimestamp(), stored))
	c.Tree.AppendSubtree(0, evidence.HashLeaves(c.Leaves[len(c.Leaves)-1:])[0], nil)
}

// AddRecords commits the records of each signature batch in a random order.
func (c *Cluster) AddRecords(count int, encodeRecord func(index int) []byte) {
	for startIndex := 0; startIndex < count; startIndex += signatureBatchSize {
		records := make([][]byte, min(count-startIndex, signatureBatchSize))
		for offset := range records {
			records[offset] = encodeRecord(startIndex + offset)
		}
		signed := c.RecordSigner.SignBatches(records, signatureBatchSize)
		for _, offset := range c.Random.Perm(len(signed)) {
			c.CommitRecord(signed[offset])
		}
	}
}

// AddTransfers commits transfers of 1, of which every fourth credits account 0 and the others neither credit nor debit it.
func (c *Cluster) AddTransfers(count int) {
	firstKey := len(c.Leaves)
	c.AddRecords(count, func(index int) []byte {
		debitIndex := 1 + c.Random.IntN(c.accountCount-1)
		creditIndex := 1 + (debitIndex+c.Random.IntN(c.accountCount-2))%(c.accountCount-1)
		if index%4 == 0 {
			creditIndex = 0
		}
		posting := evidence.Posting{DebitAccountID: GetAccountID(debitIndex), CreditAccountID: GetAccountID(creditIndex), Amount: 1, Currency: "EUR"}
		digest := evidence.ComputeRequestDigest(provision.AdminCredential, fmt.Sprint("key-", firstKey+index))
		return evidence.AppendTransfer(nil, c.NewHeader(digest), &evidence.Transfer{Postings: []evidence.Posting{posting}})
	})
}

// AddCancellation cancels requestKey.
func (c *Cluster) AddCancellation(requestKey string) {
	digest, timestamp := evidence.ComputeRequestDigest(provision.AdminCredential, requestKey), c.IssueTimestamp()
	c.Requests = append(c.Requests, &kaldenv1.UncommittedRequest{RequestDigest: digest[:], Cancelled: true, Timestamp: timestamp, StartTimestamp: timestamp})
}

// SignCheckpoint covers all records up to the current timestamp.
func (c *Cluster) SignCheckpoint() []byte {
	return c.CheckpointSigner.SignCheckpoint(c.Tree.Size, c.Tree.ComputeRoot(nil), c.Timestamp)
}

// PrepareBackup implements kaldenv1.BackupClient.
func (c *Cluster) PrepareBackup(_ context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	if request.Attach && request.Epoch == c.Epoch {
		c.AttachedID, c.Epoch = request.BackupId, c.Epoch+1
	}
	return &kaldenv1.PrepareBackupResponse{
		Checkpoint: &kaldenv1.SignedCheckpoint{Checkpoint: string(c.SignCheckpoint()), TreeSize: uint64(len(c.Leaves))}, AttachedBackupId: c.AttachedID, Epoch: c.Epoch,
		CurrentTimestamp: c.Timestamp, MinUnsealedTimestamp: c.Timestamp + 1,
		CanSignSnapshots: true, StateRootTimestamp: c.rootState.cutoffTimestamp, RevokedKeyIds: c.RevokedKeyIDs,
	}, nil
}

// ScanUncommittedRequests implements kaldenv1.BackupClient.
func (c *Cluster) ScanUncommittedRequests(
	_ context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	page := &kaldenv1.ScanUncommittedRequestsResponse{}
	for _, request := range c.Requests {
		if scan.MinTimestamp <= request.Timestamp && request.Timestamp <= scan.MaxTimestamp {
			page.Requests = append(page.Requests, request)
		}
	}
	return page, nil
}

// ConfirmBackup implements kaldenv1.BackupClient.
func (c *Cluster) ConfirmBackup(_ context.Context, request *kaldenv1.ConfirmBackupRequest, _ ...grpc.CallOption) (*kaldenv1.ConfirmBackupResponse, error) {
	if request.Checkpoint != "" {
		c.ReleasedCheckpoint = request.Checkpoint
	}
	return &kaldenv1.ConfirmBackupResponse{}, nil
}

// ReadBackupLeaves implements kaldenv1.BackupClient.
func (c *Cluster) ReadBackupLeaves(_ context.Context, request *kaldenv1.ReadBackupLeavesRequest, _ ...grpc.CallOption) (*kaldenv1.ReadBackupLeavesResponse, error) {
	return &kaldenv1.ReadBackupLeavesResponse{Leaves: c.Leaves[request.StartIndex:][:request.Count]}, nil
}

// GetBackupAttachment implements kaldenv1.BackupClient.
func (c *Cluster) GetBackupAttachment(context.Context, *kaldenv1.GetBackupAttachmentRequest, ...grpc.CallOption) (*kaldenv1.BackupAttachment, error) {
	return &kaldenv1.BackupAttachment{BackupId: c.AttachedID, Epoch: c.Epoch}, nil
}

// DetachBackup implements kaldenv1.BackupClient.
func (c *Cluster) DetachBackup(context.Context, *kaldenv1.DetachBackupRequest, ...grpc.CallOption) (*kaldenv1.DetachBackupResponse, error) {
	c.AttachedID, c.Epoch = 0, c.Epoch+1
	return &kaldenv1.DetachBackupResponse{}, nil
}

// NewWriter returns a writer that logs nothing and knows no gateways.
func (c *Cluster) NewWriter(store objectstore.Store) *backup.Writer {
	return backup.NewWriter(backup.Options{
		Store: store, Service: c, RootKey: evidence.GetPublicKey(c.RootKey), WorkerCount: 4,
		Logger: slog.New(slog.DiscardHandler), GetWallTime: time.Now, DrawRandom: rand.Uint64,
		ReadGatewayURLs: func() ([]string, error) { return nil, nil },
	})
}

// RunRound runs the first round of a new writer.
func (c *Cluster) RunRound(ctx context.Context, store objectstore.Store) error {
	_, err := c.NewWriter(store).RunRound(ctx, backup.RoundOptions{})
	return err
}

// AttachBackup runs the rounds in which a new writer attaches.
func (c *Cluster) AttachBackup(t testing.TB, store objectstore.Store) {
	writer := c.NewWriter(store)
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
}

// WriteBackup returns a new, attached backup.
func (c *Cluster) WriteBackup(t testing.TB) objectstore.Store {
	store := NewStore(t)
	c.AttachBackup(t, store)
	return store
}

// RunIdleRounds runs one round per second of the ledger's time, each of which must release its checkpoint.
func RunIdleRounds(t *testing.T, c *Cluster, writer *backup.Writer, count int) {
	for range count {
		c.Timestamp += uint64(time.Second)
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		require.Equal(t, string(c.SignCheckpoint()), c.ReleasedCheckpoint)
	}
}
