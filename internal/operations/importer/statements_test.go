package importer

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const slowLinkEntryCount = 3000

var slowLinkTime = time.Date(2019, 3, 1, 0, 0, 0, 0, time.UTC)

// slowLedger has slowLinkEntryCount entries of one time in each account. Its responses share one link, which also carries those that arrive too late.
type slowLedger struct {
	proxiedLedger
	// itemDuration is the time that the link needs for an entry or a transfer.
	itemDuration                time.Duration
	mutex                       sync.Mutex
	idleTime                    time.Time
	timeoutCount, transferCount int
}

func (l *slowLedger) sendItems(ctx context.Context, itemCount int) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
	}
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(itemCount)*l.itemDuration
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.timeoutCount++
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (l *slowLedger) ListEntries(ctx context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	offset, _ := strconv.Atoi(request.PageToken)
	page := &kaldenv1.ListEntriesResponse{}
	for ; offset < slowLinkEntryCount && len(page.Entries) < int(request.PageSize); offset++ {
		page.Entries = append(page.Entries, &kaldenv1.Entry{SequenceNumber: uint64(slowLinkEntryCount - offset), OriginalTime: ledger.FormatTime(slowLinkTime), ExternalId: "E1"})
	}
	if offset < slowLinkEntryCount {
		page.NextPageToken = strconv.Itoa(offset)
	}
	return page, l.sendItems(ctx, len(page.Entries))
}

func (l *slowLedger) GetTransfer(ctx context.Context, _ *kaldenv1.GetTransferRequest, _ ...grpc.CallOption) (*kaldenv1.Transfer, error) {
	l.mutex.Lock()
	l.transferCount++
	l.mutex.Unlock()
	return &kaldenv1.Transfer{}, l.sendItems(ctx, 1)
}

func TestSecondFileResumesOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// That is 250 bytes at 500 kbit/s.
		service := &slowLedger{itemDuration: 4 * time.Millisecond}
		i := &importer{
			Options:  Options{Ledger: service, ImportID: "day", RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {}},
			accounts: map[string]*account{},
		}
		content := transferHeader + ",external_id\n"
		for index := range 5 {
			content += fmt.Sprintf(",payer-%[1]d,payee-%[1]d,1,EUR,1999-03-02T00:00:00Z,E1\n", index)
		}
		i.source = openSource(t, content, Format{})
		require.NoError(t, i.checkFile(t.Context()))
		for _, checked := range i.accounts {
			checked.entryCount = slowLinkEntryCount
		}
		require.NoError(t, i.checkOtherImports(t.Context()))
		require.Zero(t, service.timeoutCount)
		require.Equal(t, 10*slowLinkEntryCount, service.transferCount)
	})
}
