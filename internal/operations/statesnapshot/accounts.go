package statesnapshot

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/verifier"
)

// groupLevel is the depth of the subtrees that are hashed in parallel. One has 11,000 of 180 million accounts.
const groupLevel = 14

// VisitAccounts yields the accounts by the CRC-32C of their IDs and then by their IDs, which is the order of the account table.
// After the last, it fails unless their IDs, currencies, balances and entries have the state root of the signed log.
func (s *Snapshot) VisitAccounts(ctx context.Context, visit func(*verifier.Account) error) error {
	checker := s.newRootChecker()
	defer checker.waitForWorkers()
	err := s.visitStoredAccounts(ctx, func(account *verifier.Account) error {
		if err := checker.addAccount(account); err != nil {
			return err
		}
		return visit(account)
	})
	if err != nil || s.Tree.Size == 0 {
		return err
	}
	return checker.checkRoot()
}

// visitStoredAccounts checks only the hashes of the files.
func (s *Snapshot) visitStoredAccounts(ctx context.Context, visit func(*verifier.Account) error) error {
	return s.VisitAccountSpan(ctx, 0, 1<<32, visit)
}

// VisitAccountSpan yields the accounts whose IDs have a CRC-32C in [startChecksum, endChecksum). It checks only the hashes of the files.
func (s *Snapshot) VisitAccountSpan(ctx context.Context, startChecksum, endChecksum uint64, visit func(*verifier.Account) error) error {
	chunks, err := s.backup.readChunkList(s.AccountsHash)
	if err != nil || len(chunks) == 0 {
		return err
	}
	// The accounts of one checksum can begin in the previous chunk.
	if chunks = chunks[:findChunk(chunks, endChecksum-1)+1]; startChecksum > 0 {
		chunks = chunks[findChunk(chunks, startChecksum-1):]
	}
	return visitChunks(ctx, s.backup, chunks, func(rows []row) (accounts []*verifier.Account, err error) {
		rows = slices.DeleteFunc(rows, func(stored row) bool { return stored.key < startChecksum || stored.key >= endChecksum })
		accounts = make([]*verifier.Account, len(rows))
		for index := 0; index < len(rows) && err == nil; index++ {
			accounts[index], err = verifier.ParseAccount(rows[index].value)
		}
		return accounts, err
	}, func(accounts []*verifier.Account) (err error) {
		for index := 0; index < len(accounts) && err == nil; index++ {
			err = visit(accounts[index])
		}
		return err
	})
}

// rootChecker compares the sorted accounts of a snapshot with its state root.
type rootChecker struct {
	snapshot *Snapshot
	workers  errgroup.Group
	// group has the accounts of the last subtree at groupLevel, and subtrees receives the nodes of the earlier ones.
	group    []*verifier.Account
	subtrees []*statetree.Node
	// lastChecksum is the CRC-32C of the ID of the last account.
	lastChecksum uint64
}

func (s *Snapshot) newRootChecker() *rootChecker {
	checker := &rootChecker{snapshot: s}
	checker.workers.SetLimit(s.backup.getWorkerCount())
	return checker
}

func (c *rootChecker) addAccount(account *verifier.Account) error {
	position := statetree.ComputePosition(account.Opening.AccountID)
	checksum := position.GetBits(0, 32)
	if len(c.group) > 0 && (checksum < c.lastChecksum || checksum == c.lastChecksum && account.Opening.AccountID <= c.group[len(c.group)-1].Opening.AccountID) {
		return fmt.Errorf("%w: account %q is repeated or out of order", ErrInvalid, account.Opening.AccountID)
	}
	if (checksum^c.lastChecksum)>>(32-groupLevel) != 0 {
		c.hashGroup()
	}
	c.group, c.lastChecksum = append(c.group, new(*account)), checksum
	return nil
}

func (c *rootChecker) hashGroup() {
	group, subtree, tree := c.group, &statetree.Node{}, &c.snapshot.stateTree
	if len(group) == 0 {
		return
	}
	c.group, c.subtrees = nil, append(c.subtrees, subtree)
	c.workers.Go(func() error {
		leaves := make([]statetree.Node, len(group))
		for index, account := range group {
			leaves[index] = tree.NewLeaf(account.BuildTreeAccount())
		}
		statetree.SortNodes(leaves)
		*subtree = statetree.Node{Position: leaves[0].Position, Hash: tree.HashSubtree(leaves, statetree.LeafLevel, groupLevel)}
		return nil
	})
}

func (c *rootChecker) waitForWorkers() { _ = c.workers.Wait() } // No worker fails.

// checkRoot follows the last account.
func (c *rootChecker) checkRoot() error {
	c.hashGroup()
	c.waitForWorkers()
	nodes := make([]statetree.Node, len(c.subtrees))
	for index, subtree := range c.subtrees {
		nodes[index] = *subtree
	}
	if s := c.snapshot; s.stateTree.HashSubtree(nodes, groupLevel, 0) != s.stateRoot.RootHash {
		return fmt.Errorf("%w: the accounts at cutoff_timestamp=%d do not have the state root in record %d", ErrInvalid, s.CutoffTimestamp, s.RootIndex)
	}
	return nil
}
