package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// requireStoredResult checks that a lookup, a cancellation and a retry all repeat original.
func (f *fixture) requireStoredResult(request *kaldenv1.TransferRequest, original *kaldenv1.TransferResult) {
	f.t.Helper()
	require.False(f.t, original.Replayed)
	requireEqualMessages(f.t, original, f.lookUpRequest(request.RequestKey))
	requireEqualMessages(f.t, original, f.cancelRequest(request.RequestKey))
	replay := f.postTransfer(request, original.Outcome)
	require.True(f.t, replay.Replayed)
	replay.Replayed = false
	requireEqualMessages(f.t, original, replay)
}

func TestCommittedTransferIsReplayed(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("key", newPosting("bank", "alice", 70, "EUR"))
	require.Equal(t, kaldenv1.Outcome_NOT_FOUND, f.lookUpRequest("key").Outcome)
	result := f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
	require.Greater(t, result.CommitTimestamp, result.TransferId)
	f.requireStoredResult(request, result)
	require.Equal(t, []int64{-70, 70}, f.readBalances(0, "bank", "alice"))

	otherResult := requireResponse(f, ledger.NewTransferCall("other-client", request))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, otherResult.Outcome)
	require.Equal(t, []int64{-140, 140}, f.readBalances(0, "bank", "alice"), "request keys are scoped to the caller")
}

func TestRequestKeyWithDifferentBodyIsInvalid(t *testing.T) {
	f := newFixture(t)
	first, second := newPosting("bank", "alice", 1, "EUR"), newPosting("bank", "bob", 2, "EUR")
	f.postTransfer(newTransfer("committed", first, second), kaldenv1.Outcome_COMMITTED)
	f.postTransfer(newTransfer("refused", newPosting("bob", "alice", 99, "EUR")), kaldenv1.Outcome_REFUSED)
	for _, request := range []*kaldenv1.TransferRequest{
		newTransfer("refused", first),
		newTransfer("committed", first),
		newTransfer("committed", second, first),
		newTransfer("committed", first, newPosting("bank", "bob", 3, "EUR")),
		newTransfer("committed", first, newPosting("bank", "bob", 2, "USD")),
		newTransfer("committed", first, newPosting("bank", "missing", 2, "EUR")),
		{RequestKey: "committed", Postings: []*kaldenv1.Posting{first, second}, ValueDate: "2027-01-06"},
		{RequestKey: "committed", Postings: []*kaldenv1.Posting{first, second}, Reference: "2027-01-06"},
	} {
		result := f.postTransfer(request, kaldenv1.Outcome_INVALID)
		require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, result.Reason)
		require.Zero(t, result.TransferId)
		require.False(t, result.Replayed)
	}
	require.Equal(t, []int64{-3, 1, 2}, f.readBalances(0, "bank", "alice", "bob"))
}

func TestRefusalAppliesNothingAndOutlivesItsCause(t *testing.T) {
	f := newFixture(t)
	f.openAccount("dollars", "USD", true)
	f.openAccount("lowest", "EUR", true)
	f.openAccount("highest", "EUR", false)
	f.commitTransfer("lowest", "highest", math.MaxInt64)
	cases := []struct {
		posting   *kaldenv1.Posting
		reason    kaldenv1.Reason
		accountID string
	}{
		{newPosting("alice", "bank", 1, "EUR"), kaldenv1.Reason_INSUFFICIENT_FUNDS, "alice"},
		{newPosting("bank", "carol", 1, "EUR"), kaldenv1.Reason_ACCOUNT_NOT_FOUND, "carol"},
		{newPosting("carol", "bank", 1, "EUR"), kaldenv1.Reason_ACCOUNT_NOT_FOUND, "carol"},
		{newPosting("bank", "dollars", 1, "EUR"), kaldenv1.Reason_CURRENCY_MISMATCH, "dollars"},
		// bob is used with two currencies, and its net amount is zero.
		{newPosting("bob", "dollars", 5, "USD"), kaldenv1.Reason_CURRENCY_MISMATCH, "bob"},
		{newPosting("bank", "highest", 1, "EUR"), kaldenv1.Reason_BALANCE_OVERFLOW, "highest"},
		{newPosting("lowest", "bank", 2, "EUR"), kaldenv1.Reason_BALANCE_OVERFLOW, "lowest"},
	}
	results := make([]*kaldenv1.TransferResult, len(cases))
	newRequest := func(index int) *kaldenv1.TransferRequest {
		return newTransfer(fmt.Sprint(index), newPosting("bank", "bob", 5, "EUR"), cases[index].posting)
	}
	for index, testCase := range cases {
		results[index] = f.postTransfer(newRequest(index), kaldenv1.Outcome_REFUSED)
		require.Equal(t, testCase.reason, results[index].Reason, "%v", testCase.posting)
		require.Contains(t, results[index].Message, `"`+testCase.accountID+`"`)
		require.Zero(t, results[index].TransferId+results[index].CommitTimestamp)
	}
	require.Equal(t, []int64{0, 0, 0, 0}, f.readBalances(0, "bank", "alice", "bob", "dollars"))

	f.openAccount("carol", "EUR", true)
	f.commitTransfer("highest", "lowest", math.MaxInt64)
	f.commitTransfer("bank", "alice", 10)
	for index, result := range results {
		f.requireStoredResult(newRequest(index), result)
	}
	require.Empty(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "bob"}).Entries)
}

func TestCancelledKeyNeverCommits(t *testing.T) {
	f := newFixture(t)
	result := f.cancelRequest("key")
	require.Equal(t, kaldenv1.Outcome_CANCELLED, result.Outcome)
	f.requireStoredResult(newTransfer("key", newPosting("bank", "alice", 1, "EUR")), result)
	require.Equal(t, []int64{0}, f.readBalances(0, "alice"))
}

func TestPostingsAreNettedIntoOneEntryPerAccount(t *testing.T) {
	f := newFixture(t)
	f.openAccount("bank-usd", "USD", true)
	f.openAccount("bob-usd", "USD", false)
	f.postTransfer(newTransfer("key",
		newPosting("alice", "bob", 7, "EUR"), newPosting("bank", "alice", 7, "EUR"), newPosting("bank", "bob", 3, "EUR"),
		newPosting("bank", "bob", math.MaxInt64, "EUR"), newPosting("bob", "bank", math.MaxInt64, "EUR"),
		newPosting("bank-usd", "bob-usd", 11, "USD"),
	), kaldenv1.Outcome_COMMITTED)
	for accountID, amount := range map[string]int64{"bank": -10, "alice": 0, "bob": 10, "bank-usd": -11, "bob-usd": 11} {
		entries := f.listEntries(&kaldenv1.ListEntriesRequest{Id: accountID}).Entries
		require.Len(t, entries, 1)
		require.Equal(t, amount, entries[0].Amount)
		require.Equal(t, amount, entries[0].Balance)
	}
}

func TestConcurrentDuplicatesAndDebitsApplyOnce(t *testing.T) {
	f := newFixture(t)
	const keyCount, copyCount, fundedCount = 20, 3, 12
	f.commitTransfer("bank", "alice", fundedCount)
	var futures []*testcluster.Future[*kaldenv1.TransferResult]
	for index := range keyCount * copyCount {
		request := newTransfer(fmt.Sprint(index/copyCount), newPosting("alice", "bob", 1, "EUR"))
		futures = append(futures, testcluster.StartCall(f.pickGateway(), ledger.NewTransferCall(caller, request)))
	}
	originalCounts := map[kaldenv1.Outcome]int{}
	for _, future := range futures {
		result, err := future.WaitForResult()
		require.NoError(t, err)
		if !result.Replayed {
			originalCounts[result.Outcome]++
		}
		result.Replayed = false
		requireEqualMessages(t, f.lookUpRequest(result.RequestKey), result)
	}
	require.Equal(t, map[kaldenv1.Outcome]int{kaldenv1.Outcome_COMMITTED: fundedCount, kaldenv1.Outcome_REFUSED: keyCount - fundedCount}, originalCounts)
	require.Equal(t, []int64{0, fundedCount}, f.readBalances(0, "alice", "bob"))
}

func TestEvidenceIsSignedAndRebuildsTheRequestRow(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("key", newPosting("bank", "alice", 70, "EUR"))
	request.ValueDate, request.Reference = "2027-01-06", "Miete <\"März\">\x00\n"
	target := f.Gateways[0]
	result, err := testcluster.RunCall(target, ledger.NewTransferCall(caller, request))
	require.NoError(t, err)

	response := requireResponse(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: result.TransferId}))
	digest := evidence.ComputeRequestDigest(caller, "key")
	requireEqualMessages(t, &kaldenv1.TransferEvidence{
		Record: response.Record, Signature: response.Signature, KeyId: target.RecordSigner.GetKeyID().String(),
		CommitTimestamp: result.CommitTimestamp, TransferId: result.TransferId, Caller: caller, RequestDigest: digest[:],
		Postings: request.Postings, ValueDate: request.ValueDate, Reference: request.Reference,
	}, response)
	signed := evidence.JoinSigned(response.Signature, response.BatchProof, response.Record)
	require.True(t, signed.VerifySignature(target.RecordSigner.GetCertificate().PublicKey))

	record, err := evidence.ParseRecord(response.Record)
	require.NoError(t, err)
	fingerprint := ledger.ComputeTransferFingerprint(&record.Transfer)
	rows := f.scanRequestRows(result.CommitTimestamp)
	require.Equal(t, fingerprint[:], rows[record.RequestDigest].Fingerprint)

	openingID := rows[evidence.ComputeOpeningDigest("alice")].StartTimestamp
	requireError(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: openingID}), codes.NotFound, "account_opening")
	for _, transferID := range []uint64{0, result.CommitTimestamp, math.MaxUint64} {
		requireError(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: transferID}), codes.NotFound, fmt.Sprintf("transfer_id=%d", transferID))
	}
}

func (f *fixture) scanRequestRows(timestamp uint64) map[txn.Digest]txn.RequestRow {
	target, rows := f.pickGateway(), map[txn.Digest]txn.RequestRow{}
	scan := &txn.Scan{Timestamp: timestamp}
	eventloop.Spawn(target.Process, func(task *eventloop.Task) {
		for scan != nil {
			page, err := eventloop.Await(task, func(done func(txn.Page[txn.RequestRow], error)) {
				target.Transactions.ScanRequests(*scan, target.Process.Now()+testcluster.CallTimeout, done)
			})
			require.NoError(f.t, err)
			for _, row := range page.Items {
				rows[row.Digest] = row
			}
			scan = page.Next
		}
	})
	require.True(f.t, f.World.RunUntil(testcluster.CallTimeout, func() bool { return scan == nil }))
	return rows
}

func TestCallsWithoutMajorityFailAndCanBeRetried(t *testing.T) {
	f := newFixture(t)
	request := newTransfer("key", newPosting("bank", "alice", 1, "EUR"))
	f.Nodes[0].SetPaused(true)
	f.Nodes[1].SetPaused(true)
	result := f.postTransfer(request, kaldenv1.Outcome_NOT_ATTEMPTED)
	require.Contains(t, []kaldenv1.Reason{kaldenv1.Reason_UNAVAILABLE, kaldenv1.Reason_DEADLINE_EXCEEDED}, result.Reason)
	requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"}), codes.Unavailable, `"carol"`)
	requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "alice"}), codes.Unavailable, "")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "alice"}), codes.Unavailable, "")
	requireError(f, ledger.NewGetRequestCall(caller, &kaldenv1.GetRequestRequest{RequestKey: "key"}), codes.Unavailable, "")
	requireError(f, ledger.NewCancelRequestCall(caller, &kaldenv1.CancelRequestRequest{RequestKey: "other"}), codes.Unavailable, "")
	requireError(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: 1}), codes.Unavailable, "")

	f.Nodes[0].SetPaused(false)
	f.Nodes[1].SetPaused(false)
	f.World.RunFor(3 * time.Second)
	require.False(t, f.postTransfer(request, kaldenv1.Outcome_COMMITTED).Replayed)
	require.Equal(t, []int64{1}, f.readBalances(0, "alice"))
}

// The gateway is cut off at each stage of a transfer in turn.
func TestInterruptedTransferIsSettledByCancellation(t *testing.T) {
	f := newFixture(t)
	isolated, other := f.Gateways[0], f.Gateways[1]
	isIsolated, route := false, f.World.Route
	f.World.Route = func(from, to string, frame []byte) []time.Duration {
		if isIsolated && (from == isolated.Process.GetName() || to == isolated.Process.GetName()) {
			return nil
		}
		return route(from, to, frame)
	}
	outcomeCounts, committedCount := map[kaldenv1.Outcome]int{}, int64(0)
	for delay := time.Duration(0); outcomeCounts[kaldenv1.Outcome_COMMITTED] == 0; delay += 400 * time.Microsecond {
		require.Less(t, delay, 50*time.Millisecond, "no transfer was acknowledged")
		request := newTransfer(fmt.Sprint(int64(delay)), newPosting("bank", "alice", 1, "EUR"))
		future := testcluster.StartCall(isolated, ledger.NewTransferCall(caller, request))
		f.World.RunFor(delay)
		isIsolated = true
		result, err := future.WaitForResult()
		require.NoError(t, err)
		outcomeCounts[result.Outcome]++
		final, err := testcluster.RunCall(other, ledger.NewCancelRequestCall(caller, &kaldenv1.CancelRequestRequest{RequestKey: request.RequestKey}))
		require.NoError(t, err)
		require.Contains(t, map[kaldenv1.Outcome][]kaldenv1.Outcome{
			kaldenv1.Outcome_NOT_ATTEMPTED: {kaldenv1.Outcome_CANCELLED},
			kaldenv1.Outcome_UNKNOWN:       {kaldenv1.Outcome_CANCELLED, kaldenv1.Outcome_COMMITTED},
			kaldenv1.Outcome_COMMITTED:     {kaldenv1.Outcome_COMMITTED},
		}[result.Outcome], final.Outcome)
		if final.Outcome == kaldenv1.Outcome_COMMITTED {
			committedCount++
		}
		isIsolated = false
		f.World.RunFor(3 * time.Second)
		require.Equal(t, []int64{-committedCount, committedCount}, f.readBalances(0, "bank", "alice"))
	}
	require.Positive(t, outcomeCounts[kaldenv1.Outcome_NOT_ATTEMPTED])
	require.Positive(t, outcomeCounts[kaldenv1.Outcome_UNKNOWN])
}

func TestNetOverflowHidesNoReasonOfHigherPrecedence(t *testing.T) {
	f := newFixture(t)
	f.openAccount("bank", "EUR", true)
	f.openAccount("euros", "EUR", false)
	f.openAccount("dollars", "USD", false)
	for accountID, expected := range map[string]kaldenv1.Reason{"euros": kaldenv1.Reason_BALANCE_OVERFLOW, "dollars": kaldenv1.Reason_CURRENCY_MISMATCH} {
		posting := newPosting("bank", accountID, math.MaxInt64, "EUR")
		require.Equal(t, expected, f.postTransfer(newTransfer(accountID, posting, posting), kaldenv1.Outcome_REFUSED).Reason)
	}
}
