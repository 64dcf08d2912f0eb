package mvcc_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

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

// BenchmarkTransfer applies the eight operations of a transfer between two of 200,000 accounts. It
// includes the write-back buffer and the lookup of the request key, but not the flush.
func BenchmarkTransfer(b *testing.B) {
	a := &applier{fixture: &fixture{Store: mvcctest.NewStore(b, 64<<20), t: b}}
	keys := make([][]byte, 200_000)
	for index := range keys {
		keys[index] = keyspace.AppendAccountKey(nil, fmt.Sprintf("account-%d", index))
		a.openAccount(keys[index], math.MinInt64)
	}
	a.Flush()
	accounts, requests, evidence := a.GetMachine(accountKey), a.GetMachine(requestKey), a.GetMachine(getEvidenceKey(0))
	random, record := rand.New(rand.NewPCG(1, 1)), make([]byte, 170)
	var primaryKey, evidenceKey []byte
	b.ReportAllocs()
	b.ResetTimer()
	for index := range b.N {
		attempt := mvcc.Attempt{StartTimestamp: uint64(10 + 2*index), Owner: testOwner}
		start, commit := attempt.StartTimestamp, attempt.StartTimestamp+1
		binary.BigEndian.PutUint64(attempt.Primary[:], random.Uint64())
		primaryKey, evidenceKey = keyspace.AppendRequestKey(primaryKey[:0], attempt.Primary), keyspace.AppendEvidenceKey(evidenceKey[:0], 0, start)
		debitKey, creditKey := keys[random.IntN(len(keys)/2)], keys[len(keys)/2+random.IntN(len(keys)/2)]
		a.applyOperation(requests, mvcc.AppendPrewriteRequest(a.operation, primaryKey, &attempt, record[:16]))
		a.applyOperation(accounts, mvcc.AppendPrewriteAdd(a.operation, debitKey, &attempt, -5, testGuard, 0))
		a.applyOperation(accounts, mvcc.AppendPrewriteAdd(a.operation, creditKey, &attempt, 5, testGuard, 0))
		a.applyOperation(evidence, mvcc.AppendPrewriteEvidence(a.operation, evidenceKey, &attempt, record))
		a.applyOperation(requests, mvcc.AppendCommitRequest(a.operation, primaryKey, start, commit))
		a.applyOperation(accounts, mvcc.AppendResolveLock(a.operation, debitKey, start, commit))
		a.applyOperation(accounts, mvcc.AppendResolveLock(a.operation, creditKey, start, commit))
		a.applyOperation(evidence, mvcc.AppendResolveLock(a.operation, evidenceKey, start, commit))
		a.flushPeriodically(b, index)
	}
}
