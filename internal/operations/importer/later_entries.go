package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"

	"golang.org/x/sync/semaphore"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const entryPageSize = 1000

// maxPendingEntryCount limits the pages in flight, so that each arrives in time on a slow link.
const maxPendingEntryCount = 8 * entryPageSize

// entryHash covers all that an account's statement shows of an imported transfer.
type entryHash [16]byte

func hashEntry(accountID string, entry *kaldenv1.Entry) entryHash {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %q %q", accountID, entry.Amount, entry.CounterpartyAccountIds, normalizeText(entry.Reference), entry.ValueDate, entry.OriginalTime))
	return entryHash(hash[:])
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
		var page *kaldenv1.ListEntriesResponse
		err := i.retryCall(ctx, func(ctx context.Context) (err error) {
			page, err = i.Ledger.ListEntries(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		request.PageToken, hasMore = page.NextPageToken, page.NextPageToken != ""
		for _, entry := range page.Entries {
			if !isSameSecond(entry.OriginalTime, firstTime) {
				hasMore = false
				break
			}
			if entry.OriginalTime > latestEntry.OriginalTime {
				latestEntry = entry
			}
			if entry.OriginalTime == firstTime {
				hash := hashEntry(accountID, entry)
				collected[hash] = append(collected[hash], entry.TransferId)
			}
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
		body := convertTransfer(next.transfer)
		entries, _ := body.ComputeEntries(nil) // checkFile has reported any error.
		for _, entry := range entries {
			hash := hashEntry(entry.AccountID, &kaldenv1.Entry{
				Amount: entry.Amount, CounterpartyAccountIds: body.ListCounterparties(entry.AccountID),
				Reference: body.Reference, ValueDate: body.ValueDate, OriginalTime: body.OriginalTime,
			})
			switch transferIDs := i.laterEntries[hash]; {
			case len(transferIDs) == 0:
			case transferCount <= i.report.ExistingTransferCount:
				i.laterEntries[hash] = transferIDs[:len(transferIDs)-1]
			default:
				return i.addFault(newLineError(next.line, "another file has imported this row, as transfer_id=%d; if it is not a copy, set --allow-equal-rows", transferIDs[0]))
			}
		}
		return true
	})
}
