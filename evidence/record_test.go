package evidence_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/internal/testlog"
)

func TestEncodingATransferDoesNotAllocate(t *testing.T) {
	transfer, buffer := testlog.NewTransfer("alice", "bob", 5), make([]byte, 0, 256)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		header := evidence.Header{Caller: "shop", RequestDigest: evidence.ComputeRequestDigest("shop", "key")}
		buffer = evidence.AppendTransfer(buffer[:0], &header, &transfer)
	}))
}

func TestRequestDigestsAreDomainSeparated(t *testing.T) {
	require.NotEqual(t, evidence.ComputeRequestDigest("ab", "c"), evidence.ComputeRequestDigest("a", "bc"))
	require.NotEqual(t, evidence.ComputeRequestDigest("", "alice"), evidence.ComputeOpeningDigest("alice"))
}

func TestParseRecordNamesTheMalformedField(t *testing.T) {
	transfer := testlog.NewTransfer("a", "b", 5)
	valid := evidence.AppendTransfer(nil, &evidence.Header{}, &transfer)
	for message, record := range map[string][]byte{
		"version=2 is not supported":     append([]byte{2}, valid[1:]...),
		"type=9 is not supported":        append([]byte{1, 9}, valid[2:]...),
		"1 trailing bytes":               append(bytes.Clone(valid), 0),
		"transfer_id needs 8 bytes":      valid[:12],
		"amount=0 is outside":            bytes.Replace(valid, []byte("b\x05"), []byte("b\x00"), 1),
		"amount is not a minimal varint": bytes.Replace(valid, []byte("b\x05"), []byte("b\x85\x00"), 1),
	} {
		_, err := evidence.ParseRecord(record)
		require.ErrorContains(t, err, message)
	}
}

func TestComputeEntriesNetsBeyond64Bits(t *testing.T) {
	forward, backward := testlog.NewTransfer("a", "b", math.MaxInt64).Postings[0], testlog.NewTransfer("b", "a", math.MaxInt64).Postings[0]
	transfer := evidence.Transfer{Postings: []evidence.Posting{forward, forward, backward}}
	entries, err := transfer.ComputeEntries(nil)
	require.NoError(t, err)
	require.Equal(t, []evidence.Entry{{"a", "EUR", -math.MaxInt64}, {"b", "EUR", math.MaxInt64}}, entries)

	transfer.Postings = transfer.Postings[:2]
	_, err = transfer.ComputeEntries(nil)
	require.ErrorContains(t, err, "overflows")
}

func TestKeyFiles(t *testing.T) {
	log, path := testlog.New(), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(path, evidence.EncodeSigner(log.RecordSigner), 0o600))
	signer, err := evidence.ReadSigner(path, evidence.PurposeRecords)
	require.NoError(t, err)
	require.Equal(t, log.RecordSigner, signer)
	_, err = evidence.ReadSigner(path, evidence.PurposeCheckpoints)
	require.ErrorContains(t, err, "expected a certificate with purpose=checkpoints")
	_, err = evidence.ReadPublicKey(path)
	require.ErrorContains(t, err, `no PEM block of type "PUBLIC KEY"`)

	require.NoError(t, os.WriteFile(path, append(evidence.EncodePrivateKey(log.RootKey), evidence.EncodeSigner(signer)...), 0o600))
	_, err = evidence.ReadSigner(path, evidence.PurposeRecords)
	require.ErrorContains(t, err, "does not match the private key")
}

// FuzzParseLeaf checks that every accepted leaf is the only encoding of its content.
func FuzzParseLeaf(f *testing.F) {
	log := testlog.New()
	log.FillTo(5)
	for _, leaf := range log.Leaves {
		f.Add(leaf)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		leaf, err := evidence.ParseLeaf(data)
		if err != nil {
			return
		}
		switch leaf.Type {
		case evidence.TypeTransfer:
			require.Equal(t, leaf.Signed.Record, evidence.AppendTransfer(nil, &leaf.Header, &leaf.Transfer))
		case evidence.TypeOpening:
			require.Equal(t, leaf.Signed.Record, evidence.AppendOpening(nil, &leaf.Header, &leaf.Opening))
		case evidence.TypeKeyChange:
			require.True(t, bytes.HasSuffix(data, leaf.KeyChange.AppendBody(nil)))
		}
	})
}

func BenchmarkSignTransfer(b *testing.B) {
	log, transfer := testlog.New(), testlog.NewTransfer("alice", "bob", 5)
	records := [][]byte{nil}
	for b.Loop() {
		records[0] = evidence.AppendTransfer(records[0][:0], &evidence.Header{Caller: "shop"}, &transfer)
		log.RecordSigner.SignRecords(records)
	}
}
