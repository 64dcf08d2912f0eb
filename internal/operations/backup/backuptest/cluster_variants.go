package backuptest

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// IdentifiedCluster is a Cluster that reports its ID and the confirmed checkpoint.
type IdentifiedCluster struct {
	*Cluster
	ClusterID string
}

// PrepareBackup implements kaldenv1.BackupClient.
func (c IdentifiedCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.Cluster.PrepareBackup(ctx, request)
	confirmed, _ := evidence.OpenCheckpoint([]byte(c.ReleasedCheckpoint), evidence.GetPublicKey(c.RootKey))
	prepared.ClusterId, prepared.ConfirmedTreeSize, prepared.ConfirmedTimestamp = c.ClusterID, confirmed.TreeSize, confirmed.Timestamp
	prepared.IsFork, prepared.IsRestored = c.ClusterID == "rehearsal", c.ClusterID == "restored"
	return prepared, err
}

// RunRound runs the first round of a new writer.
func (c IdentifiedCluster) RunRound(ctx context.Context, store objectstore.Store) error {
	writer := c.NewWriter(store)
	writer.Service = c
	_, err := writer.RunRound(ctx, backup.RoundOptions{})
	return err
}

// StalledCluster is a Cluster whose sealer has stopped at SignedCheckpoint.
type StalledCluster struct {
	*Cluster
	SignedCheckpoint []byte
	UnsealedLeaves   [][]byte
}

// PrepareBackup implements kaldenv1.BackupClient.
func (c *StalledCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.Cluster.PrepareBackup(ctx, request)
	prepared.Checkpoint.Checkpoint, prepared.MinUnsealedTimestamp = string(c.SignedCheckpoint), 1
	return prepared, err
}

// ScanUnsealed implements kaldenv1.BackupClient.
func (c *StalledCluster) ScanUnsealed(context.Context, *kaldenv1.ScanUnsealedRequest, ...grpc.CallOption) (*kaldenv1.ScanUnsealedResponse, error) {
	return &kaldenv1.ScanUnsealedResponse{Leaves: c.UnsealedLeaves}, nil
}

// CopyUnsealed runs the rounds in which a writer notices the stall and stores leaves.
func (c *StalledCluster) CopyUnsealed(t *testing.T, store objectstore.Store, leaves [][]byte) {
	writer := c.NewWriter(store)
	writer.Service, c.UnsealedLeaves = c, leaves
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		c.Timestamp += uint64(10 * time.Second)
	}
}

// AttestingCluster adds attestations to the service of a Cluster, and divides its scans of requests into pages.
type AttestingCluster struct {
	*Cluster
	// Service is Cluster, or a stalled variant of it.
	Service  kaldenv1.BackupClient
	Attester attestation.Attester
	Store    objectstore.Store
	// FailingPageToken makes the next request for that page fail.
	FailingPageToken string
	HasRevokedKey    bool
	// LacksManifestAttestation makes the cluster attest only the scans, as an earlier release does.
	LacksManifestAttestation bool
	// Identities is the result of config.ReadIdentities, or nil.
	Identities []byte
}

// AttestedPageSize is the number of requests in a page of AttestingCluster.
const AttestedPageSize = 5000

// NewAttestingCluster returns a cluster with an empty Store.
func NewAttestingCluster(t *testing.T) *AttestingCluster {
	c := NewCluster(3)
	c.CheckpointSigner = evidence.CertifyKey(c.RootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	return &AttestingCluster{Service: c, Cluster: c, Attester: attestation.Attester{Signer: c.CheckpointSigner}, Store: NewStore(t)}
}

// PrepareBackup implements kaldenv1.BackupClient.
func (c *AttestingCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.Service.PrepareBackup(ctx, request)
	checkpoint, _ := evidence.OpenCheckpoint([]byte(prepared.Checkpoint.Checkpoint), evidence.GetPublicKey(c.RootKey))
	prepared.CanAttest, c.Attester.SealedTimestamp, c.Attester.MinUnsealedTimestamp = !c.HasRevokedKey, checkpoint.Timestamp, prepared.MinUnsealedTimestamp
	prepared.Identities, prepared.IsFork = c.Identities, prepared.IsFork || c.Attester.IsFork
	return prepared, err
}

// ScanUncommittedRequests implements kaldenv1.BackupClient.
func (c *AttestingCluster) ScanUncommittedRequests(
	ctx context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	if c.FailingPageToken != "" && c.FailingPageToken == string(scan.PageToken) {
		c.FailingPageToken = ""
		return nil, ErrInjected
	}
	page, err := c.Cluster.ScanUncommittedRequests(ctx, scan)
	offset, _ := strconv.Atoi(string(scan.PageToken))
	if page.Requests = page.Requests[offset:]; len(page.Requests) > AttestedPageSize {
		page.Requests, page.NextPageToken = page.Requests[:AttestedPageSize], fmt.Append(nil, offset+AttestedPageSize)
	}
	if checkpoint, openErr := evidence.OpenCheckpoint([]byte(scan.Checkpoint), evidence.GetPublicKey(c.RootKey)); openErr == nil {
		page.Attestation, err = c.Attester.AttestRequests(scan, page, checkpoint.RootHash)
	}
	return page, err
}

// ScanUnsealed implements kaldenv1.BackupClient.
func (c *AttestingCluster) ScanUnsealed(ctx context.Context, scan *kaldenv1.ScanUnsealedRequest, _ ...grpc.CallOption) (page *kaldenv1.ScanUnsealedResponse, err error) {
	if page = new(kaldenv1.ScanUnsealedResponse); !scan.DiscardsOutcomes {
		page, _ = c.Service.ScanUnsealed(ctx, scan)
	}
	page.Attestation, err = c.Attester.AttestUnsealed(scan, page)
	return page, err
}

// StartWriter returns a writer that has attached c.Store.
func (c *AttestingCluster) StartWriter(t *testing.T) *backup.Writer {
	writer := c.NewWriter(c.Store)
	writer.Service = c
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
	return writer
}

// RequireAttested requires that c.Store verifies, with an attestation of all cancellations.
func (c *AttestingCluster) RequireAttested(t *testing.T) *restore.Report {
	t.Helper()
	report, err := restore.Verify(t.Context(), c.NewVerifyOptions(c.Store), t.TempDir())
	require.NoError(t, err)
	require.True(t, report.IsAttested)
	require.Len(t, c.Requests, int(report.CancellationCount))
	return report
}
