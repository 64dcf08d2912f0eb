package archive_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// ledgerClock is an oracle whose timestamps are ahead of the wall clock by offset.
type ledgerClock struct {
	*simworld.Process
	offset time.Duration
}

func (c ledgerClock) getTimestamp() uint64 { return uint64(c.GetWallTime().Add(c.offset).UnixNano()) }

func (c ledgerClock) GetTimestamp(_ time.Duration, waiter oracle.Waiter) {
	c.Post(func() { waiter.(oracle.WaiterFunc)(c.getTimestamp(), nil) })
}

// replicatedRange is a request range with three voters, of which "leader" serves the reads.
type replicatedRange struct {
	protocol.Sender
	world    *simworld.World
	clock    ledgerClock
	archiver *archive.Archiver
	replicas map[string]*mvcctest.Store
	// isSilent holds the addresses that answer no replica read.
	isSilent        map[string]bool
	coldWriteCount  int
	isColdWriteLost func(address string) bool
	// emptyArchive, if not nil, replaces each replica of the cold range.
	emptyArchive *mvcctest.Store
}

func (r *replicatedRange) getStore(address string, key []byte) *mvcctest.Store {
	if r.emptyArchive != nil && keyspace.IsArchiveKey(key) {
		return r.emptyArchive
	}
	return r.replicas[address]
}

func startReplicatedRange(t *testing.T, clockOffset time.Duration) *replicatedRange {
	r := &replicatedRange{world: simworld.New(1), replicas: map[string]*mvcctest.Store{}}
	r.clock = ledgerClock{r.world.NewProcess("leader"), clockOffset}
	var voters []protocol.Replica
	for _, address := range []string{"leader", "second", "third"} {
		r.replicas[address] = mvcctest.NewStore(t, 1<<20)
		r.replicas[address].Split(keyspace.GetArchiveStartKey())
		voters = append(voters, protocol.Replica{ID: protocol.ReplicaID(len(voters) + 1), Location: protocol.Location{Address: address}})
	}
	current := r.replicas["leader"].GetHost(keyspace.TableRequest.GetStartKey()).GetDescriptor()
	current.Replicas, current.Generation = voters, 2
	cold := r.replicas["leader"].GetHost(keyspace.GetArchiveStartKey()).GetDescriptor()
	cold.Replicas, cold.Generation = voters, 2
	cached := &protocol.Descriptor{EndKey: []byte{0xff}, Generation: 1, Replicas: voters[:1]}
	r.archiver = archive.Start(archive.Options{
		Loop: r.clock.Process, Sender: r, Store: r.replicas["leader"], Logger: slog.New(slog.DiscardHandler), Oracle: r.clock,
		Settings:      archive.Settings{PeriodDuration: 2 * time.Second, PurgeDelay: 1, PageRowCount: 2},
		GetRoute:      func([]byte) (protocol.Route, bool) { return protocol.Route{Descriptor: cached}, true },
		SendToReplica: r.sendToReplica,
	})
	t.Cleanup(func() { r.clock.Kill(true) })
	return r
}

func (r *replicatedRange) Send(kind protocol.Kind, _ time.Duration, operation protocol.Operation) {
	r.clock.Post(func() {
		switch key, payload := operation.GetKey(), operation.AppendTo(nil); kind {
		case protocol.KindAdmin:
			operation.Complete(protocol.EncodeJSON(protocol.AdminResponse{IsDone: true, Status: protocol.RangeStatus{Route: protocol.Route{Descriptor: &protocol.Descriptor{}}}}), nil)
		case protocol.KindWrite | protocol.KindBackground:
			r.coldWriteCount++
			result := keyspace.AppendArchiveKey([]byte{byte(mvcc.StatusOK)}, []byte{0xff})
			for address := range r.replicas {
				if r.isColdWriteLost == nil || !r.isColdWriteLost(address) {
					result = r.getStore(address, key).Apply(key, payload)
				}
			}
			operation.Complete(result, nil)
		case protocol.KindWrite:
			operation.Complete(r.applyWrite(key, payload), nil)
		default:
			r.getStore("leader", key).Read(key, payload, func(result []byte) { operation.Complete(result, nil) })
		}
	})
}

func (r *replicatedRange) sendToReplica(address string, deadline time.Duration, operation protocol.Operation) {
	if r.isSilent[address] {
		r.clock.After(deadline-r.clock.Now(), func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
		return
	}
	r.getStore(address, operation.GetKey()).Read(operation.GetKey(), operation.AppendTo(nil), func(result []byte) { r.clock.Post(func() { operation.Complete(result, nil) }) })
}

func (r *replicatedRange) applyWrite(key, operation []byte) (result []byte) {
	for _, replica := range r.replicas {
		result = replica.Apply(key, operation)
	}
	return result
}

func (r *replicatedRange) cancelRequest(digest mvcc.Digest) (key []byte) {
	key = keyspace.AppendRequestKey(nil, digest)
	periods, _ := r.replicas["leader"].GetMachine(key).GetPeriods()
	r.applyWrite(key, mvcc.AppendCancelRequest(nil, key, r.clock.getTimestamp()+1, periods.GetPurgedID()))
	return key
}

func TestPeriodIsPurgedOnlyIfVotersAgreeOnItsRows(t *testing.T) {
	for name, test := range map[string]struct {
		incompleteAddress  string
		isSilent           map[string]bool
		expectedPurgeCount uint64
	}{
		"equal rows":            {expectedPurgeCount: 1},
		"one follower silent":   {isSilent: map[string]bool{"third": true}, expectedPurgeCount: 1},
		"both followers silent": {isSilent: map[string]bool{"second": true, "third": true}},
		"leader lacks a row":    {incompleteAddress: "leader"},
		"follower lacks a row":  {incompleteAddress: "third"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplicatedRange(t, 0)
			var lastKey []byte
			for index := range byte(40) {
				lastKey = r.cancelRequest(mvcc.Digest{index})
			}
			if r.isSilent = test.isSilent; test.incompleteAddress != "" {
				r.replicas[test.incompleteAddress].GetHost(lastKey).GetRows().Delete(storage.ColumnData, lastKey)
			}
			r.world.RunFor(10 * time.Second)
			require.Equal(t, test.expectedPurgeCount, r.archiver.GetStatistics().PurgeCount)
			require.Equal(t, test.expectedPurgeCount == 0, r.archiver.GetStatistics().FailedPassCount > 0)
		})
	}
}

func TestPeriodsAgeWhileLedgerIsAheadOfWallClock(t *testing.T) {
	r := startReplicatedRange(t, time.Hour)
	for index := range byte(3) {
		r.cancelRequest(mvcc.Digest{index})
		r.world.RunFor(5 * time.Second)
	}
	require.EqualValues(t, 3, r.archiver.GetStatistics().PurgeCount)
}

func TestPeriodIsPurgedOnlyOnceAMajorityOfTheColdRangeHasIt(t *testing.T) {
	const pageCount = 3
	const passWriteCount = pageCount + 1 // The last write only syncs the commit index.
	for name, test := range map[string]struct {
		// These addresses lose the second page.
		addresses          []string
		expectedWriteCount int
		expectedPurgeCount uint64
	}{
		"all replicas":   {[]string{"leader", "second", "third"}, 2 * passWriteCount, 1},
		"one follower":   {[]string{"third"}, passWriteCount, 1},
		"both followers": {[]string{"second", "third"}, passWriteCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplicatedRange(t, 0)
			for index := range byte(2 * pageCount) {
				r.cancelRequest(mvcc.Digest{index})
			}
			r.isColdWriteLost = func(address string) bool { return r.coldWriteCount == 2 && slices.Contains(test.addresses, address) }
			r.world.RunFor(20 * time.Second)
			require.Equal(t, test.expectedPurgeCount, r.archiver.GetStatistics().PurgeCount)
			require.Equal(t, test.expectedWriteCount, r.coldWriteCount)
		})
	}
}

func TestNoPeriodIsPurgedAfterTheArchiveHasLostAnEarlierOne(t *testing.T) {
	r := startReplicatedRange(t, 0)
	for index := range byte(2) {
		r.cancelRequest(mvcc.Digest{index})
		r.world.RunFor(10 * time.Second)
		require.EqualValues(t, 1, r.archiver.GetStatistics().PurgeCount)
		r.emptyArchive = mvcctest.NewStore(t, 1<<20)
		r.emptyArchive.Split(keyspace.GetArchiveStartKey())
		*r.emptyArchive.GetHost(keyspace.GetArchiveStartKey()).GetDescriptor() = *r.replicas["leader"].GetHost(keyspace.GetArchiveStartKey()).GetDescriptor()
	}
	require.Positive(t, r.archiver.GetStatistics().FailedPassCount)
}
