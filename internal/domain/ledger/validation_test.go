package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

var invalidNames = []string{"", ".", "..", "a b", "a%2Fb", "a\x00", "é", "\xff", strings.Repeat("k", 129)}

func TestInvalidTransferNamesFieldAndChangesNothing(t *testing.T) {
	f := newFixture(t)
	valid := newPosting("bank", "alice", 1, "EUR")
	requestsByMessage := map[string]*kaldenv1.TransferRequest{
		`request_key=""`:                      nil,
		`postings has 0 items`:                newTransfer("key"),
		`postings has 129 items`:              newTransfer("key", slices.Repeat([]*kaldenv1.Posting{valid}, 129)...),
		`postings[1].debit_account_id=""`:     newTransfer("key", valid, nil),
		`postings[0].credit_account_id="bob"`: newTransfer("key", newPosting("bob", "bob", 1, "EUR")),
		`(100000 bytes)`:                      newTransfer("key", newPosting("bank", strings.Repeat("a", 100_000), 1, "EUR")),
		`reference="\xff" must be valid`:      {RequestKey: "key", Postings: []*kaldenv1.Posting{valid}, Reference: "\xff"},
		`has 141 characters`:                  {RequestKey: "key", Postings: []*kaldenv1.Posting{valid}, Reference: strings.Repeat("€", 141)},
	}
	for _, name := range invalidNames {
		requestsByMessage[fmt.Sprintf("request_key=%q must", name)] = newTransfer(name, valid)
	}
	for _, name := range append(invalidNames, strings.Repeat("a", 65), "a/b", "a+b", "a=") {
		requestsByMessage[fmt.Sprintf("postings[0].debit_account_id=%q", name)] = newTransfer("key", newPosting(name, "bob", 1, "EUR"))
		requestsByMessage[fmt.Sprintf("postings[0].credit_account_id=%q", name)] = newTransfer("key", newPosting("bank", name, 1, "EUR"))
	}
	for _, amount := range []int64{0, -1, math.MinInt64} {
		requestsByMessage[fmt.Sprintf("postings[0].amount=%d", amount)] = newTransfer("key", newPosting("bank", "bob", amount, "EUR"))
	}
	for _, currency := range []string{"", "*", "EU", "eur", "1EU", "EU R", "ABCDEFGHIJKLM"} {
		requestsByMessage[fmt.Sprintf("postings[0].currency=%q", currency)] = newTransfer("key", newPosting("bank", "bob", 1, currency))
	}
	for _, date := range []string{"2027-02-29", "2027-13-01", "2027-1-6", "06.01.2027", "+027-01-06", "2027-01-06T00:00:00Z"} {
		requestsByMessage[fmt.Sprintf("value_date=%q", date)] = &kaldenv1.TransferRequest{RequestKey: "key", Postings: []*kaldenv1.Posting{valid}, ValueDate: date}
	}
	for message, request := range requestsByMessage {
		result := f.postTransfer(request, kaldenv1.Outcome_INVALID)
		require.Equal(t, kaldenv1.Reason_INVALID_FIELD, result.Reason)
		require.Contains(t, result.Message, message)
		require.Less(t, len(result.Message), 1000)
		_, err := proto.Marshal(result)
		require.NoError(t, err, "the result must be valid UTF-8")
	}
	require.Equal(t, []int64{0, 0, 0}, f.readBalances(0, "bank", "alice", "bob"))
	require.False(t, f.postTransfer(newTransfer("key", valid), kaldenv1.Outcome_COMMITTED).Replayed)
}

func TestLargestValidTransferCommits(t *testing.T) {
	f := newFixture(t)
	const currency = "ABCDEFGHIJ12"
	request := &kaldenv1.TransferRequest{RequestKey: strings.Repeat("Az09._:-/+=bcdef", 8), ValueDate: "2028-02-29", Reference: strings.Repeat("💶", 140)}
	var accountIDs []string
	for index := range ledger.MaxPostingCount {
		debit, credit := f.openAccount(fmt.Sprintf("d%063d", index), currency, true), f.openAccount(fmt.Sprintf("c%063d", index), currency, false)
		request.Postings = append(request.Postings, newPosting(debit.Id, credit.Id, math.MaxInt64, currency))
		accountIDs = append(accountIDs, debit.Id, credit.Id)
	}
	result := f.postTransfer(request, kaldenv1.Outcome_COMMITTED)
	require.Equal(t, slices.Repeat([]int64{-math.MaxInt64, math.MaxInt64}, ledger.MaxPostingCount), f.readBalances(0, accountIDs...))
	record := requireResponse(f, ledger.NewGetEvidenceCall(&kaldenv1.GetEvidenceRequest{TransferId: result.TransferId}))
	requireEqualMessages(t, request, &kaldenv1.TransferRequest{
		RequestKey: request.RequestKey, Postings: record.Postings, ValueDate: record.ValueDate, Reference: record.Reference,
	})
}

func TestInvalidArgumentsNameField(t *testing.T) {
	f := newFixture(t)
	const code = codes.InvalidArgument
	for _, name := range invalidNames {
		value := fmt.Sprintf("=%q", name)
		requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: name, Currency: "EUR"}), code, "id"+value)
		requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: name}), code, "currency"+value)
		requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: name}), code, "id"+value)
		requireError(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: []string{"bob", name}}), code, "account_ids[1]"+value)
		requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: name}), code, "id"+value)
		requireError(f, ledger.NewGetRequestCall(caller, &kaldenv1.GetRequestRequest{RequestKey: name}), code, "request_key"+value)
		requireError(f, ledger.NewCancelRequestCall(caller, &kaldenv1.CancelRequestRequest{RequestKey: name}), code, "request_key"+value)
	}
	requireError(f, ledger.NewOpenAccountCall(caller, nil), code, `id=""`)
	requireError(f, ledger.NewReadBalancesCall(nil), code, "account_ids has 0 items")
	requireError(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: slices.Repeat([]string{"bob"}, 10_001)}), code, "account_ids has 10001 items")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "bob", PageSize: -1}), code, "page_size=-1")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "bob", PageSize: 1001}), code, "page_size=1001")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "bob", MinTimestamp: 2, MaxTimestamp: 1}), code, "min_timestamp=2")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "bob", MinTimestamp: 2, From: "2027-01-01"}), code, "give each bound once")
	requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "bob", To: "31.01.2027"}), code, `to="31.01.2027"`)
	requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "carol"}), codes.NotFound, `"carol"`)

	require.NoError(t, ledger.ValidateBatchSize("transfers", 10_000))
	err := ledger.ValidateBatchSize("transfers", 10_001)
	require.Equal(t, code, status.Code(err))
	require.ErrorContains(t, err, "transfers has 10001 items")
}
