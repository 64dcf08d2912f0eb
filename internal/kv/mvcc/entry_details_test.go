package mvcc_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// newDetails depends on start, and has sizes on both sides of those that fit in a lock and in the first byte of a row's details.
func newDetails(start uint64) []byte {
	sizes := []int{1, 62, 63, 0, 20, 200, mvcc.MaxDetailsSize}
	return append([]byte(nil), bytes.Repeat([]byte{byte(start)}, sizes[start/10%uint64(len(sizes))])...)
}

func (f *fixture) prewriteWithDetails(start uint64, modifiers *mvcc.Modifiers) {
	f.t.Helper()
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPrewriteWithDetails(nil, accountKey, newAttempt(start), 1, testGuard, 0, modifiers, newDetails(start)))
}

// requireDetails reads the entries up to timestamp, with and without their details.
func (f *fixture) requireDetails(timestamp uint64, entryCount int) {
	f.t.Helper()
	key := getEntryKey(timestamp)
	entries, _, err := mvcc.DecodeEntries(nil, f.requireAnswer(mvcc.StatusOK, f.startRead(key, mvcc.AppendReadDetailedEntries(nil, key, 0, 100))))
	require.NoError(f.t, err)
	require.Len(f.t, entries, entryCount)
	for index, entry := range entries {
		require.Equal(f.t, newDetails(entry.StartTimestamp), entry.Details, "start_timestamp=%d", entry.StartTimestamp)
		entries[index].Details = nil
	}
	amounts, _ := f.readEntries(timestamp, 0)
	require.Equal(f.t, entries, amounts)
}

func TestEntryKeepsItsDetailsInEveryState(t *testing.T) {
	for _, modifiers := range []*mvcc.Modifiers{nil, {IsForced: true}} {
		for _, isSpilled := range []bool{false, true} {
			const blockerStart = 1000
			f := newFixture(t)
			f.openAccount(accountKey, 0)
			for start := uint64(10); start <= 140; start += 10 {
				if start == 80 {
					f.prewriteAdd(mvcc.StatusOK, blockerStart, 1)
				}
				f.prewriteWithDetails(start, modifiers)
				f.resolveLock(accountKey, start, start+1)
			}
			f.prewriteWithDetails(150, modifiers)
			f.requireDetails(149, 14)
			f.Reopen(accountKey)
			f.requireDetails(149, 14)
			if isSpilled {
				f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendSpillEntries(nil, accountKey))
			}
			f.resolveLock(accountKey, 150, 151)
			f.resolveLock(accountKey, blockerStart, 0)
			f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendNumberSpilledEntries(nil, accountKey))
			f.requireDetails(blockerStart, 15)
		}
	}
}

func TestQueuedCommitHasItsDetails(t *testing.T) {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	f.prewriteWithDetails(10, nil)
	f.Enqueue(accountKey, mvcc.AppendResolveLock(nil, accountKey, 10, 11), nil)
	f.requireDetails(20, 1)
}

func TestTermsFollowDetails(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPrewriteModified(nil, accountKey, newAttempt(5), 0, testGuard, 0, &mvcc.Modifiers{HeldChange: 30}))
	f.resolveLock(accountKey, 5, 6)
	for start := uint64(10); start <= 30; start += 10 {
		f.prewriteWithDetails(start, nil)
		f.resolveLock(accountKey, start, start+1)
	}
	for _, timestamp := range []uint64{11, 21} {
		account, err := mvcc.DecodeAccount(f.requireAnswer(mvcc.StatusOK, f.startAccountRead(timestamp)))
		require.NoError(t, err)
		require.EqualValues(t, 30, account.Terms.Held)
	}
}

func TestOversizedDetailsAreMalformed(t *testing.T) {
	prewrite := mvcc.AppendPrewriteWithDetails(nil, accountKey, newAttempt(10), 1, testGuard, 0, nil, make([]byte, mvcc.MaxDetailsSize+1))
	newFundedFixture(t, 100).requireStatus(mvcc.StatusMalformed, accountKey, prewrite)
	requireRoundTrip(t, [][]byte{prewrite})
}
