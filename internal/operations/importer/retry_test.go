package importer

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestRetryOutlastsASlowUpload(t *testing.T) {
	for uploadDuration, expected := range map[time.Duration]codes.Code{12 * time.Second: codes.OK, time.Hour: codes.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			i, startTime := &importer{Options: Options{RetryTimeout: time.Minute}}, time.Now()
			err := i.retryCall(t.Context(), func(ctx context.Context) error {
				timeout := 5 * time.Second
				if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
					timeout = time.Until(deadline)
				}
				if time.Sleep(min(timeout, uploadDuration)); timeout < uploadDuration {
					return status.Error(codes.DeadlineExceeded, "the upload is incomplete")
				}
				return nil
			})
			require.Equal(t, expected, status.Code(err))
			require.Less(t, time.Since(startTime), 2*i.RetryTimeout)
		})
	}
}

// proxiedLedger has every account. It fails the unary calls that exceed the 768 connections of Debian's nginx, at two each.
type proxiedLedger struct {
	kaldenv1.LedgerClient
	callCount atomic.Int64
}

func (*proxiedLedger) GetAccount(context.Context, *kaldenv1.GetAccountRequest, ...grpc.CallOption) (*kaldenv1.Account, error) {
	return &kaldenv1.Account{}, nil
}

func (l *proxiedLedger) OpenAccount(context.Context, *kaldenv1.OpenAccountRequest, ...grpc.CallOption) (*kaldenv1.Account, error) {
	defer l.callCount.Add(-1)
	if l.callCount.Add(1) > 768/2 {
		return nil, status.Error(codes.Unknown, "HTTP status 500")
	}
	time.Sleep(time.Millisecond)
	return &kaldenv1.Account{}, nil
}

func TestCheckOfOpeningsFitsTheConnectionsOfAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := &importer{Options: Options{Ledger: &proxiedLedger{}, OnProgress: func(string, int64, int64) {}}, accounts: map[string]*account{}}
		for index := range 2 * accountReaderCount {
			i.accounts[fmt.Sprint(index)] = &account{opening: &kaldenv1.OpenAccountRequest{OriginalTime: "2019-01-01T00:00:00Z"}}
		}
		require.NoError(t, i.checkAccounts(t.Context()))
		require.Equal(t, len(i.accounts), i.report.ExistingAccountCount)
	})
}
