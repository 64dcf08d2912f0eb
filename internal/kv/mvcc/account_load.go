package mvcc

import (
	"bytes"
	"sync"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/replication/storage"
)

// An account without locks comes from the cache, from the leader's outcome, or from storage. Every change
// of an account happens between acquireAccount and releaseAccount, which keeps the first two current.

var accountBlocks = sync.Pool{New: func() any { return new(arenaBlock[account]) }}

// acquireAccount returns the account of key, which may not exist. Pass it to releaseAccount.
func (t *accountTable) acquireAccount(key []byte) *account {
	return t.acquireWithOutcome(hashKey(key), key, nil, false)
}

// acquirePrewritten is acquireAccount for a prewrite, whose outcome it records or uses.
func (t *accountTable) acquirePrewritten(w *write, isOpening bool) *account {
	target := t.acquireWithOutcome(w.keyHash, w.key, t.outcome, isOpening)
	if t.isRecording && !target.isIndexed {
		t.outcome = appendAccountState(t.outcome, target.head, target.row)
	}
	return target
}

func (t *accountTable) acquireWithOutcome(hash uint64, key, outcome []byte, isOpening bool) *account {
	if locked := t.accounts.findObject(hash, key); locked != nil {
		return locked
	}
	target := t.prepared.findObject(hash, key)
	isLoaded := target != nil
	if isLoaded {
		t.prepared.removeLink(&target.indexLink)
	} else {
		target = t.newAccount(hash, key)
		isLoaded = target.isCached
	}
	switch t.recordAccountLookup(target.isCached, len(outcome) == 0); {
	case len(outcome) > 0 && isLoaded:
		t.assertOutcome(target, outcome)
	case len(outcome) > 0:
		target.setState(outcome)
	case !isLoaded:
		t.loadAccount(t.rows, target, isOpening)
	}
	target.resetTotals()
	return target
}

// newAccount returns an account with the state of its cache slot, if it has one.
func (t *accountTable) newAccount(hash uint64, key []byte) *account {
	created, block := t.accountArena.allocateObject(&accountBlocks)
	*created = account{}
	created.object, created.block, created.cacheID = created, block, t.cache.computeID(t.id, key)
	created.hash, created.key = hash, append(created.inlineKey[:0], key...)
	created.row, created.entries = created.inlineRow[:0], created.inlineEntries[:0]
	if slot, found := t.cache.getSlot(created.cacheID, t.isLeader); found {
		created.setRow(slot.row[:slot.rowSize])
		created.head, created.isCached = slot.head, true
	}
	return created
}

// assertOutcome stops a follower that disagrees with its leader.
func (t *accountTable) assertOutcome(target *account, outcome []byte) {
	if t.valueBuffer = appendAccountState(t.valueBuffer[:0], target.head, target.row); !bytes.Equal(t.valueBuffer, outcome) {
		invariant.Failf("account key=%x has state=%x, but the leader has state=%x", target.key, t.valueBuffer, outcome)
	}
}

// setState decodes the output of appendAccountState.
func (a *account) setState(state []byte) {
	reader := codec.NewReader(state)
	a.head = readHead(&reader)
	if assertRowDecoded(reader.Err(), a.key); reader.Len() > 0 {
		a.setRow(reader.ReadRest())
	}
}

// readAhead loads the accounts of the next writes together, so that their disk reads overlap.
func (t *accountTable) readAhead(batches [][]byte) {
	t.dropPrepared()
	var lookups []func(*storage.Range)
	for _, batch := range batches {
		for operations := codec.NewReader(batch); operations.Len() > 0; {
			operationCode, key, _ := cutOperation(operations.ReadBytes())
			if !operationCode.hasTrait(loadsAccount) {
				continue
			}
			hash := hashKey(key)
			if t.accounts.findObject(hash, key) != nil || t.prepared.findObject(hash, key) != nil || !isAccountKey(key, 0) || !t.span.ContainsKey(key) {
				continue
			}
			added := t.newAccount(hash, key)
			if t.prepared.addLink(&added.indexLink); !added.isCached {
				lookups = append(lookups, func(rows *storage.Range) { t.loadAccount(rows, added, operationCode == codePrewritePut) })
			}
		}
	}
	t.rows.ReadConcurrently(len(lookups), func(rows *storage.Range, index int) { lookups[index](rows) })
}

// PrefetchRows implements multiraft.StorageReader. Openings rarely read a block, and are left out.
func (m *Machine) PrefetchRows(batch []byte) {
	var missingKeys [][]byte
	for operations := codec.NewReader(batch); operations.Len() > 0; {
		if operationCode, key, _ := cutOperation(operations.ReadBytes()); operationCode.hasTrait(addsAmount) && isAccountKey(key, 0) {
			if _, isCached := m.cache.getSlot(m.cache.computeID(m.id, key), true); !isCached {
				missingKeys = append(missingKeys, key)
			}
		}
	}
	if len(missingKeys) > 0 {
		m.rows.PreloadAccounts(missingKeys)
	}
}

// loadAccount is accountRows.loadAccount with statistics. It may run beside other calls.
func (t *accountTable) loadAccount(rows *storage.Range, target *account, isOpening bool) {
	if t.getAccountRows(rows).loadAccount(target, isOpening); !isOpening || target.isPresent() {
		t.cache.loadCount.Add(1)
	}
}

func (t *accountTable) dropPrepared() {
	if t.prepared.count == 0 {
		return
	}
	for index := range t.prepared.buckets {
		for bucket := &t.prepared.buckets[index]; *bucket != nil; {
			unused := (*bucket).object
			t.prepared.removeLink(&unused.indexLink)
			t.accountArena.releaseObject(&accountBlocks, unused.block, (*account).clearReferences)
		}
	}
}
