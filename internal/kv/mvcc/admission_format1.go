package mvcc

// admitAddFormat1 applies a prewrite from a log of storage format 1, in which an account had at most one
// reservation. Its effects must never change: another replica may have applied the same entry with the
// binary that wrote it. No coordinator receives its status. own is the attempt's reservation, or nil.
func (t *accountTable) admitAddFormat1(target *account, content lockContent, own *lock) Status {
	found, magnitude := target.getFunds(), uint64(-content.amount)
	if found.deficit > 0 || target.modified != (modifiedLocks{}) {
		return StatusRejected // That format has neither.
	}
	if content.amount >= 0 {
		if uint64(content.amount) > found.headroom-found.creditSum {
			return StatusRejected
		}
		t.createLock(content, target.key, nil, target)
		return StatusOK
	}
	var reserved *lock
	if len(target.reservations) > 0 {
		reserved = t.findSecondaryLock(target.key, target.reservations[0].startTimestamp)
	}
	unlocked := found.available - found.debitSum
	mustYield := reserved != nil && reserved != own && (content.priority == 0 || reserved.priority <= content.priority)
	if mustYield {
		unlocked -= min(unlocked, uint64(-reserved.amount))
	}
	if magnitude <= unlocked || magnitude > found.available || content.priority == 0 || mustYield {
		if own != nil {
			t.removeAccountLock(own)
		}
		if magnitude > unlocked {
			return StatusRejected
		}
		t.createLock(content, target.key, nil, target)
		return StatusOK
	}
	if own == nil {
		if reserved != nil {
			t.removeAccountLock(reserved)
		}
		content.kind = lockReservation
		t.createLock(content, target.key, nil, target)
	}
	return StatusContended
}
