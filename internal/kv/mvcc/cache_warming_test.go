package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
)

// warmedLedger has accounts whose newest rows are in each column, flushed or buffered.
type warmedLedger struct {
	*fixture
	keys      [][]byte
	balances  []int64
	timestamp uint64
	random    *rand.Rand
}

func newWarmedLedger(t *testing.T, accountCount int, cacheBytes int64) *warmedLedger {
	l := &warmedLedger{fixture: &fixture{Store: mvcctest.NewStore(t, cacheBytes), t: t}, balances: make([]int64, accountCount), timestamp: 10, random: rand.New(rand.NewPCG(1, 2))}
	for index := range accountCount {
		l.keys = append(l.keys, keyspace.AppendAccountKey(nil, fmt.Sprint(index)))
		l.openAccount(l.keys[index], 0)
	}
	l.postCredits(accountCount / 2)
	l.purgeAccounts(accountKey, l.timestamp)
	l.postCredits(accountCount / 2)
	periods, _ := l.GetMachine(accountKey).GetPeriods()
	l.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendFreezePeriod(nil, accountKey, periods.Active, l.timestamp))
	l.postCredits(accountCount / 4)
	l.Flush()
	l.postCredits(accountCount / 4)
	l.GetCache().EvictAccounts()
	l.Reopen(accountKey)
	return l
}

func (l *warmedLedger) postCredits(count int) {
	for range count {
		index := l.random.IntN(len(l.keys))
		l.requireStatus(mvcc.StatusOK, l.keys[index], mvcc.AppendPrewriteAdd(nil, l.keys[index], newAttempt(l.timestamp), 1, testGuard, 0))
		l.resolveLock(l.keys[index], l.timestamp, l.timestamp+1)
		l.timestamp, l.balances[index] = l.timestamp+2, l.balances[index]+1
	}
}

// readBalances returns the number of accounts that it has loaded from storage.
func (l *warmedLedger) readBalances() (loadCount uint64) {
	before := l.GetCache().GetStatistics().LoadCount
	for index, key := range l.keys {
		l.requireBalance(l.balances[index], l.startRead(key, mvcc.AppendReadAccount(nil, key, l.timestamp, 0)))
	}
	return l.GetCache().GetStatistics().LoadCount - before
}

func TestMissesWarmTheCache(t *testing.T) {
	l := newWarmedLedger(t, 5000, 1<<20)
	require.LessOrEqual(t, l.readBalances(), uint64(256))
}

func TestWarmingAddsNoOutdatedAccount(t *testing.T) {
	for _, cacheBytes := range []int64{1 << 20, 256 << 10, 64 << 10} {
		l := newWarmedLedger(t, 5000, cacheBytes)
		warm := l.GetMachine(accountKey).PrepareWarming()
		l.postCredits(5000)
		l.GetCache().EvictFirstStripes()
		warm()
		l.readBalances()
	}
}
