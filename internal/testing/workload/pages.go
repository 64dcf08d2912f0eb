package workload

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// pageRead selects a descending statement page.
type pageRead struct {
	kind                   Kind
	accountIndex, pageSize int32
	// shouldReadNextPage requests the next page, if there is one, as soon as this one has arrived.
	shouldReadNextPage bool
	// previousEntry is the last entry of the page that returned pageToken, or nil for a first page.
	previousEntry *kaldenv1.Entry
	pageToken     string
}

// preparePageRead may be called from any goroutine.
func (g *generator) preparePageRead(read pageRead) *readCall {
	call := g.newAccountRead(read.kind, read.accountIndex)
	request := &kaldenv1.ListEntriesRequest{Id: call.subject, PageSize: read.pageSize, PageToken: read.pageToken, Descending: true, AmountsOnly: g.mix.isAmountsOnly}
	return prepareRead(g, call, AsyncClient.ListEntriesAsync, request, func(page *kaldenv1.ListEntriesResponse) bool {
		call.result.EntryCount = len(page.Entries)
		if !isStatementConsistent(page.Entries) || read.previousEntry != nil && !isStatementConsistent([]*kaldenv1.Entry{read.previousEntry, page.Entries[0]}) {
			return false
		}
		if !g.mix.isAmountsOnly {
			g.history.checkPageDetails(call.subject, page)
		}
		if read.shouldReadNextPage && page.NextPageToken != "" {
			g.sendNextPageRead(read, page)
		}
		return true
	})
}

func (g *generator) sendNextPageRead(previous pageRead, page *kaldenv1.ListEntriesResponse) {
	call := g.preparePageRead(pageRead{
		kind: KindNextPage, accountIndex: previous.accountIndex, pageSize: previous.pageSize,
		previousEntry: page.Entries[len(page.Entries)-1], pageToken: page.NextPageToken,
	})
	call.result.Scheduled = g.getElapsedTime()
	g.inFlight.Add(1)
	if err := call.submit(); err != nil {
		g.finishRead(call, nil, false, err)
	}
}

// isStatementConsistent checks a descending statement page of a funded account.
func isStatementConsistent(entries []*kaldenv1.Entry) bool {
	for index := 1; index < len(entries); index++ {
		newer, older := entries[index-1], entries[index]
		if newer.SequenceNumber != older.SequenceNumber+1 || newer.Balance != older.Balance+newer.Amount || newer.CommitTimestamp <= older.CommitTimestamp {
			return false
		}
	}
	return len(entries) > 0
}
