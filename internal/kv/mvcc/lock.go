package mvcc

import (
	"slices"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// lockKind is stored in lock rows.
type lockKind uint8

const (
	lockPrimary lockKind = iota + 1
	lockEvidence
	lockPut
	lockAdd
	// lockReservation is a debit or an update that waits for its next attempt. See reservation.go.
	lockReservation
	lockModified
	lockCell
	// lockSpill belongs to no attempt. See account_spill.go.
	lockSpill
	// lockGroupMember is a lockEvidence whose record is in a recordGroup.
	lockGroupMember
)

// scope selects one of the two lists that a lock is on.
type scope uint8

const (
	scopeRange scope = iota
	scopeAccount
)

// lockList is a doubly linked list in arrival order.
type lockList struct{ oldest, newest *lock }

// lockContent is the replicated part of a lock.
type lockContent struct {
	Attempt
	kind    lockKind
	arrival uint64
	// amount is the change of an Add or reservation, the minimum of a Put, or the ReplacedCommit of a cell.
	amount   int64
	priority uint64
	// numberingBound is the highest commit timestamp among the account's entries that wait for this
	// lock, and for the older ones, before they are numbered.
	numberingBound uint64
}

type lock struct {
	indexLink[lock]
	block *arenaBlock[lock]
	// inlineBytes backs key and value when they fit, which saves two cache misses.
	inlineBytes [48]byte
	lockContent
	// value is the fingerprint of a primary, the guard of a Put, the evidence, the modifiers or the cell.
	value []byte
	// valueBuffer backs a larger value, and is recycled with the lock.
	valueBuffer []byte

	links   [2]struct{ older, newer *lock }
	account *account
	group   *recordGroup
	reads   []*deferredRead
	// isStored means that storage has a row for the lock, and isSaved that the row is current.
	isStored, isSaved bool
	// wasPrimaryRead means that the resolver has had the lock as an Orphan with MayCommit. checkCount counts the
	// other times, up to 2. Neither is replicated.
	wasPrimaryRead bool
	checkCount     uint8
	// isDecided means that a leader has queued the commit or rollback. queuedCommit is the commit
	// timestamp, or zero if the lock adds no entry. sequence is the queue number of the prewrite, or zero
	// unless this replica was leading then. treeIndex is for blockerTree. These four are not replicated, and only reads use them.
	isDecided              bool
	treeIndex              uint32
	queuedCommit, sequence uint64
	// createdAt and retryAt are local times that only the resolver uses.
	createdAt, retryAt time.Duration
}

// lockIdentity identifies a lock within a range and the ranges that split from it.
type lockIdentity struct{ startTimestamp, arrival uint64 }

func (l *lock) getIdentity() lockIdentity { return lockIdentity{l.StartTimestamp, l.arrival} }

func (l *lock) canBlockReads() bool { return l.kind != lockReservation && !l.isDecided }

// appendValue appends value, or the signed record of a lockGroupMember.
func (l *lock) appendValue(buffer []byte) []byte {
	if l.group == nil {
		return append(buffer, l.value...)
	}
	index, _ := l.group.findMember(l.StartTimestamp)
	return l.group.appendSigned(buffer, index)
}

// ownerLocks counts the locks of one owner.
type ownerLocks struct {
	owner protocol.OwnerID
	count int
}

var lockBlocks = sync.Pool{New: func() any { return new(arenaBlock[lock]) }}

// maxRecycledValueBytes keeps rare large records from enlarging the buffer of every recycled lock in turn.
const maxRecycledValueBytes = 512

func (l *lock) clearReferences() {
	l.next, l.account, l.group, l.reads, l.value = nil, nil, nil, nil, nil
	if clear(l.links[:]); cap(l.valueBuffer) > maxRecycledValueBytes {
		l.valueBuffer = nil
	}
}

func (l *lockList) pushLock(added *lock, listScope scope) {
	added.links[listScope].older = l.newest
	if l.newest == nil {
		l.oldest = added
	} else {
		l.newest.links[listScope].newer = added
	}
	l.newest = added
}

// makeOldest moves a lock to the front of a list that has another one.
func (l *lockList) makeOldest(moved *lock, listScope scope) {
	l.removeLock(moved, listScope)
	moved.links[listScope].older, moved.links[listScope].newer = nil, l.oldest
	l.oldest.links[listScope].older = moved
	l.oldest = moved
}

func (l *lockList) removeLock(removed *lock, listScope scope) {
	links := removed.links[listScope]
	if links.older == nil {
		l.oldest = links.newer
	} else {
		links.older.links[listScope].newer = links.newer
	}
	if links.newer == nil {
		l.newest = links.older
	} else {
		links.newer.links[listScope].older = links.older
	}
}

func (m *Machine) findSecondaryLock(key []byte, startTimestamp uint64) *lock {
	if !m.isExclusiveKey(key) {
		return m.index.findObject(startTimestamp, key)
	}
	if held := m.findExclusiveLock(key); held != nil && held.kind == lockCell && held.StartTimestamp == startTimestamp {
		return held
	}
	return nil
}

// isExclusiveKey is true for a request row and a cell. They have at most one lock, whose hash is that of the key.
func (m *Machine) isExclusiveKey(key []byte) bool {
	return m.tableID == keyspace.TableRequest || m.tableID == keyspace.TableAccount && keyspace.IsInCellShard(key)
}

func (m *Machine) findExclusiveLock(key []byte) *lock { return m.index.findObject(hashKey(key), key) }

// resolveLock calls resolve if the secondary lock that w commits or rolls back is present.
// For a rollback, commit equals the start timestamp.
func (m *Machine) resolveLock(w *write, resolve func(held *lock, commit uint64)) Status {
	if len(w.arguments) > 0 {
		return StatusMalformed
	}
	if held := m.findSecondaryLock(w.key, w.StartTimestamp); held != nil {
		if w.commit > w.StartTimestamp && m.fence.rejectsOutcome(w.StartTimestamp) {
			return StatusIncomplete
		}
		resolve(held, w.commit)
	}
	return StatusOK
}

// createLock adds a lock with the next arrival number. lockedAccount is nil outside the account table.
func (m *Machine) createLock(content lockContent, key, value []byte, lockedAccount *account) {
	m.lastArrival++
	content.arrival = m.lastArrival
	if m.insertLock(content, key, value, lockedAccount); lockedAccount != nil {
		lockedAccount.assertEscrow()
	}
}

func (m *Machine) insertLock(content lockContent, key, value []byte, lockedAccount *account) *lock {
	added, block := m.lockArena.allocateObject(&lockBlocks)
	valueBuffer := added.valueBuffer[:0]
	*added = lock{}
	added.object, added.block, added.valueBuffer = added, block, valueBuffer
	added.lockContent, added.account, added.createdAt = content, lockedAccount, m.host.GetTime()
	added.sequence = m.queue.currentSequence
	added.key = append(added.inlineBytes[:0], key...)
	if len(key)+len(value) <= len(added.inlineBytes) {
		added.value = append(added.key[len(key):], value...)
	} else {
		added.valueBuffer = append(added.valueBuffer, value...)
		added.value = added.valueBuffer
	}
	m.locks.pushLock(added, scopeRange)
	m.countLocks(added, 1)
	if added.hash = content.StartTimestamp; m.isExclusiveKey(key) {
		added.hash = hashKey(key)
	}
	m.index.addLink(&added.indexLink)
	if lockedAccount != nil {
		lockedAccount.attachLock(added)
	}
	return added
}

// removeLock unlinks and recycles a lock.
func (m *Machine) removeLock(removed *lock) {
	if removed.isStored {
		m.rows.Delete(storage.ColumnLock, m.buildLockKey(removed))
	}
	m.releaseReads(removed)
	m.locks.removeLock(removed, scopeRange)
	m.countLocks(removed, -1)
	m.index.removeLink(&removed.indexLink)
	if removed.account != nil {
		removed.account.detachLock(removed)
	}
	m.lockArena.releaseObject(&lockBlocks, removed.block, (*lock).clearReferences)
}

func (m *Machine) countLocks(counted *lock, change int) {
	owner := counted.Owner
	if counted.kind == lockCell {
		m.cellLockCount += change
	}
	for index := range m.owners {
		if counter := &m.owners[index]; counter.owner == owner {
			if counter.count += change; counter.count == 0 {
				m.owners = slices.Delete(m.owners, index, index+1)
			}
			return
		}
	}
	m.owners = append(m.owners, ownerLocks{owner: owner, count: change})
}
