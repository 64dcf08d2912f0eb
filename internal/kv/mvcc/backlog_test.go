package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Transfer number index starts at 10+2*index, commits one later, and credits index+1.
func getStartTimestamp(index int) uint64 { return uint64(10 + 2*index) }

func TestCommitsFarOutOfOrder(t *testing.T) {
	const transferCount = 1000
	for seed := range uint64(20) {
		f, random := newFundedFixture(t, 100), rand.New(rand.NewPCG(seed, 0))
		expected, balance := make([]mvcc.Entry, transferCount), int64(100)
		for index := range expected {
			start, amount := getStartTimestamp(index), int64(index+1)
			balance += amount
			expected[index] = mvcc.Entry{SequenceNumber: uint64(index + 2), StartTimestamp: start, CommitTimestamp: start + 1, Amount: amount, Balance: balance}
		}
		// Locks arrive in any order, and the oldest one can keep all entries unnumbered.
		order := random.Perm(transferCount)
		if seed%2 == 0 {
			slices.Sort(order)
		}
		for _, index := range order {
			f.prewriteAdd(mvcc.StatusOK, expected[index].StartTimestamp, expected[index].Amount)
		}
		// Commits arrive up to half of all transfers late.
		arrivalTimes := make([]int, transferCount)
		for index := range arrivalTimes {
			arrivalTimes[index] = index + random.IntN(transferCount/2)
		}
		slices.SortFunc(order, func(left, right int) int { return arrivalTimes[left] - arrivalTimes[right] })
		for position, index := range order {
			f.resolveLock(accountKey, expected[index].StartTimestamp, expected[index].CommitTimestamp)
			if random.IntN(10) == 0 {
				duplicate := expected[order[random.IntN(position+1)]]
				f.commitAdd(duplicate.StartTimestamp, duplicate.CommitTimestamp, duplicate.Amount)
			}
			if random.IntN(300) == 0 {
				f.Reopen(accountKey)
			}
			if readableCount := slices.Min(append(order[position+1:transferCount:transferCount], transferCount)); readableCount > 0 && random.IntN(10) == 0 {
				readable := expected[:1+random.IntN(readableCount)]
				newest := readable[len(readable)-1]
				if random.IntN(2) == 0 {
					f.requireBalance(newest.Balance, f.startAccountRead(newest.CommitTimestamp))
				} else {
					entries, _ := f.readEntries(5, newest.CommitTimestamp)
					require.Equal(t, readable, entries, "seed=%d", seed)
				}
			}
		}
		entries, _ := f.readEntries(5, getStartTimestamp(transferCount))
		require.Equal(t, expected, entries, "seed=%d", seed)
	}
}

// BenchmarkCommitsInRandomOrder commits lock_count locks of one account.
func BenchmarkCommitsInRandomOrder(b *testing.B) {
	for _, lockCount := range []int{300, 3000, 30_000, 300_000} {
		b.Run(fmt.Sprintf("lock_count=%d", lockCount), func(b *testing.B) {
			order := rand.New(rand.NewPCG(1, 0)).Perm(lockCount)
			for b.Loop() {
				b.StopTimer()
				f := newFundedFixture(b, 100)
				for index := range lockCount {
					f.Apply(accountKey, mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(getStartTimestamp(index)), 1, testGuard, 0))
				}
				b.StartTimer()
				for _, index := range order {
					f.Apply(accountKey, mvcc.AppendResolveLock(nil, accountKey, getStartTimestamp(index), getStartTimestamp(index)+1))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lockCount), "ns/commit")
		})
	}
}

// Each read must wait for exactly the locks up to its timestamp, whether their commits are queued or applied first.
func TestReadsOfBackloggedAccount(t *testing.T) {
	const transferCount, maxDelay = 12_000, 1500
	f, random := newFundedFixture(t, 100), rand.New(rand.NewPCG(1, 0))
	order, arrivalTimes, reads := random.Perm(transferCount), make([]int, transferCount), make([]*pendingRead, transferCount)
	for index := range transferCount {
		f.prewriteAdd(mvcc.StatusOK, getStartTimestamp(index), int64(index+1))
		if arrivalTimes[index] = index + random.IntN(200); random.IntN(500) == 0 {
			arrivalTimes[index] += maxDelay
		}
	}
	for index := range reads {
		reads[index] = f.startAccountRead(getStartTimestamp(index) + 1)
	}
	slices.SortFunc(order, func(left, right int) int { return arrivalTimes[left] - arrivalTimes[right] })
	isCommitted, readableCount := make([]bool, transferCount), 0
	for _, index := range order {
		commit := mvcc.AppendResolveLock(nil, accountKey, getStartTimestamp(index), getStartTimestamp(index)+1)
		if _, apply := f.Enqueue(accountKey, commit, func([]byte, protocol.QueuePosition) {}); random.IntN(5) == 0 {
			apply()
		}
		for isCommitted[index] = true; readableCount < transferCount && isCommitted[readableCount]; readableCount++ {
			f.requireBalance(int64(100+(readableCount+1)*(readableCount+2)/2), reads[readableCount])
		}
		if readableCount < transferCount {
			require.Nil(t, reads[readableCount].result)
		}
		if readableCount > 0 {
			count := readableCount - random.IntN(min(readableCount, 100))
			f.requireBalance(int64(100+count*(count+1)/2), f.startAccountRead(getStartTimestamp(count-1)+1))
		}
	}
}

// BenchmarkReadsOfBackloggedAccount starts a read for each of lock_count locks of one account. The oldest lock commits last.
func BenchmarkReadsOfBackloggedAccount(b *testing.B) {
	for _, lockCount := range []int{300, 3000, 30_000} {
		b.Run(fmt.Sprintf("lock_count=%d", lockCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newFundedFixture(b, 100)
				for index := range lockCount {
					f.prewriteAdd(mvcc.StatusOK, getStartTimestamp(index), 1)
				}
				b.StartTimer()
				for index := range lockCount {
					f.startAccountRead(getStartTimestamp(index) + 1)
				}
				for index := 1; index < lockCount; index++ {
					f.Apply(accountKey, mvcc.AppendResolveLock(nil, accountKey, getStartTimestamp(index), getStartTimestamp(index)+1))
				}
				f.Enqueue(accountKey, mvcc.AppendResolveLock(nil, accountKey, getStartTimestamp(0), getStartTimestamp(0)+1), nil)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lockCount), "ns/read")
		})
	}
}
