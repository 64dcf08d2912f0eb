package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func newExternalTransferCall(requestKey, externalID string) ledger.Call[*kaldenv1.TransferResult] {
	request := newTransfer(requestKey, newPosting("bank", "alice", 30, "EUR"))
	request.ExternalId = externalID
	return ledger.NewTransferCall(caller, request)
}

func newExternalHoldCall(requestKey, externalID string) ledger.Call[*kaldenv1.TransferResult] {
	return ledger.NewCreateHoldCall(caller, &kaldenv1.CreateHoldRequest{
		RequestKey: requestKey, DebitAccountId: "alice", CreditAccountId: "bob", Amount: 5, Currency: "EUR", TimeoutSeconds: 60, ExternalId: externalID,
	})
}

func newOwnedOpeningCall(ownerID string) ledger.Call[*kaldenv1.Account] {
	return ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR", OwnerId: ownerID})
}

func TestExternalIDReachesCapturesAndStatements(t *testing.T) {
	f, longestID := newFixture(t), strings.Repeat("€", 35)
	transferID := f.requireReason(committed, newExternalTransferCall("transfer", longestID)).TransferId
	require.Equal(t, longestID, f.getTransfer(transferID).ExternalId)
	holdID := f.requireReason(committed, newExternalHoldCall("hold", "2027-17")).TransferId
	require.Equal(t, "2027-17", requireResponse(f, ledger.NewGetHoldCall(&kaldenv1.GetHoldRequest{HoldId: holdID})).ExternalId)
	f.captureHold(committed, holdID, nil, nil)
	request := &kaldenv1.ListEntriesRequest{Id: "alice"}
	for _, call := range []ledger.Call[*kaldenv1.ListEntriesResponse]{ledger.NewListEntriesCall(request), ledger.IgnoreDetails(ledger.NewListEntriesCall(request))} {
		entries := requireResponse(f, call).Entries
		require.Equal(t, []string{longestID, "2027-17"}, []string{entries[0].ExternalId, entries[1].ExternalId})
	}
}

func TestFingerprintsCoverOwnerIDAndExternalID(t *testing.T) {
	f := newFixture(t)
	f.requireReason(committed, newExternalTransferCall("transfer", "first"))
	f.requireReason(committed, newExternalHoldCall("hold", "first"))
	requireResponse(f, newOwnedOpeningCall("first"))
	requireResponse(f, newOwnedOpeningCall("first"))
	for _, otherID := range []string{"", "second"} {
		require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, requireResponse(f, newExternalTransferCall("transfer", otherID)).Reason)
		require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, requireResponse(f, newExternalHoldCall("hold", otherID)).Reason)
		requireError(f, newOwnedOpeningCall(otherID), codes.AlreadyExists, `owner_id="`+otherID+`"`)
	}
}

func TestMalformedOwnerIDAndExternalIDAreNamed(t *testing.T) {
	f := newFixture(t)
	requireError(f, newOwnedOpeningCall("Jane Doe"), codes.InvalidArgument, `owner_id="Jane Doe"`)
	for _, externalID := range []string{strings.Repeat("x", 36), "a\x00", "a\nb", "\xff", "\uffff"} {
		require.Contains(t, requireResponse(f, newExternalTransferCall("key", externalID)).Message, "external_id=")
		require.Contains(t, requireResponse(f, newExternalHoldCall("key", externalID)).Message, "external_id=")
	}
}

func TestImportKeepsExternalID(t *testing.T) {
	f := newFixture(t)
	imported := &kaldenv1.ImportTransfersRequest{ImportId: "old", Transfers: []*kaldenv1.ImportedTransfer{
		{Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 30, "EUR")}, OriginalTime: "2019-03-01T14:30:00Z", ExternalId: "1"},
	}}
	require.EqualValues(t, 1, requireResponse(f, ledger.NewImportCall(caller, imported)).CommittedCount)
	require.Equal(t, "1", f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice"}).Entries[0].ExternalId)
}
