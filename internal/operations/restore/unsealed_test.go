package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

func TestTransferThatDependsOnALostRecordCanBeOmittedAlone(t *testing.T) {
	old := backuptest.NewCluster(3)
	store, stalled := old.WriteBackup(t), &backuptest.StalledCluster{Cluster: old, SignedCheckpoint: old.SignCheckpoint()}
	header := old.NewHeader([evidence.DigestSize]byte{1})
	old.AddRecords(1, func(int) []byte {
		posting := evidence.Posting{DebitAccountID: backuptest.GetAccountID(0), CreditAccountID: "lost", Amount: 1, Currency: "EUR"}
		return evidence.AppendTransfer(nil, header, &evidence.Transfer{Postings: []evidence.Posting{posting}})
	})
	old.AddTransfers(5)
	stalled.CopyUnsealed(t, store, old.Leaves[len(old.Leaves)-6:])
	options := old.NewRestoreOptions(t, store)
	backuptest.RequireRefusal(t.Context(), t, options, fmt.Sprintf("(transfer %d)", header.TransferID))
	options.OmittedTransferIDs = []uint64{header.TransferID}
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 5, report.TransferCount)
}
