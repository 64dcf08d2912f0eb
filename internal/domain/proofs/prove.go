package proofs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
)

// PageSize is the most entries that ReadLines returns.
const PageSize = 1000

// ErrNoRoot reports a period that no state root covers.
var ErrNoRoot = errors.New("no state root covers the period")

// ErrRootUnavailable reports that the rows of the newest root cannot be read now.
var ErrRootUnavailable = errors.New("no state root is available")

// Query selects the entries of an account by commit timestamp, inclusively.
type Query struct {
	AccountID                  string
	MinTimestamp, MaxTimestamp uint64
	// IsCosigned makes the receipt of the root have a checkpoint that witnesses have cosigned.
	IsCosigned bool
	// IsRotated is that of the root, and selects the salts of ReadLines.
	IsRotated bool
	// CoversExternalIDs is that of the header, and makes ReadLines include the external IDs.
	CoversExternalIDs bool
	// Identity is that of txn.StatementQuery.
	Identity string
}

// ProveStatement returns the header of a proof against the newest root. A MaxTimestamp that is zero or in the future selects
// its cutoff. It fails with txn.ErrNotFound if the account was not open then. It completes query for ReadLines.
func (s *Service) ProveStatement(task *eventloop.Task, query *Query, deadline time.Duration) (*statetree.Header, error) {
	rows := s.newStore(task, deadline)
	root, err := s.selectRoot(rows, query)
	if err != nil {
		return nil, err
	}
	tree, err := s.loadTree(rows, root)
	if err != nil {
		return nil, err
	}
	account, path, err := readAccountPath(rows, tree, root, query.AccountID)
	if err != nil {
		return nil, err
	}
	receipt, signedRoot, err := s.proveRoot(rows, root, query.IsCosigned)
	if err != nil {
		return nil, err
	}
	if query.CoversExternalIDs = false; signedRoot.HasExternalIDRoot() {
		secondTree, err := s.loadTree(rows, root.selectSecondTree())
		if err != nil {
			return nil, err
		}
		secondAccount, secondPath, err := readAccountPath(rows, secondTree, root.selectSecondTree(), query.AccountID)
		if err != nil {
			return nil, err
		}
		// An account without any external ID keeps the format that every verifier knows.
		if !slices.Equal(secondAccount.Entries.Subtrees, account.Entries.Subtrees) {
			root, tree, account, path, query.CoversExternalIDs = root.selectSecondTree(), secondTree, secondAccount, secondPath, true
		}
	}
	period, leafHashes, err := readBoundaries(rows, tree, *query)
	if err != nil {
		return nil, err
	}
	// An ordinary statement goes by original times, so it can show entries for this period.
	if next := period.Next; period.Last == nil && next != nil && next.OriginalTime != "" {
		return nil, fmt.Errorf("%w: the period ends before the entries of account %q were imported at %s, and a proof selects entries by commit time",
			sealer.ErrInvalidArgument, account.ID, ledger.FormatTimestamp(next.CommitTimestamp))
	}
	header, err := tree.NewHeader(account, period, func(subtrees []statetree.Subtree) ([]tlog.Hash, error) {
		return readSubtrees(rows, root, account.ID, subtrees, leafHashes)
	})
	if err != nil {
		return nil, err
	}
	if header.Path, header.Receipt = path, string(receipt); query.CoversExternalIDs {
		header.Format = statetree.ExternalIDFormat
	}
	return header, nil
}

// proveRoot returns the receipt of root, and the content of its record.
func (s *Service) proveRoot(rows *store, root Root, isCosigned bool) (receipt []byte, _ *evidence.StateRoot, _ error) {
	waitForRecord := s.options.Sealer.WaitForRecord
	if isCosigned {
		waitForRecord = s.options.Sealer.WaitForCosignedRecord
	}
	record, err := waitForRecord(rows.task, root.TransferID, rows.deadline)
	if errors.Is(err, txn.ErrNotFound) {
		return nil, nil, fmt.Errorf("%w: a recovery has lost the record of the newest one; `kalden evidence publish-state` shows the progress of the next", ErrRootUnavailable)
	} else if err != nil {
		return nil, nil, err
	}
	if receipt, err = s.options.Sealer.ProveRecord(rows.task, record, rows.deadline); err != nil {
		return nil, nil, err
	}
	stored, err := rows.readEvidence([]uint64{root.TransferID})
	if err != nil {
		return nil, nil, err
	}
	_, parsed, err := evidence.ParseStored(stored[0].Value)
	return receipt, parsed.StateRoot, err
}

func (s *Service) selectRoot(rows *store, query *Query) (Root, error) {
	head, err := s.readHead(rows)
	if err != nil {
		return Root{}, err
	}
	cutoff := head.Newest.CutoffTimestamp
	if query.IsRotated = head.Newest.IsRotated; cutoff == 0 {
		if err := s.options.History.CheckHistory(rows.task, rows.getDeadline()); err != nil {
			return Root{}, err
		}
		if hasSecret, err := rows.hasSecret(); !hasSecret {
			return Root{}, cmp.Or(err, fmt.Errorf("%w yet: wait until after midnight in UTC, or run `kalden evidence publish-state`", ErrNoRoot))
		}
		return Root{}, fmt.Errorf("%w: this cluster is still computing its first; `kalden evidence publish-state` shows the progress", ErrRootUnavailable)
	}
	timestamp, err := rows.getTimestamp()
	if query.MaxTimestamp == 0 || query.MaxTimestamp > timestamp {
		query.MaxTimestamp = cutoff
	}
	if err == nil && max(query.MinTimestamp, query.MaxTimestamp) > cutoff {
		err = fmt.Errorf("%w: the newest ends at %s; wait for the next, or run `kalden evidence publish-state`",
			ErrNoRoot, ledger.FormatTimestamp(cutoff))
	}
	return head.Newest, err
}

func readAccountPath(rows *store, tree *saltedTree, root Root, accountID string) (account *statetree.Account, path []tlog.Hash, err error) {
	position := statetree.ComputePosition(accountID)
	stored, err := rows.readRows(getRowName(kindDirectory, root, position.GetBits(0, segmentLevel)), getRowName(kindPage, root, position.GetBits(0, pageLevel)))
	if err != nil {
		return nil, nil, err
	}
	segments, missing, err := rows.readSegments(root)
	if err != nil {
		return nil, nil, err
	}
	pages, pagesErr := decodeNodes(stored[0].Value)
	hasNode := func(nodes []statetree.Node, level int) bool {
		return slices.ContainsFunc(nodes, func(node statetree.Node) bool { return node.Position.GetBits(0, level) == position.GetBits(0, level) })
	}
	if len(missing) > 0 || hasNode(segments, segmentLevel) && stored[0].Version != root.CutoffTimestamp ||
		hasNode(pages, pageLevel) && stored[1].Version != root.CutoffTimestamp {
		return nil, nil, errLostRows
	}
	rows.task.RunBlocking(func() {
		accounts, accountsErr := decodeAccounts(stored[1].Value)
		index := slices.IndexFunc(accounts, func(candidate statetree.Account) bool { return candidate.ID == accountID })
		if err = errors.Join(pagesErr, accountsErr); err != nil || index < 0 || stored[1].Version != root.CutoffTimestamp {
			return
		}
		leaves := make([]statetree.Node, len(accounts))
		for index := range accounts {
			leaves[index] = tree.NewLeaf(&accounts[index])
		}
		statetree.SortNodes(leaves)
		path = tree.AppendPath(tree.AppendPath(nil, segments, segmentLevel, 0, position), pages, pageLevel, segmentLevel, position)
		account, path = &accounts[index], tree.AppendPath(path, leaves, statetree.LeafLevel, pageLevel, position)
	})
	if err == nil && account == nil {
		err = fmt.Errorf("account %q at the newest state root, with cutoff_timestamp=%d: %w", accountID, root.CutoffTimestamp, txn.ErrNotFound)
	}
	return account, path, err
}

// readBoundaries also returns, by index, the leaf hashes of the chunks of period.Previous and period.Next outside the period.
func readBoundaries(rows *store, tree *saltedTree, query Query) (period statetree.Period, leafHashes map[uint64]tlog.Hash, err error) {
	newQuery := func(minTimestamp, maxTimestamp uint64, isDescending bool, limit int) txn.StatementQuery {
		return txn.StatementQuery{
			AccountID: query.AccountID, Timestamp: tree.CutoffTimestamp, MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp, IsDescending: isDescending, Limit: limit,
		}
	}
	// No record commits at timestamp 1, and 0 would be no bound.
	pages, err := rows.readEntries([]txn.StatementQuery{
		newQuery(0, max(query.MinTimestamp, 2)-1, true, chunkSize), newQuery(0, query.MaxTimestamp, true, 1), newQuery(query.MaxTimestamp+1, 0, false, chunkSize),
	})
	if err != nil {
		return period, nil, err
	}
	period, leafHashes = statetree.Period{MinTimestamp: query.MinTimestamp, MaxTimestamp: query.MaxTimestamp}, map[uint64]tlog.Hash{}
	rows.task.RunBlocking(func() {
		for index, first := range []**statetree.Entry{&period.Previous, &period.Last, &period.Next} {
			var entries []statetree.Entry
			if entries, err = convertEntries(tree.secrets, query.AccountID, &pages[index]); err != nil {
				return
			}
			for entryIndex := range slices.Backward(entries) {
				*first = &entries[entryIndex]
				leafHashes[(*first).SequenceNumber-1] = (*first).ComputeLeafHash()
			}
		}
	})
	return period, leafHashes, err
}

func readSubtrees(rows *store, root Root, accountID string, subtrees []statetree.Subtree, leafHashes map[uint64]tlog.Hash) ([]tlog.Hash, error) {
	var names [][]byte
	for _, subtree := range subtrees {
		if subtree.Height >= chunkHeight {
			names = append(names, getChunkName(root, accountID, subtree.GetEndIndex()/chunkSize-1))
		}
	}
	chunks, err := rows.readRows(names...)
	if err != nil {
		return nil, err
	}
	hashes := make([]tlog.Hash, len(subtrees))
	for index, subtree := range subtrees {
		if subtree.Height < chunkHeight {
			var tree evidence.Tree
			for leafIndex := subtree.StartIndex; leafIndex < subtree.GetEndIndex(); leafIndex++ {
				tree.AppendSubtree(0, leafHashes[leafIndex], nil)
			}
			hashes[index] = tree.ComputeRoot(nil)
			continue
		}
		stored, err := statetree.ParseHashList(chunks[0].Value)
		if chunks = chunks[1:]; err != nil || len(stored) <= subtree.Height-chunkHeight {
			return nil, errLostRows
		}
		hashes[index] = stored[subtree.Height-chunkHeight]
	}
	return hashes, nil
}

// Lines is a part of the entries of a proof file.
type Lines struct {
	Text []byte
	// NextTimestamp is the MinTimestamp of the remaining entries, or zero if there are none.
	NextTimestamp uint64
}

// ReadLines returns the first entries of query, as ProveStatement has completed it. They do not otherwise depend on the root.
func (s *Service) ReadLines(task *eventloop.Task, query Query, deadline time.Duration) (lines Lines, err error) {
	rows := s.newStore(task, deadline)
	secrets, err := s.loadSecrets(rows, query.IsRotated, query.MaxTimestamp)
	if err != nil {
		return lines, err
	}
	if query.CoversExternalIDs {
		secrets = secrets.CoverExternalIDs()
	}
	page, err := callClient(rows, (*txn.Client).ReadStatementWithEvidence, txn.StatementQuery{
		AccountID: query.AccountID, MinTimestamp: query.MinTimestamp, MaxTimestamp: query.MaxTimestamp, Limit: PageSize, Identity: query.Identity,
	})
	if err != nil {
		return lines, err
	}
	if page.Next != nil {
		lines.NextTimestamp = page.Next.MinTimestamp
	}
	task.RunBlocking(func() {
		var entries []statetree.Entry
		entries, err = convertEntries(secrets, query.AccountID, &page)
		for index := range entries {
			lines.Text = statetree.AppendLine(lines.Text, &entries[index])
		}
	})
	return lines, err
}
