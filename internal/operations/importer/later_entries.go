package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const entryPageSize = 1000

// maxPendingEntryCount limits the pages in flight, so that each arrives in time on a slow link.
const maxPendingEntryCount = 8 * entryPageSize

// entryHash covers all that an account's statement would show of an imported transfer, or of one of its postings.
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
			hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %q %q",
				entry.AccountID, entry.Amount, body.ListCounterparties(entry.AccountID), normalizeText(body.Reference), body.ValueDate, body.OriginalTime))
			hashes[entry.AccountID] = append(hashes[entry.AccountID], entryHash(hash[:]))
		}
	}
	return hashes
}

// transferHasher returns the hashes of a transfer by account.
type transferHasher func(*kaldenv1.ImportedTransfer) map[string][]entryHash

// readEntryHashes adds the hashes that the transfers of entries have for accountID to transferIDs.
func (i *importer) readEntryHashes(ctx context.Context, accountID string, entries []*kaldenv1.Entry, hashTransfer transferHasher, transferIDs map[entryHash][]uint64) error {
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	for _, entry := range entries {
		readHashes := func(ctx context.Context) error {
			transfer, err := i.Ledger.GetTransfer(ctx, &kaldenv1.GetTransferRequest{TransferId: entry.TransferId})
			if err != nil {
				return err
			}
			hashes := hashTransfer(&kaldenv1.ImportedTransfer{
				Postings: transfer.Postings, Reference: transfer.Reference, ValueDate: transfer.ValueDate, OriginalTime: transfer.OriginalTime, ExternalId: transfer.ExternalId,
			})
			mutex.Lock()
			defer mutex.Unlock()
			for _, hash := range hashes[accountID] {
				transferIDs[hash] = append(transferIDs[hash], entry.TransferId)
			}
			return nil
		}
		readers.Go(func() error { return i.retryCall(ctx, readHashes) })
	}
	return readers.Wait()
}

func (i *importer) readEntryPage(ctx context.Context, request *kaldenv1.ListEntriesRequest) (page *kaldenv1.ListEntriesResponse, err error) {
	err = i.retryCall(ctx, func(ctx context.Context) (err error) {
		page, err = i.Ledger.ListEntries(ctx, request)
		return err
	})
	return page, err
}

// isSameSecond compares two results of ledger.FormatTime. An empty text is in no second.
func isSameSecond(originalTime, otherTime string) bool {
	second, _, hasFraction := strings.Cut(originalTime, ".")
	return hasFraction && strings.HasPrefix(otherTime, second)
}

// collectLaterEntries adds an account's entries with the time of its first new row to laterEntries, those of this import too.
// It lists the whole second of sameTimeEntry, because an account does not order its entries by fractions of a second.
func (i *importer) collectLaterEntries(ctx context.Context, checked *account, limit *semaphore.Weighted) error {
	accountID, lastEntry := checked.id, checked.sameTimeEntry
	if checked.sameTimeEntry = nil; lastEntry == nil || lastEntry.SequenceNumber == checked.committedEntryCount {
		return nil
	}
	weight := int64(min(lastEntry.SequenceNumber, entryPageSize))
	if err := limit.Acquire(ctx, weight); err != nil {
		return err
	}
	defer limit.Release(weight)
	request := &kaldenv1.ListEntriesRequest{Id: accountID, Descending: true, PageSize: entryPageSize, MaxTimestamp: lastEntry.CommitTimestamp}
	collected := map[entryHash][]uint64{}
	firstTime, latestEntry := ledger.FormatTime(checked.firstTime), lastEntry
	for hasMore := true; hasMore; {
		page, err := i.readEntryPage(ctx, request)
		if err != nil {
			return err
		}
		request.PageToken, hasMore = page.NextPageToken, page.NextPageToken != ""
		var sameTimeEntries []*kaldenv1.Entry
		for _, entry := range page.Entries {
			if !isSameSecond(entry.OriginalTime, firstTime) {
				hasMore = false
				break
			}
			if entry.OriginalTime > latestEntry.OriginalTime {
				latestEntry = entry
			}
			if entry.OriginalTime == firstTime {
				sameTimeEntries = append(sameTimeEntries, entry)
			}
		}
		if err := i.readEntryHashes(ctx, accountID, sameTimeEntries, hashEntries, collected); err != nil {
			return err
		}
	}
	if latestEntry != lastEntry {
		if err := i.retryCall(ctx, func(ctx context.Context) error { return i.checkLatestEntry(ctx, checked, latestEntry) }); err != nil {
			return err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.Copy(i.laterEntries, collected)
	return nil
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
	return i.checkEntryHashes(ctx, hashEntries, func(next record, transferID uint64) *LineError {
		return newLineError(next.line, "another file has imported this row, as transfer_id=%d; if it is not a copy, set --allow-equal-rows", transferID)
	})
}

// checkEntryHashes compares the file with laterEntries, which must have the results of hashTransfer, and clears them.
func (i *importer) checkEntryHashes(ctx context.Context, hashTransfer transferHasher, newFault func(next record, transferID uint64) *LineError) error {
	if len(i.laterEntries) == 0 {
		return nil
	}
	defer clear(i.laterEntries)
	transferCount := 0
	return i.readRecords(ctx, "comparing with other imports", func(next record) bool {
		if next.transfer == nil {
			return true
		}
		transferCount++
		for _, hash := range slices.Concat(slices.Collect(maps.Values(hashTransfer(next.transfer)))...) {
			switch transferIDs := i.laterEntries[hash]; {
			case len(transferIDs) == 0:
			case transferCount <= i.report.ExistingTransferCount:
				i.laterEntries[hash] = transferIDs[:len(transferIDs)-1]
			default:
				return i.addFault(newFault(next, transferIDs[0]))
			}
		}
		return true
	})
}
