package importer

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// contestedLedger is empty during the checks. Another version of the file then takes the indexes of the second call.
type contestedLedger struct {
	kaldenv1.LedgerClient
	laterCallCount atomic.Int64
}

func (*contestedLedger) GetAccount(context.Context, *kaldenv1.GetAccountRequest, ...grpc.CallOption) (*kaldenv1.Account, error) {
	return &kaldenv1.Account{Currency: "EUR", AllowNegative: true}, nil
}

func (*contestedLedger) ListEntries(context.Context, *kaldenv1.ListEntriesRequest, ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	return &kaldenv1.ListEntriesResponse{}, nil
}

func (l *contestedLedger) ImportTransfers(_ context.Context, request *kaldenv1.ImportTransfersRequest, _ ...grpc.CallOption) (*kaldenv1.ImportTransfersResponse, error) {
	switch {
	case request.CompareOnly:
		return &kaldenv1.ImportTransfersResponse{Failure: &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_NOT_FOUND}}, nil
	case request.StartIndex == ledger.MaxImportPostingCount:
		time.Sleep(time.Second)
		return &kaldenv1.ImportTransfersResponse{Failure: &kaldenv1.TransferResult{Reason: kaldenv1.Reason_REQUEST_KEY_REUSED}}, nil
	case request.StartIndex > 0:
		l.laterCallCount.Add(1)
	}
	return &kaldenv1.ImportTransfersResponse{CommittedCount: uint32(len(request.Transfers))}, nil
}

func TestNoRowFollowsThoseOfAnotherVersion(t *testing.T) {
	path := writeFile(t, "debit_account_id,credit_account_id,amount,currency,original_time\n"+strings.Repeat("bank,alice,1,EUR,1999-03-01T00:00:00Z\n", 3*ledger.MaxImportPostingCount))
	synctest.Test(t, func(t *testing.T) {
		api := &contestedLedger{}
		_, err := Run(t.Context(), path, Options{Ledger: api, Import: api, OnProgress: func(string, int64, int64) {}})
		require.ErrorContains(t, err, "the transfers up to line 4097 are imported")
		require.Zero(t, api.laterCallCount.Load())
	})
}
