package verifier

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func newFilledLog(treeSize int) *testlog.Log {
	log := testlog.New()
	log.FillTo(treeSize)
	return log
}

func verifyLog(t *testing.T, log *testlog.Log, options Options) (*Report, error) {
	options.RootKey = log.GetRootKey()
	return VerifyExport(t.Context(), log.Export(t), options)
}

func requireRecordError(t *testing.T, err error, index int, reason string) {
	t.Helper()
	var failure *RecordError
	require.ErrorAs(t, err, &failure)
	require.Contains(t, failure.Reason, reason)
	require.EqualValues(t, index, failure.Index)
}

func TestValidExportGivesReportAndStatement(t *testing.T) {
	log := newFilledLog(300)
	earlier := log.SignCheckpoint()
	log.FillTo(600)
	// Bob has no money, but the postings are netted.
	transfer := testlog.NewTransfer("bob", "funding", 30)
	transfer.Postings = append(transfer.Postings, testlog.NewTransfer("alice", "bob", 100).Postings...)
	transfer.Reference = "Miete \"März\"\n\x00"
	log.AddStored(log.SignTransfer("netted", transfer))
	log.AddTransfer("bob", "alice", 70)

	report, err := verifyLog(t, log, Options{EarlierCheckpoint: earlier, StatementAccountID: "bob"})
	require.NoError(t, err)
	require.Equal(t, Counts{TransferCount: 598, AccountCount: 3, KeyChangeCount: 1}, report.Counts)
	require.EqualValues(t, 300, *report.EarlierTreeSize)
	require.Equal(t, []CurrencySummary{{Currency: "EUR", AccountCount: 3, PositiveTotal: "566"}}, report.Currencies)
	entries := report.Statement.Entries
	require.Len(t, entries, 2)
	require.Equal(t, []int64{70, 70, -70, 0}, []int64{entries[0].Amount, entries[0].Balance, entries[1].Amount, entries[1].Balance})
	require.Equal(t, transfer.Reference, entries[0].Reference)

	_, err = verifyLog(t, log, Options{StatementAccountID: "carol"})
	require.ErrorContains(t, err, `no account "carol"`)
}

func TestTreeSizesAtBundleBoundaries(t *testing.T) {
	log := newFilledLog(513)
	leaves := log.Leaves
	for _, treeSize := range []int{0, 1, 255, 256, 257, 512, 513} {
		log.Leaves = leaves[:treeSize]
		report, err := verifyLog(t, log, Options{EarlierCheckpoint: log.SignCheckpoint()})
		require.NoError(t, err)
		require.EqualValues(t, treeSize, report.TreeSize)
	}
}

var leafTamperings = map[string]func(log *testlog.Log){
	"changed amount":           func(log *testlog.Log) { log.Leaves[300][len(log.Leaves[300])-7]++ },
	"changed commit timestamp": func(log *testlog.Log) { log.Leaves[300][7]++ },
	"removed":                  func(log *testlog.Log) { log.Leaves = slices.Delete(log.Leaves, 300, 301) },
	"reordered":                func(log *testlog.Log) { log.Leaves[300], log.Leaves[301] = log.Leaves[301], log.Leaves[300] },
	"duplicated":               func(log *testlog.Log) { log.Leaves = slices.Insert(log.Leaves, 300, log.Leaves[299]) },
	"inserted attempt that rolled back": func(log *testlog.Log) {
		previousCommit, _, _ := evidence.CutLeaf(log.Leaves[299])
		attemptSource := newFilledLog(299)
		attemptSource.Timestamp++
		stored := attemptSource.SignTransfer("rolled-back", testlog.NewTransfer("funding", "bob", 5))
		log.Leaves = slices.Insert(log.Leaves, 300, evidence.AppendLeaf(nil, previousCommit+1, stored))
	},
}

func TestTamperedRecordsFail(t *testing.T) {
	for name, tamper := range leafTamperings {
		t.Run(name, func(t *testing.T) {
			log := newFilledLog(600)
			genuineCheckpoint, directory := log.SignCheckpoint(), log.Export(t)
			log.FillTo(601)
			tamper(log)

			// Only the bundle is edited.
			require.NoError(t, os.WriteFile(filepath.Join(directory, "tile/entries/001"), tiles.EncodeBundle(log.Leaves[256:512]), 0o600))
			_, err := VerifyExport(t.Context(), directory, Options{RootKey: log.GetRootKey()})
			requireRecordError(t, err, 300, "")

			// All hashes are recomputed, without the checkpoint key.
			log.Leaves = log.Leaves[:600]
			directory = log.Export(t)
			require.NoError(t, os.WriteFile(filepath.Join(directory, tiles.CheckpointPath), genuineCheckpoint, 0o600))
			_, err = VerifyExport(t.Context(), directory, Options{RootKey: log.GetRootKey()})
			require.Error(t, err)

			// The bank signs the rewritten history with the real key.
			_, err = verifyLog(t, log, Options{EarlierCheckpoint: genuineCheckpoint})
			require.Error(t, err)
		})
	}
}

func TestRewrittenHistoryFailsOnlyAgainstEarlierCheckpoint(t *testing.T) {
	earlier := newFilledLog(300).SignCheckpoint()
	rewritten := newFilledLog(200)
	rewritten.AddTransfer("funding", "bob", 1)
	rewritten.FillTo(400)
	_, err := verifyLog(t, rewritten, Options{})
	require.NoError(t, err)
	_, err = verifyLog(t, rewritten, Options{EarlierCheckpoint: earlier})
	require.ErrorContains(t, err, "history was rewritten")
	_, err = verifyLog(t, newFilledLog(299), Options{EarlierCheckpoint: earlier})
	require.ErrorContains(t, err, "fewer than the 300")
}

func TestBackdatedRecordFails(t *testing.T) {
	log := newFilledLog(10)
	log.Timestamp += 5000
	earlier := log.SignCheckpoint()
	log.Timestamp -= 5000
	log.FillTo(20)
	_, err := verifyLog(t, log, Options{EarlierCheckpoint: earlier})
	requireRecordError(t, err, 10, "backdated")
}

func TestEveryDamagedFileFails(t *testing.T) {
	log := newFilledLog(300)
	directory := log.Export(t)
	fileCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		fileCount++
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(content)
		flipped[len(flipped)/2] ^= 1
		for name, damaged := range map[string][]byte{
			"missing": nil, "empty": {}, "truncated": content[:len(content)-1], "extended": append(slices.Clone(content), 0, 0), "flipped": flipped,
		} {
			require.NoError(t, os.RemoveAll(path))
			if damaged != nil {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
			}
			_, err := VerifyExport(t.Context(), directory, Options{RootKey: log.GetRootKey()})
			require.Error(t, err, "%s file %s", name, path)
		}
		return os.WriteFile(path, content, 0o600)
	}))
	require.Equal(t, 6, fileCount)
	_, err := VerifyExport(t.Context(), directory, Options{RootKey: log.GetRootKey()})
	require.NoError(t, err)
	_, err = VerifyExport(t.Context(), directory, Options{RootKey: evidence.GetPublicKey(evidence.DeriveKey("other bank"))})
	require.ErrorContains(t, err, "expected root key")
}

// Each log is signed with the real keys, and only its last record breaks a rule.
func TestSignedLogThatBreaksARuleFails(t *testing.T) {
	otherRoot := evidence.DeriveKey("other bank")
	for reason, addRecords := range map[string]func(log *testlog.Log){
		"request key was already applied by record 40": func(log *testlog.Log) {
			rolledBack := log.SignTransfer("retried", testlog.NewTransfer("funding", "bob", 5))
			log.AddStored(log.SignTransfer("retried", testlog.NewTransfer("funding", "bob", 5)))
			log.AddStored(rolledBack)
		},
		"transfer ID is also that of record 40": func(log *testlog.Log) {
			log.AddTransfer("funding", "bob", 5)
			log.Timestamp -= 2000
			stored := log.SignTransfer("other", testlog.NewTransfer("funding", "bob", 5))
			log.Timestamp += 2000
			log.AddStored(stored)
		},
		"balance - held becomes -1":                   func(log *testlog.Log) { log.AddTransfer("alice", "bob", 37) },
		"which amount -9223372036854775807 overflows": func(log *testlog.Log) { log.AddTransfer("funding", "bob", math.MaxInt64) },
		"has not been opened":                         func(log *testlog.Log) { log.AddTransfer("funding", "carol", 1) },
		`"alice" is already open`: func(log *testlog.Log) {
			header := evidence.Header{KeyID: log.RecordSigner.GetKeyID(), TransferID: log.Timestamp + 1}
			log.AddStored(log.RecordSigner.SignRecords([][]byte{evidence.AppendOpening(nil, &header, &evidence.Opening{AccountID: "alice"})})[0])
		},
		`holds "USD"`: func(log *testlog.Log) {
			log.AddOpening(evidence.Opening{AccountID: "dollars", Currency: "USD"})
			log.AddTransfer("funding", "dollars", 1)
		},
		"no earlier record certifies": func(log *testlog.Log) {
			log.RecordSigner = evidence.CertifyKey(log.RootKey, evidence.DeriveKey("unrecorded"), evidence.PurposeRecords, "unrecorded")
			log.AddTransfer("funding", "bob", 1)
		},
		"for signing records": func(log *testlog.Log) {
			log.AddKeyChange(log.CheckpointSigner.GetCertificate())
			log.RecordSigner = log.CheckpointSigner
			log.AddTransfer("funding", "bob", 1)
		},
		"expected root key": func(log *testlog.Log) {
			log.AddKeyChange(evidence.CertifyKey(otherRoot, otherRoot, evidence.PurposeRecords, "foreign").GetCertificate())
		},
		"which record 40 revoked": func(log *testlog.Log) {
			log.AddDelayedRevocation()
			log.Timestamp += evidence.RevocationDelay
			log.AddTransfer("funding", "bob", 1)
		},
	} {
		t.Run(reason, func(t *testing.T) {
			log := newFilledLog(40)
			addRecords(log)
			_, err := verifyLog(t, log, Options{})
			requireRecordError(t, err, len(log.Leaves)-1, reason)
		})
	}
}

func TestOrderIsCheckedAcrossBundles(t *testing.T) {
	log := newFilledLog(300)
	log.Leaves[255], log.Leaves[256] = log.Leaves[256], log.Leaves[255]
	_, err := verifyLog(t, log, Options{})
	requireRecordError(t, err, 256, "out of order")
}

func TestRecordsSurviveRotationAndRevocation(t *testing.T) {
	log := newFilledLog(10)
	earlier := log.SignCheckpoint()
	log.AddDelayedRevocation()
	log.Timestamp += evidence.RevocationDelay - 1000
	log.AddTransfer("funding", "bob", 1)
	log.RecordSigner = evidence.CertifyKey(log.RootKey, evidence.DeriveKey("rotated"), evidence.PurposeRecords, "gateway-1")
	log.AddKeyChange(log.RecordSigner.GetCertificate())
	log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.CheckpointSigner.GetCertificate()))
	log.FillTo(20)
	_, err := verifyLog(t, log, Options{})
	require.ErrorContains(t, err, "the checkpoint of 20 records was signed by key")

	log.CheckpointSigner = evidence.CertifyKey(log.RootKey, evidence.DeriveKey("rotated checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
	report, err := verifyLog(t, log, Options{EarlierCheckpoint: earlier})
	require.NoError(t, err)
	require.EqualValues(t, 1, report.AfterRevocationCount)
	require.Len(t, report.Keys, 3)
}

// The holder of a revoked key chooses the transfer ID, but not the commit timestamp.
func TestRecordOfARevokedKeyMustCommitSoon(t *testing.T) {
	for delay, isValid := range map[time.Duration]bool{25 * time.Hour: true, 25*time.Hour + 1: false, 5 * 365 * 24 * time.Hour: false} {
		log := newFilledLog(10)
		log.AddDelayedRevocation()
		commitTimestamp := log.Timestamp + uint64(delay)
		log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, commitTimestamp, log.SignTransfer("late", testlog.NewTransfer("funding", "bob", 1))))
		log.Timestamp = commitTimestamp
		if _, err := verifyLog(t, log, Options{}); isValid {
			require.NoError(t, err, "delay=%s", delay)
		} else {
			require.ErrorContains(t, err, "which record 10 revoked", "delay=%s", delay)
		}
	}
}

func TestRecordThatCommitsAfterARevocationIsInvalid(t *testing.T) {
	for _, delay := range []time.Duration{1, time.Second, 24 * time.Hour} {
		log := newFilledLog(10)
		record := log.SignTransfer("signed before the revocation", testlog.NewTransfer("funding", "bob", 1))
		log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.RecordSigner.GetCertificate()))
		_, err := verifyLog(t, log, Options{})
		require.NoError(t, err)
		log.Timestamp += uint64(delay)
		log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, log.Timestamp, record))
		_, err = verifyLog(t, log, Options{})
		requireRecordError(t, err, 11, "which record 10 revoked")
	}
}

func TestRevokedKeySignsNoValidRecord(t *testing.T) {
	log := newFilledLog(10)
	log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.RecordSigner.GetCertificate()))
	record := log.SignTransfer("after the revocation", testlog.NewTransfer("funding", "bob", 1))
	log.Timestamp += uint64(24 * time.Hour)
	log.Leaves = append(log.Leaves, evidence.AppendLeaf(nil, log.Timestamp, record))
	_, err := verifyLog(t, log, Options{})
	require.ErrorContains(t, err, "revoked")
}

func TestOnlyARevocationIsImmediate(t *testing.T) {
	log := newFilledLog(10)
	log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.CheckpointSigner.GetCertificate()))
	for _, index := range []int{0, 9, 10} {
		leaf, err := evidence.ParseLeaf(log.Leaves[index])
		require.NoError(t, err)
		leaf.Signed.Record[0] = evidence.ImmediateRevocationVersion
		_, err = evidence.ParseRecord(leaf.Signed.Record)
		require.ErrorContains(t, err, "version=3 is valid only in the revocation", "index=%d", index)
	}
}

func TestOversizedPartitionsAreSplit(t *testing.T) {
	log := newFilledLog(300)
	temporaryDirectory := t.TempDir()
	options := Options{maxPartitionKeys: 12, TemporaryDirectory: temporaryDirectory}
	report, err := verifyLog(t, log, options)
	require.NoError(t, err)
	require.Equal(t, []CurrencySummary{{Currency: "EUR", AccountCount: 3, PositiveTotal: "296"}}, report.Currencies)

	log.AddStored(log.SignTransfer("key-17", testlog.NewTransfer("funding", "bob", 1)))
	_, err = verifyLog(t, log, options)
	requireRecordError(t, err, 300, "already applied by record 17")
	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}
