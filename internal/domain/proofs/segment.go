package proofs

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// workerCount segments are computed at once on each gateway.
	workerCount   = 4
	leaseDuration = 6 * time.Second
)

// buildSegments computes, in random order, the segments of root that are neither computed nor leased.
func (s *Service) buildSegments(rows *store, tree *saltedTree, root Root) error {
	_, indexes, err := rows.readSegments(root)
	s.options.Loop.GetRandom().Shuffle(len(indexes), func(left, right int) { indexes[left], indexes[right] = indexes[right], indexes[left] })
	rows.task.Wait(func(done func()) {
		runningCount := workerCount
		for range workerCount {
			eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
				for len(indexes) > 0 && err == nil {
					builder := &segmentBuilder{store: s.newStore(task, 0), tree: tree, root: root, index: indexes[0]}
					indexes, builder.isCancelled = indexes[1:], rows.isCancelled
					segmentErr := builder.buildUnlessTaken()
					err = cmp.Or(err, segmentErr)
				}
				if runningCount--; runningCount == 0 {
					done()
				}
			})
		}
	})
	return err
}

// segmentBuilder computes one segment of a root from the accounts at its cutoff and the pages of the previous root.
type segmentBuilder struct {
	*store
	tree  *saltedTree
	root  Root
	index uint64
	// isResumed means that an earlier attempt may have stored pages.
	isResumed bool
	pages     []statetree.Node
}

func (b *segmentBuilder) buildUnlessTaken() error {
	timestamp, err := b.getTimestamp()
	if err != nil {
		return err
	}
	leaseName, leaseValue := getRowName(kindLease, b.root, b.index), codec.AppendUint64(nil, b.root.CutoffTimestamp)
	stored, err := b.readRows(getRowName(kindSegment, b.root, b.index), leaseName)
	if err != nil || stored[0].Version >= b.root.CutoffTimestamp {
		return err
	}
	if b.isResumed = slices.Equal(stored[1].Value, leaseValue); b.isResumed && stored[1].Version > timestamp {
		return nil
	}
	isBuilding := true
	defer func() { isBuilding = false }()
	eventloop.Spawn(b.Loop, func(task *eventloop.Task) {
		// A lease is not paced. If a renewal fails, another gateway may repeat the work, with the same result.
		for ; isBuilding; task.Sleep(leaseDuration / 3) {
			rows := &store{Options: b.Options, task: task, deadline: b.Loop.Now() + leaseDuration}
			if timestamp, err := rows.getTimestamp(); err == nil {
				_ = rows.putRows(newWrite(leaseName, timestamp+uint64(leaseDuration), leaseValue))
			}
		}
	})
	return b.buildSegment()
}

// getPageIndex agrees with statetree.Position, which starts with the hash of the account key.
func getPageIndex(accountID string) uint64 {
	return uint64(keyspace.GetAccountHash(keyspace.AppendAccountKey(make([]byte, 0, 80), accountID)) >> (32 - pageLevel))
}

func getSegmentStartKey(index uint64) []byte {
	if index == segmentCount {
		return keyspace.TableAccount.GetEndKey()
	}
	return binary.BigEndian.AppendUint32(keyspace.TableAccount.GetStartKey(), uint32(index<<(32-segmentLevel)))
}

func (b *segmentBuilder) buildSegment() error {
	var accounts []txn.Account
	scan := &txn.Scan{Timestamp: b.root.CutoffTimestamp, StartKey: getSegmentStartKey(b.index), EndKey: getSegmentStartKey(b.index + 1)}
	for scan != nil {
		scanned, err := callClient(b.store, (*txn.Client).ScanAccounts, *scan)
		if err != nil {
			return err
		}
		scan, accounts = scanned.Next, append(accounts, scanned.Items...)
		var pages []*page
		b.task.RunBlocking(func() { pages = groupAccounts(accounts) })
		if accounts = nil; scan != nil && len(pages) > 0 {
			// The next result of the scan can continue the last page.
			pages, accounts = pages[:len(pages)-1], pages[len(pages)-1].targets
		}
		if err := b.buildPages(pages); err != nil {
			return err
		}
	}
	var segment []byte
	if len(b.pages) > 0 {
		if err := b.putRows(newWrite(getRowName(kindDirectory, b.root, b.index), b.root.CutoffTimestamp, appendNodes(nil, b.pages...))); err != nil {
			return err
		}
		b.task.RunBlocking(func() {
			segment = appendNodes(nil, statetree.Node{Position: b.pages[0].Position, Hash: b.tree.HashSubtree(b.pages, pageLevel, segmentLevel)})
		})
	}
	return b.putRows(newWrite(getRowName(kindSegment, b.root, b.index), b.root.CutoffTimestamp, segment))
}

type page struct {
	index uint64
	// targets are the accounts at the cutoff, and accounts their trees.
	targets  []txn.Account
	accounts []accountBuilder
}

func groupAccounts(accounts []txn.Account) (pages []*page) {
	for _, account := range accounts {
		if index := getPageIndex(account.ID); len(pages) == 0 || pages[len(pages)-1].index != index {
			pages = append(pages, &page{index: index})
		}
		last := pages[len(pages)-1]
		last.targets = append(last.targets, account)
	}
	return pages
}

func (b *segmentBuilder) buildPages(pages []*page) error {
	stored, err := b.readStartingRows(pages)
	if err != nil {
		return err
	}
	var changed []*accountBuilder
	b.task.RunBlocking(func() {
		for index := 0; index < len(pages) && err == nil; index++ {
			changed, err = pages[index].loadAccounts(stored[index], changed)
		}
	})
	if err == nil {
		err = b.extendAccounts(changed)
	}
	if err != nil {
		return err
	}
	writes := make([]txn.DerivedWrite, 0, len(pages))
	b.task.RunBlocking(func() {
		for index, built := range pages {
			var value []byte
			leaves := make([]statetree.Node, len(built.accounts))
			for accountIndex := range built.accounts {
				account := &built.accounts[accountIndex].Account
				value, leaves[accountIndex] = appendAccount(value, account), b.tree.NewLeaf(account)
			}
			statetree.SortNodes(leaves)
			b.pages = append(b.pages, statetree.Node{Position: leaves[0].Position, Hash: b.tree.HashSubtree(leaves, statetree.LeafLevel, pageLevel)})
			if stored[index].Version < b.root.CutoffTimestamp {
				writes = append(writes, newWrite(getRowName(kindPage, b.root, built.index), b.root.CutoffTimestamp, value))
			}
		}
	})
	return b.putRows(writes...)
}

// readStartingRows returns the newest row of each page. A row of any earlier cutoff is a valid start, and so is a missing one.
func (b *segmentBuilder) readStartingRows(pages []*page) ([]txn.DerivedRow, error) {
	roots := []Root{{Slot: 1 - b.root.Slot, coversExternalIDs: b.root.coversExternalIDs}}
	// The previous root may lack some pages of the second tree.
	if b.isResumed || b.root.coversExternalIDs {
		roots = append(roots, b.root)
	}
	var names [][]byte
	for _, root := range roots {
		for _, built := range pages {
			names = append(names, getRowName(kindPage, root, built.index))
		}
	}
	stored, err := b.readRows(names...)
	if err != nil {
		return nil, err
	}
	newest := make([]txn.DerivedRow, len(pages))
	for index, row := range stored {
		if row.Version > b.root.CutoffTimestamp {
			return nil, errLostRows
		}
		if row.Version >= max(b.root.RebuildTimestamp, newest[index%len(pages)].Version) {
			newest[index%len(pages)] = row
		}
	}
	return newest, nil
}

// loadAccounts sets p.accounts from stored, and appends those that lack entries to changed.
func (p *page) loadAccounts(stored txn.DerivedRow, changed []*accountBuilder) ([]*accountBuilder, error) {
	previous, err := decodeAccounts(stored.Value)
	p.accounts = make([]accountBuilder, len(p.targets))
	for index, target := range p.targets {
		account := &p.accounts[index]
		*account = accountBuilder{Account: statetree.Account{ID: target.ID, Currency: target.Guard}, timestamp: stored.Version, entryCount: target.EntryCount}
		// Both lists are in key order, and no account is ever removed.
		if len(previous) > 0 && previous[0].ID == target.ID {
			account.Entries, previous = previous[0].Entries, previous[1:]
		}
		if account.Entries.Size != account.entryCount {
			changed = append(changed, account)
		}
	}
	if err == nil && len(previous) > 0 {
		err = newMismatchError(previous[0].ID, "is in the previous state root, but not in the account table")
	}
	return changed, err
}
