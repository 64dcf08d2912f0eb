package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func (f *fixture) reverseAmounts(expected kaldenv1.Reason, transferID uint64, amounts ...int64) *kaldenv1.TransferResult {
	f.t.Helper()
	return f.requireReason(expected, ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{RequestKey: f.newRequestKey(), TransferId: transferID, Amounts: amounts}))
}

func (f *fixture) getEvidence(transferID uint64) *kaldenv1.TransferEvidence {
	return requireResponse(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: transferID}))
}

func TestPartialReversalsAreCappedPerPosting(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("original", newPosting("bank", "alice", 1000, "EUR"), newPosting("bank", "bob", 30, "EUR"))
	request.ValueDate = "2027-01-31"
	originalID := f.postTransfer(request, kaldenv1.Outcome_COMMITTED).TransferId
	f.commitTransfer("bank", "alice", 5000)
	require.Empty(t, f.getTransfer(originalID).ReversedAmounts)

	first := f.getTransfer(f.reverseAmounts(committed, originalID, 600, 0).TransferId)
	require.Len(t, first.Postings, 1)
	requireEqualMessages(t, newPosting("alice", "bank", 600, "EUR"), first.Postings[0])
	require.Equal(t, "2027-01-31", first.ValueDate)
	require.Contains(t, f.reverseAmounts(kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT, originalID, 401, 0).Message, "amounts[0]=401 > 400")
	f.reverseAmounts(kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT, originalID, 1, 31)
	f.reverseAmounts(kaldenv1.Reason_NOT_REVERSIBLE, first.TransferId, 1)
	secondID := f.reverseAmounts(committed, originalID, 1, 30).TransferId
	require.Equal(t, []int64{601, 30}, f.getTransfer(originalID).ReversedAmounts)
	require.Equal(t, first.TransferId, f.getTransfer(secondID).PreviousReversalId)

	lastID := f.reverseAmounts(committed, originalID).TransferId
	f.reverseAmounts(kaldenv1.Reason_ALREADY_REVERSED, originalID)
	f.reverseAmounts(kaldenv1.Reason_REVERSAL_EXCEEDS_AMOUNT, originalID, 1, 0)
	require.Equal(t, lastID, f.getTransfer(originalID).ReversedBy)
	require.Equal(t, []int64{1000, 30}, f.getTransfer(originalID).ReversedAmounts)
	require.Equal(t, []int64{5000, 0}, f.readBalances(0, "alice", "bob"))
}

func TestNewestOfManyReversalsIsFound(t *testing.T) {
	f := newFixture(t)
	originalID := f.commitTransfer("bank", "alice", 35).TransferId
	for count := range int64(35) {
		reversalID := f.reverseAmounts(committed, originalID, 1).TransferId
		original := f.getTransfer(originalID)
		require.Equal(t, []any{reversalID, []int64{count + 1}}, []any{original.ReversedBy, original.ReversedAmounts})
	}
}

func TestReversalRequestKeyCoversAmountsAndValueDate(t *testing.T) {
	f := newFixture(t)
	newCall := func(requestKey string, transferID uint64, variant int) ledger.Call[*kaldenv1.TransferResult] {
		return ledger.NewReverseTransferCall(caller, &kaldenv1.ReverseTransferRequest{
			RequestKey: requestKey, TransferId: transferID, Amounts: [][]int64{nil, {100}, {60}}[variant%3], ValueDate: []string{"", "2027-02-01", "2027-02-02"}[variant/3],
		})
	}
	for variant := range 9 {
		requestKey, originalID := fmt.Sprint("refund-", variant), f.commitTransfer("bank", "alice", 100).TransferId
		result := f.requireReason(committed, newCall(requestKey, originalID, variant))
		require.Equal(t, variant == 0, f.getEvidence(result.TransferId).Record[0] == evidence.SaltedRecordVersion)
		entry := f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice", Descending: true}).Entries[0]
		require.Equal(t, []any{originalID, variant >= 3}, []any{entry.Reverses, entry.ValueDate != ""})
		for other := range 9 {
			repeated := requireResponse(f, newCall(requestKey, originalID, other))
			require.Equal(t, other == variant, repeated.TransferId == result.TransferId, "%v", repeated)
			require.Equal(t, other != variant, repeated.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED, "%v", repeated)
		}
	}
}

func TestInvalidReversalLeavesItsRequestKeyUnused(t *testing.T) {
	f := newFixture(t)
	originalID := f.commitTransfer("bank", "alice", 100).TransferId
	for message, request := range map[string]*kaldenv1.ReverseTransferRequest{
		"amounts has 2 items, expected 1": {Amounts: []int64{1, 1}},
		"amounts has 129 items":           {Amounts: make([]int64, 129)},
		"amounts[1]=-1":                   {Amounts: []int64{1, -1}},
		"amounts=[0]":                     {Amounts: []int64{0}},
		`value_date="2027-02-30"`:         {ValueDate: "2027-02-30"},
		`value_date="0000-01-01"`:         {ValueDate: "0000-01-01"},
	} {
		request.RequestKey, request.TransferId = "refund", originalID
		result := requireResponse(f, ledger.NewReverseTransferCall(caller, request))
		require.Equal(t, kaldenv1.Reason_INVALID_FIELD, result.Reason)
		require.Contains(t, result.Message, message)
	}
	require.Equal(t, kaldenv1.Outcome_NOT_FOUND, f.lookUpRequest("refund").Outcome)
}
