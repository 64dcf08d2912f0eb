package backup_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

const signatureBatchSize = 16

// mockCluster is the Backup service of a ledger in memory, whose timestamps are in the year 2100.
// It attaches to any backup that asks.
type mockCluster struct {
	kaldenv1.BackupClient
	rootKey                        ed25519.PrivateKey
	recordSigner, checkpointSigner *evidence.Signer
	random                         *rand.Rand
	accountCount                   int
	leaves                         [][]byte
	tree                           evidence.Tree
	requests                       []*kaldenv1.UncommittedRequest
	timestamp                      uint64
	attachedID, epoch              uint64
	releasedCheckpoint             string
}

func getAccountID(index int) string { return fmt.Sprint("account-", index) }

// newMockCluster opens accountCount accounts, which may all go negative.
func newMockCluster(accountCount int) *mockCluster {
	return newMockClusterAt(accountCount, time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
}

func newMockClusterAt(accountCount int, startTime time.Time) *mockCluster {
	rootKey := evidence.DeriveKey("root")
	c := &mockCluster{
		rootKey: rootKey, epoch: 1, accountCount: accountCount, random: rand.New(rand.NewPCG(1, 2)),
		recordSigner:     evidence.CertifyKey(rootKey, evidence.DeriveKey("records"), evidence.PurposeRecords, "gateway-1"),
		checkpointSigner: evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
		timestamp:        uint64(startTime.UnixNano()),
	}
	c.commitRecord(c.recordSigner.GetCertificate().AppendStored(nil, c.issueTimestamp(), "gateway-1"))
	c.addRecords(accountCount, func(index int) []byte {
		opening := &evidence.Opening{AccountID: getAccountID(index), Currency: "EUR", AllowNegative: true}
		return evidence.AppendOpening(nil, c.newHeader(evidence.ComputeOpeningDigest(opening.AccountID)), opening)
	})
	return c
}

func (c *mockCluster) issueTimestamp() uint64 {
	c.timestamp += 1001
	return c.timestamp
}

func (c *mockCluster) newHeader(digest [evidence.DigestSize]byte) *evidence.Header {
	return &evidence.Header{KeyID: c.recordSigner.GetKeyID(), TransferID: c.issueTimestamp(), RequestDigest: digest, Caller: provision.AdminCredential}
}

func (c *mockCluster) commitRecord(stored []byte) {
	c.leaves = append(c.leaves, evidence.AppendLeaf(nil, c.issueTimestamp(), stored))
	c.tree.AppendSubtree(0, evidence.HashLeaves(c.leaves[len(c.leaves)-1:])[0], nil)
}

// addRecords commits the records of each signature batch in a random order.
func (c *mockCluster) addRecords(count int, encodeRecord func(index int) []byte) {
	for startIndex := 0; startIndex < count; startIndex += signatureBatchSize {
		records := make([][]byte, min(count-startIndex, signatureBatchSize))
		for offset := range records {
			records[offset] = encodeRecord(startIndex + offset)
		}
		signed := c.recordSigner.SignBatches(records, signatureBatchSize)
		for _, offset := range c.random.Perm(len(signed)) {
			c.commitRecord(signed[offset])
		}
	}
}

// addTransfers commits transfers of 1, of which every fourth credits account 0 and the others neither credit nor debit it.
func (c *mockCluster) addTransfers(count int) {
	firstKey := len(c.leaves)
	c.addRecords(count, func(index int) []byte {
		debitIndex := 1 + c.random.IntN(c.accountCount-1)
		creditIndex := 1 + (debitIndex+c.random.IntN(c.accountCount-2))%(c.accountCount-1)
		if index%4 == 0 {
			creditIndex = 0
		}
		posting := evidence.Posting{DebitAccountID: getAccountID(debitIndex), CreditAccountID: getAccountID(creditIndex), Amount: 1, Currency: "EUR"}
		digest := evidence.ComputeRequestDigest(provision.AdminCredential, fmt.Sprint("key-", firstKey+index))
		return evidence.AppendTransfer(nil, c.newHeader(digest), &evidence.Transfer{Postings: []evidence.Posting{posting}})
	})
}

func (c *mockCluster) addCancellation(requestKey string) {
	digest, timestamp := evidence.ComputeRequestDigest(provision.AdminCredential, requestKey), c.issueTimestamp()
	c.requests = append(c.requests, &kaldenv1.UncommittedRequest{RequestDigest: digest[:], Cancelled: true, Timestamp: timestamp, StartTimestamp: timestamp})
}

func (c *mockCluster) signCheckpoint() []byte {
	return c.checkpointSigner.SignCheckpoint(c.tree.Size, c.tree.ComputeRoot(nil), c.timestamp)
}

func (c *mockCluster) PrepareBackup(_ context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	if request.Attach && request.Epoch == c.epoch {
		c.attachedID, c.epoch = request.BackupId, c.epoch+1
	}
	return &kaldenv1.PrepareBackupResponse{
		Checkpoint: &kaldenv1.SignedCheckpoint{Checkpoint: string(c.signCheckpoint())}, AttachedBackupId: c.attachedID, Epoch: c.epoch,
		CurrentTimestamp: c.timestamp, MinUnsealedTimestamp: c.timestamp + 1,
	}, nil
}

func (c *mockCluster) ScanUncommittedRequests(
	_ context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	page := &kaldenv1.ScanUncommittedRequestsResponse{}
	for _, request := range c.requests {
		if scan.MinTimestamp <= request.Timestamp && request.Timestamp <= scan.MaxTimestamp {
			page.Requests = append(page.Requests, request)
		}
	}
	return page, nil
}

func (c *mockCluster) ConfirmBackup(_ context.Context, request *kaldenv1.ConfirmBackupRequest, _ ...grpc.CallOption) (*kaldenv1.ConfirmBackupResponse, error) {
	if request.Checkpoint != "" {
		c.releasedCheckpoint = request.Checkpoint
	}
	return &kaldenv1.ConfirmBackupResponse{}, nil
}

func (c *mockCluster) ReadBackupLeaves(_ context.Context, request *kaldenv1.ReadBackupLeavesRequest, _ ...grpc.CallOption) (*kaldenv1.ReadBackupLeavesResponse, error) {
	return &kaldenv1.ReadBackupLeavesResponse{Leaves: c.leaves[request.StartIndex:][:request.Count]}, nil
}

func (c *mockCluster) GetBackupAttachment(context.Context, *kaldenv1.GetBackupAttachmentRequest, ...grpc.CallOption) (*kaldenv1.BackupAttachment, error) {
	return &kaldenv1.BackupAttachment{BackupId: c.attachedID, Epoch: c.epoch}, nil
}

func (c *mockCluster) newWriter(store objectstore.Store) *backup.Writer {
	return &backup.Writer{
		Store: store, Service: c, RootKey: evidence.GetPublicKey(c.rootKey), WorkerCount: 4,
		Logger: slog.New(slog.DiscardHandler), GetWallTime: time.Now, DrawRandom: rand.Uint64,
		ReadGateways: func() (backup.Gateways, error) { return backup.Gateways{}, nil },
	}
}

func (c *mockCluster) runRound(ctx context.Context, store objectstore.Store) error {
	_, err := c.newWriter(store).RunRound(ctx, backup.RoundOptions{})
	return err
}

func newStore(t testing.TB) objectstore.Store {
	store, err := objectstore.Open(t.Context(), t.TempDir(), objectstore.S3Options{})
	require.NoError(t, err)
	return store
}

func (c *mockCluster) attachBackup(t testing.TB, store objectstore.Store) {
	writer := c.newWriter(store)
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
}

// writeBackup returns a new, attached backup.
func (c *mockCluster) writeBackup(t testing.TB) objectstore.Store {
	store := newStore(t)
	c.attachBackup(t, store)
	return store
}

func (c *mockCluster) newVerifyOptions(store objectstore.Store) backup.VerifyOptions {
	return backup.VerifyOptions{Store: store, RootKey: evidence.GetPublicKey(c.rootKey), ReportProgress: func(string, int64, int64) {}}
}

type restoreOptions struct {
	backup.RestoreOptions
	Layout   provision.Layout
	Topology provision.Topology
}

func runRestore(ctx context.Context, options restoreOptions) (*backup.Report, error) {
	return backup.RestoreToDirectory(ctx, options.RestoreOptions, options.Layout, options.Topology)
}

// newRestoreOptions has addresses that nothing listens on or connects to.
func (c *mockCluster) newRestoreOptions(t testing.TB, store objectstore.Store) restoreOptions {
	options := restoreOptions{
		RestoreOptions: backup.RestoreOptions{
			VerifyOptions: c.newVerifyOptions(store), RootPrivateKey: c.rootKey, MemoryBytes: 16 << 20, GetWallTime: time.Now, CheckpointKey: evidence.GenerateKey(),
		},
		Layout:   provision.Layout(filepath.Join(t.TempDir(), "cluster")),
		Topology: provision.Topology{Gateways: []provision.Member{{Name: "gateway-1", Address: "127.0.0.1:7400"}}},
	}
	for index, rack := range []string{"a", "b", "c"} {
		node := provision.Member{Name: fmt.Sprint("node-", index+1), Rack: rack, Address: fmt.Sprint("127.0.0.1:", 7401+index)}
		options.Topology.Nodes = append(options.Topology.Nodes, node)
	}
	return options
}

var errInjected = errors.New("injected failure")

// hookedStore calls beforeWrite before each change, which fails with its error.
type hookedStore struct {
	objectstore.Store
	beforeWrite func(path string) error
}

// newFailingStore returns a store in which every change after the first successCount fails.
func newFailingStore(store objectstore.Store, successCount int64) hookedStore {
	var count atomic.Int64
	return hookedStore{store, func(string) error {
		if count.Add(1) > successCount {
			return errInjected
		}
		return nil
	}}
}

func (s hookedStore) WriteFile(path string, content []byte) error {
	if err := s.beforeWrite(path); err != nil {
		return err
	}
	return s.Store.WriteFile(path, content)
}

func (s hookedStore) CreateFile(path string, content []byte) error {
	if err := s.beforeWrite(path); err != nil {
		return err
	}
	return s.Store.CreateFile(path, content)
}

func (s hookedStore) IsRemote() bool { return true }

func (s hookedStore) RemoveAll(path string) error {
	if err := s.beforeWrite(path); err != nil {
		return err
	}
	return s.Store.RemoveAll(path)
}
