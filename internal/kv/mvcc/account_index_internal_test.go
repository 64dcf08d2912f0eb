package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func attachTestLock(target *account, start uint64, kind lockKind) *lock {
	added := &lock{account: target, lockContent: lockContent{Attempt: Attempt{StartTimestamp: start}, kind: kind}, sequence: uint64(target.lockCount)}
	target.attachLock(added)
	return added
}

func TestFindBlockerMatchesLinearSearch(t *testing.T) {
	random, target := rand.New(rand.NewPCG(1, 0)), &account{}
	var locks []*lock
	for step := range uint64(20_000) {
		// The lock count rises to about 1,500 and falls again, several times.
		if isGrowing := step/2500%2 == 0; len(locks) < 2 || isGrowing == (random.IntN(5) > 0) {
			locks = append(locks, attachTestLock(target, 1+step+random.Uint64N(300), []lockKind{lockAdd, lockAdd, lockReservation}[random.IntN(3)]))
		} else if index := random.IntN(len(locks)); random.IntN(5) == 0 {
			(&accountTable{baseTable: baseTable{Machine: &Machine{}}}).decideLock(locks[index], locks[index].StartTimestamp)
		} else {
			target.detachLock(locks[index])
			locks = slices.Delete(locks, index, index+1)
		}
		firstIndex, oldest := random.IntN(len(locks)), locks[random.IntN(len(locks))]
		filter := lockFilter{scope: scopeAccount, maxStart: oldest.StartTimestamp + random.Uint64N(3), ignoredStart: oldest.StartTimestamp * random.Uint64N(2)}
		if random.IntN(3) == 0 {
			filter.bound = CommitBound{HighestSequence: random.Uint64N(1000), Floor: oldest.StartTimestamp - random.Uint64N(2)}
		}
		var expected *lock
		for _, held := range locks[:firstIndex+1] {
			if start := held.StartTimestamp; start <= filter.maxStart && start != filter.ignoredStart && held.kind == lockAdd && !held.isDecided && !filter.bound.excludesLock(held.sequence, start) {
				expected = held
			}
		}
		if filter.findBlocker(locks[firstIndex]) != expected {
			require.FailNow(t, "findBlocker differs from the linear search", "step=%d filter=%+v", step, filter)
		}
	}
}

// A search that followed the list would end at the first cleared link.
func TestFindBlockerPassesBoundedLockCount(t *testing.T) {
	const lockCount = 100 * maxLinearSearchCount
	target, locks := &account{}, make([]*lock, lockCount)
	for index := range locks {
		locks[index] = attachTestLock(target, uint64(index+1), lockAdd)
	}
	require.Same(t, locks[0], lockFilter{scope: scopeAccount, maxStart: 1}.findBlocker(target.locks.newest))
	for _, held := range locks[:lockCount-maxLinearSearchCount] {
		clear(held.links[:])
	}
	for index, expected := range locks {
		byStart := lockFilter{scope: scopeAccount, maxStart: expected.StartTimestamp}
		byBound := lockFilter{scope: scopeAccount, maxStart: maxTimestamp, bound: CommitBound{HighestSequence: expected.sequence, Floor: 1}}
		if byStart.findBlocker(target.locks.newest) != expected || byBound.findBlocker(target.locks.newest) != expected {
			require.FailNow(t, "findBlocker followed a cleared link", "index=%d", index)
		}
	}
}

// A read that summed the newer entries again would see the changed amounts.
func TestFindHeadSumsEachEntryOnce(t *testing.T) {
	const entryCount = 100 * maxLinearSearchCount
	target := &account{locks: lockList{newest: &lock{}}}
	for commitTimestamp := range uint64(entryCount) {
		target.addEntry(recentEntry{Entry: Entry{CommitTimestamp: commitTimestamp + 1, Amount: 2}, held: 3})
	}
	target.findHead(0)
	for index := range entryCount - maxLinearSearchCount {
		target.entries[index].Amount = 0
	}
	for timestamp := range uint64(entryCount) {
		state, held, _ := target.findHead(timestamp)
		require.Equal(t, head{sequenceNumber: timestamp, balance: 2 * int64(timestamp)}, state)
		require.Equal(t, 3*int64(timestamp), held)
	}
}
