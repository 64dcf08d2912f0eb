package proofs_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// exportLeaves returns the first bundle of the log.
func (h *harness) exportLeaves() (leaves []evidence.Leaf) {
	export, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (sealer.LeafPage, error) {
		return h.gateway.Sealer.ReadLeaves(task, sealer.Paced, 0, evidence.BundleSize, deadline)
	})
	require.NoError(h.t, err)
	for _, data := range export.Leaves {
		leaf, err := evidence.ParseLeaf(data)
		require.NoError(h.t, err)
		leaves = append(leaves, leaf)
	}
	return leaves
}

// countRevealingLeaves returns the number of leaves whose salt gives that of the merchant's first entry, or of its account.
func (h *harness) countRevealingLeaves(leaves []evidence.Leaf) (entryCount, accountCount int) {
	header, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(h.t, err)
	first := &evidence.Record{Header: evidence.Header{TransferID: entries[0].TransferID}}
	for _, leaf := range leaves {
		tree := statetree.Tree{Secret: leaf.Salt, CutoffTimestamp: header.MaxTimestamp}
		if bytes.Equal(entries[0].Salt, tree.Secret.NewEntry(first, "merchant", 0).Salt) {
			entryCount++
		}
		guessed, err := tree.NewHeader(&statetree.Account{ID: "merchant"}, statetree.Period{}, func([]statetree.Subtree) ([]tlog.Hash, error) { return nil, nil })
		require.NoError(h.t, err)
		if bytes.Equal(header.Salt, guessed.Salt) {
			accountCount++
		}
	}
	return entryCount, accountCount
}

func TestEarlierExportRevealsNoLaterSalt(t *testing.T) {
	h := newHarness(t, 1)
	h.publishState(proofs.Request{})
	export := h.exportLeaves()
	h.publishState(proofs.Request{})
	h.postPayments(1)
	h.publishState(proofs.Request{})
	entryCount, accountCount := h.countRevealingLeaves(export)
	require.Zero(t, entryCount)
	require.Zero(t, accountCount)
	entryCount, accountCount = h.countRevealingLeaves(h.exportLeaves())
	require.Equal(t, []int{1, 1}, []int{entryCount, accountCount})
}

func TestUpgradeReplacesTheSaltsOfEarlierEntries(t *testing.T) {
	h := newHarness(t, 1)
	h.publishRoot(false)
	export := h.exportLeaves()
	h.postPayments(2100)
	h.publishRoot(false)
	entryCount, accountCount := h.countRevealingLeaves(export)
	require.Equal(t, []int{1, 1}, []int{entryCount, accountCount})

	// This proof gets its header before the upgrade, and its entries afterwards. It needs a stored chunk.
	_, entries, err := h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(t, err)
	last := proofs.Query{AccountID: "merchant", MinTimestamp: entries[2099].CommitTimestamp}
	query := last
	header, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (*statetree.Header, error) {
		return h.gateway.Proofs.ProveStatement(task, &query, deadline)
	})
	require.NoError(t, err)

	h.Gateways[1].Process.Post(h.Gateways[1].Proofs.StartPolling)
	_, err = runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Publication, error) {
		return h.gateway.Proofs.Publish(task, proofs.Request{}, 0, deadline)
	})
	require.NoError(t, err)
	for proofCount := 0; !h.gateway.Proofs.GetLastHead().Newest.IsRotated; proofCount++ {
		require.Less(t, proofCount, 1000)
		_, _, err = h.proveStatement(last)
		require.NoError(t, err)
		h.World.RunFor(50 * time.Millisecond)
	}
	entryCount, accountCount = h.countRevealingLeaves(export)
	require.Equal(t, []int{0, 0}, []int{entryCount, accountCount})
	lines, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (proofs.Lines, error) {
		return h.gateway.Proofs.ReadLines(task, query, deadline)
	})
	require.NoError(t, err)
	_, err = statetree.VerifyProof(bytes.NewReader(append(statetree.AppendLine(nil, header), lines.Text...)), evidence.GetPublicKey(h.RootKey), nil)
	require.NoError(t, err)

	h.postPayments(300)
	h.publishState(proofs.Request{})
	_, entries, err = h.proveStatement(last)
	require.NoError(t, err)
	require.Len(t, entries, 301)
	require.Equal(t, 4, h.countVerifiedRoots())
}

// A recovery with an accepted loss can keep the head, but not the record of its secret.
func TestPublicationContinuesAfterItsSecretIsLost(t *testing.T) {
	h := newHarness(t, 4)
	h.postPayments(1)
	root := h.publishState(proofs.Request{})
	root.CutoffTimestamp = root.TransferID
	_, err := runTask(h, func(task *eventloop.Task, _ time.Duration) (any, error) {
		return nil, h.gateway.Proofs.SetPendingRoot(task, root)
	})
	require.NoError(t, err)
	h.publishState(proofs.Request{})
	_, _, err = h.proveStatement(proofs.Query{AccountID: "merchant"})
	require.NoError(t, err)
	require.Equal(t, 2, h.countVerifiedRoots())
}

func TestPublicationContinuesAfterTheFirstSecretIsLost(t *testing.T) {
	for _, isRotated := range []bool{false, true} {
		h := newHarness(t, 4)
		_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (any, error) {
			cutoff, err := eventloop.Await(task, func(done func(uint64, error)) { h.gateway.Transactions.GetTimestamp(deadline, done) })
			require.NoError(t, err)
			return nil, h.gateway.Proofs.SetPendingRoot(task, proofs.Root{CutoffTimestamp: cutoff, IsRotated: isRotated})
		})
		require.NoError(t, err)
		h.publishState(proofs.Request{})
		require.Equal(t, 1, h.countVerifiedRoots())
	}
}
