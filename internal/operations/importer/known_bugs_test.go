//go:build knownbugs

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
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// slowLedger answers only small pages in time.
type slowLedger struct{ pagedLedger }

func (l *slowLedger) ListEntries(ctx context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	if request.PageSize > 100 {
		return nil, status.Error(codes.DeadlineExceeded, "injected timeout")
	}
	return l.pagedLedger.ListEntries(ctx, request)
}

func TestKnownBugSecondFileCannotResumeOnASlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "on a slow link, an import of one date cannot resume if another file has posted to its accounts", `read account .* injected timeout`, func(t *testing.T) {
		originalTime := time.Date(2019, 3, 1, 0, 0, 0, 0, time.UTC)
		service := &slowLedger{pagedLedger{entry: &kaldenv1.Entry{SequenceNumber: 4, OriginalTime: ledger.FormatTime(originalTime)}}}
		i := &importer{
			Options:      Options{Ledger: service, ImportID: "day", RetryTimeout: 2 * time.Second, OnProgress: func(string, int64, int64) {}},
			accounts:     map[string]*account{"": {firstTime: originalTime, committedEntryCount: 3, committedLine: 3, lastLine: 4}},
			laterEntries: map[entryHash][]uint64{},
		}
		require.NoError(t, i.checkAccounts(t.Context()))
	})
}
