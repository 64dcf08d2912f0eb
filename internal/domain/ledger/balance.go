package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
)

// NewGetAccountCall prepares the read of one account.
func NewGetAccountCall(request *kaldenv1.GetAccountRequest) Call[*kaldenv1.Account] {
	if err := ValidateAccountID("id", request.GetId()); err != nil {
		return &rejectedCall[*kaldenv1.Account]{err: err}
	}
	return newSnapshotCall([]string{request.Id}, request.Timestamp, func(snapshot txn.Snapshot) *kaldenv1.Account {
		return convertAccount(&snapshot.Accounts[0], snapshot.Timestamp)
	})
}

func convertAccount(source *txn.Account, timestamp uint64) *kaldenv1.Account {
	account := &kaldenv1.Account{
		Id: source.ID, Currency: source.Guard, AllowNegative: source.Minimum == math.MinInt64, Balance: source.Balance, Timestamp: timestamp,
		Status: kaldenv1.Account_OPEN + kaldenv1.Account_Status(source.Status), Held: source.Held, BlockedAmount: source.Blocked,
	}
	if !account.AllowNegative {
		account.OverdraftLimit = -source.Minimum
	}
	allowance := cmp.Or(-account.BlockedAmount, account.OverdraftLimit) // The sum saturates.
	account.Available = min(max(account.Balance-account.Held, math.MinInt64-min(allowance, 0)), math.MaxInt64-max(allowance, 0)) + allowance
	return account
}

// NewReadBalancesCall prepares the read of several balances at one snapshot.
func NewReadBalancesCall(request *kaldenv1.ReadBalancesRequest) Call[*kaldenv1.ReadBalancesResponse] {
	if err := validateAccountIDs(request.GetAccountIds()); err != nil {
		return &rejectedCall[*kaldenv1.ReadBalancesResponse]{err: err}
	}
	return newSnapshotCall(request.AccountIds, request.Timestamp, func(snapshot txn.Snapshot) *kaldenv1.ReadBalancesResponse {
		response := &kaldenv1.ReadBalancesResponse{Timestamp: snapshot.Timestamp, Balances: newMessages[kaldenv1.Balance](len(snapshot.Accounts))}
		for index, balance := range response.Balances {
			balance.AccountId, balance.Balance = snapshot.Accounts[index].ID, snapshot.Accounts[index].Balance
		}
		return response
	})
}

func validateAccountIDs(accountIDs []string) error {
	if count := len(accountIDs); count == 0 || count > MaxBatchSize {
		return newFieldError("account_ids has %d items, expected 1 to %d", count, MaxBatchSize)
	}
	for index, accountID := range accountIDs {
		if err := ValidateAccountID("", accountID); err != nil {
			return newFieldError("account_ids[%d]%v", index, err)
		}
	}
	return nil
}

// newSnapshotCall reads accounts at timestamp, and calls newResponse only if all of them exist.
func newSnapshotCall[R any](accountIDs []string, timestamp uint64, newResponse func(txn.Snapshot) *R) Call[*R] {
	if err := ValidateTimestamp("timestamp", timestamp); err != nil {
		return &rejectedCall[*R]{err: err}
	}
	return &queryCall[txn.Snapshot, *R]{
		query: func(client *txn.Client, deadline time.Duration, done func(txn.Snapshot, error)) {
			client.ReadClientAccounts(accountIDs, timestamp, deadline, done)
		},
		convert: func(snapshot txn.Snapshot, err error) (*R, error) {
			if errors.Is(err, txn.ErrFutureTimestamp) {
				return nil, newFieldError("timestamp=%d is in the future", timestamp)
			}
			if err != nil {
				return nil, convertError(err)
			}
			for index := range snapshot.Accounts {
				if !snapshot.Accounts[index].Exists {
					return nil, newAccountNotFoundError(accountIDs[index], timestamp)
				}
			}
			return newResponse(snapshot), nil
		},
	}
}

func newAccountNotFoundError(accountID string, timestamp uint64) error {
	message := fmt.Sprintf("account id=%q does not exist", accountID)
	if timestamp != 0 {
		message += fmt.Sprintf(" at timestamp=%d", timestamp)
	}
	return status.Error(codes.NotFound, message)
}

// newMessages returns count empty messages that share one allocation.
func newMessages[M any](count int) []*M {
	values, pointers := make([]M, count), make([]*M, count)
	for index := range values {
		pointers[index] = &values[index]
	}
	return pointers
}
