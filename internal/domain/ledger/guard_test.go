package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func TestUnreadableRecordIsNeitherDeniedNorPermitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// No gateway has a record with this ID in memory.
	transferID := f.commitTransfer("bank", "alice", 5).CommitTimestamp
	guard := ledger.Guard{
		RecordID: transferID, IsPermitted: func(*evidence.Record) bool { return true }, IsVisible: func(string) bool { return true },
		NewDenial: func() error { return status.Error(codes.PermissionDenied, "denied") },
	}
	newReversal := func() ledger.Call[*kaldenv1.TransferResult] {
		return ledger.GuardOperation(caller, "refund", ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: "refund", TransferId: transferID}), guard)
	}
	requireError(f, newReversal(), codes.PermissionDenied, "denied")
	require.Equal(t, kaldenv1.Outcome_NOT_FOUND, f.lookUpRequest("refund").Outcome)

	for _, node := range f.Nodes {
		node.Kill(true)
	}
	require.Equal(t, kaldenv1.Outcome_NOT_ATTEMPTED, requireResponse(f, newReversal()).Outcome)
	_, err := testcluster.RunCall(f.pickGateway(), ledger.GuardRead(ledger.NewGetTransferCall(&kaldenv1.GetTransferRequest{TransferId: transferID}), guard))
	require.Equal(t, codes.Unavailable, status.Code(err))
}
