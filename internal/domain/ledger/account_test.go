package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

func TestOpeningIsIdempotentAndConflictsWithOtherSettings(t *testing.T) {
	f := newFixture(t)
	opened := f.openAccount("carol", "EUR", true)
	requireEqualMessages(t, &kaldenv1.Account{Id: "carol", Currency: "EUR", AllowNegative: true, Status: kaldenv1.Account_OPEN, Timestamp: opened.Timestamp}, opened)
	f.commitTransfer("carol", "bob", 9)

	requireEqualMessages(t, opened, requireResponse(f, ledger.NewOpenAccountCall("other-client", &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR", AllowNegative: true})))
	requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"}), codes.AlreadyExists, `"carol"`)
	requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "USD", AllowNegative: true}), codes.AlreadyExists, `"carol"`)
	current := requireResponse(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "carol"}))
	requireEqualMessages(t, &kaldenv1.Account{Id: "carol", Currency: "EUR", AllowNegative: true, Status: kaldenv1.Account_OPEN, Balance: -9, Available: -9, Timestamp: current.Timestamp}, current)

	requireEqualMessages(t, opened, requireResponse(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "carol", Timestamp: opened.Timestamp})))
	requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "carol", Timestamp: opened.Timestamp - 1}), codes.NotFound, "at timestamp=")
	require.Equal(t, kaldenv1.Outcome_NOT_FOUND, f.lookUpRequest("carol").Outcome, "openings and transfers have separate request keys")
}

func TestConcurrentOpeningsAgreeOnOneCurrency(t *testing.T) {
	f := newFixture(t)
	currencies := []string{"EUR", "USD", "USD", "EUR"}
	var futures []*testcluster.Future[*kaldenv1.Account]
	for _, currency := range currencies {
		futures = append(futures, testcluster.StartCall(f.pickGateway(), ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: currency})))
	}
	var codesByIndex []codes.Code
	for _, future := range futures {
		_, err := future.WaitForResult()
		codesByIndex = append(codesByIndex, status.Code(err))
	}
	account := requireResponse(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "carol"}))
	for index, currency := range currencies {
		require.Equal(t, map[bool]codes.Code{true: codes.OK, false: codes.AlreadyExists}[currency == account.Currency], codesByIndex[index])
	}
}

func TestBalancesAreReadAtSnapshot(t *testing.T) {
	f := newFixture(t)
	first, second := f.commitTransfer("bank", "alice", 10), f.commitTransfer("alice", "bob", 4)
	for timestamp, expected := range map[uint64][]int64{
		first.CommitTimestamp - 1:  {0, 0, 0, 0},
		first.CommitTimestamp:      {-10, 10, 0, 10},
		second.CommitTimestamp - 1: {-10, 10, 0, 10},
		second.CommitTimestamp:     {-10, 6, 4, 6},
		0:                          {-10, 6, 4, 6},
	} {
		require.Equal(t, expected, f.readBalances(timestamp, "bank", "alice", "bob", "alice"))
	}
	require.Equal(t, slices.Repeat([]int64{4}, ledger.MaxBatchSize), f.readBalances(0, slices.Repeat([]string{"bob"}, ledger.MaxBatchSize)...))
	requireError(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: []string{"alice", "carol"}}), codes.NotFound, `"carol"`)
	for _, timestamp := range []uint64{second.CommitTimestamp + uint64(time.Minute), math.MaxUint64} {
		message := fmt.Sprintf("timestamp=%d", timestamp)
		requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "alice", Timestamp: timestamp}), codes.InvalidArgument, message)
		requireError(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: []string{"alice"}, Timestamp: timestamp}), codes.InvalidArgument, message)
	}
}

func TestClosedAccountCannotBeOpenedAgain(t *testing.T) {
	f := newFixture(t)
	opened := f.openAccount("carol", "EUR", false)
	setStatus := func(accountStatus kaldenv1.Account_Status) {
		request := &kaldenv1.UpdateAccountRequest{RequestKey: accountStatus.String(), Id: "carol", Status: accountStatus}
		require.Equal(t, kaldenv1.Outcome_COMMITTED, requireResponse(f, ledger.NewUpdateAccountCall(caller, request)).Outcome)
	}
	setStatus(kaldenv1.Account_FROZEN)
	opened.IsOutdated = new(true)
	requireEqualMessages(t, opened, f.openAccount("carol", "EUR", false))
	setStatus(kaldenv1.Account_CLOSED)
	requireError(f, ledger.NewOpenAccountCall(caller, &kaldenv1.OpenAccountRequest{Id: "carol", Currency: "EUR"}), codes.AlreadyExists, "status=CLOSED")
}
