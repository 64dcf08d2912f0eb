package importer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	minEntryPageSize, maxEntryPageSize = 32, 1000
	// pendingPageCount full pages are in flight at most.
	pendingPageCount = 8
	// targetPageDuration is the time for a page and its transfers above which pages shrink.
	targetPageDuration = time.Second
)

// entryWindow fits the number of entries in flight to the link, so that each call ends within its timeout.
type entryWindow struct {
	pageSize atomic.Int32
	// limit counts a full page of any size as maxEntryPageSize.
	limit *semaphore.Weighted
}

func newEntryWindow() *entryWindow {
	window := &entryWindow{limit: semaphore.NewWeighted(pendingPageCount * maxEntryPageSize)}
	window.pageSize.Store(minEntryPageSize)
	return window
}

// resizePages scales pageSize by factor, unless another page has already changed it.
func (w *entryWindow) resizePages(pageSize int32, factor float64) {
	w.pageSize.CompareAndSwap(pageSize, min(max(int32(float64(pageSize)*factor), minEntryPageSize), maxEntryPageSize))
}

// statementScan reads one account's statement backwards.
type statementScan struct {
	accountID  string
	entryCount uint64
	// selectEntry reports whether visitTransfer needs the transfer of entry, and whether the scan continues.
	selectEntry   func(entry *kaldenv1.Entry) (isSelected, hasMore bool)
	visitTransfer func(transferID uint64, transfer *kaldenv1.ImportedTransfer)
}

// scanStatement retries each call alone. It calls the functions of scan on its own goroutine.
func (i *importer) scanStatement(ctx context.Context, window *entryWindow, scan statementScan) (err error) {
	request := &kaldenv1.ListEntriesRequest{Id: scan.accountID, Descending: true}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = i.scanPage(ctx, window, scan, request)
	}
	return err
}

// scanPage advances request.PageToken.
func (i *importer) scanPage(ctx context.Context, window *entryWindow, scan statementScan, request *kaldenv1.ListEntriesRequest) (hasMore bool, err error) {
	weight := int64(min(scan.entryCount*maxEntryPageSize/uint64(window.pageSize.Load()), maxEntryPageSize))
	if err := window.limit.Acquire(ctx, weight); err != nil {
		return false, err
	}
	defer window.limit.Release(weight)
	var page *kaldenv1.ListEntriesResponse
	startTime := time.Now()
	err = i.retryCall(ctx, func(ctx context.Context) (err error) {
		request.PageSize = window.pageSize.Load()
		if page, err = i.Ledger.ListEntries(ctx, request); status.Code(err) == codes.DeadlineExceeded {
			window.resizePages(request.PageSize, 0.25)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	request.PageToken, hasMore = page.NextPageToken, true
	var transferIDs []uint64
	for index := 0; index < len(page.Entries) && hasMore; index++ {
		var isSelected bool
		if isSelected, hasMore = scan.selectEntry(page.Entries[index]); isSelected {
			transferIDs = append(transferIDs, page.Entries[index].TransferId)
		}
	}
	transfers, err := i.readTransfers(ctx, transferIDs)
	if err != nil {
		return false, err
	}
	if duration := time.Since(startTime); duration > targetPageDuration {
		window.resizePages(request.PageSize, 0.5)
	} else if duration < targetPageDuration/2 {
		window.resizePages(request.PageSize, 2)
	}
	for index, transfer := range transfers {
		scan.visitTransfer(transferIDs[index], &kaldenv1.ImportedTransfer{Postings: transfer.Postings, ExternalId: transfer.ExternalId})
	}
	return hasMore && request.PageToken != "", nil
}

func (i *importer) readTransfers(ctx context.Context, transferIDs []uint64) ([]*kaldenv1.Transfer, error) {
	transfers := make([]*kaldenv1.Transfer, len(transferIDs))
	readers, ctx := errgroup.WithContext(ctx)
	for index, transferID := range transferIDs {
		readers.Go(func() error {
			return i.retryCall(ctx, func(ctx context.Context) (err error) {
				transfers[index], err = i.Ledger.GetTransfer(ctx, &kaldenv1.GetTransferRequest{TransferId: transferID})
				return err
			})
		})
	}
	return transfers, readers.Wait()
}
