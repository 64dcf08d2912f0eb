package evidence_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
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
	taggedHeader := slices.Concat([]byte{evidence.TaggedRecordVersion}, valid[1:34], bytes.Repeat([]byte{1}, evidence.SaltSize), valid[34:35])
	unknownField := []byte{0x80, 0, 200, 1, 0}
	for message, record := range map[string][]byte{
		"version=5 is not supported":     append([]byte{5}, valid[1:]...),
		"version=4 requires tagged":      slices.Concat(taggedHeader, valid[35:]),
		"tag=200 is not supported":       slices.Concat(taggedHeader, unknownField, valid[35:]),
		"posting_count is not a minimal": slices.Concat(valid[:35], unknownField, valid[35:]),
		"valid only in a reversal":       slices.Concat(taggedHeader, []byte{0x80, 0, 7, 1, 0}, valid[35:]),
		"index=1, previous_id=0":         slices.Concat(taggedHeader, []byte{0x80, 0, 5, 1, 0}, valid[35:], []byte{4, 8: 7}),
		"none is positive":               slices.Concat(taggedHeader, []byte{0x80, 0, 3, 1, 0, 0}, valid[35:], []byte{4, 8: 7}),
		"updated_amount=1 is not valid":  slices.Concat(taggedHeader, []byte{0x80, 0, 8, 1, 0}, valid[35:]),
		`source_id="a" is not valid`:     slices.Concat(taggedHeader, []byte{0x80, 0, 11, 1, 'a', 0}, valid[35:]),
		"type=99 is not supported":       append([]byte{1, 99}, valid[2:]...),
		"1 trailing bytes":               append(bytes.Clone(valid), 1, 0),
		"options=0 is outside":           append(bytes.Clone(valid), 0),
		"options=6 is not valid":         append(bytes.Clone(valid), 6),
		"salt=0000":                      slices.Concat([]byte{2}, valid[1:34], make([]byte, evidence.SaltSize), valid[34:]),
		"transfer_id needs 8 bytes":      valid[:12],
		"amount=0 is outside":            bytes.Replace(valid, []byte("b\x05"), []byte("b\x00"), 1),
		"amount is not a minimal varint": bytes.Replace(valid, []byte("b\x05"), []byte("b\x85\x00"), 1),
	} {
		_, err := evidence.ParseRecord(record)
		require.ErrorContains(t, err, message)
	}
}

// listSaltedRecords returns a record of each type and with each option.
func listSaltedRecords() []evidence.Record {
	postings := testlog.NewTransfer("a", "b", 5).Postings
	change := evidence.HoldChange{HoldID: 1, ExpireTimestamp: 2, PreviousID: 3, Released: 4, Captured: 5}
	increase := evidence.HoldChange{HoldID: 1, ExpireTimestamp: 2, PreviousID: 3, Released: -4, Remaining: 6, Captured: 5, UpdatedAmount: 11}
	laterChange := evidence.HoldChange{HoldID: 1, ExpireTimestamp: 2, PreviousID: 4, Released: 6, Captured: 5, UpdatedAmount: 11}
	reversal := &evidence.Reversal{Amounts: evidence.Amounts{0, 5}, Remaining: evidence.Amounts{300, 0}, Index: 2, PreviousID: 9, HasValueDate: true}
	records := []evidence.Record{
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, Force: true}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, OriginalTime: "1969-12-31T00:00:00Z"}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, Force: true, Reverses: 7}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, Capture: &evidence.Capture{HoldChange: change, IsFinal: true}}},
		{Type: evidence.TypeOpening, Opening: evidence.Opening{AccountID: "a", Currency: "EUR", OverdraftLimit: 300, OriginalTime: "2001-02-03T04:05:06.5Z"}},
		{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: postings[0], TimeoutSeconds: 600, Reference: "fuel"}},
		{Type: evidence.TypeOpening, Opening: evidence.Opening{AccountID: "a", Currency: "EUR", OwnerID: "customer:7"}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, ExternalID: "E2E-1"}},
		{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: postings[0], TimeoutSeconds: 600, ExternalID: "E2E-2"}},
		{Type: evidence.TypeVoid, Release: &evidence.Release{HoldChange: change, DebitAccountID: "a"}},
		{Type: evidence.TypeExpiry, Release: &evidence.Release{HoldChange: change, DebitAccountID: "a"}},
		{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "a", Status: evidence.StatusClosed}},
		{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "a", OverdraftLimit: new(int64(0))}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, Reverses: 7, Reversal: reversal}},
		{Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: increase, DebitAccountID: "a"}},
		{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: postings, Capture: &evidence.Capture{HoldChange: laterChange}, ExternalID: "E2E-2"}},
		{Type: evidence.TypeVoid, Release: &evidence.Release{HoldChange: laterChange, DebitAccountID: "a"}},
		{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "a", BlockedAmount: new(int64(0))}},
		{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "a", OverdraftLimit: new(int64(0)), BlockedAmount: new(int64(math.MaxInt64)), Reference: "order 17"}},
	}
	for index := range records {
		records[index].Header = evidence.Header{TransferID: 8, Caller: "shop", Salt: [evidence.SaltSize]byte{15: 1}}
	}
	return records
}

func TestSaltedRecordsDecodeToTheirFields(t *testing.T) {
	for _, record := range listSaltedRecords() {
		decoded, err := evidence.ParseRecord(evidence.AppendRecord(nil, &record))
		require.NoError(t, err)
		require.Equal(t, record, decoded)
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
	for _, record := range listSaltedRecords() {
		f.Add(evidence.AppendLeaf(nil, 9, log.RecordSigner.SignBatches([][]byte{evidence.AppendRecord(nil, &record)}, 1)[0]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		leaf, err := evidence.ParseLeaf(data)
		if err != nil {
			return
		}
		if leaf.Type == evidence.TypeKeyChange {
			require.True(t, bytes.HasSuffix(data, leaf.KeyChange.AppendBody(nil)))
		} else {
			require.Equal(t, leaf.Signed.Record, evidence.AppendRecord(nil, &leaf.Record))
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
