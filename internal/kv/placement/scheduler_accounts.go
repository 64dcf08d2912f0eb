package placement

import (
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// Only the leader of an account range reads from its disk, and a full cache keeps the accounts that its node leads.
// Equal shares of the account leaders thus give a copyset three disks and three caches (journal/measurements/old-ledger.md).

// exceedsCaches records the reads of the copysets whose accounts do not fit one cache, and returns the new hotSet.ExceedsCaches.
func (s *scheduler) exceedsCaches() bool {
	leaderCount, demand := 1, 0.0
	if s.hotSet.ExceedsCaches {
		leaderCount = copysetCapacity
	}
	for _, hot := range s.hotCopysets {
		var reads float64
		hasUncachedAccounts, isEvicting := false, false
		for _, store := range hot.stores {
			used := store.report.Usage
			reads, hasUncachedAccounts, isEvicting = reads+used.Reads, hasUncachedAccounts || used.HasUncachedAccounts, isEvicting || used.Memory > 1
		}
		if isEvicting {
			// Three caches can spare all the reads that one would need.
			demand = max(demand, reads, float64(leaderCount))
		} else if hasUncachedAccounts {
			demand = max(demand, reads)
		}
	}
	return s.cacheHistory.adjustCount(leaderCount, demand, s.clock, s.settings.ShrinkAfter) > 1
}

// isSpreadByShare reports whether spreadAccounts places the leader, instead of its load.
func (s *scheduler) isSpreadByShare(led leaderReport) bool {
	return s.hotSet.ExceedsCaches && led.Load > 0 && len(led.StartKey) > 0 && keyspace.GetTable(led.StartKey) == keyspace.TableAccount
}

// sumAccountShares returns the getRangeWeight of the active account ranges that store leads.
func (s *scheduler) sumAccountShares(store *storeState) (weight int64) {
	for _, led := range store.report.Leaders {
		if s.isSpreadByShare(led) {
			if descriptor, _ := s.findLedRange(led); descriptor != nil {
				weight += getRangeWeight(descriptor)
			}
		}
	}
	return weight
}

// spreadAccounts moves one account leader of store if that lowers the sum of the squared shares. Shares
// do not vary with the load, so the move needs no delay.
func (s *scheduler) spreadAccounts(store *storeState) (isMoved bool) {
	if !s.hotSet.ExceedsCaches || s.hotSet.LeaderCount > 0 || store.hotCopyset == nil || store.isHeld {
		return false
	}
	ownWeight := s.sumAccountShares(store)
	for _, target := range store.hotCopyset.stores {
		if target == store || target.isHeld || !target.canTakeLeaderOf(store) || target.State != StateActive || target.report.Health.IsDegraded() {
			continue
		}
		difference := ownWeight - s.sumAccountShares(target) - ownWeight/weightToleranceDivisor
		for _, led := range store.report.Leaders {
			if difference <= 0 || !s.isSpreadByShare(led) {
				continue
			}
			if descriptor, set := s.findLedRange(led); set != nil && set.isSettled && slices.Contains(set.stores, target) && getRangeWeight(descriptor) < difference {
				s.moveLeader(&move{reason: reasonLeaders, descriptor: descriptor}, store, target, led.Load)
				return true
			}
		}
	}
	return false
}
