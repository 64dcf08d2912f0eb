package evidence_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// newRecords returns unsigned transfers of 1 to count from "funding" to "alice".
func newRecords(log *testlog.Log, count int) (records [][]byte) {
	for index := range count {
		transfer := testlog.NewTransfer("funding", "alice", int64(index+1))
		records = append(records, log.EncodeTransfer(fmt.Sprintf("batch-%d", index), transfer))
	}
	return records
}

func TestBatchProofsMatchReference(t *testing.T) {
	log := testlog.New()
	publicKey := log.RecordSigner.GetCertificate().PublicKey
	for _, size := range []int{4, 5, 6, 7, 8, 9, 13, 16, 33, evidence.MaxBatchSize} {
		records := newRecords(log, size)
		reference := buildReferenceTree(t, records)
		root, err := tlog.TreeHash(int64(size), reference)
		require.NoError(t, err)
		for index, stored := range log.RecordSigner.SignBatches(records, size) {
			path, err := tlog.ProveRecord(int64(size), int64(index), reference)
			require.NoError(t, err)
			expectedProof := []byte{byte(size), byte(index)}
			for _, hash := range path {
				expectedProof = append(expectedProof, hash[:]...)
			}
			signed, err := evidence.ParseSigned(stored)
			require.NoError(t, err)
			require.Equal(t, evidence.JoinSigned(signed.Signature, expectedProof, records[index]), signed)
			require.Equal(t, stored, signed.Encode())
			require.True(t, signed.VerifySignature(publicKey))
			require.True(t, ed25519.Verify(publicKey, slices.Concat([]byte("kalden record batch v1\n"), []byte{byte(size)}, root[:]), signed.Signature))
		}
	}
}

func TestSignBatchesChoosesEvenBatchSizes(t *testing.T) {
	log := testlog.New()
	for _, test := range []struct {
		maxBatchSize int
		// expectedSizes has the batch size of each record, and 1 for a signature of its own.
		expectedSizes []byte
	}{
		{16, []byte{1, 1, 1}}, {1, []byte{1, 1, 1, 1, 1}}, {2, []byte{1, 2, 2, 2, 2}}, {4, []byte{3, 3, 3, 4, 4, 4, 4}},
	} {
		var sizes []byte
		for _, stored := range log.RecordSigner.SignBatches(newRecords(log, len(test.expectedSizes)), test.maxBatchSize) {
			signed, err := evidence.ParseSigned(stored)
			require.NoError(t, err)
			require.True(t, signed.VerifySignature(log.RecordSigner.GetCertificate().PublicKey))
			sizes = append(sizes, append(slices.Clone(signed.BatchProof), 1)[0])
		}
		require.Equal(t, test.expectedSizes, sizes)
	}
}

// TestChangedBatchRecordFails also shows that a cached signature validates nothing else.
func TestChangedBatchRecordFails(t *testing.T) {
	log, cache := testlog.New(), new(evidence.SignatureCache)
	checkStored := func(stored []byte, certificate *evidence.KeyChange) error {
		leaf, err := evidence.ParseLeaf(evidence.AppendLeaf(nil, 1, stored))
		if err != nil {
			return err
		}
		return leaf.CheckSignature(certificate, cache)
	}
	certificate := log.RecordSigner.GetCertificate()
	for _, stored := range log.RecordSigner.SignBatches(newRecords(log, 5), 8)[3:] {
		require.NoError(t, checkStored(stored, certificate))
		require.Error(t, checkStored(stored, log.CheckpointSigner.GetCertificate()))
		for offset := range stored {
			require.NoError(t, checkStored(stored, certificate))
			require.Error(t, checkStored(stored[:offset], certificate), "length %d", offset)
			for _, mask := range []byte{1, 3} {
				changed := bytes.Clone(stored)
				changed[offset] ^= mask
				require.Error(t, checkStored(changed, certificate), "offset %d, mask %d", offset, mask)
			}
		}
		signed, err := evidence.ParseSigned(stored)
		require.NoError(t, err)
		for _, proof := range [][]byte{nil, signed.BatchProof[:1], signed.BatchProof[:20], append(slices.Clone(signed.BatchProof), 0)} {
			require.False(t, evidence.JoinSigned(signed.Signature, proof, signed.Record).VerifySignature(certificate.PublicKey))
		}
	}
}

// TestBatchVectors pins scheme 2: the specification must quote exactly these bytes.
func TestBatchVectors(t *testing.T) {
	log := testlog.New()
	for _, stored := range log.RecordSigner.SignBatches(newRecords(log, 5), 8) {
		log.AddStored(stored)
	}
	var vectors string
	for _, index := range []int{6, 8} {
		vectors += fmt.Sprintf("batch leaf %d: %s\n", index, base64.StdEncoding.EncodeToString(log.Leaves[index]))
	}
	specification, err := os.ReadFile("../docs/reference/evidence-format.md")
	require.NoError(t, err)
	require.True(t, bytes.Contains(specification, []byte(vectors)), "docs/reference/evidence-format.md does not contain these vectors:\n%s", vectors)
}

func BenchmarkSignBatches(b *testing.B) {
	log := testlog.New()
	records := newRecords(log, 128)
	for _, batchSize := range []int{1, 4, 8, 16, 32, 64} {
		b.Run(fmt.Sprint("size=", batchSize), func(b *testing.B) {
			var stored [][]byte
			for b.Loop() {
				stored = log.RecordSigner.SignBatches(records, batchSize)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(records)), "ns/record")
			b.ReportMetric(float64(len(stored[0])-len(records[0])), "signature-bytes")
		})
	}
}
