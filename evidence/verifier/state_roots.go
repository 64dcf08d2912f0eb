package verifier

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/tiles"
)

// stateRecord is a state secret or a state root, and its index.
type stateRecord struct {
	evidence.Record
	index, commitTimestamp uint64
}

// stateReplay recomputes the roots of a rootGroup in one further pass over the log. Its partitions are subtrees.
type stateReplay struct {
	// trees has one element per root, by ascending cutoff.
	trees           []statetree.Tree
	maxAccountCount int
}

// checkStateRoots requires that the log obeys all other rules.
func (v *verification) checkStateRoots(ctx context.Context, pathPrefix string) error {
	if len(v.stateRecords) == 0 || v.SkipsStateRoots {
		return nil
	}
	fixed, rotated, err := groupStateRoots(v.stateRecords)
	if err == nil {
		err = v.checkRootGroup(ctx, pathPrefix+"-fixed", fixed)
	}
	if err == nil {
		err = v.checkRootGroup(ctx, pathPrefix, rotated)
	}
	if err == nil {
		err = v.checkRootGroup(ctx, pathPrefix+"-external-ids", rotated.selectExternalIDRoots())
	}
	v.report.StateRootCount = len(fixed.roots) + len(rotated.roots)
	return err
}

// groupStateRoots checks the order of all state records of a log.
func groupStateRoots(records []stateRecord) (fixed, rotated rootGroup, _ error) {
	for _, record := range records {
		var reason string
		switch {
		case record.Type == evidence.TypeStateRoot && rotated.hasSecretAt(record.StateRoot.CutoffTimestamp):
			rotated.roots = append(rotated.roots, record)
		case record.Type == evidence.TypeStateRoot && record.StateRoot.HasExternalIDRoot():
			reason = "it is a state root that covers external IDs, but no numbered state secret has committed at its cutoff"
		case record.Type == evidence.TypeStateRoot && fixed.secrets != nil:
			fixed.roots = append(fixed.roots, record)
		case record.Type == evidence.TypeStateRoot:
			reason = "it is a state root, but no state secret precedes it that is unnumbered or has committed at its cutoff"
		case record.RequestDigest == evidence.ComputeSecretDigest(0):
			fixed.secrets = statetree.Secrets{{Secret: record.Salt, LastTimestamp: math.MaxUint64}}
		case record.RequestDigest == evidence.ComputeSecretDigest(len(rotated.secrets)+1):
			rotated.secrets = append(rotated.secrets, statetree.PeriodSecret{Secret: record.Salt, LastTimestamp: record.commitTimestamp})
		default:
			reason = fmt.Sprintf("request_digest=%x is not that of state secret %d", record.RequestDigest, len(rotated.secrets)+1)
		}
		if reason != "" {
			return fixed, rotated, &RecordError{Index: record.index, TransferID: record.TransferID, Reason: reason}
		}
	}
	return fixed, rotated, nil
}

// rootGroup has the roots whose entries have the same salts.
type rootGroup struct {
	secrets statetree.Secrets
	roots   []stateRecord
}

func (g *rootGroup) hasSecretAt(commitTimestamp uint64) bool {
	secret := g.secrets.FindSecret(commitTimestamp)
	return secret != nil && secret.LastTimestamp == commitTimestamp
}

// selectExternalIDRoots returns the group whose RootHash values are the ExternalIDRootHash values of g.
func (g *rootGroup) selectExternalIDRoots() rootGroup {
	selected := rootGroup{secrets: g.secrets.CoverExternalIDs()}
	for _, root := range g.roots {
		if root.StateRoot.HasExternalIDRoot() {
			root.StateRoot = &evidence.StateRoot{CutoffTimestamp: root.StateRoot.CutoffTimestamp, RootHash: root.StateRoot.ExternalIDRootHash}
			selected.roots = append(selected.roots, root)
		}
	}
	return selected
}

func (v *verification) checkRootGroup(ctx context.Context, pathPrefix string, group rootGroup) error {
	roots := group.roots
	if len(roots) == 0 {
		return nil
	}
	slices.SortFunc(roots, func(left, right stateRecord) int {
		return cmp.Compare(left.StateRoot.CutoffTimestamp, right.StateRoot.CutoffTimestamp)
	})
	replay := stateReplay{maxAccountCount: cmp.Or(v.maxPartitionKeys, defaultMaxPartitionKeys)}
	for _, root := range roots {
		cutoff := root.StateRoot.CutoffTimestamp
		replay.trees = append(replay.trees, group.secrets.FindSecret(cutoff).NewTree(cutoff))
	}
	children, err := replay.hashChildren(ctx, pathPrefix, 0, min(runtime.GOMAXPROCS(0), maxReplayWorkerCount), func(events *partitions) error {
		return v.writeStateEvents(ctx, events, group.secrets, roots[len(roots)-1].index)
	})
	if err != nil {
		return err
	}
	for rootIndex, root := range roots {
		if replay.trees[rootIndex].HashSubtree(children[rootIndex], partitionBitCount, 0) != root.StateRoot.RootHash {
			return &RecordError{Index: root.index, TransferID: root.TransferID, Reason: fmt.Sprintf(
				"its state root is not that of the records up to cutoff_timestamp=%d, so statement proofs against it may be false", root.StateRoot.CutoffTimestamp)}
		}
	}
	return nil
}

// writeStateEvents writes the openings and entries of the bundles up to that of lastIndex. The key of an event is the account
// ID. Its value is the commit timestamp, and then the currency or the amount and the hash of the details.
func (v *verification) writeStateEvents(ctx context.Context, events *partitions, secrets statetree.Secrets, lastIndex uint64) error {
	reader := &logreader.Reader{
		Source: logreader.NewExport(v.store), Checkpoint: v.checkpoint, PageSize: evidence.BundleSize, WorkerCount: runtime.GOMAXPROCS(0), DefersVerification: true,
	}
	endIndex := min(tiles.CountBundles(lastIndex+1)*evidence.BundleSize, v.checkpoint.TreeSize)
	return logreader.ReadPages(ctx, reader, endIndex, func(page logreader.Page) (_ *eventGroups, err error) {
		var buffer []byte
		for index := 0; index < len(page.Leaves) && err == nil; index++ {
			buffer, err = appendStateEvents(buffer, page.Leaves[index], secrets)
		}
		groups := v.emptyGroups.Get().(*eventGroups)
		events.groupEvents(groups, buffer)
		return groups, err
	}, func(groups *eventGroups, _ logreader.Cursor) error {
		defer v.emptyGroups.Put(groups)
		return events.writeGroups(groups)
	})
}

func appendStateEvents(buffer, data []byte, secrets statetree.Secrets) ([]byte, error) {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil || leaf.Type != evidence.TypeOpening && leaf.Type != evidence.TypeTransfer {
		return buffer, err
	}
	secret := secrets.FindSecret(leaf.CommitTimestamp)
	if secret == nil {
		return buffer, nil // No root covers the record.
	}
	effects, err := leaf.ComputeEffects(make([]evidence.Effect, 0, 2))
	for _, effect := range effects {
		event := binary.BigEndian.AppendUint64(beginEvent(buffer, namespaceAccount, effect.AccountID), leaf.CommitTimestamp)
		if leaf.Type == evidence.TypeOpening {
			event = append(event, effect.Currency...)
		} else {
			entry := secret.NewEntry(&leaf.Record, effect.AccountID, effect.Amount)
			detailsHash := entry.HashDetails()
			event = append(binary.BigEndian.AppendUint64(event, uint64(effect.Amount)), detailsHash[:]...)
		}
		buffer = endEvent(event, len(buffer))
	}
	return buffer, err
}

// hashChildren partitions the events of a subtree at depth. For each root it returns the subtrees partitionBitCount
// levels further down that are not empty, sorted.
func (r *stateReplay) hashChildren(
	ctx context.Context, pathPrefix string, depth, workerCount int, writeEvents func(*partitions) error,
) ([][]statetree.Node, error) {
	events, err := createPartitionsByHash(pathPrefix, func(key []byte) uint64 {
		position := statetree.ComputePosition(key[1:])
		return position.GetBits(depth, partitionBitCount)
	})
	if err != nil {
		return nil, err
	}
	defer events.closeFiles()
	if err := writeEvents(events); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	children := make([][]statetree.Node, len(r.trees))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := range partitionCount {
		group.Go(func() error {
			subtrees, err := r.hashPartition(ctx, events, index, depth+partitionBitCount)
			mutex.Lock()
			defer mutex.Unlock()
			for rootIndex, subtree := range subtrees {
				children[rootIndex] = append(children[rootIndex], subtree)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	err = group.Wait()
	for _, nodes := range children {
		statetree.SortNodes(nodes)
	}
	return children, err
}

// hashPartition returns the partition's subtree, by the index of each root in which it is not empty.
func (r *stateReplay) hashPartition(ctx context.Context, events *partitions, index, depth int) (map[int]statetree.Node, error) {
	type accountState struct {
		statetree.Account
		balance int64
	}
	subtrees, accounts, rootIndex := map[int]statetree.Node{}, map[string]*accountState{}, 0
	addSubtree := func(rootIndex int, nodes []statetree.Node, level statetree.Level) {
		if len(nodes) > 0 {
			subtrees[rootIndex] = statetree.Node{Position: nodes[0].Position, Hash: r.trees[rootIndex].HashSubtree(nodes, level, depth)}
		}
	}
	var leaves []statetree.Node
	hashRootsBefore := func(timestamp uint64) {
		for ; rootIndex < len(r.trees) && r.trees[rootIndex].CutoffTimestamp < timestamp && ctx.Err() == nil; rootIndex++ {
			leaves = leaves[:0]
			for _, account := range accounts {
				leaves = append(leaves, r.trees[rootIndex].NewLeaf(&account.Account))
			}
			statetree.SortNodes(leaves)
			addSubtree(rootIndex, leaves, statetree.LeafLevel)
		}
	}
	err := events.readEvents(index, func(event []byte) error {
		keyEnd, _ := getEventBounds(event)
		accountID, commitTimestamp, content := event[eventHeaderSize+1:keyEnd], binary.BigEndian.Uint64(event[keyEnd:]), event[keyEnd+8:]
		hashRootsBefore(commitTimestamp)
		if account := accounts[string(accountID)]; account != nil {
			account.balance += int64(binary.BigEndian.Uint64(content))
			account.Entries.AppendSubtree(0, statetree.HashEntry(commitTimestamp, account.balance, tlog.Hash(content[8:])), nil)
			return nil
		}
		if len(accounts) >= r.maxAccountCount && depth+partitionBitCount <= int(statetree.LeafLevel) {
			return errTooManyKeys
		}
		opened := &accountState{Account: statetree.Account{ID: string(accountID), Currency: string(content)}}
		accounts[opened.ID] = opened
		return nil
	})
	if !errors.Is(err, errTooManyKeys) {
		hashRootsBefore(1 << 63)
		return subtrees, err
	}
	accounts, leaves = nil, nil
	children, err := r.hashChildren(ctx, events.files[index].Name(), depth, 1, func(smaller *partitions) error {
		return events.readEvents(index, smaller.writeEvent)
	})
	for rootIndex, nodes := range children {
		addSubtree(rootIndex, nodes, statetree.Level(depth+partitionBitCount))
	}
	return subtrees, err
}
