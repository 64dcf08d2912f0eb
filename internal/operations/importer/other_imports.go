package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// idKinds is the set of permanent IDs that a row or an entry has. A row can be told apart from an entry only if their sets intersect.
type idKinds uint8

const (
	hasSourceID idKinds = 1 << iota
	hasExternalID
	idKindsCount
)

func (i *importer) getIDKinds(sourceID, externalID string) (kinds idKinds) {
	if sourceID != "" {
		kinds = hasSourceID
	}
	if !i.AllowRepeatedExternalIDs && normalizeExternalID(externalID) != "" {
		kinds |= hasExternalID
	}
	return kinds
}

// isSameSecond compares two results of ledger.FormatTime. An empty text is in no second.
func isSameSecond(originalTime, otherTime string) bool {
	second, _, hasFraction := strings.Cut(originalTime, ".")
	return hasFraction && strings.HasPrefix(otherTime, second)
}

// addCommittedEntry counts the entry that this import has given a at line.
func (a *account) addCommittedEntry(line int, kinds idKinds, originalTime string) {
	if !isSameSecond(a.committedTime, originalTime) {
		a.committedTime, a.committedSecondCount = originalTime, 0
	}
	a.committedLine = line
	a.committedEntryCount++
	a.committedSecondCount++
	a.committedKindCounts[kinds]++
}

// hasOtherEntries reports whether an account with new rows has an entry that is not of this import.
func (a *account) hasOtherEntries() bool { return a.entryCount > a.committedEntryCount }

// hasIncomparableEntry reports whether another import has given a an entry that a row with rowKinds may repeat unnoticed.
func (a *account) hasIncomparableEntry(rowKinds idKinds) bool {
	for kinds, isPresent := range a.hasOtherKinds {
		if isPresent && idKinds(kinds)&rowKinds == 0 {
			return true
		}
	}
	return false
}

// idHash is that of a source ID, or of an external ID with one account or two.
type idHash [16]byte

func hashSourceID(sourceID string) idHash {
	hash := sha256.Sum256([]byte(normalizeText(sourceID)))
	return idHash(hash[:])
}

// hashAccountExternalID stands for an entry of accountID with externalID that has a source ID, or that has none.
func hashAccountExternalID(accountID, externalID string, entryHasSourceID bool) idHash {
	hash := sha256.Sum256(fmt.Appendf(nil, "%t %q %q", entryHasSourceID, accountID, normalizeExternalID(externalID)))
	return idHash(hash[:])
}

// storedIDs has the IDs of the ledger that a new row may have too.
type storedIDs struct {
	// newRows has each source ID of the new rows, and each pair of an account and an external ID.
	newRows bloomFilter
	mutex   sync.Mutex
	// transferIDs lists each transfer once, although it is in several statements.
	transferIDs map[idHash][]uint64
}

func (s *storedIDs) addTransfer(transferID uint64, hashes ...idHash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, hash := range hashes {
		if !slices.Contains(s.transferIDs[hash], transferID) {
			s.transferIDs[hash] = append(s.transferIDs[hash], transferID)
		}
	}
}

// checkOtherImports refuses each new row that has the ID of an entry of the file's accounts, or that no ID tells apart from one.
// It reads statements, because the search index can lag and needs a credential without prefixes. A later entry fails the condition of callImport.
func (i *importer) checkOtherImports(ctx context.Context) error {
	var scanned []*account
	for _, checked := range i.accounts {
		if checked.hasOtherEntries() {
			scanned = append(scanned, checked)
		}
	}
	if len(scanned) == 0 {
		return nil
	}
	stored := &storedIDs{transferIDs: map[idHash][]uint64{}}
	err := i.readBatches(ctx, "listing the new rows", i.report.ExistingTransferCount, func(b *batch) bool {
		for _, transfer := range b.request.Transfers {
			i.addNewRow(&stored.newRows, transfer)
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
	for _, checked := range scanned {
		readers.Go(func() error {
			err := i.collectStoredIDs(readerCtx, checked, stored, window)
			if status.Code(err) == codes.PermissionDenied {
				return fmt.Errorf("a new row has the external_id of a transfer of account %q that also has other accounts; use a credential that can read them or, "+
					"if no row is a copy, set --allow-repeated-external-ids: %w", checked.id, err)
			} else if err != nil {
				return fmt.Errorf("read account %q: %w", checked.id, err)
			}
			i.OnProgress("reading earlier imports", readCount.Add(1), int64(len(scanned)))
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return i.compareIDs(ctx, stored.transferIDs)
}

func (i *importer) addNewRow(filter *bloomFilter, transfer *kaldenv1.ImportedTransfer) {
	kinds := i.getIDKinds(transfer.SourceId, transfer.ExternalId)
	if kinds&hasSourceID != 0 {
		filter.addKey(normalizeText(transfer.SourceId))
	}
	if kinds&hasExternalID != 0 {
		for _, posting := range transfer.Postings {
			filter.addKey(posting.CreditAccountId, normalizeExternalID(transfer.ExternalId))
			filter.addKey(posting.DebitAccountId, normalizeExternalID(transfer.ExternalId))
		}
	}
}

// collectStoredIDs adds the entries of checked that pass the filter to stored, and sets hasOtherKinds and hasOtherEntryInFirstSecond.
func (i *importer) collectStoredIDs(ctx context.Context, checked *account, stored *storedIDs, window *entryWindow) error {
	var kindCounts [idKindsCount]uint64
	firstTime, firstSecondCount := ledger.FormatTime(checked.firstTime), uint64(0)
	err := i.scanStatement(ctx, window, statementScan{
		accountID: checked.id, entryCount: checked.entryCount,
		selectEntry: func(entry *kaldenv1.Entry) (isSelected, hasMore bool) {
			if hasMore = isSameSecond(entry.OriginalTime, firstTime); hasMore {
				firstSecondCount++
			}
			kinds := i.getIDKinds(entry.SourceId, entry.ExternalId)
			if kindCounts[kinds]++; kinds&hasSourceID != 0 && stored.newRows.mayHaveKey(normalizeText(entry.SourceId)) {
				stored.addTransfer(entry.TransferId, hashSourceID(entry.SourceId))
			}
			if isSelected = kinds&hasExternalID != 0 && stored.newRows.mayHaveKey(checked.id, normalizeExternalID(entry.ExternalId)); isSelected {
				stored.addTransfer(entry.TransferId, hashAccountExternalID(checked.id, entry.ExternalId, kinds&hasSourceID != 0))
			}
			return isSelected, hasMore || i.hasIDs
		},
		visitTransfer: func(transferID uint64, transfer *kaldenv1.ImportedTransfer) {
			stored.addTransfer(transferID, listExternalIDHashes(transfer)...)
		},
	})
	for kinds, count := range kindCounts {
		// The scan for a file without IDs has ended early, and any entry is incomparable with its rows.
		checked.hasOtherKinds[kinds] = count > checked.committedKindCounts[kinds] || !i.hasIDs
	}
	checked.hasOtherEntryInFirstSecond = firstSecondCount > 0 && (!isSameSecond(checked.committedTime, firstTime) || firstSecondCount > checked.committedSecondCount)
	return err
}

// compareIDs checks the new rows. Each committed row of the file accounts for one transfer with its external ID.
func (i *importer) compareIDs(ctx context.Context, transferIDs map[idHash][]uint64) error {
	transferCount := 0
	return i.readRecords(ctx, "comparing with other imports", func(next record) bool {
		if next.transfer == nil {
			return true
		}
		if transferCount++; transferCount > i.report.ExistingTransferCount {
			fault := i.checkNewRow(next, transferIDs)
			return fault == nil || i.addFault(fault)
		}
		hashes := listExternalIDHashes(next.transfer)
		for _, accountID := range ledger.ListImportAccounts(&kaldenv1.ImportTransfersRequest{Transfers: []*kaldenv1.ImportedTransfer{next.transfer}}) {
			hashes = append(hashes, hashAccountExternalID(accountID, next.transfer.ExternalId, next.transfer.SourceId != ""))
		}
		for _, hash := range hashes {
			if matches := transferIDs[hash]; len(matches) > 0 {
				transferIDs[hash] = matches[:len(matches)-1]
			}
		}
		return true
	})
}

func (i *importer) checkNewRow(next record, transferIDs map[idHash][]uint64) *LineError {
	kinds := i.getIDKinds(next.transfer.SourceId, next.transfer.ExternalId)
	if matches := transferIDs[hashSourceID(next.transfer.SourceId)]; kinds&hasSourceID != 0 && len(matches) > 0 {
		return newLineError(next.line, "another file has imported id=%.60q, as transfer_id=%d; remove this row or, if each export numbers its rows anew, set --allow-repeated-ids",
			next.id, matches[0])
	}
	for _, hash := range listExternalIDHashes(next.transfer) {
		if matches := transferIDs[hash]; kinds&hasExternalID != 0 && len(matches) > 0 {
			return newLineError(next.line, "another file has imported a posting with the same accounts and external_id=%.60q, as transfer_id=%d; "+externalIDRemedy,
				next.transfer.ExternalId, matches[0])
		}
	}
	if i.AllowEqualRows {
		return nil
	}
	sharesOnlyID := func(accountID string) bool {
		return len(transferIDs[hashAccountExternalID(accountID, next.transfer.ExternalId, false)]) > 0 ||
			kinds&hasSourceID == 0 && len(transferIDs[hashAccountExternalID(accountID, next.transfer.ExternalId, true)]) > 0
	}
	for _, posting := range next.transfer.Postings {
		for _, changed := range [...]*account{i.accounts[posting.DebitAccountId], i.accounts[posting.CreditAccountId]} {
			switch {
			case !i.AllowRecurringRows && kinds&hasExternalID != 0 && sharesOnlyID(changed.id):
				return newLineError(next.line, "account %q has an entry of another import with external_id=%.60q, and no id tells the two apart; it may be this row with a corrected account; "+
					"remove this row or, if it is not a copy, set --allow-recurring-rows and --import-id=%s", changed.id, next.transfer.ExternalId, i.report.ImportID)
			case !changed.hasIncomparableEntry(kinds):
			case !i.AllowRecurringRows:
				return newLineError(next.line, "account %q has entries of another import, and %s; an edited copy, or one in another --time-zone or --date-order, would pass for a new row; "+
					"if no row of this file is a copy, set --allow-recurring-rows and --import-id=%s", changed.id, describeMissingID(kinds), i.report.ImportID)
			case changed.hasOtherEntryInFirstSecond && isSameSecond(next.transfer.OriginalTime, ledger.FormatTime(changed.firstTime)):
				return newLineError(next.line, "account %q already has an entry at this time from another import, and %s; if no row of this second is a copy, set --allow-equal-rows",
					changed.id, describeMissingID(kinds))
			}
		}
	}
	return nil
}

func describeMissingID(rowKinds idKinds) string {
	return [idKindsCount]string{
		"this row has no permanent id or external_id", "some of them have no id", "some of them have no external_id", "some of them have no id or external_id",
	}[rowKinds]
}
