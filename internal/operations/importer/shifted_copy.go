package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// checkShiftedCopy refuses the first transfer if the ledger has one of variants, which are that transfer in other formats.
// It compares entries, because the identity of the earlier import may cover an id that this file does not have.
func (i *importer) checkShiftedCopy(ctx context.Context, variants []*kaldenv1.ImportedTransfer) error {
	entries, _ := convertTransfer(i.firstTransfer.transfer).ComputeEntries(nil) // checkFile has reported any error.
	if len(entries) == 0 || len(variants) == 0 {
		return nil
	}
	// A copy is in the statement of each account, so the shortest one suffices.
	expected := slices.MinFunc(entries, func(left, right evidence.Entry) int {
		return cmp.Compare(i.accounts[left.AccountID].entryCount, i.accounts[right.AccountID].entryCount)
	})
	if i.accounts[expected.AccountID].entryCount == 0 {
		return nil
	}
	originalTimes := map[string]bool{}
	for _, variant := range variants {
		originalTimes[variant.OriginalTime] = true
	}
	transferIDs, err := i.collectShiftedEntries(ctx, expected, originalTimes)
	if err != nil {
		return fmt.Errorf("search account %q for line %d in another --time-zone or --date-order, which --import-id=%s would skip: %w",
			expected.AccountID, i.firstTransfer.line, i.report.ImportID, err)
	}
	for _, variant := range variants {
		if copyIDs := transferIDs[hashEntries(variant)[expected.AccountID][0]]; len(copyIDs) > 0 {
			i.addFault(newLineError(i.firstTransfer.line, "another file has imported this row as transfer_id=%d at original_time=%s, as another --time-zone or --date-order reads it; "+
				"if this row is not a copy of it, set --import-id=%s", copyIDs[0], variant.OriginalTime, i.report.ImportID))
			break
		}
	}
	return nil
}

// collectShiftedEntries returns the transfer IDs of the entries with the account and amount of expected and one of originalTimes, by hash.
// Its pages start small, because the last entry usually precedes all of originalTimes.
func (i *importer) collectShiftedEntries(ctx context.Context, expected evidence.Entry, originalTimes map[string]bool) (map[entryHash][]uint64, error) {
	minTime, transferIDs := slices.Min(slices.Collect(maps.Keys(originalTimes))), map[entryHash][]uint64{}
	request := &kaldenv1.ListEntriesRequest{Id: expected.AccountID, Descending: true, PageSize: 1}
	for hasMore := true; hasMore; request.PageSize = min(2*request.PageSize, entryPageSize) {
		page, err := i.readEntryPage(ctx, request)
		if err != nil {
			return nil, err
		}
		request.PageToken, hasMore = page.NextPageToken, page.NextPageToken != ""
		var candidates []*kaldenv1.Entry
		for _, entry := range page.Entries {
			if entry.OriginalTime < minTime && !isSameSecond(entry.OriginalTime, minTime) {
				hasMore = false
			} else if entry.Amount == expected.Amount && originalTimes[entry.OriginalTime] {
				candidates = append(candidates, entry)
			}
		}
		if err := i.readEntryHashes(ctx, expected.AccountID, candidates, hashEntries, transferIDs); err != nil {
			return nil, err
		}
	}
	return transferIDs, nil
}
