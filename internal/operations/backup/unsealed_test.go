package backup_test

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
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// stalledCluster is a mockCluster whose sealer has stopped at signedCheckpoint.
type stalledCluster struct {
	*mockCluster
	signedCheckpoint []byte
	unsealedLeaves   [][]byte
}

func (c *stalledCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.mockCluster.PrepareBackup(ctx, request)
	prepared.Checkpoint.Checkpoint, prepared.MinUnsealedTimestamp = string(c.signedCheckpoint), 1
	return prepared, err
}

func (c *stalledCluster) ScanUnsealed(context.Context, *kaldenv1.ScanUnsealedRequest, ...grpc.CallOption) (*kaldenv1.ScanUnsealedResponse, error) {
	return &kaldenv1.ScanUnsealedResponse{Leaves: c.unsealedLeaves}, nil
}

// copyUnsealed runs the rounds in which a writer notices the stall and stores leaves.
func (c *stalledCluster) copyUnsealed(t *testing.T, store objectstore.Store, leaves [][]byte) {
	writer := c.newWriter(store)
	writer.Service, c.unsealedLeaves = c, leaves
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		c.timestamp += uint64(10 * time.Second)
	}
}

func TestTransferThatDependsOnALostRecordCanBeOmittedAlone(t *testing.T) {
	old := newMockCluster(3)
	store, stalled := old.writeBackup(t), &stalledCluster{mockCluster: old, signedCheckpoint: old.signCheckpoint()}
	header := old.newHeader([evidence.DigestSize]byte{1})
	old.addRecords(1, func(int) []byte {
		posting := evidence.Posting{DebitAccountID: getAccountID(0), CreditAccountID: "lost", Amount: 1, Currency: "EUR"}
		return evidence.AppendTransfer(nil, header, &evidence.Transfer{Postings: []evidence.Posting{posting}})
	})
	old.addTransfers(5)
	stalled.copyUnsealed(t, store, old.leaves[len(old.leaves)-6:])
	options := old.newRestoreOptions(t, store)
	requireRefusal(t.Context(), t, options, fmt.Sprintf("(transfer %d)", header.TransferID))
	options.OmittedTransferIDs = []uint64{header.TransferID}
	report, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 5, report.TransferCount)
}
