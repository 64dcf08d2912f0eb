package archive_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// heldSender answers nothing, so each pass stays at its first operation.
type heldSender struct {
	protocol.Sender
	operations []protocol.Operation
}

func (s *heldSender) Send(_ protocol.Kind, _ time.Duration, operation protocol.Operation) {
	s.operations = append(s.operations, operation)
}

// newStoreWithFullPeriods returns rangeCount request ranges, each with activeBytes in its period 1.
func newStoreWithFullPeriods(t *testing.T, rangeCount int) (store *mvcctest.Store, activeBytes uint64) {
	const periodID, bound = 50, 60
	store = mvcctest.NewStore(t, 1<<20)
	applyWrite := func(key, operation []byte, expected mvcc.Status) {
		status, _ := mvcc.CutStatus(store.Apply(key, operation))
		require.Equal(t, expected, status)
	}
	startKey, endKey := keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()
	applyWrite(startKey, mvcc.AppendFreezePeriod(nil, startKey, 0, periodID), mvcc.StatusOK)
	applyWrite(startKey, mvcc.AppendAdvanceCursor(nil, startKey, endKey, periodID), mvcc.StatusOK)
	applyWrite(startKey, mvcc.AppendPurgePeriod(nil, startKey, periodID, bound), mvcc.StatusOK)
	for index := 1; index < rangeCount; index++ {
		require.NotNil(t, store.Split(keyspace.AppendRequestKey(nil, mvcc.Digest{byte(index)})))
	}
	for index := range rangeCount {
		key := keyspace.AppendRequestKey(nil, mvcc.Digest{byte(index), 1})
		store.GetHost(key).GetDescriptor().ID = protocol.RangeID(index + 1)
		applyWrite(key, mvcc.AppendCancelRequest(nil, key, bound+1, periodID), mvcc.StatusFinal)
	}
	periods, _ := store.GetMachine(startKey).GetPeriods()
	return store, periods.ActiveBytes
}

func TestConcurrentPassCountFollowsBacklog(t *testing.T) {
	const rangeCount = 12
	for periodCount, expectedPassCount := range map[uint64]int{1: 1, 3: 3, 16: 8} {
		store, activeBytes := newStoreWithFullPeriods(t, rangeCount)
		world, sender := simworld.New(1), &heldSender{}
		process := world.NewProcess("node")
		archiver := archive.Start(archive.Options{
			Loop: process, Sender: sender, Store: store, Oracle: ledgerClock{Process: process}, Logger: slog.New(slog.DiscardHandler),
			Settings: archive.Settings{PeriodBytes: activeBytes / periodCount},
		})
		world.RunFor(2 * rangeCount * time.Second)
		require.Len(t, sender.operations, expectedPassCount, "period_count=%d", periodCount)

		// A failed pass lets exactly one other start.
		process.Post(func() { sender.operations[0].Complete(nil, protocol.ErrDeadlineExceeded) })
		world.RunFor(2 * rangeCount * time.Second)
		require.EqualValues(t, 1, archiver.GetStatistics().FailedPassCount)
		require.Len(t, sender.operations, expectedPassCount+1, "period_count=%d", periodCount)
		process.Kill(true)
	}
}
