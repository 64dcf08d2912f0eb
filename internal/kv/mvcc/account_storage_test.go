package mvcc_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
)

func newUncachedFixture(t testing.TB) *fixture { return &fixture{Store: mvcctest.NewStore(t, 0), t: t} }

// retainAccounts takes the account range of key through a pass up to its purge, without copying its rows.
func (f *fixture) retainAccounts(key []byte) (periodID uint64) {
	span := f.GetHost(key).GetDescriptor()
	periods, _ := f.GetMachine(key).GetPeriods()
	periodID, err := mvcc.DecodePeriodID(f.requireStatus(mvcc.StatusOK, key, mvcc.AppendFreezePeriod(nil, key, periods.Active, 1)))
	require.NoError(f.t, err)
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendAdvanceCursor(nil, span.StartKey, span.EndKey, periodID))
	return periodID
}

func (f *fixture) purgeAccounts(key []byte, bound uint64) {
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPurgePeriod(nil, key, f.retainAccounts(key), bound))
}

func (f *fixture) readAccount(timestamp uint64) mvcc.Account {
	account, err := mvcc.DecodeAccount(f.requireAnswer(mvcc.StatusOK, f.startAccountRead(timestamp)))
	require.NoError(f.t, err)
	return account
}

func TestPurgeKeepsAccountStateAndDuplicateRule(t *testing.T) {
	for _, minimum := range []int64{0, -1000, math.MinInt64} {
		f := newUncachedFixture(t)
		f.openAccount(accountKey, minimum)
		for period := range uint64(3) {
			start, commit := 10+10*period, 15+10*period
			f.commitAdd(start, commit, 100)
			f.purgeAccounts(accountKey, commit+1)
			f.Flush()
			f.commitAdd(start, commit, 100) // A delayed copy of the prewrite, and its resolution.
			expected := mvcc.Account{OpenTimestamp: 2, Minimum: minimum, Guard: []byte(testGuard), Balance: int64(100 + 100*period), EntryCount: period + 1}
			require.Equal(t, expected, f.readAccount(commit+1))
			require.True(t, f.readAccount(commit-1).NeedsHistory)
			f.requireStatus(mvcc.StatusExists, accountKey, mvcc.AppendPrewritePut(nil, accountKey, newAttempt(start+1), 0, testGuard))
		}
	}
}

func TestPastBalanceUsesRetainedEntryOnlyWithinItsRange(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.purgeAccounts(accountKey, 5)
	f.commitAdd(10, 11, 1)
	f.commitAdd(20, 21, 1)
	f.requireBalance(100, f.startAccountRead(10))
	require.Equal(t, getEntryKey(15), f.Split(getEntryKey(15)))
	require.True(t, f.readAccount(20).NeedsHistory)
}

func TestPassWritesOnlyChangedAccounts(t *testing.T) {
	f := newFundedFixture(t, 100)
	for index := range 1000 {
		f.openAccount(keyspace.AppendAccountKey(nil, fmt.Sprint(index)), 0)
	}
	f.purgeAccounts(accountKey, 5)
	for start := uint64(10); start < 200; start += 2 {
		f.commitAdd(start, start+1, 1)
	}
	f.Flush()
	f.purgeAccounts(accountKey, 200)
	require.Less(t, f.GetBufferedBytes(accountKey), 100)
	require.Len(t, f.Dump(storage.ColumnRetained), 1001)
	require.Empty(t, f.Dump(storage.ColumnOdd))
}

func TestReadAheadNeverYieldsAnOutdatedAccount(t *testing.T) {
	f := newUncachedFixture(t)
	f.openAccount(accountKey, 0)
	prewrite := mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(10), 1, testGuard, 0)
	f.GetMachine(accountKey).ReadAhead([][]byte{codec.AppendBytes(codec.AppendBytes(nil, prewrite), prewrite)})
	f.commitAdd(10, 11, 1)
	f.commitAdd(12, 13, 2)
	f.requireBalance(3, f.startAccountRead(20))
}

func TestFollowerTakesAccountFromOutcome(t *testing.T) {
	leader := newFundedFixture(t, 100)
	prewrite := mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(10), -30, testGuard, 0)
	outcomes := multiraft.Outcomes{AreRequested: true}
	leader.OpenBatch(accountKey, prewrite).ApplyAsLeader(1, nil, &outcomes)

	withoutRows := newFixture(t)
	withoutRows.OpenBatch(accountKey, prewrite).ApplyAsFollower(outcomes.Encoded)
	require.True(t, withoutRows.GetMachine(accountKey).IsMissingCache())
	withoutRows.resolveLock(accountKey, 10, 11)
	withoutRows.requireBalance(70, withoutRows.startAccountRead(20))

	require.NotPanics(t, func() { newFundedFixture(t, 100).OpenBatch(accountKey, prewrite).ApplyAsFollower(outcomes.Encoded) })
	require.Panics(t, func() { newFundedFixture(t, 99).OpenBatch(accountKey, prewrite).ApplyAsFollower(outcomes.Encoded) })
}

func TestScanListsEachAccountOnceDuringTheFirstPass(t *testing.T) {
	f := newFundedFixture(t, 100)
	laterKey, scan := keyspace.AppendAccountKey(nil, "later"), mvcc.Scan{
		Kind: mvcc.ScanAccounts, StartKey: keyspace.TableAccount.GetStartKey(), EndKey: keyspace.TableAccount.GetEndKey(), MaxTimestamp: 10,
	}
	requireBothAccounts := func() {
		var keys [][]byte
		_, err := mvcc.DecodeRows(f.requireAnswer(mvcc.StatusOK, f.startRead(scan.StartKey, scan.AppendTo(nil))), func(key, _ []byte) error {
			keys = append(keys, key)
			return nil
		})
		require.NoError(t, err)
		require.ElementsMatch(t, [][]byte{accountKey, laterKey}, keys)
	}
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendFreezePeriod(nil, accountKey, 0, 1))
	f.openAccount(laterKey, 0)
	requireBothAccounts()
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendAdvanceCursor(nil, scan.StartKey, scan.EndKey, 1))
	requireBothAccounts()
	f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPurgePeriod(nil, accountKey, 1, 5))
	requireBothAccounts()
}

func TestLeaderRetainsWhatItsFollowersRetain(t *testing.T) {
	for _, pageRowCount := range []int{1, 2, 3, 100} {
		leader, voter, follower := newUncachedFixture(t), newUncachedFixture(t), newUncachedFixture(t)
		span := leader.GetHost(accountKey).GetDescriptor()
		for period := range uint64(2) {
			for _, f := range []*fixture{leader, voter, follower} {
				for index := range 8 {
					key, start := keyspace.AppendAccountKey(nil, fmt.Sprint(index)), 100*period+10
					if period == 0 {
						f.openAccount(key, 0)
					}
					for range index % 4 {
						f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewriteAdd(nil, key, newAttempt(start), 1, testGuard, 0))
						f.resolveLock(key, start, start+1)
						start += 2
					}
				}
				f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendFreezePeriod(nil, accountKey, period, period+1))
			}
			for cursor := span.StartKey; !bytes.Equal(cursor, span.EndKey); {
				page := leader.startRead(cursor, mvcc.AppendReadFrozenRows(nil, cursor, span.EndKey, period+1, pageRowCount))
				_, endKey, err := mvcc.ListRows(leader.requireAnswer(mvcc.StatusOK, page))
				if require.NoError(t, err); len(endKey) == 0 {
					endKey = span.EndKey
				}
				digestRead := mvcc.AppendDigestFrozenRows(nil, cursor, endKey, period+1)
				require.Equal(t, leader.requireAnswer(mvcc.StatusOK, leader.startRead(cursor, digestRead)), voter.requireAnswer(mvcc.StatusOK, voter.startRead(cursor, digestRead)))
				for _, f := range []*fixture{leader, voter, follower} {
					f.requireStatus(mvcc.StatusOK, cursor, mvcc.AppendAdvanceCursor(nil, cursor, endKey, period+1))
				}
				require.Equal(t, follower.Dump(storage.ColumnRetained), leader.Dump(storage.ColumnRetained), "pageRowCount=%d cursor=%x", pageRowCount, cursor)
				require.Equal(t, follower.Dump(storage.ColumnRetained), voter.Dump(storage.ColumnRetained), "pageRowCount=%d cursor=%x", pageRowCount, cursor)
				cursor = endKey
			}
			for _, f := range []*fixture{leader, voter, follower} {
				f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPurgePeriod(nil, accountKey, period+1, 100*period+50))
			}
		}
		require.Len(t, leader.Dump(storage.ColumnRetained), 8)
	}
}

func TestFollowerTakesTheVersionOfACellFromItsOutcome(t *testing.T) {
	leader, key := newFundedFixture(t, 100), keyspace.AppendCellKey(nil, keyspace.CellID{RecordID: 10})
	require.False(t, leader.GetMachine(key).UsesOutcomes())
	leader.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewriteCell(nil, key, newAttempt(10), &mvcc.CellWrite{}))
	leader.resolveLock(key, 10, 11)
	require.True(t, leader.GetMachine(key).UsesOutcomes())
	for _, version := range []uint64{9, 10} {
		var outcomes multiraft.Outcomes
		prewrites := [][]byte{
			mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(20+version), -1, testGuard, 0),
			mvcc.AppendPrewriteCell(nil, key, newAttempt(20+version), &mvcc.CellWrite{ExpectedVersion: version}),
		}
		leader.OpenBatch(key, prewrites...).ApplyAsLeader(2, nil, &outcomes)
		require.Len(t, outcomes.Encoded, 3, "an account's state is sent only on request")
		withoutRows := newFixture(t)
		withoutRows.OpenBatch(key, prewrites...).ApplyAsFollower(outcomes.Encoded)
		require.Equal(t, version == 10, withoutRows.GetMachine(key).IsBusy())
	}
}
