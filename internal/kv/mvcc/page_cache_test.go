package mvcc_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

func (f *fixture) readNewestEntries(timestamp uint64, limit int) ([]mvcc.Entry, mvcc.Continuation) {
	f.t.Helper()
	key := getEntryKey(timestamp)
	entries, next, err := mvcc.DecodeEntries([]mvcc.Entry{}, f.requireAnswer(mvcc.StatusOK, f.startRead(key, mvcc.AppendReadDetailedEntries(nil, key, 0, limit))))
	require.NoError(f.t, err)
	return entries, next
}

func TestCachedPageOutlastsAPurge(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.readNewestEntries(5, 10)
	f.purgeAccounts(accountKey, 5)
	f.commitAdd(10, 11, 1)
	entries, next := f.readNewestEntries(12, 10)
	require.Len(t, entries, 2)
	require.Zero(t, next.PurgedID)
}

// The model stands in for the archive.
func TestCachedPageAndArchiveGiveTheNewestEntries(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.openAccount(accountKey, -1000)
		history, blockerStart := []mvcc.Entry{}, uint64(0)
		for start := uint64(10); start < 3000; start += 10 {
			switch step := random.IntN(20); {
			case step < 8:
				f.prewriteWithDetails(start, nil)
				f.resolveLock(accountKey, start, start+1)
				count := len(history) + 1
				history = slices.Insert(history, 0, mvcc.Entry{
					SequenceNumber: uint64(count), StartTimestamp: start, CommitTimestamp: start + 1, Amount: 1, Balance: int64(count), Details: newDetails(start),
				})
			case step < 10:
				f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(start), 0, testGuard, 0, &mvcc.Modifiers{HeldChange: 1}))
				f.resolveLock(accountKey, start, start+1)
			case step < 13 && blockerStart != 0:
				f.resolveLock(accountKey, blockerStart, 0)
				blockerStart = 0
			case step < 11:
				blockerStart = start + 1<<20
				f.prewriteAdd(mvcc.StatusOK, blockerStart, 1)
			case step < 13:
				f.purgeAccounts(accountKey, start)
			default:
				timestamp, limit := start-uint64(random.IntN(5)/4*10), 1+random.IntN(12)
				selectEntries := func(low, high uint64) []mvcc.Entry {
					return slices.DeleteFunc(slices.Clone(history), func(entry mvcc.Entry) bool { return entry.CommitTimestamp < low || entry.CommitTimestamp > high })
				}
				entries, next := f.readNewestEntries(timestamp, limit)
				if next.PurgedID != 0 {
					entries = append(entries, selectEntries(next.ArchivedLow, next.ArchivedHigh)...)
				}
				expected := selectEntries(0, timestamp)
				require.Equal(t, expected[:min(limit, len(expected))], entries[:min(limit, len(entries))], "seed=%d timestamp=%d", seed, timestamp)
			}
		}
	}
}
