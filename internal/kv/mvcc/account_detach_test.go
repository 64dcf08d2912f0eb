package mvcc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/replication/storage"
)

// startPostponedRead starts a read whose detached part, if it has one, waits for RunPostponedReads.
func (f *fixture) startPostponedRead(operation []byte) *pendingRead {
	f.PostponesReads = true
	defer func() { f.PostponesReads = false }()
	return f.startRead(mvcc.GetOperationKey(operation), operation)
}

// examineBase makes the one search for accounts in the base that follows each flush. It opens the sstables of new range deletions.
func (f *fixture) examineBase() {
	for _, column := range []storage.Column{storage.ColumnData, storage.ColumnOdd, storage.ColumnRetained} {
		f.GetHost(accountKey).GetRows().Scan(column, getEntryKey(2), getEntryKey(1), func(_, _ []byte) bool { return true })
	}
}

func drawAccountRead(random *rand.Rand, newest uint64) []byte {
	timestamp, limit := 1+random.Uint64N(newest), 1+random.IntN(12)
	switch random.IntN(6) {
	case 0:
		return mvcc.AppendReadAccount(nil, accountKey, timestamp, 0)
	case 1:
		return mvcc.AppendSpeculation(mvcc.AppendReadAccount(nil, accountKey, mvcc.LatestTimestamp, 0))
	case 2:
		return mvcc.AppendSpeculation(mvcc.AppendReadDetailedEntries(nil, getEntryKey(mvcc.LatestTimestamp), 0, limit))
	case 3:
		return mvcc.AppendReadDetailedEntries(nil, getEntryKey(newest), 0, limit)
	case 4:
		return mvcc.AppendReadEntries(nil, getEntryKey(timestamp), 0, limit)
	default:
		return mvcc.AppendReadEntries(nil, getEntryKey(timestamp), newest, limit)
	}
}

func TestReadsOfAccountsReadNoFileInTheRoundAndIgnoreLaterWrites(t *testing.T) {
	for _, cacheBytes := range []int64{0, 1 << 20} {
		f, random := &fixture{Store: mvcctest.NewStore(t, cacheBytes), t: t}, rand.New(rand.NewPCG(1, 2))
		f.openAccount(accountKey, 0)
		f.purgeAccounts(accountKey, 5)
		var postponed, immediate []*pendingRead
		detachedCount := 0
		for start := uint64(10); start < 4000; start += 2 {
			f.commitAdd(start, start+1, 1)
			if draw := random.IntN(40); draw == 0 {
				f.purgeAccounts(accountKey, start+1)
			} else if draw < 10 {
				f.Flush()
				f.examineBase()
			}
			operation, fileReadCount := drawAccountRead(random, start+1), f.CountFileReads()
			postponed = append(postponed, f.startPostponedRead(operation))
			require.Equal(t, fileReadCount, f.CountFileReads(), "operation=%x", operation)
			immediate = append(immediate, f.startRead(mvcc.GetOperationKey(operation), operation))
			if random.IntN(30) == 0 {
				detachedCount += f.RunPostponedReads()
			}
		}
		require.Greater(t, detachedCount+f.RunPostponedReads(), 300)
		for index := range postponed {
			expected, actual := f.requireAnswer(mvcc.StatusOK, immediate[index]), f.requireAnswer(mvcc.StatusOK, postponed[index])
			require.Equal(t, expected, actual, "index=%d", index)
		}
		require.Positive(t, f.GetCache().GetStatistics().PageFileReadCount)
	}
}

func TestDetachedAscendingPageEndsWithUnnumberedEntries(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.Flush()
	f.prewriteAdd(mvcc.StatusOK, 30, 1) // The next entry waits for this lock.
	f.commitAdd(10, 11, 5)
	read := f.startPostponedRead(mvcc.AppendReadEntries(nil, getEntryKey(1), 20, 10))
	f.resolveLock(accountKey, 30, 31)
	require.Equal(t, 1, f.RunPostponedReads())
	entries, _, err := mvcc.DecodeEntries(nil, f.requireAnswer(mvcc.StatusOK, read))
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, mvcc.Entry{SequenceNumber: 2, StartTimestamp: 10, CommitTimestamp: 11, Amount: 5, Balance: 105}, entries[1])
}

func TestDetachedLoadFillsTheCacheOnlyWithACurrentAccount(t *testing.T) {
	for _, change := range []string{"none", "commit", "commit and eviction"} {
		f := newFundedFixture(t, 100)
		f.Flush()
		f.GetCache().EvictAccounts()
		read, expected := f.startPostponedRead(mvcc.AppendReadAccount(nil, accountKey, 9, 0)), int64(100)
		if change != "none" {
			f.commitAdd(10, 11, 1)
			expected++
		}
		if change == "commit and eviction" {
			f.GetCache().EvictAccounts()
		}
		require.Equal(t, 1, f.RunPostponedReads())
		f.requireBalance(100, read)
		read = f.startPostponedRead(mvcc.AppendReadAccount(nil, accountKey, 20, 0))
		require.Equal(t, change == "commit and eviction", f.RunPostponedReads() == 1)
		f.requireBalance(expected, read)
	}
}

func TestOnlyMarkedReadsAreRefused(t *testing.T) {
	f := newUncachedFixture(t)
	f.openAccount(accountKey, 0)
	f.commitAdd(10, 11, 1)
	f.Flush()
	f.RefusesReads = true
	for _, operation := range [][]byte{mvcc.AppendReadAccount(nil, accountKey, 20, 0), mvcc.AppendReadEntries(nil, getEntryKey(20), 0, 5)} {
		f.requireAnswer(mvcc.StatusOK, f.startRead(accountKey, operation))
		mvcc.MarkRefusable(operation)
		f.requireAnswer(mvcc.StatusOverloaded, f.startRead(accountKey, operation))
	}
}
