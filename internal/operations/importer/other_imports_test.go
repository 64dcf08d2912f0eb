package importer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// pagedLedger has three pages of entries with one time, and fails every second request for a page.
type pagedLedger struct {
	proxiedLedger
	entry            *kaldenv1.Entry
	pageRequestCount int
}

func (l *pagedLedger) ListEntries(_ context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	page := &kaldenv1.ListEntriesResponse{Entries: []*kaldenv1.Entry{l.entry}}
	if request.PageSize == 1 {
		return page, nil
	}
	if l.pageRequestCount++; l.pageRequestCount%2 == 0 {
		return nil, status.Error(codes.Unavailable, "injected failure")
	}
	if len(request.PageToken) < 2 {
		page.NextPageToken = request.PageToken + "x"
	}
	return page, nil
}

func TestResumedImportRetriesEachPageAndSkipsItsOwnEntries(t *testing.T) {
	originalTime := time.Date(2019, 3, 1, 0, 0, 0, 0, time.UTC)
	for entryCount, expectedRequestCount := range map[uint64]int{3: 0, 4: 5} {
		service := &pagedLedger{entry: &kaldenv1.Entry{SequenceNumber: entryCount, OriginalTime: ledger.FormatTime(originalTime)}}
		i := &importer{
			Options:  Options{Ledger: service, ImportID: "day", RetryTimeout: 5 * time.Second, OnProgress: func(string, int64, int64) {}},
			source:   openSource(t, transferHeader+"\n", Format{}),
			accounts: map[string]*account{"": {firstTime: originalTime, committedEntryCount: 3, committedLine: 3, lastLine: 4}},
		}
		require.NoError(t, i.checkAccounts(t.Context()))
		require.NoError(t, i.checkOtherImports(t.Context()))
		require.Equal(t, expectedRequestCount, service.pageRequestCount)
	}
}
