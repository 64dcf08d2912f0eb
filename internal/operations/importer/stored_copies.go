package importer

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// rowDetails has the normalized fields that can tell two postings with the same accounts and amount apart. They do so only if
// both postings have the field. A row's id is not stored, and its time and its joining depend on the export and on the flags.
type rowDetails [3]string

const externalIDIndex = 0

// newRowDetails sorts the day and the month of valueDate, which depend on DateOrder. A rounded number or a placeholder is no reference.
func newRowDetails(externalID, reference, valueDate string) rowDetails {
	if len(valueDate) == len(time.DateOnly) {
		month, day := valueDate[5:7], valueDate[8:]
		valueDate = valueDate[:4] + min(month, day) + max(month, day)
	}
	return rowDetails{externalIDIndex: normalizeExternalID(externalID), normalizeExternalID(reference), valueDate}
}

func getRowDetails(transfer *kaldenv1.ImportedTransfer) rowDetails {
	return newRowDetails(transfer.ExternalId, transfer.Reference, transfer.ValueDate)
}

// combineLabels returns each combination of the patterns of the fields.
func (d rowDetails) combineLabels(listPatterns func(value string) []string) []string {
	labels := []string{""}
	for _, value := range d {
		var extended []string
		for _, pattern := range listPatterns(value) {
			for _, label := range labels {
				extended = append(extended, label+"\n"+pattern)
			}
		}
		labels = extended
	}
	return labels
}

// The patterns of a field are these, and its quoted value.
const absentPattern, presentPattern = "absent", "present"

// listStoredLabels describes a committed transfer. It has a label of listConflictingLabels of exactly those rows from which it
// cannot be told apart.
func listStoredLabels(transfer *kaldenv1.ImportedTransfer) []string {
	return getRowDetails(transfer).combineLabels(func(value string) []string {
		if value == "" {
			return []string{absentPattern}
		}
		return []string{presentPattern, strconv.Quote(value)}
	})
}

func listConflictingLabels(transfer *kaldenv1.ImportedTransfer) []string {
	return getRowDetails(transfer).combineLabels(func(value string) []string {
		if value == "" {
			return []string{absentPattern, presentPattern}
		}
		return []string{absentPattern, strconv.Quote(value)}
	})
}

func listStoredHashes(transfer *kaldenv1.ImportedTransfer) []entryHash {
	return append(labelHashes(listEntryHashes(transfer), listStoredLabels(transfer)), listExternalIDHashes(transfer)...)
}

func listConflictingHashes(transfer *kaldenv1.ImportedTransfer) []entryHash {
	return labelHashes(listEntryHashes(transfer), listConflictingLabels(transfer))
}

func (i *importer) checksExternalIDs() bool {
	return i.externalIDLine != 0 && !i.AllowRepeatedExternalIDs
}

func (i *importer) checksRecurringRows() bool { return !i.AllowRecurringRows && !i.AllowEqualRows }

// checkStoredCopies refuses each new row that another file may have imported, at any time. It reads statements, because the search
// index can lag and needs a credential without prefixes. A later entry fails the condition of callImport.
func (i *importer) checkStoredCopies(ctx context.Context) error {
	var rules []copyRule
	if i.checksExternalIDs() {
		rules = append(rules, copyRule{listExternalIDHashes, func(next record, transferID uint64) *LineError {
			return newLineError(next.line, "another file has imported a posting with the same accounts and external_id=%.60q, as transfer_id=%d; "+externalIDRemedy,
				next.transfer.ExternalId, transferID)
		}})
	}
	if i.checksRecurringRows() {
		rules = append(rules, copyRule{listConflictingHashes, func(next record, transferID uint64) *LineError {
			return newLineError(next.line, "another file has imported this row as transfer_id=%d, or one that no external_id, value_date or reference tells apart from it; "+
				"a corrected time, or another --time-zone or --date-order, looks the same; remove this row or, if it is not a copy, set --allow-recurring-rows and --import-id=%s",
				transferID, i.report.ImportID)
		}})
	}
	hasHistory := false
	for _, checked := range i.accounts {
		hasHistory = hasHistory || checked.hasOtherEntries()
	}
	if len(rules) == 0 || !hasHistory {
		return nil
	}
	filter, selected := new(rowFilter), map[*account]bool{}
	err := i.readBatches(ctx, "listing the new rows", i.report.ExistingTransferCount, func(b *batch) bool {
		for _, transfer := range b.request.Transfers {
			if i.checksRecurringRows() || normalizeExternalID(transfer.ExternalId) != "" {
				i.selectStatements(transfer, selected, filter)
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	readers, readerCtx := errgroup.WithContext(ctx)
	readers.SetLimit(accountReaderCount)
	window := newEntryWindow()
	var readCount atomic.Int64
	var keptIDs sync.Map
	for checked := range selected {
		readers.Go(func() error {
			err := i.collectStoredCopies(readerCtx, checked, filter, &keptIDs, window)
			if status.Code(err) == codes.PermissionDenied {
				return fmt.Errorf("a new row may repeat a posting of a transfer of account %q that also has other accounts; use a credential that can read them or, "+
					"if no row is a copy, set --allow-recurring-rows and --import-id=%s: %w", checked.id, i.report.ImportID, err)
			} else if err != nil {
				return fmt.Errorf("read account %q: %w", checked.id, err)
			}
			i.OnProgress("reading earlier imports", readCount.Add(1), int64(len(selected)))
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return i.checkEntryHashes(ctx, listStoredHashes, rules...)
}

// hasOtherEntries reports whether an account with new rows has an entry that is not of this import.
func (a *account) hasOtherEntries() bool { return a.entryCount > a.committedEntryCount }

// sortAccounts orders the accounts of posting by the length of their statements.
func (i *importer) sortAccounts(posting *kaldenv1.Posting) (shorter, longer *account) {
	shorter, longer = i.accounts[posting.DebitAccountId], i.accounts[posting.CreditAccountId]
	if shorter.entryCount > longer.entryCount {
		return longer, shorter
	}
	return shorter, longer
}

// selectStatements adds transfer to filter, and selects the accounts whose statements show any earlier copy of one of its postings.
// A copy is in those of both its accounts, so the shorter one suffices, and none if one has only entries of this import.
func (i *importer) selectStatements(transfer *kaldenv1.ImportedTransfer, selected map[*account]bool, filter *rowFilter) {
	isSelected, pairs := false, transfer.Postings
	if normalizeExternalID(transfer.ExternalId) != "" {
		pairs = listAccountPairs(transfer)
	}
	for _, posting := range pairs {
		shorter, longer := i.sortAccounts(posting)
		if shorter.hasOtherEntries() && longer.hasOtherEntries() {
			selected[shorter], isSelected = true, true
			filter.addDetails(shorter.id, longer.id, getRowDetails(transfer))
		}
	}
	if isSelected {
		filter.addHashes(transfer)
	}
}

// collectStoredCopies adds the entries of checked that pass filter to laterEntries, with those of their other accounts:
// a net amount can equal that of a new row on one side only. A transfer is in several statements, so keptIDs has those that are added.
func (i *importer) collectStoredCopies(ctx context.Context, checked *account, filter *rowFilter, keptIDs *sync.Map, window *entryWindow) error {
	return i.scanStatement(ctx, window, statementScan{
		accountID: checked.id, entryCount: checked.entryCount,
		selectEntry: func(entry *kaldenv1.Entry) (isSelected, hasMore bool) {
			return filter.mayHaveExternalID(checked.id, entry) || i.checksRecurringRows() && filter.mayHaveDetails(checked.id, entry), true
		},
		visitTransfer: func(transferID uint64, transfer *kaldenv1.ImportedTransfer) {
			hashes := filter.selectHashes(transfer)
			if len(hashes) == 0 {
				return
			}
			if _, isKept := keptIDs.LoadOrStore(transferID, nil); !isKept {
				i.addLaterEntries(transferID, hashes)
			}
		},
	})
}
