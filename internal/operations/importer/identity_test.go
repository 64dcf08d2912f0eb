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

// restrictedLedger lists one entry, and denies its transfer.
type restrictedLedger struct {
	proxiedLedger
	entry *kaldenv1.Entry
}

func (l *restrictedLedger) ListEntries(context.Context, *kaldenv1.ListEntriesRequest, ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	return &kaldenv1.ListEntriesResponse{Entries: []*kaldenv1.Entry{l.entry}}, nil
}

func (*restrictedLedger) GetTransfer(context.Context, *kaldenv1.GetTransferRequest, ...grpc.CallOption) (*kaldenv1.Transfer, error) {
	return nil, status.Error(codes.PermissionDenied, "injected denial")
}

func TestZoneCheckReadsOnlyATransferThatMayBeACopy(t *testing.T) {
	const content = transferHeader + ",value_date,reference,external_id\n1,alice,shop,7,EUR,2019-01-01 12:00,2019-01-01,Lunch,TX-2\n"
	for _, test := range []struct {
		counterpartyID, valueDate, reference string
		mayBeCopy                            bool
	}{
		{"shop", "2019-01-01", "LUNCH", true},
		{"bank", "2019-01-01", "Lunch", false},
		{"shop", "2018-12-31", "Lunch", false},
		{"shop", "2019-01-01", "Interest", false},
	} {
		service := &restrictedLedger{entry: &kaldenv1.Entry{
			OriginalTime: ledger.FormatTime(time.Date(2019, 1, 1, 9, 0, 0, 0, time.UTC)), ValueDate: test.valueDate, Reference: test.reference,
			CounterpartyAccountIds: []string{"fees", test.counterpartyID},
		}}
		i := &importer{
			Options:  Options{Ledger: service, RetryTimeout: 5 * time.Second, OnProgress: func(string, int64, int64) {}},
			source:   openSource(t, content, Format{Location: time.UTC}),
			accounts: map[string]*account{},
		}
		require.NoError(t, i.checkFile(t.Context()))
		require.NoError(t, i.joinFaults())
		i.accounts["alice"].entryCount, i.accounts["shop"].entryCount = 1, 2
		if err := i.checkOtherFormats(t.Context()); test.mayBeCopy {
			require.ErrorContains(t, err, "--import-id="+i.report.ImportID)
		} else {
			require.NoError(t, err, "%+v", test)
		}
	}
}
