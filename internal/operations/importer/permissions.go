package importer

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// unusedIndex is a position that no import reaches.
const unusedIndex = 1 << 62

// addAccountPairs adds the postings of transfer that are the first to debit or to credit an account to accountPairs.
func (i *importer) addAccountPairs(transfer *kaldenv1.ImportedTransfer) {
	for _, posting := range transfer.Postings {
		if debited, credited := i.accounts[posting.DebitAccountId], i.accounts[posting.CreditAccountId]; !debited.isDebited || !credited.isCredited {
			debited.isDebited, credited.isCredited = true, true
			i.accountPairs = append(i.accountPairs, [...]*account{debited, credited})
		}
	}
}

// checkPermissions shows the gateway each account in the way in which a write would, with calls that cannot write. It
// denies those by the roles and prefixes of the credential, before it looks at their other fields.
func (i *importer) checkPermissions(ctx context.Context) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallCount)
	for accounts := range slices.Chunk(i.listMissingAccounts(), openingBatchSize) {
		calls.Go(func() error {
			request := &kaldenv1.BatchOpenAccountsRequest{}
			for _, opened := range accounts {
				// Without a currency, each item is invalid.
				request.Accounts = append(request.Accounts, &kaldenv1.OpenAccountRequest{
					Id: opened.id, AllowNegative: opened.opening.AllowNegative, OverdraftLimit: opened.opening.OverdraftLimit, OriginalTime: opened.opening.OriginalTime,
				})
			}
			return i.retryCall(ctx, func(ctx context.Context) error {
				_, err := i.Ledger.BatchOpenAccounts(ctx, request)
				return err
			})
		})
	}
	for pairs := range slices.Chunk(i.accountPairs, ledger.MaxImportPostingCount) {
		calls.Go(func() error {
			request := &kaldenv1.ImportTransfersRequest{ImportId: i.report.ImportID, StartIndex: unusedIndex, CompareOnly: true}
			for _, pair := range pairs {
				request.Transfers = append(request.Transfers, &kaldenv1.ImportedTransfer{
					Postings:     []*kaldenv1.Posting{{DebitAccountId: pair[0].id, CreditAccountId: pair[1].id, Amount: 1, Currency: pair[0].currency}},
					OriginalTime: i.firstTransfer.transfer.OriginalTime,
				})
			}
			return i.retryCall(ctx, func(ctx context.Context) error {
				_, err := i.Import.ImportTransfers(ctx, request)
				return err
			})
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("check the permissions for the file's accounts: %w", err)
	}
	return nil
}
