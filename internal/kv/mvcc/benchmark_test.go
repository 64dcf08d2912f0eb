package mvcc_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
)

// flushInterval is the number of iterations between untimed flushes of the write-back buffers.
const flushInterval = 1 << 15

// applier applies operations without allocating.
type applier struct {
	*fixture
	operation, result []byte
}

func (a *applier) applyOperation(machine *mvcc.Machine, operation []byte) {
	a.operation, a.result = operation[:0], machine.Apply(operation, a.result[:0])
	if status, _ := mvcc.CutStatus(a.result); status != mvcc.StatusOK {
		a.t.Fatalf("operation=%x has status=%d", operation, status)
	}
}

func (a *applier) flushPeriodically(b *testing.B, index int) {
	if index%flushInterval == flushInterval-1 {
		b.StopTimer()
		a.Flush()
		b.StartTimer()
	}
}

// BenchmarkHotAccount prewrites and commits one Add, half of them debits, among lockCount locks that
// commit in random order within blocks of 64.
func BenchmarkHotAccount(b *testing.B) {
	for _, lockCount := range []int{64, 4096, 65536} {
		b.Run(fmt.Sprintf("locks=%d", lockCount), func(b *testing.B) {
			a := &applier{fixture: newFundedFixture(b, 1<<40)}
			machine, order := a.GetMachine(accountKey), rand.New(rand.NewPCG(1, 1)).Perm(64)
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N + lockCount {
				if index == lockCount {
					b.ResetTimer()
				}
				a.applyOperation(machine, mvcc.AppendPrewriteAdd(a.operation, accountKey, newAttempt(uint64(10+2*index)), int64(index%2*2-1), testGuard, 0))
				if resolved := index - lockCount; resolved >= 0 {
					start := uint64(10 + 2*(resolved/64*64+order[resolved%64]))
					a.applyOperation(machine, mvcc.AppendResolveLock(a.operation, accountKey, start, start+uint64(2*lockCount+1)))
				}
				a.flushPeriodically(b, index)
			}
		})
	}
}

// encodeTransfers returns the operations of evidence.MaxBatchSize transfers by table, first the prewrites and then the commits.
func encodeTransfers(firstTimestamp uint64, accountKeys [][]byte, random *rand.Rand) (phases [2]map[keyspace.Table][]byte) {
	phases = [2]map[keyspace.Table][]byte{{}, {}}
	add := func(table keyspace.Table, prewrite, commit []byte) {
		phases[0][table], phases[1][table] = codec.AppendBytes(phases[0][table], prewrite), codec.AppendBytes(phases[1][table], commit)
	}
	for _, group := range signGroups(firstTimestamp, 1, evidence.MaxBatchSize) {
		groupCommit := mvcc.AppendCommitGroup(nil, group.key)
		for _, attempt := range group.attempts {
			start, commit, key := attempt.StartTimestamp, attempt.StartTimestamp+evidence.MaxBatchSize, keyspace.AppendRequestKey(nil, attempt.Primary)
			add(keyspace.TableRequest, mvcc.AppendPrewriteRequest(nil, key, attempt, key[1:]), mvcc.AppendCommitRequest(nil, key, start, commit))
			for side, amount := range []int64{-5, 5} {
				key = accountKeys[2*random.IntN(len(accountKeys)/2)+side]
				add(keyspace.TableAccount, mvcc.AppendPrewriteWithDetails(nil, key, attempt, amount, testGuard, 0, nil, key[:5]), mvcc.AppendResolveLock(nil, key, start, commit))
			}
			groupCommit = mvcc.AppendCommittedMember(groupCommit, group.key, start, commit)
		}
		add(keyspace.TableEvidence, group.prewrite, groupCommit)
	}
	return phases
}

// BenchmarkTransfer encodes and applies the log entries of transfers between two of 200,000 accounts. It
// includes the write-back buffer and the lookup of the request key, but not the flush.
func BenchmarkTransfer(b *testing.B) {
	f := &fixture{Store: mvcctest.NewStore(b, 64<<20), t: b}
	keys, random := make([][]byte, 200_000), rand.New(rand.NewPCG(1, 1))
	for index := range keys {
		keys[index] = keyspace.AppendAccountKey(nil, fmt.Sprintf("account-%d", index))
		f.openAccount(keys[index], math.MinInt64)
	}
	var entry []byte
	b.ReportAllocs()
	b.ResetTimer()
	for count := 0; count < b.N; {
		b.StopTimer()
		f.Flush()
		var steps []map[keyspace.Table][]byte
		for endCount := min(count+flushInterval, b.N); count < endCount; count += evidence.MaxBatchSize {
			phases := encodeTransfers(2*uint64(count+evidence.MaxBatchSize), keys, random)
			steps = append(steps, phases[:]...)
		}
		b.StartTimer()
		for _, step := range steps {
			for table, operations := range step {
				machine := f.GetMachine(table.GetStartKey())
				entry = machine.EncodeOperations(entry[:0], operations)
				batch := machine.OpenBatch(entry)
				if batch.ApplyAsFollower(nil); batch.Close() != nil {
					b.Fatalf("entry=%x is malformed", entry)
				}
			}
		}
	}
}
