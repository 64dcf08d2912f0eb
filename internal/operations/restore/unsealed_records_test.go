package restore_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// undecidedCluster is a StalledCluster whose time passes with each round. Its first scan yields page.
type undecidedCluster struct {
	backuptest.StalledCluster
	store objectstore.Store
	page  kaldenv1.ScanUnsealedResponse
}

func newUndecidedCluster(t *testing.T) *undecidedCluster {
	old := backuptest.NewCluster(3)
	return &undecidedCluster{StalledCluster: backuptest.StalledCluster{Cluster: old, SignedCheckpoint: old.SignCheckpoint()}, store: old.WriteBackup(t)}
}

func (c *undecidedCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	if c.Timestamp += uint64(time.Second); request.Wait {
		return nil, context.DeadlineExceeded
	}
	return c.StalledCluster.PrepareBackup(ctx, request)
}

func (c *undecidedCluster) ScanUnsealed(_ context.Context, scan *kaldenv1.ScanUnsealedRequest, _ ...grpc.CallOption) (*kaldenv1.ScanUnsealedResponse, error) {
	if scan.MinTimestamp != 1 {
		return &kaldenv1.ScanUnsealedResponse{UndecidedTimestamps: scan.UndecidedTimestamps, UndecidedImports: c.page.UndecidedImports}, nil
	}
	return &kaldenv1.ScanUnsealedResponse{
		Leaves: c.page.Leaves, InferredTransferIds: c.page.InferredTransferIds, ListsInferred: c.page.ListsInferred, UndecidedTimestamps: c.page.UndecidedTimestamps,
	}, nil
}

func (c *undecidedCluster) runOnce(t *testing.T) {
	writer := c.NewWriter(c.store)
	writer.Service = c
	if _, err := writer.RunOnce(t.Context(), 0); len(c.page.UndecidedTimestamps) > 0 {
		require.ErrorIs(t, err, backup.ErrIncomplete)
	} else {
		require.NoError(t, err)
	}
}

// addImported returns the transfer ID of a committed transfer, whose outcome the backup learns only if isDecided.
func (c *undecidedCluster) addImported(segment byte, offset int, isDecided bool) uint64 {
	header := c.NewHeader([evidence.DigestSize]byte{segment, 0, 0, 0, byte(offset >> 8), byte(offset)})
	c.AddRecords(1, func(int) []byte {
		posting := evidence.Posting{DebitAccountID: backuptest.GetAccountID(0), CreditAccountID: backuptest.GetAccountID(1), Amount: 1, Currency: "EUR"}
		return evidence.AppendTransfer(nil, header, &evidence.Transfer{Postings: []evidence.Posting{posting}, Force: true, OriginalTime: "2020-01-01T00:00:00.000000000Z"})
	})
	if isDecided {
		c.page.Leaves = append(c.page.Leaves, c.Leaves[len(c.Leaves)-1])
	} else {
		c.page.UndecidedTimestamps = append(c.page.UndecidedTimestamps, header.TransferID)
		c.page.UndecidedImports = append(c.page.UndecidedImports, &kaldenv1.UndecidedImport{StartTimestamp: header.TransferID, RequestDigest: header.RequestDigest[:]})
	}
	return header.TransferID
}

// newAcceptingOptions returns options that accept the loss of the undecided attempts.
func (c *undecidedCluster) newAcceptingOptions(t *testing.T) backuptest.RestoreOptions {
	status, err := backupformat.ReadStatus(c.store)
	require.NoError(t, err)
	options := c.NewRestoreOptions(t, c.store)
	options.AcceptedLossID = status.LossID
	return options
}

func TestRestoreWithoutTheOutcomeOfALostRequestRangeNeedsItsLossID(t *testing.T) {
	var otherLossID string
	for undecidedCount := 1; undecidedCount <= 2; undecidedCount++ {
		c := newUndecidedCluster(t)
		for offset := range undecidedCount {
			c.addImported(1, offset, false)
		}
		c.runOnce(t)
		accepting := c.newAcceptingOptions(t)
		refused, advice := accepting, "--accept-loss "+accepting.AcceptedLossID
		refused.AcceptedLossID, otherLossID = otherLossID, accepting.AcceptedLossID
		backuptest.RequireRefusal(t.Context(), t, refused, advice)
		require.ErrorContains(t, planRestore(t, refused), advice)
		require.NoError(t, planRestore(t, accepting))
		report, err := backuptest.RunRestore(t.Context(), accepting)
		require.NoError(t, err)
		require.Equal(t, undecidedCount, report.UndecidedCount)
	}
}

func TestSingleRunStoresUnsealedTransfersAndDatesTheUndecidedOnes(t *testing.T) {
	c := newUndecidedCluster(t)
	c.addImported(1, 0, true)
	undecidedID := c.addImported(1, 1, false)
	c.runOnce(t)
	report, err := backuptest.RunRestore(t.Context(), c.newAcceptingOptions(t))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.TransferCount)
	require.Equal(t, undecidedID-1, report.CompleteTimestamp)
}

func TestRestoredImportHasNoGap(t *testing.T) {
	for _, missingIndex := range []int{4093, 4094, 4095, 4096} {
		c := newUndecidedCluster(t)
		transferIDs := map[int]uint64{}
		for index := 4093; index <= max(missingIndex+2, 4095); index++ {
			transferIDs[index] = c.addImported(byte(index/4096), index%4096, index != missingIndex)
		}
		c.runOnce(t)
		options := c.newAcceptingOptions(t)
		backuptest.RequireRefusal(t.Context(), t, options, fmt.Sprintf("transfer %d follows", transferIDs[missingIndex+1]))
		options.OmittedTransferIDs = []uint64{transferIDs[missingIndex+1]}
		if missingIndex == 4094 {
			backuptest.RequireRefusal(t.Context(), t, options, fmt.Sprintf("transfer %d follows", transferIDs[4096]))
			options.OmittedTransferIDs = append(options.OmittedTransferIDs, transferIDs[4096])
		}
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
		require.EqualValues(t, missingIndex-4093, report.TransferCount)
	}
}

func TestInferredOpeningDoesNotReplaceTheCommittedOne(t *testing.T) {
	// A gateway of an earlier release lists none.
	for inferredCount := range 3 {
		c := newUndecidedCluster(t)
		var transferIDs []uint64
		commitTimestamp := c.Timestamp + 1e6
		// The first attempt has committed. The second has no valid signature, so a restore with it fails.
		for index, originalTime := range []string{"2020-01-01T00:00:00.000000000Z", "1999-01-01T00:00:00.000000000Z"} {
			header := c.NewHeader(evidence.ComputeOpeningDigest("carol"))
			header.KeyID += evidence.KeyID(index)
			record := evidence.AppendOpening(nil, header, &evidence.Opening{AccountID: "carol", Currency: "EUR", OriginalTime: originalTime})
			c.page.Leaves = append(c.page.Leaves, evidence.AppendLeaf(nil, commitTimestamp, c.RecordSigner.SignRecords([][]byte{record})[0]))
			transferIDs = append(transferIDs, header.TransferID)
		}
		c.page.InferredTransferIds, c.page.ListsInferred = transferIDs[2-inferredCount:], inferredCount > 0
		c.runOnce(t)
		options := c.NewRestoreOptions(t, c.store)
		if inferredCount != 1 {
			supply, err := restore.OpenSupply(t.Context(), c.store, options.RootKey, false)
			require.NoError(t, err)
			require.Equal(t, transferIDs, supply.GetState().UndecidedTimestamps)
			backuptest.RequireRefusal(t.Context(), t, options, "only a lost range knows")
			options.OmittedTransferIDs = transferIDs[1:]
		}
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
		require.EqualValues(t, 4, report.AccountCount)
	}
}

// Both attempts have one body. The first was aborted, because its key was revoked before the commit.
func TestInferredOpeningOfARevokedKeyIsNotSelected(t *testing.T) {
	for _, isRevocationSealed := range []bool{false, true} {
		c := newUndecidedCluster(t)
		revoked := evidence.CertifyKey(c.RootKey, evidence.DeriveKey("revoked"), evidence.PurposeRecords, "gateway-2")
		c.CommitRecord(revoked.GetCertificate().AppendStored(nil, c.IssueTimestamp(), "gateway-2"))
		c.SignedCheckpoint = c.SignCheckpoint()
		commitTimestamp := c.Timestamp + 1e8
		for _, signer := range []*evidence.Signer{revoked, c.RecordSigner} {
			header := c.NewHeader(evidence.ComputeOpeningDigest("carol"))
			header.KeyID = signer.GetKeyID()
			record := evidence.AppendOpening(nil, header, &evidence.Opening{AccountID: "carol", Currency: "EUR"})
			c.page.Leaves = append(c.page.Leaves, evidence.AppendLeaf(nil, commitTimestamp, signer.SignRecords([][]byte{record})[0]))
			c.page.InferredTransferIds, c.page.ListsInferred = append(c.page.InferredTransferIds, header.TransferID), true
		}
		c.CommitRecord(evidence.RevokeKey(c.RootKey, revoked.GetCertificate()).AppendStored(nil, c.IssueTimestamp(), "admin"))
		if isRevocationSealed {
			c.AddTransfers(600)
			c.SignedCheckpoint = c.SignCheckpoint()
		} else {
			c.page.Leaves = append(c.page.Leaves, c.Leaves[len(c.Leaves)-1])
		}
		c.runOnce(t)
		report, err := backuptest.RunRestore(t.Context(), c.NewRestoreOptions(t, c.store))
		require.NoError(t, err)
		require.EqualValues(t, 4, report.AccountCount)
	}
}

func TestSupplyHasItsStartBoundAndIsRefusedAfterARestore(t *testing.T) {
	old, store := backuptest.NewCluster(3), backuptest.NewStore(t)
	writer := old.NewWriter(store)
	writer.Service = &backuptest.StalledCluster{Cluster: old, SignedCheckpoint: old.SignCheckpoint()}
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	for _, expected := range []uint64{1, old.Timestamp + 1} {
		supply, err := restore.OpenSupply(t.Context(), store, writer.RootKey, false)
		require.NoError(t, err)
		require.Equal(t, expected, supply.GetState().MinUncoveredTimestamp)
		old.AttachBackup(t, store)
	}
	_, err = backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
	require.NoError(t, err)
	_, err = restore.OpenSupply(t.Context(), store, writer.RootKey, false)
	require.ErrorIs(t, err, backupformat.ErrRestored)
}
