package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func (f *fixture) importDeposit(requestKey, originalTime string) *kaldenv1.TransferResult {
	request := newTransfer(requestKey, newPosting("bank", "alice", 1, "EUR"))
	request.OriginalTime = originalTime
	return requireResponse(f, ledger.NewPrivilegedTransferCall(caller, request))
}

func TestOriginalTimeIsBoundedByTheLedgerClock(t *testing.T) {
	f := newFixture(t)
	for _, gateway := range f.Gateways {
		gateway.Process.ClockOffset = -48 * time.Hour
	}
	formatLead := func(lead time.Duration) string { return f.World.GetTrueTime().Add(lead).Format(time.RFC3339) }
	for _, originalTime := range []string{"1425-12-31T23:59:59Z", formatLead(25 * time.Hour), "9999-01-01T00:00:00Z"} {
		require.Equal(t, kaldenv1.Reason_INVALID_FIELD, f.importDeposit("first", originalTime).Reason, originalTime)
		requireError(f, ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{ImportId: "history", Transfers: []*kaldenv1.ImportedTransfer{
			{Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 1, "EUR")}, OriginalTime: originalTime},
		}}), codes.InvalidArgument, "transfers[0].original_time=")
	}
	opening := &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR", OriginalTime: formatLead(25 * time.Hour)}
	requireError(f, ledger.NewPrivilegedOpenAccountCall(caller, opening), codes.InvalidArgument, "is in the future")
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.importDeposit("first", "1426-01-01T00:00:00Z").Outcome)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, f.importDeposit("second", formatLead(23*time.Hour)).Outcome)
}

func TestFinalOutcomePrecedesTheRangeOfOriginalTime(t *testing.T) {
	f := newFixture(t)
	f.cancelRequest("cancelled")
	for _, originalTime := range []string{"1019-01-01T00:00:00Z", "2919-01-01T00:00:00Z"} {
		require.Equal(t, kaldenv1.Outcome_INVALID, f.importDeposit("new", originalTime).Outcome)
		require.Equal(t, kaldenv1.Outcome_CANCELLED, f.importDeposit("cancelled", originalTime).Outcome)
	}
}

func TestValueDateInYearZeroIsInvalidUnlessItsRequestIsFinal(t *testing.T) {
	f := newFixture(t)
	f.cancelRequest("cancelled")
	posting := newPosting("bank", "alice", 1, "EUR")
	postTransfer := func(requestKey, valueDate string, expected kaldenv1.Outcome) {
		request := newTransfer(requestKey, posting)
		request.ValueDate = valueDate
		f.postTransfer(request, expected)
	}
	requireError(f, ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{ImportId: "history", Transfers: []*kaldenv1.ImportedTransfer{
		{Postings: []*kaldenv1.Posting{posting}, OriginalTime: "2019-01-01T00:00:00Z", ValueDate: "0000-01-01"},
	}}), codes.InvalidArgument, `transfers[0].value_date="0000-01-01"`)
	postTransfer("new", "0000-12-31", kaldenv1.Outcome_INVALID)
	postTransfer("cancelled", "0000-12-31", kaldenv1.Outcome_CANCELLED)
	postTransfer("new", "0001-01-01", kaldenv1.Outcome_COMMITTED)
}
