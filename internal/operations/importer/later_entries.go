package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"

	"golang.org/x/sync/semaphore"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const entryPageSize = 1000

// maxPendingEntryCount limits the pages in flight, so that each arrives in time on a slow link.
const maxPendingEntryCount = 8 * entryPageSize

// entryHash covers all that an account's statement shows of an imported transfer.
type entryHash [16]byte

func hashEntry(accountID string, entry *kaldenv1.Entry) entryHash {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %q %q", accountID, entry.Amount, entry.CounterpartyAccountIds, entry.Reference, entry.ValueDate, entry.OriginalTime))
	return entryHash(hash[:])
}

// collectLaterEntries adds an account's entries with the time of its sameTimeEntry to laterEntries, those of this import too.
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
			if entry.OriginalTime != lastEntry.OriginalTime {
				hasMore = false
				break
			}
			hash := hashEntry(accountID, entry)
			collected[hash] = append(collected[hash], entry.TransferId)
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.Copy(i.laterEntries, collected)
	return nil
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
