package mvcc_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const inDoubtStart = uint64(1 << 40)

func newInDoubtPolicy() *mvcc.OrphanPolicy {
	return &mvcc.OrphanPolicy{
		IsOwnerAlive:    func(owner protocol.OwnerID) bool { return owner == testOwner },
		BlockerAgeLimit: 250 * time.Millisecond, AgeLimit: 2 * time.Second, RetryInterval: time.Second, ReadTimeout: time.Hour,
	}
}

// applySpillWrites is one tick of a resolver whose checks get no answer.
func (f *fixture) applySpillWrites(now time.Duration) (writeCount int) {
	for _, orphan := range f.GetMachine(accountKey).CollectOrphans(nil, 10, now, newInDoubtPolicy()) {
		if orphan.SpillWrite != nil {
			f.requireStatus(mvcc.StatusOK, orphan.Key, orphan.SpillWrite)
			writeCount++
		}
	}
	return writeCount
}

func getSpilledStart(index int) uint64 { return inDoubtStart + 10*uint64(index+1) }

// newSpilledFixture has a balance of 100, a credit of 7 in doubt, and entryCount later credits of 1, at 3,000 a second.
func newSpilledFixture(t *testing.T, entryCount int) *fixture {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, inDoubtStart, 7)
	writeCount := 0
	for index := range entryCount {
		if f.commitAdd(getSpilledStart(index), getSpilledStart(index)+1, 1); index%75 == 0 {
			writeCount += f.applySpillWrites(time.Duration(index) * time.Second / 3000)
		}
	}
	require.Equal(t, 1, writeCount)
	return f
}

func TestLockInDoubtDoesNotStopItsAccount(t *testing.T) {
	const entryCount = 180_000
	f := newSpilledFixture(t, entryCount)
	f.Flush()
	f.Reopen(accountKey)
	f.Split(accountKey)
	require.Zero(t, f.GetMachine(accountKey).CountUnnumberedInMemory(accountKey))
	require.Equal(t, inDoubtStart, f.GetMachine(accountKey).GetLockStatus(0).OldestAttempt.StartTimestamp)
	f.commitAdd(getSpilledStart(5), getSpilledStart(5)+1, 1) // A delayed copy.
	last := getSpilledStart(entryCount)
	f.prewriteAdd(mvcc.StatusInsufficient, last, -(100 + 7 + entryCount + 1))
	f.prewriteAdd(mvcc.StatusOK, last, -(100 + entryCount))
	f.resolveLock(accountKey, last, 0)
	f.requireBalance(100, f.startAccountRead(4))

	earlier, latest := f.startAccountRead(getSpilledStart(20_000)), f.startAccountRead(last)
	f.resolveLock(accountKey, inDoubtStart, inDoubtStart+15)
	require.Nil(t, earlier.result)
	stepCount := 0
	for ; f.applySpillWrites(time.Minute) > 0; stepCount++ {
		require.Zero(t, f.GetMachine(accountKey).CountUnnumberedInMemory(accountKey))
	}
	require.Equal(t, entryCount/8192+1, stepCount)
	f.requireBalance(100+7+20_000, earlier)
	f.requireBalance(100+7+entryCount, latest)
	entries, _ := f.readEntries(inDoubtStart, getSpilledStart(2))
	require.Equal(t, []mvcc.Entry{
		{StartTimestamp: inDoubtStart + 10, CommitTimestamp: inDoubtStart + 11, Amount: 1, SequenceNumber: 2, Balance: 101},
		{StartTimestamp: inDoubtStart, CommitTimestamp: inDoubtStart + 15, Amount: 7, SequenceNumber: 3, Balance: 108},
		{StartTimestamp: inDoubtStart + 20, CommitTimestamp: inDoubtStart + 21, Amount: 1, SequenceNumber: 4, Balance: 109},
	}, entries)
	require.Empty(t, f.Dump(storage.ColumnLock))
}

func TestNumberingOfSpilledEntriesStopsAtTheNextLockInDoubt(t *testing.T) {
	const entryCount = 20_000
	f := newSpilledFixture(t, entryCount)
	secondStart := getSpilledStart(entryCount)
	f.prewriteAdd(mvcc.StatusOK, secondStart, 1000)
	for index := entryCount + 1; index <= 2*entryCount; index++ {
		f.commitAdd(getSpilledStart(index), getSpilledStart(index)+1, 1)
	}
	f.resolveLock(accountKey, inDoubtStart, 0)
	for f.applySpillWrites(time.Minute) > 0 {
		f.Reopen(accountKey)
	}
	f.requireBalance(100+entryCount, f.startAccountRead(getSpilledStart(entryCount-1)+1))
	read := f.startAccountRead(secondStart + 5)
	f.resolveLock(accountKey, secondStart, secondStart+1)
	for f.applySpillWrites(time.Minute) > 0 {
		f.Flush()
	}
	f.requireBalance(100+entryCount+1000, read)
}

func TestBackupAndRecoveryFindSpilledEntries(t *testing.T) {
	const entryCount = 20_000
	f := newSpilledFixture(t, entryCount)
	f.commitAdd(50, getSpilledStart(entryCount), 1)
	require.EqualValues(t, 49, f.GetMachine(accountKey).MeasureWatermark())

	for _, bounds := range [][2]uint64{{getSpilledStart(7), getSpilledStart(9)}, {getSpilledStart(9), getSpilledStart(7)}} {
		key := getEntryKey(bounds[0])
		read := f.startRead(key, mvcc.AppendReadWithoutWaiting(nil, mvcc.AppendReadVersions(nil, key, bounds[1], 10)))
		versions, _, err := mvcc.DecodeVersions(nil, f.requireAnswer(mvcc.StatusOK, read), &mvcc.Terms{})
		require.NoError(t, err)
		require.Len(t, versions, 2)
		require.ElementsMatch(t, []uint64{getSpilledStart(7), getSpilledStart(8)}, []uint64{versions[0].StartTimestamp, versions[1].StartTimestamp})
	}

	timestamps, traceCount, endKey := map[uint64]bool{}, 0, keyspace.TableAccount.GetEndKey()
	for key := keyspace.TableAccount.GetStartKey(); string(key) < string(endKey); {
		var page mvcc.TracePage
		require.NoError(t, json.Unmarshal(f.requireAnswer(mvcc.StatusOK, f.startRead(key, mvcc.AppendScanTraces(nil, key, endKey, mvcc.TracesInPeriods, 0))), &page))
		require.LessOrEqual(t, len(page.Traces), mvcc.MaxScannedRowCount+1)
		for _, trace := range page.Traces {
			timestamps[trace.Timestamp] = true
		}
		key, traceCount = page.EndKey, traceCount+len(page.Traces)
	}
	// The others are the opening, the first credit and the one that started at 50.
	require.Equal(t, []int{entryCount + 3, entryCount + 3}, []int{traceCount, len(timestamps)})
}

func TestRecoveryDropsSpilledEntries(t *testing.T) {
	f := newSpilledFixture(t, 20_000)
	f.Flush()
	f.GetMachine(accountKey).DropAccountLocks()
	require.Empty(t, f.Dump(storage.ColumnLock))
	f.requireBalance(100, f.startAccountRead(2*inDoubtStart))
}

func TestAccountLeavesTheSpillWhileManyEntriesKeepWaiting(t *testing.T) {
	const entryCount, lockInterval = 20_000, 5000
	f := newSpilledFixture(t, entryCount)
	// Each lock lasts for three intervals, so at least 10,000 entries always wait.
	heldStarts := []uint64{inDoubtStart}
	for index := entryCount; index < entryCount+10*lockInterval; index++ {
		if index%lockInterval != 0 {
			f.commitAdd(getSpilledStart(index), getSpilledStart(index)+1, 1)
			continue
		}
		f.prewriteAdd(mvcc.StatusOK, getSpilledStart(index), 1)
		if heldStarts = append(heldStarts, getSpilledStart(index)); len(heldStarts) > 3 {
			f.resolveLock(accountKey, heldStarts[0], heldStarts[0]+1)
			heldStarts = heldStarts[1:]
		}
		for stepCount := 0; f.applySpillWrites(20*time.Second) > 0; stepCount++ {
			require.Less(t, stepCount, 10)
		}
	}
	read := f.startAccountRead(heldStarts[0] + 5)
	f.resolveLock(accountKey, heldStarts[0], heldStarts[0]+1)
	f.requireBalance(100+7+entryCount+7*lockInterval+1, read)
}

func TestManySpilledAccountsAreNumberedInBoundedPasses(t *testing.T) {
	const accountCount, entryCount = 40, 2000
	f, policy := newFixture(t), newInDoubtPolicy()
	prewriteAdd := func(key []byte, start uint64) {
		f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewriteAdd(nil, key, newAttempt(start), 1, testGuard, 0))
	}
	for index := range accountCount {
		key := keyspace.AppendAccountKey(nil, fmt.Sprint(index))
		f.openAccount(key, 0)
		prewriteAdd(key, inDoubtStart)
		for entryIndex := range entryCount {
			prewriteAdd(key, getSpilledStart(entryIndex))
			if f.resolveLock(key, getSpilledStart(entryIndex), getSpilledStart(entryIndex)+1); entryIndex == entryCount/2 {
				f.requireStatus(mvcc.StatusOK, key, mvcc.AppendSpillEntries(nil, key))
			}
		}
		if f.resolveLock(key, inDoubtStart, 0); index == accountCount/2 {
			f.Reopen(key)
		}
	}
	for passCount := 0; f.GetMachine(accountKey).IsBusy(); passCount++ {
		require.Less(t, passCount, 5)
		policy.SpillBudget.EndPass()
		orphans := f.GetMachine(accountKey).CollectOrphans(nil, 1000, time.Minute, policy)
		require.Less(t, len(orphans)*entryCount, 20_000)
		for _, orphan := range orphans {
			f.requireStatus(mvcc.StatusOK, orphan.Key, orphan.SpillWrite)
		}
	}
}

func TestReadBelowAllSpilledEntriesDoesNotWait(t *testing.T) {
	f := newSpilledFixture(t, 20_000)
	f.requireBalance(100, f.startAccountRead(inDoubtStart-1))
	f.Flush()
	f.Reopen(accountKey)
	f.requireBalance(100, f.startAccountRead(inDoubtStart-1))
	entries, _ := f.readEntries(1, inDoubtStart-1)
	require.Len(t, entries, 1)
	require.Nil(t, f.startAccountRead(inDoubtStart+1).result)
}

// Neither an entry without a number nor a queued commit is in the head of a spilled account.
func TestReadOfSpilledAccountWaitsForEachEarlierCommit(t *testing.T) {
	for _, isQueued := range []bool{false, true} {
		f := newFundedFixture(t, 100)
		f.prewriteAdd(mvcc.StatusOK, 50, 7)
		f.prewriteAdd(mvcc.StatusOK, 20, 1)
		f.commitAdd(60, 61, 1000)
		applyCommit := f.enqueueWrite(accountKey, mvcc.AppendResolveLock(nil, accountKey, 20, 30))
		f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendSpillEntries(nil, accountKey))
		if !isQueued {
			applyCommit()
		}
		f.requireBalance(100, f.startAccountRead(29))
		read := f.startAccountRead(30)
		if require.Nil(t, read.result); isQueued {
			applyCommit()
		}
		f.resolveLock(accountKey, 50, 0)
		require.Equal(t, 1, f.applySpillWrites(time.Minute))
		f.requireBalance(101, read)
	}
}

func TestEntriesWithLongDetailsAreSpilledEarlier(t *testing.T) {
	f := newFundedFixture(t, 100)
	f.prewriteAdd(mvcc.StatusOK, inDoubtStart, 7)
	for index := range 2000 {
		start := getSpilledStart(index)
		f.requireStatus(mvcc.StatusOK, accountKey, mvcc.AppendPrewriteWithDetails(nil, accountKey, newAttempt(start), 1, testGuard, 0, nil, bytes.Repeat([]byte{1}, 800)))
		f.resolveLock(accountKey, start, start+1)
	}
	for second := range 10 {
		f.applySpillWrites(time.Duration(second) * time.Second)
	}
	require.Zero(t, f.GetMachine(accountKey).CountUnnumberedInMemory(accountKey))
}
