package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"pgregory.net/rapid"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func TestTimestampsInOtherUnitsAreRefused(t *testing.T) {
	f := newFixture(t)
	nanoseconds := f.commitTransfer("bank", "alice", 1).CommitTimestamp
	const ticksBefore1970 = 621_355_968_000_000_000
	for _, value := range []uint64{2027, 20270101, 20270101120000, nanoseconds / 1e9, nanoseconds / 1e6, nanoseconds / 1e3, ticksBefore1970 + nanoseconds/100} {
		message := fmt.Sprintf("timestamp=%d would mean 19", value)
		requireError(f, ledger.NewGetAccountCall(&kaldenv1.GetAccountRequest{Id: "alice", Timestamp: value}), codes.InvalidArgument, message)
		requireError(f, ledger.NewReadBalancesCall(&kaldenv1.ReadBalancesRequest{AccountIds: []string{"alice"}, Timestamp: value}), codes.InvalidArgument, message)
		requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "alice", MinTimestamp: value}), codes.InvalidArgument, "min_"+message)
		requireError(f, ledger.NewListEntriesCall(&kaldenv1.ListEntriesRequest{Id: "alice", MaxTimestamp: value}), codes.InvalidArgument, "max_"+message)
	}
	require.Len(t, f.listEntries(&kaldenv1.ListEntriesRequest{Id: "alice", MinTimestamp: 1, MaxTimestamp: math.MaxUint64}).Entries, 1)
}

func TestFormatTimestampAgreesWithPackageTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamp := rapid.Int64Min(0).Draw(t, "timestamp")
		require.Equal(t, time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000000000Z"), ledger.FormatTimestamp(uint64(timestamp)))
	})
}
