package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// entryHash covers an account, an amount and the counterparties, and after labelHashes also a label.
type entryHash [16]byte

// hashEntries returns, for each account of transfer, the hash of its entry and, if there are several postings, of each that names the account.
func hashEntries(transfer *kaldenv1.ImportedTransfer) map[string][]entryHash {
	body, hashes := convertTransfer(transfer), map[string][]entryHash{}
	parts := [][]evidence.Posting{body.Postings}
	if len(body.Postings) > 1 {
		parts = slices.AppendSeq(parts, slices.Chunk(body.Postings, 1))
	}
	for _, body.Postings = range parts {
		entries, _ := body.ComputeEntries(nil) // checkFile has reported any error.
		for _, entry := range entries {
			hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", entry.AccountID, entry.Amount, listSortedCounterparties(body, entry.AccountID)))
			hashes[entry.AccountID] = append(hashes[entry.AccountID], entryHash(hash[:]))
		}
	}
	return hashes
}

func listEntryHashes(transfer *kaldenv1.ImportedTransfer) []entryHash {
	return slices.Concat(slices.Collect(maps.Values(hashEntries(transfer)))...)
}

// labelHashes returns a hash for each pair of one of hashes and one of labels.
func labelHashes(hashes []entryHash, labels []string) (labelled []entryHash) {
	input := make([]byte, 0, 256)
	for _, hash := range hashes {
		for _, label := range labels {
			sum := sha256.Sum256(append(append(input, hash[:]...), label...))
			labelled = append(labelled, entryHash(sum[:]))
		}
	}
	return labelled
}

// hashLister returns the hashes by which a transfer is compared.
type hashLister func(*kaldenv1.ImportedTransfer) []entryHash

// copyRule refuses a new row that shares one of its hashes with a transfer of another file.
type copyRule struct {
	listHashes hashLister
	newFault   func(next record, transferID uint64) *LineError
}

// listSameTimeLabels covers all that a row says, except its IDs.
func listSameTimeLabels(transfer *kaldenv1.ImportedTransfer) []string {
	return []string{fmt.Sprintf("%q %q %q", normalizeText(transfer.Reference), transfer.ValueDate, transfer.OriginalTime)}
}

func (i *importer) addLaterEntries(transferID uint64, hashes []entryHash) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, hash := range hashes {
		i.laterEntries[hash] = append(i.laterEntries[hash], transferID)
	}
}

// isSameSecond compares two results of ledger.FormatTime. An empty text is in no second.
func isSameSecond(originalTime, otherTime string) bool {
	second, _, hasFraction := strings.Cut(originalTime, ".")
	return hasFraction && strings.HasPrefix(otherTime, second)
}

// collectLaterEntries adds an account's entries with the time of its first new row to laterEntries, those of this import too.
// It lists the whole second of sameTimeEntry, because an account does not order its entries by fractions of a second.
func (i *importer) collectLaterEntries(ctx context.Context, checked *account, window *entryWindow) error {
	accountID, lastEntry := checked.id, checked.sameTimeEntry
	if checked.sameTimeEntry = nil; lastEntry == nil || lastEntry.SequenceNumber == checked.committedEntryCount {
		return nil
	}
	firstTime, latestEntry := ledger.FormatTime(checked.firstTime), lastEntry
	err := i.scanStatement(ctx, window, statementScan{
		accountID: accountID, entryCount: lastEntry.SequenceNumber, maxTimestamp: lastEntry.CommitTimestamp,
		selectEntry: func(entry *kaldenv1.Entry) (isSelected, hasMore bool) {
			if hasMore = isSameSecond(entry.OriginalTime, firstTime); hasMore && entry.OriginalTime > latestEntry.OriginalTime {
				latestEntry = entry
			}
			return entry.OriginalTime == firstTime, hasMore
		},
		visitTransfer: func(transferID uint64, transfer *kaldenv1.ImportedTransfer) {
			i.addLaterEntries(transferID, labelHashes(hashEntries(transfer)[accountID], listSameTimeLabels(transfer)))
		},
	})
	if err != nil || latestEntry == lastEntry {
		return err
	}
	return i.retryCall(ctx, func(ctx context.Context) error { return i.checkLatestEntry(ctx, checked, latestEntry) })
}

// checkLatestEntry repeats the check of the last entry for an earlier one that has the highest original time.
func (i *importer) checkLatestEntry(ctx context.Context, checked *account, latestEntry *kaldenv1.Entry) error {
	allowsSameTime, err := i.allowsSameTime(ctx, checked, latestEntry)
	if fault := checked.checkHistory(nil, latestEntry, allowsSameTime); err == nil && fault != nil {
		i.addFault(fault)
	}
	return err
}

// checkLaterTransfers refuses each new row that equals one of laterEntries for which no committed row of the file accounts.
func (i *importer) checkLaterTransfers(ctx context.Context) error {
	listHashes := func(transfer *kaldenv1.ImportedTransfer) []entryHash {
		return labelHashes(listEntryHashes(transfer), listSameTimeLabels(transfer))
	}
	return i.checkEntryHashes(ctx, listHashes, copyRule{listHashes, func(next record, transferID uint64) *LineError {
		return newLineError(next.line, "another file has imported this row, as transfer_id=%d; if it is not a copy, set --allow-equal-rows", transferID)
	}})
}

// checkEntryHashes compares the file with laterEntries, which must have the hashes of listStored, and clears them.
// Each committed row of the file accounts for one of them.
func (i *importer) checkEntryHashes(ctx context.Context, listStored hashLister, rules ...copyRule) error {
	if len(i.laterEntries) == 0 {
		return nil
	}
	defer clear(i.laterEntries)
	transferCount := 0
	return i.readRecords(ctx, "comparing with other imports", func(next record) bool {
		if next.transfer == nil {
			return true
		}
		if transferCount++; transferCount <= i.report.ExistingTransferCount {
			for _, hash := range listStored(next.transfer) {
				if transferIDs := i.laterEntries[hash]; len(transferIDs) > 0 {
					i.laterEntries[hash] = transferIDs[:len(transferIDs)-1]
				}
			}
			return true
		}
		for _, rule := range rules {
			for _, hash := range rule.listHashes(next.transfer) {
				if transferIDs := i.laterEntries[hash]; len(transferIDs) > 0 {
					return i.addFault(rule.newFault(next, transferIDs[0]))
				}
			}
		}
		return true
	})
}
