// Package testlog builds logs in memory, valid or not, for tests.
package testlog

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/tagged"
)

// Log is a sequence of leaves and the keys that sign it. Tests may change any field.
type Log struct {
	RootKey          ed25519.PrivateKey
	RecordSigner     *evidence.Signer
	CheckpointSigner *evidence.Signer
	Leaves           [][]byte
	// Timestamp is the last timestamp issued.
	Timestamp uint64
}

// New returns a log with the certificate of its record key and three accounts in EUR: "funding",
// which may go negative, "alice" and "bob".
func New() *Log {
	rootKey := evidence.DeriveKey("root")
	log := &Log{
		RootKey:          rootKey,
		RecordSigner:     evidence.CertifyKey(rootKey, evidence.DeriveKey("gateway-1"), evidence.PurposeRecords, "gateway-1"),
		CheckpointSigner: evidence.CertifyKey(rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints"),
		Timestamp:        1_800_000_000_000_000_000,
	}
	log.AddKeyChange(log.RecordSigner.GetCertificate())
	for _, accountID := range []string{"funding", "alice", "bob"} {
		log.AddOpening(evidence.Opening{AccountID: accountID, Currency: "EUR", AllowNegative: accountID == "funding"})
	}
	return log
}

// GetRootKey returns the public root key.
func (l *Log) GetRootKey() ed25519.PublicKey { return evidence.GetPublicKey(l.RootKey) }

func (l *Log) issueTimestamp() uint64 {
	l.Timestamp += 1000
	return l.Timestamp
}

// AddStored commits the stored form of a record.
func (l *Log) AddStored(stored []byte) {
	l.Leaves = append(l.Leaves, evidence.AppendLeaf(nil, l.issueTimestamp(), stored))
}

// AddKeyChange commits change.
func (l *Log) AddKeyChange(change *evidence.KeyChange) {
	l.AddStored(change.AppendStored(nil, l.issueTimestamp(), change.Name))
}

// AddDelayedRevocation commits the revocation of RecordSigner as earlier releases did, without Record.IsImmediate.
func (l *Log) AddDelayedRevocation() {
	l.AddKeyChange(evidence.RevokeKey(l.RootKey, l.RecordSigner.GetCertificate()))
	const versionOffset = 8 + 1
	l.Leaves[len(l.Leaves)-1][versionOffset] = evidence.RecordVersion
}

func (l *Log) newHeader(digest [evidence.DigestSize]byte) *evidence.Header {
	return &evidence.Header{KeyID: l.RecordSigner.GetKeyID(), TransferID: l.issueTimestamp(), RequestDigest: digest, Caller: "shop"}
}

// EncodeOpening returns the unsigned record of an account opening.
func (l *Log) EncodeOpening(opening evidence.Opening) []byte {
	return evidence.AppendOpening(nil, l.newHeader(evidence.ComputeOpeningDigest(opening.AccountID)), &opening)
}

// AddOpening commits an account opening.
func (l *Log) AddOpening(opening evidence.Opening) {
	l.AddStored(l.RecordSigner.SignRecords([][]byte{l.EncodeOpening(opening)})[0])
}

// EncodeTransfer returns the unsigned record of an attempt.
func (l *Log) EncodeTransfer(requestKey string, transfer evidence.Transfer) []byte {
	return evidence.AppendTransfer(nil, l.newHeader(evidence.ComputeRequestDigest("shop", requestKey)), &transfer)
}

// SignTransfer returns the stored form of an attempt, without committing it.
func (l *Log) SignTransfer(requestKey string, transfer evidence.Transfer) []byte {
	return l.RecordSigner.SignRecords([][]byte{l.EncodeTransfer(requestKey, transfer)})[0]
}

// AddRecord commits record with a new header and request key, and returns its transfer ID.
func (l *Log) AddRecord(record evidence.Record) uint64 {
	record.Header = *l.newHeader(evidence.ComputeRequestDigest("shop", fmt.Sprintf("key-%d", len(l.Leaves))))
	if tagged.HasBlock(record.AppendBody(nil)) {
		record.Salt[0] = 1 // Tagged fields require a salt.
	}
	l.AddStored(l.RecordSigner.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0])
	return record.TransferID
}

// NewTransfer returns a transfer with one posting in EUR.
func NewTransfer(debitAccountID, creditAccountID string, amount int64) evidence.Transfer {
	return evidence.Transfer{Postings: []evidence.Posting{
		{DebitAccountID: debitAccountID, CreditAccountID: creditAccountID, Amount: amount, Currency: "EUR"},
	}}
}

// AddTransfer commits a transfer with one posting and a new request key.
func (l *Log) AddTransfer(debitAccountID, creditAccountID string, amount int64) {
	l.AddStored(l.SignTransfer(fmt.Sprintf("key-%d", len(l.Leaves)), NewTransfer(debitAccountID, creditAccountID, amount)))
}

// FillTo commits transfers of 1 from "funding" to "alice" until the log has treeSize leaves.
func (l *Log) FillTo(treeSize int) {
	for len(l.Leaves) < treeSize {
		l.AddTransfer("funding", "alice", 1)
	}
}

// SignCheckpoint returns the checkpoint of all leaves.
func (l *Log) SignCheckpoint() []byte {
	return l.CheckpointSigner.SignCheckpoint(uint64(len(l.Leaves)), evidence.ComputeRoot(evidence.HashLeaves(l.Leaves)), l.Timestamp)
}

// GetExportOptions returns the options that export all leaves.
func (l *Log) GetExportOptions() tiles.ExportOptions {
	return tiles.ExportOptions{
		RootKey: l.GetRootKey(), SignedCheckpoint: l.SignCheckpoint(),
		FetchLeaves: func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			return l.Leaves[startIndex:][:count], nil
		},
	}
}

// Export writes the log, with a new checkpoint, to a new temporary directory.
func (l *Log) Export(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	_, err := tiles.Directory(directory).Export(t.Context(), l.GetExportOptions())
	require.NoError(t, err)
	return directory
}
