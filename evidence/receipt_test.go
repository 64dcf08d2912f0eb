package evidence_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// storedHashes is the reference tree, built by package tlog alone.
type storedHashes []tlog.Hash

func (s storedHashes) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	for _, index := range indexes {
		hashes = append(hashes, s[index])
	}
	return hashes, nil
}

func buildReferenceTree(t testing.TB, leaves [][]byte) (stored storedHashes) {
	for index, leaf := range leaves {
		hashes, err := tlog.StoredHashes(int64(index), leaf, stored)
		require.NoError(t, err)
		stored = append(stored, hashes...)
	}
	return stored
}

// encodeReceipt returns a receipt for leaf with the proof of the log's leaf at index.
func encodeReceipt(t testing.TB, log *testlog.Log, index int, leaf []byte) []byte {
	proof, err := tlog.ProveRecord(int64(len(log.Leaves)), int64(index), buildReferenceTree(t, log.Leaves))
	require.NoError(t, err)
	return evidence.EncodeReceipt(leaf, log.RecordSigner.GetCertificate(), uint64(index), proof, log.SignCheckpoint())
}

func TestReceiptWithImpossibleTimesFails(t *testing.T) {
	log := testlog.New()
	stored := log.SignTransfer("rent", testlog.NewTransfer("funding", "bob", 5))
	transferID := log.Timestamp
	openReceipt := func(commitTimestamp, checkpointTimestamp uint64) error {
		log.Leaves, log.Timestamp = [][]byte{evidence.AppendLeaf(nil, commitTimestamp, stored)}, checkpointTimestamp
		_, err := evidence.OpenReceipt(encodeReceipt(t, log, 0, log.Leaves[0]), log.GetRootKey())
		return err
	}
	require.NoError(t, openReceipt(transferID+1, transferID+1))
	require.ErrorContains(t, openReceipt(transferID, transferID+1), "does not follow the transfer ID")
	require.ErrorContains(t, openReceipt(transferID+2, transferID+1), "follows the checkpoint's timestamp")
	require.ErrorContains(t, openReceipt(1<<63, 1<<63), "exceeds 2^63 - 1")
}

func TestTreeMatchesReference(t *testing.T) {
	log := testlog.New()
	log.FillTo(70)
	reference := buildReferenceTree(t, log.Leaves)
	for treeSize := range len(log.Leaves) {
		expected, err := tlog.TreeHash(int64(treeSize), reference)
		require.NoError(t, err)
		require.Equal(t, expected, evidence.ComputeRoot(evidence.HashLeaves(log.Leaves[:treeSize])))
	}
}

func TestReceiptOfAnAttemptThatRolledBackFails(t *testing.T) {
	log, transfer := testlog.New(), testlog.NewTransfer("funding", "bob", 5)
	rolledBack := log.SignTransfer("retried", transfer)
	log.AddStored(log.SignTransfer("retried", transfer))

	receipt, err := evidence.OpenReceipt(encodeReceipt(t, log, 4, log.Leaves[4]), log.GetRootKey())
	require.NoError(t, err)
	require.Equal(t, transfer, receipt.Leaf.Transfer)
	forgedLeaf := evidence.AppendLeaf(nil, receipt.Leaf.CommitTimestamp, rolledBack)
	_, err = evidence.OpenReceipt(encodeReceipt(t, log, 4, forgedLeaf), log.GetRootKey())
	require.ErrorContains(t, err, "nothing shows that it committed")
}

func TestOnlyACertifiedCheckpointKeyIsAccepted(t *testing.T) {
	log := testlog.New()
	_, err := evidence.OpenCheckpoint(log.SignCheckpoint(), evidence.GetPublicKey(evidence.DeriveKey("other bank")))
	require.ErrorContains(t, err, "expected root key")
	log.CheckpointSigner = log.RecordSigner
	_, err = evidence.OpenCheckpoint(log.SignCheckpoint(), log.GetRootKey())
	require.ErrorContains(t, err, "expected a certificate with purpose=checkpoints")
}

// FuzzOpenReceipt checks that no input proves anything but a leaf of the log under its checkpoint.
func FuzzOpenReceipt(f *testing.F) {
	log := testlog.New()
	log.FillTo(7)
	for index, leaf := range log.Leaves {
		f.Add(encodeReceipt(f, log, index, leaf))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if receipt, err := evidence.OpenReceipt(data, log.GetRootKey()); err == nil {
			expected, err := evidence.ParseLeaf(log.Leaves[receipt.Index])
			require.NoError(t, err)
			require.Equal(t, expected, receipt.Leaf)
			require.Equal(t, log.Timestamp, receipt.Checkpoint.Timestamp)
		}
	})
}

// TestVectors pins format version 1: the specification must quote exactly these bytes.
func TestVectors(t *testing.T) {
	log, transfer := testlog.New(), testlog.NewTransfer("funding", "alice", 1250)
	transfer.ValueDate, transfer.Reference = "2027-01-15", "Miete März"
	log.AddStored(log.SignTransfer("rent-1", transfer))
	vectors := string(evidence.EncodePublicKey(log.GetRootKey()))
	for index, leaf := range log.Leaves {
		vectors += fmt.Sprintf("leaf %d: %s\n", index, base64.StdEncoding.EncodeToString(leaf))
	}
	vectors += fmt.Sprintf("verifier key: %s\nreceipt of leaf 4:\n%s", log.CheckpointSigner.GetCertificate().GetVerifierKey(), encodeReceipt(t, log, 4, log.Leaves[4]))
	specification, err := os.ReadFile("../docs/reference/evidence-format.md")
	require.NoError(t, err)
	if !strings.Contains(string(specification), vectors) {
		t.Fatalf("docs/reference/evidence-format.md does not contain these vectors:\n%s", vectors)
	}
}
