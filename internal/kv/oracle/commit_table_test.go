package oracle

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

func TestWatchesCoverEveryLowerCommit(t *testing.T) {
	for seed := range uint64(10) {
		fake := newFakeRange(t, seed)
		random := fake.world.GetRandom()
		clients := []*Client{NewClient(fake.process, fake), NewClient(fake.process, fake)}
		drawHash := func() uint32 { return random.Uint32N(4) + random.Uint32N(2)*bucketCount }
		commits, reads := map[uint64][]Write{}, map[uint64][]Watch{}
		const callCount = 600
		for range callCount {
			if client := clients[random.IntN(len(clients))]; random.IntN(2) == 0 {
				writes := []Write{{drawHash(), random.Uint64()}, {drawHash(), random.Uint64N(100)}}
				client.GetCommitTimestamp(writes, math.MaxInt64, WaiterFunc(func(timestamp uint64, _ error) { commits[timestamp] = writes }))
			} else {
				watches := []Watch{{Hash: drawHash()}, {Hash: drawHash()}}
				client.GetReadTimestamp(watches, math.MaxInt64, WaiterFunc(func(timestamp uint64, _ error) { reads[timestamp] = watches }))
			}
			switch choice := random.IntN(100); {
			case choice == 0:
				fake.changeLeader()
			case choice < 3:
				fake.world.RunFor(3 * time.Second) // The next allocations wait for a higher limit.
			case choice < 30:
				fake.world.RunFor(time.Millisecond)
			}
		}
		require.True(t, fake.world.RunUntil(time.Second, func() bool { return len(commits)+len(reads) == callCount }), "seed=%d", seed)
		for timestamp, watches := range reads {
			for commit, writes := range commits {
				if commit < timestamp {
					requireCovered(t, watches, commit, writes)
				}
			}
		}
	}
}

func requireCovered(t *testing.T, watches []Watch, commit uint64, writes []Write) {
	for _, watch := range watches {
		for _, write := range writes {
			if write.Hash == watch.Hash && (commit > watch.LatestCommit || commit > watch.Floor && write.Sequence > watch.HighestSequence) {
				t.Fatalf("watch=%+v omits write=%+v at commit_timestamp=%d", watch, write, commit)
			}
		}
	}
}

func TestWatchReportsOnlyItsBucket(t *testing.T) {
	fake := newFakeRange(t, 1)
	client := NewClient(fake.process, fake)
	var commit uint64
	client.GetCommitTimestamp([]Write{{Hash: 1, Sequence: 7}}, math.MaxInt64, WaiterFunc(func(timestamp uint64, _ error) { commit = timestamp }))
	client.GetCommitTimestamp([]Write{{Hash: 2, Sequence: 9}}, math.MaxInt64, WaiterFunc(func(uint64, error) {}))
	watches := []Watch{{Hash: 1}, {Hash: 3}}
	client.GetReadTimestamp(watches, math.MaxInt64, WaiterFunc(func(uint64, error) {}))
	fake.world.RunFor(time.Second)
	require.Equal(t, []Watch{{Hash: 1, LatestCommit: commit, HighestSequence: 7}, {Hash: 3}}, watches)
	require.Equal(t, 1, fake.sendCount)
}

func TestMalformedKeysAreRejected(t *testing.T) {
	fake := newFakeRange(t, 1)
	fake.getOffset(t)
	for name, operation := range map[string][]byte{
		"short watched hash":  {operationAllocateForKeys, 1, 3, 0, 0, 0, 0},
		"short write":         {operationAllocateForKeys, 1, 0, 4, 0, 0, 0, 0, 0},
		"index outside batch": {operationAllocateForKeys, 1, 0, 4, 0, 0, 0, 0, 1, 0},
	} {
		require.Equal(t, []byte{resultMalformed}, fake.machine.Read(operation, nil, multiraft.ReadTicket{}), name)
	}
}

// BenchmarkCommitTable measures the leader's work for one transfer between two random accounts and two
// reads of random accounts, in batches of 32 transfers.
func BenchmarkCommitTable(b *testing.B) {
	const transferCount = 32
	batches := make([]batch, 1<<15)
	for index := range batches {
		for keyIndex := range 2 * transferCount {
			batches[index].writes.addWrite(keyIndex/2, Write{Hash: rand.Uint32(), Sequence: rand.Uint64N(1 << 25)})
			batches[index].addWatch(&Watch{Hash: rand.Uint32()})
		}
	}
	var table commitTable
	var result []byte
	b.ResetTimer()
	for index := range b.N / transferCount {
		next, first := &batches[index%len(batches)], uint64(index)*1000*transferCount
		if !table.recordWrites(next.writes.hashes, next.writes.details, first, transferCount) {
			b.Fatal("the writes are malformed")
		}
		result = table.appendWatches(result[:0], next.watchedHashes, first)
	}
}
