package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// accountReaderCount accounts are read at once.
const accountReaderCount = 1024

// maxOpeningCallCount limits the unary calls among those reads, because a proxy needs a connection for each.
const maxOpeningCallCount = 48

// account is what the file says of one account.
type account struct {
	id, currency string
	// opening is nil unless the file opens the account, at openingLine.
	opening     *kaldenv1.OpenAccountRequest
	openingLine int
	// firstLine and lastLine are those of its transfers, or zero. skipCommittedLines moves firstLine past committedLine.
	firstLine, lastLine int
	firstTime, lastTime time.Time
	// change is the sum of its entries. lowestChange is the lowest negative sum after a debit, at lowestLine.
	// highestChange and highestLine are the same for credits. skipCommittedLines limits them to the new rows.
	change, lowestChange, highestChange int64
	lowestLine, highestLine             int
	// The last entry that an earlier run has imported is at committedLine.
	committedLine                 int
	exists, isDebited, isCredited bool
	// entryCount covers the entries that the checks have seen, and those that this run has posted since.
	entryCount uint64
	// committedEntryCount covers the entries up to committedLine, and committedKindCounts divides it by their IDs.
	// committedSecondCount covers those in the second of committedTime, which is that of the last.
	committedEntryCount, committedSecondCount uint64
	committedKindCounts                       [idKindsCount]uint64
	committedTime                             string
	// hasOtherKinds and hasOtherEntryInFirstSecond describe the entries of other imports. The second is that of firstTime.
	hasOtherKinds              [idKindsCount]bool
	hasOtherEntryInFirstSecond bool
}

func (i *importer) getAccount(id, currency string) (*account, error) {
	found := i.accounts[id]
	if found == nil {
		found = &account{id: strings.Clone(id), currency: strings.Clone(currency)} // The arguments alias a whole line.
		i.accounts[found.id] = found
	}
	if found.currency != currency {
		return nil, fmt.Errorf("account %q has currency=%q at line %d, not %q", id, found.currency, max(found.openingLine, found.firstLine), currency)
	}
	return found, nil
}

func convertTransfer(transfer *kaldenv1.ImportedTransfer) *evidence.Transfer {
	body := &evidence.Transfer{ValueDate: transfer.ValueDate, Reference: transfer.Reference, OriginalTime: transfer.OriginalTime}
	for _, posting := range transfer.Postings {
		body.Postings = append(body.Postings, evidence.Posting{
			DebitAccountID: posting.DebitAccountId, CreditAccountID: posting.CreditAccountId, Amount: posting.Amount, Currency: posting.Currency,
		})
	}
	return body
}

// checkFile needs no cluster.
func (i *importer) checkFile(ctx context.Context) error {
	// A statement cannot book an entry after its commit.
	maxTime := time.Now()
	index := newDuplicateIndex(i.source.info.Size())
	defer index.closeFile()
	var indexErr error
	err := i.readRecords(ctx, "checking the file", func(next record) bool {
		err := next.fault
		switch {
		case err != nil:
		case next.time.After(maxTime):
			err = fmt.Errorf("original_time=%s is in the future", next.time.Format(time.RFC3339))
		case !next.time.IsZero() && next.time.Year() < 1900, next.transfer != nil && next.time.IsZero():
			err = fmt.Errorf("original_time=%s precedes the year 1900", next.time.Format(time.RFC3339))
		case next.opening != nil:
			err = i.addOpening(next)
		case next.repeatedLine != 0 && !i.AllowEqualRows:
			return i.addFault(newLineError(next.repeatedLine, "it repeats a posting of the transfer id=%.60q at line %d; remove it or, if it is not a copy, set --allow-equal-rows", next.id, next.line))
		default:
			err, indexErr = i.addTransfer(next), i.indexTransfer(index, next)
		}
		return indexErr == nil && (err == nil || i.addFault(&LineError{next.line, err}))
	})
	if err = cmp.Or(err, indexErr); err != nil {
		return err
	}
	if len(i.accounts)+len(i.faults) == 0 {
		return errors.New("the file has no account and no transfer")
	}
	return i.checkRepeatedRows(ctx, index)
}

func (i *importer) addOpening(next record) error {
	opened, err := i.getAccount(next.opening.Id, next.opening.Currency)
	if err != nil {
		return err
	}
	if opened.opening != nil {
		return fmt.Errorf("account %q is also opened at line %d", opened.id, opened.openingLine)
	}
	next.opening.Id, next.opening.Currency = opened.id, opened.currency
	opened.opening, opened.openingLine = next.opening, next.line
	i.report.AccountCount++
	return nil
}

func (i *importer) addTransfer(next record) error {
	body := convertTransfer(next.transfer)
	if i.report.TransferCount++; i.report.TransferCount == 1 {
		i.firstTransfer, i.report.ImportID = next, cmp.Or(i.ImportID, next.listImportIDs()[0])
	}
	i.lastTransferLine, i.hasIDs = next.line, i.hasIDs || i.getIDKinds(next.transfer.SourceId, next.transfer.ExternalId) != 0
	i.hasInvalidValueYear = i.hasInvalidValueYear || ledger.ValidateValueYear(body.ValueDate) != nil
	i.hasRoundedID = i.hasRoundedID || checkRounding(columnExternalID, next.transfer.ExternalId) != nil
	entries, err := body.ComputeEntries(make([]evidence.Entry, 0, 2))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		changed, err := i.getAccount(entry.AccountID, entry.Currency)
		if err != nil {
			return err
		}
		if changed.firstLine == 0 {
			changed.firstLine, changed.firstTime = next.line, next.time
		} else if next.time.Before(changed.lastTime) {
			return fmt.Errorf("original_time=%s precedes that of line %d, which also has account %q; sort the file by time, oldest first",
				next.time.Format(time.RFC3339Nano), changed.lastLine, changed.id)
		}
		if entry.Amount > 0 && changed.change > math.MaxInt64-entry.Amount || entry.Amount < 0 && changed.change < math.MinInt64-entry.Amount {
			return fmt.Errorf("the balance of account %q would overflow 64 bits", changed.id)
		}
		changed.lastLine, changed.lastTime = next.line, next.time
		changed.addChange(entry.Amount, next.line)
	}
	i.addAccountPairs(next.transfer)
	return nil
}

func (a *account) addChange(amount int64, line int) {
	if a.change += amount; a.change < a.lowestChange {
		a.lowestChange, a.lowestLine = a.change, line
	} else if a.change > a.highestChange {
		a.highestChange, a.highestLine = a.change, line
	}
}

// checkLedger starts again if it has found faults while the calls of a killed run were still committing.
func (i *importer) checkLedger(ctx context.Context) error {
	for err := i.compareTransfers(ctx); ; i.faults = nil {
		if err == nil {
			err = i.skipCommittedLines(ctx)
		}
		if err == nil {
			err = i.checkAccounts(ctx)
		}
		if err == nil && len(i.faults) == 0 {
			err = i.checkOtherImports(ctx)
		}
		if err != nil || len(i.faults) == 0 {
			return err
		}
		checkedCount := i.report.ExistingTransferCount
		if err = i.compareTransfers(ctx); i.report.ExistingTransferCount == checkedCount {
			return err
		}
	}
}

// checkValueYears also finds rounded external IDs. It exempts the rows that have committed, because they cannot change.
func (i *importer) checkValueYears(ctx context.Context) error {
	if !i.hasInvalidValueYear && !i.hasRoundedID {
		return nil
	}
	return i.readBatches(ctx, "checking value dates and external IDs", i.report.ExistingTransferCount, func(b *batch) bool {
		for index, transfer := range b.request.Transfers {
			if err := cmp.Or(ledger.ValidateValueYear(transfer.ValueDate), checkRounding(columnExternalID, transfer.ExternalId)); err != nil && !i.addFault(&LineError{b.lines[index], err}) {
				return false
			}
		}
		return true
	})
}

// skipCommittedLines finds the first transfer of each account that this run would post, and their lowest sum.
func (i *importer) skipCommittedLines(ctx context.Context) error {
	if i.report.ExistingTransferCount == 0 || i.report.ExistingTransferCount == i.report.TransferCount {
		return nil
	}
	for _, changed := range i.accounts {
		changed.change, changed.lowestChange, changed.lowestLine, changed.highestChange, changed.highestLine = 0, 0, 0, 0, 0
	}
	return i.readRecords(ctx, "finding the new rows", func(next record) bool {
		if next.transfer == nil {
			return true
		}
		entries, _ := convertTransfer(next.transfer).ComputeEntries(nil) // checkFile has reported any error.
		for _, entry := range entries {
			if changed := i.accounts[entry.AccountID]; next.line > changed.committedLine {
				if changed.addChange(entry.Amount, next.line); changed.firstLine <= changed.committedLine {
					changed.firstLine, changed.firstTime = next.line, next.time
				}
			}
		}
		return true
	})
}

// checkAccounts compares the file's accounts with the cluster's.
func (i *importer) checkAccounts(ctx context.Context) error {
	readers, readerCtx := errgroup.WithContext(ctx)
	accounts, openingLimit := make(chan *account, accountReaderCount), semaphore.NewWeighted(maxOpeningCallCount)
	for range min(accountReaderCount, len(i.accounts)) {
		readers.Go(func() error {
			for checked := range accounts {
				err := i.retryCall(readerCtx, func(ctx context.Context) error { return i.checkAccount(ctx, checked, openingLimit) })
				if err != nil {
					return fmt.Errorf("read account %q: %w", checked.id, err)
				}
			}
			return nil
		})
	}
	sentCount := int64(0)
	for _, checked := range i.accounts {
		select {
		case accounts <- checked:
			sentCount++
			i.OnProgress("checking accounts", sentCount, int64(len(i.accounts)))
		case <-readerCtx.Done():
		}
	}
	close(accounts)
	err := readers.Wait()
	i.report.ExistingAccountCount = 0
	for _, checked := range i.accounts {
		if checked.exists && checked.opening != nil {
			i.report.ExistingAccountCount++
		}
	}
	return err
}

// checkAccount adds at most one fault, and returns the error of a call.
func (i *importer) checkAccount(ctx context.Context, checked *account, openingLimit *semaphore.Weighted) error {
	existing, err := i.Ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: checked.id})
	if checked.exists = err == nil; err != nil && status.Code(err) != codes.NotFound {
		return err
	}
	var lastEntry *kaldenv1.Entry
	hasNewTransfers := checked.lastLine > checked.committedLine
	if checked.exists && hasNewTransfers {
		page, err := i.Ledger.ListEntries(ctx, &kaldenv1.ListEntriesRequest{Id: checked.id, Descending: true, PageSize: 1, MaxTimestamp: existing.Timestamp})
		if err != nil {
			return err
		}
		if len(page.Entries) > 0 {
			lastEntry = page.Entries[0]
		}
	}
	checked.entryCount = lastEntry.GetSequenceNumber()
	fault := checked.checkSettings(existing)
	// A closed account refuses every opening, so its time cannot be compared.
	if fault == nil && checked.exists && existing.Status != kaldenv1.Account_CLOSED && checked.opening.GetOriginalTime()+checked.opening.GetOwnerId() != "" {
		if fault, err = i.checkOpeningTime(ctx, checked, openingLimit); err != nil {
			return err
		}
	}
	if fault == nil && hasNewTransfers {
		fault = cmp.Or(checked.checkHistory(existing, lastEntry), checked.checkOverflow(existing.GetBalance()))
	}
	if fault == nil && hasNewTransfers && !i.AllowOverdrawn {
		fault = checked.checkFunds(existing)
	}
	if fault != nil {
		i.addFault(fault)
	}
	return nil
}

// checkSettings takes nil if the account does not exist.
func (a *account) checkSettings(existing *kaldenv1.Account) *LineError {
	switch {
	case existing == nil && a.opening == nil:
		return newLineError(a.firstLine, "account %q is neither in the file nor in the ledger", a.id)
	case existing == nil:
		if err := cmp.Or(checkRounding(columnID, a.id), checkRounding(columnOwnerID, a.opening.OwnerId)); err != nil {
			return &LineError{a.openingLine, err}
		}
	case existing.Currency != a.currency:
		return newLineError(max(a.openingLine, a.firstLine), "account %q exists with currency=%q, not %q", a.id, existing.Currency, a.currency)
	case a.opening != nil && (existing.AllowNegative != a.opening.AllowNegative || existing.OverdraftLimit != a.opening.OverdraftLimit):
		return newLineError(a.openingLine, "account %q exists with allow_negative=%t and overdraft_limit=%d", a.id, existing.AllowNegative, existing.OverdraftLimit)
	}
	return nil
}

// checkOpeningTime repeats the opening of an existing account, which writes no record. An opening without an original time also matches.
func (i *importer) checkOpeningTime(ctx context.Context, checked *account, limit *semaphore.Weighted) (*LineError, error) {
	if err := limit.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer limit.Release(1)
	opening := proto.CloneOf(checked.opening)
	for _, originalTime := range []string{opening.OriginalTime, ""} {
		opening.OriginalTime = originalTime
		if _, err := i.Ledger.OpenAccount(ctx, opening); status.Code(err) != codes.AlreadyExists {
			return nil, err
		}
	}
	if opening.OwnerId != "" {
		return newLineError(checked.openingLine, "account %q was not opened with owner_id=%q, original_time=%q and this limit; an opening cannot change, so correct or remove this row",
			checked.id, opening.OwnerId, checked.opening.OriginalTime), nil
	}
	return newLineError(checked.openingLine, "account %q was opened with another original_time than %s, or another limit or owner_id; an opening cannot change, so correct or remove this row", checked.id, checked.opening.OriginalTime), nil
}

// checkHistory refuses transfers that cannot follow lastEntry, which is nil if the account has none.
func (a *account) checkHistory(existing *kaldenv1.Account, lastEntry *kaldenv1.Entry) *LineError {
	switch accountStatus := existing.GetStatus(); {
	case accountStatus == kaldenv1.Account_FROZEN || accountStatus == kaldenv1.Account_CLOSED:
		return newLineError(a.lastLine, "account %q has status=%s", a.id, accountStatus)
	case lastEntry == nil:
	case lastEntry.OriginalTime == "":
		return newLineError(a.lastLine, "account %q has transfer_id=%d, which was not imported; history must precede all other transfers", a.id, lastEntry.TransferId)
	case lastEntry.OriginalTime > ledger.FormatTime(a.firstTime):
		return newLineError(a.firstLine, "account %q already has a later entry, with original_time=%s; another file may have had these rows", a.id, lastEntry.OriginalTime)
	}
	return nil
}

func (a *account) checkOverflow(balance int64) *LineError {
	line := a.highestLine
	if balance < math.MinInt64-a.lowestChange {
		line = a.lowestLine
	} else if balance <= math.MaxInt64-a.highestChange {
		return nil
	}
	return newLineError(line, "the balance of account %q would overflow 64 bits, from balance=%d", a.id, balance)
}

func (a *account) checkFunds(existing *kaldenv1.Account) *LineError {
	allowNegative, limit := a.opening.GetAllowNegative(), a.opening.GetOverdraftLimit()
	if existing != nil {
		allowNegative, limit = existing.AllowNegative, existing.OverdraftLimit
	}
	if balance := existing.GetBalance() + a.lowestChange; a.lowestLine > a.committedLine && !allowNegative && balance < -limit {
		return newLineError(a.lowestLine, "account %q would fall to balance=%d with overdraft_limit=%d; if it did, set --allow-overdrawn", a.id, balance, limit)
	}
	return nil
}
