package backup_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/provision"
)

var (
	benchmarkAccountCount  = flag.Int("accounts", 100_000, "number of accounts in BenchmarkRestore")
	benchmarkTransferCount = flag.Int("transfers", 900_000, "number of transfers in BenchmarkRestore")
)

// requireRefusal requires that a restore fails, creates no file and does not mark the backup.
func requireRefusal(ctx context.Context, t *testing.T, options restoreOptions, expectedMessage string) {
	t.Helper()
	parent := filepath.Dir(string(options.Layout))
	entriesBefore, _ := os.ReadDir(parent)
	markerBefore, _ := options.Store.ReadFile("restored")
	_, err := runRestore(ctx, options)
	require.ErrorContains(t, err, expectedMessage)
	entries, _ := os.ReadDir(parent)
	marker, _ := options.Store.ReadFile("restored")
	require.Len(t, entries, len(entriesBefore))
	require.Equal(t, markerBefore, marker)
}

// The ranges are so small that they divide one account's archived entries, each tail and the journal.
func TestRestoredClusterContinuesALedgerFromTheFuture(t *testing.T) {
	t.Parallel()
	for _, isParallel := range []bool{false, true} {
		t.Run(fmt.Sprint("is_parallel=", isParallel), func(t *testing.T) {
			t.Parallel()
			testRestoredCluster(t, isParallel)
		})
	}
}

func testRestoredCluster(t *testing.T, isParallel bool) {
	old := newMockCluster(50)
	old.addTransfers(3600)
	old.addCancellation("cancelled")
	options := old.newRestoreOptions(t, old.writeBackup(t))
	topology, releasePorts := reserveTopology(t)
	options.Topology, options.RangeBytes, options.MemoryBytes = topology, 8<<10, 4<<20
	var err error
	if isParallel {
		_, err = runParallelRestore(t, options)
	} else {
		_, err = runRestore(t.Context(), options)
	}
	require.NoError(t, err)

	releasePorts()
	restored := devclustertest.Start(t, devcluster.Options{Directory: string(options.Layout)})
	require.NoError(t, restored.WaitUntilHealthy(t.Context()))
	cluster := devclustertest.OpenClient(t, restored)
	transfer := &kaldenv1.TransferRequest{RequestKey: "cancelled", Postings: []*kaldenv1.Posting{
		{DebitAccountId: getAccountID(1), CreditAccountId: getAccountID(0), Amount: 5, Currency: "EUR"},
	}}
	require.Equal(t, kaldenv1.Outcome_CANCELLED, cluster.PostTransfer(t.Context(), transfer).Outcome)
	transfer.RequestKey = "new"
	result := cluster.PostTransfer(t.Context(), transfer)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
	require.Greater(t, result.TransferId, old.timestamp)
	statement, err := cluster.Ledger.ListEntries(t.Context(), &kaldenv1.ListEntriesRequest{Id: getAccountID(0), PageSize: 1000})
	require.NoError(t, err)
	require.Len(t, statement.Entries, 901)
	require.EqualValues(t, 905, statement.Entries[900].Balance)

	rootKey := evidence.GetPublicKey(old.rootKey)
	for index := 0; index < len(old.leaves); index += 400 {
		leaf, err := evidence.ParseLeaf(old.leaves[index])
		require.NoError(t, err)
		response, err := cluster.Evidence.GetReceipt(t.Context(), &kaldenv1.GetReceiptRequest{TransferId: leaf.TransferID})
		require.NoError(t, err)
		receipt, err := evidence.OpenReceipt([]byte(response.Receipt), rootKey)
		require.NoError(t, err)
		require.EqualValues(t, index, receipt.Index)
	}
	checkpoint, err := cluster.Evidence.GetCheckpoint(t.Context(), &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	report, err := audit.Run(t.Context(), audit.Options{
		Client: cluster.Evidence, RootKey: rootKey, SignedCheckpoint: []byte(checkpoint.Checkpoint), RowsPerSecond: 1_000_000, Concurrency: 7,
	})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	require.EqualValues(t, 7202, report.EntryCount)
	status, err := cluster.Admin.GetStatus(t.Context(), &kaldenv1.GetStatusRequest{})
	require.NoError(t, err)
	require.Greater(t, status.RangeCount, uint32(100))
	page, err := cluster.Admin.ListRanges(t.Context(), &kaldenv1.ListRangesRequest{PageSize: 1000})
	require.NoError(t, err)
	rangeCounts := map[string]int{}
	for _, info := range page.Ranges {
		rangeCounts[info.Table]++
	}
	require.Equal(t, 4, rangeCounts["request"], "history must not add hot ranges")
	require.Equal(t, 4, rangeCounts["account"])
	require.Greater(t, rangeCounts["archive"], 10)
}

func TestDamageToAnyFileIsRefused(t *testing.T) {
	old := newMockCluster(10)
	old.addCancellation("cancelled")
	old.addTransfers(300)
	store := old.writeBackup(t)
	fileCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(fmt.Sprint(store)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		fileCount++
		original, err := store.ReadFile(path)
		require.NoError(t, err)
		flipped := append([]byte(nil), original...)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, original[:len(original)-1], nil} {
			if require.NoError(t, store.RemoveAll(path)); damaged != nil {
				require.NoError(t, store.WriteFile(path, damaged))
			}
			_, err := backup.Verify(t.Context(), old.newVerifyOptions(store), t.TempDir())
			require.Error(t, err, path)
			requireRefusal(t.Context(), t, old.newRestoreOptions(t, store), err.Error())
		}
		return store.WriteFile(path, original)
	}))
	require.Equal(t, 8, fileCount)
	_, err := runRestore(t.Context(), old.newRestoreOptions(t, store))
	require.NoError(t, err)
}

func TestRestoreRefusals(t *testing.T) {
	old := newMockCluster(10)
	earlierCheckpoint, store := old.signCheckpoint(), old.writeBackup(t)
	old.addCancellation("cancelled")
	require.NoError(t, old.runRound(t.Context(), store))

	options := old.newRestoreOptions(t, store)
	options.RootPrivateKey = evidence.DeriveKey("another bank")
	requireRefusal(t.Context(), t, options, "expected root key")

	options = old.newRestoreOptions(t, store)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	requireRefusal(cancelled, t, options, "canceled")
	lock, err := tiles.Directory(options.Layout + ".restoring").AcquireLock()
	require.NoError(t, err)
	defer lock.Close()
	requireRefusal(t.Context(), t, options, "another restore is running")
	options.Layout = provision.Layout(t.TempDir())
	requireRefusal(t.Context(), t, options, "only creates a new one")

	unattached := newStore(t)
	require.NoError(t, old.runRound(t.Context(), unattached))
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, unattached), "was not attached")
	require.NoError(t, unattached.WriteFile(tiles.CheckpointPath, earlierCheckpoint))
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, unattached), "older than the manifest's")

	old.addTransfers(1)
	options = old.newRestoreOptions(t, store)
	options.ReleasedCheckpoint, options.AllowsFork = old.signCheckpoint(), true
	requireRefusal(t.Context(), t, options, "fewer than the 12 of the earlier checkpoint")

	old.addCancellation("key-11")
	require.NoError(t, old.runRound(t.Context(), store))
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, store), "contradicts itself")
}

func TestBackupIsRestoredOnlyOnce(t *testing.T) {
	old := newMockCluster(3)
	store := old.writeBackup(t)
	_, err := runRestore(t.Context(), old.newRestoreOptions(t, store))
	require.NoError(t, err)
	options := old.newRestoreOptions(t, store)
	requireRefusal(t.Context(), t, options, backup.ErrRestored.Error())
	options.AllowsFork = true
	_, err = runRestore(t.Context(), options)
	require.NoError(t, err)
}

func TestCopyIsRestoredOnlyAsAMovedBackup(t *testing.T) {
	old := newMockCluster(3)
	original := old.writeBackup(t)
	staleCopy := copyBackup(t, original)
	old.addTransfers(1)
	require.NoError(t, old.runRound(t.Context(), original))
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, staleCopy), "--moved")

	moved := copyBackup(t, original)
	for _, expectedErr := range []error{nil, backup.ErrRestored} {
		options := old.newRestoreOptions(t, moved)
		options.IsMoved = true
		_, err := runRestore(t.Context(), options)
		require.ErrorIs(t, err, expectedErr)
	}
}

func TestRoundThatOverlapsARestoreReleasesNothing(t *testing.T) {
	old := newMockCluster(3)
	store := old.writeBackup(t)
	released := old.releasedCheckpoint
	old.addTransfers(1)
	err := old.runRound(t.Context(), hookedStore{store, func(path string) (err error) {
		if path == tiles.CheckpointPath {
			_, err = runRestore(t.Context(), old.newRestoreOptions(t, store))
		}
		return err
	}})
	require.ErrorIs(t, err, backup.ErrRestored)
	require.Equal(t, released, old.releasedCheckpoint)
}

func TestRestoreThatOverlapsARoundCreatesNothing(t *testing.T) {
	old := newMockCluster(3)
	store := old.writeBackup(t)
	old.addTransfers(1)
	options := old.newRestoreOptions(t, hookedStore{store, func(path string) (err error) {
		if path == "restored" {
			err = old.runRound(t.Context(), store)
		}
		return err
	}})
	_, err := runRestore(t.Context(), options)
	require.ErrorContains(t, err, "still running")
	require.NoDirExists(t, string(options.Layout))
}

func TestOnlyOneOfTwoOverlappingRestoresCreatesACluster(t *testing.T) {
	old := newMockCluster(3)
	store := old.writeBackup(t)
	options := old.newRestoreOptions(t, hookedStore{store, func(path string) (err error) {
		if path == "restored" {
			_, err = runRestore(t.Context(), old.newRestoreOptions(t, store))
		}
		return err
	}})
	_, err := runRestore(t.Context(), options)
	require.ErrorIs(t, err, backup.ErrRestored)
	require.NoDirExists(t, string(options.Layout))
}

func TestDetachThatOverlapsARestoreDetachesNothing(t *testing.T) {
	old := newMockCluster(3)
	store := old.writeBackup(t)
	require.ErrorIs(t, backup.Detach(t.Context(), hookedStore{store, func(string) error {
		_, err := runRestore(t.Context(), old.newRestoreOptions(t, store))
		return err
	}}, old), backup.ErrRestored)
}

func TestRestoreThatIsKilledAfterItsMarkerCanBeRepeated(t *testing.T) {
	old := newMockCluster(3)
	store, killedDirectory := old.writeBackup(t), filepath.Join(t.TempDir(), "killed")
	options := old.newRestoreOptions(t, store)
	workDirectory := string(options.Layout) + ".restoring"
	options.Store = hookedStore{store, func(path string) error {
		if path == "restored" {
			return os.CopyFS(killedDirectory, os.DirFS(workDirectory))
		}
		return nil
	}}
	_, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(options.Layout)))
	options.Store = store
	requireRefusal(t.Context(), t, options, backup.ErrRestored.Error())

	require.NoError(t, os.Rename(killedDirectory, workDirectory))
	_, err = runRestore(t.Context(), options)
	require.NoError(t, err)
	require.NoDirExists(t, workDirectory)
}

func TestRestoredClusterStartsAfterTheOldOnesTimestamps(t *testing.T) {
	// Each time is relative to the ledger's time in the last round. A zero expectedStart means a refusal.
	for name, test := range map[string]struct{ writerClock, restoreClock, expectedStart time.Duration }{
		"correct clocks":            {0, time.Hour, time.Hour + 2*time.Second},
		"ledger ahead":              {-24 * time.Hour, -23 * time.Hour, time.Hour + 2*time.Second},
		"restore far ahead":         {0, 400 * 24 * time.Hour, 0},
		"restore behind":            {0, -time.Hour, 0},
		"writer or ledger at fault": {-24 * time.Hour, time.Hour, 0},
	} {
		old, store := newMockCluster(3), newStore(t)
		ledgerTime, writer, options := time.Unix(0, int64(old.timestamp)), old.newWriter(store), old.newRestoreOptions(t, store)
		writer.GetWallTime = func() time.Time { return ledgerTime.Add(test.writerClock) }
		options.GetWallTime, options.AllowsFork = func() time.Time { return ledgerTime.Add(test.restoreClock) }, true
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		expected := ledgerTime.Add(test.expectedStart)
		if test.expectedStart == 0 {
			requireRefusal(t.Context(), t, options, "--start-time")
			options.StartTime = ledgerTime.Add(max(test.restoreClock-min(test.writerClock, 0), 0) + time.Hour)
			requireRefusal(t.Context(), t, options, "is in the future")
			options.StartTime = options.StartTime.Add(10*time.Second - time.Hour)
			requireRefusal(t.Context(), t, options, "is in the future")
			expected = ledgerTime.Add(4 * time.Second)
			options.StartTime = expected
		}
		report, err := runRestore(t.Context(), options)
		require.NoError(t, err, name)
		require.EqualValues(t, expected.UnixNano(), report.StartTimestamp, name)
	}
}

func TestRestoreIsRefusedIfItsClockIsBehindThatOfTheStore(t *testing.T) {
	roundTime := time.Now().Add(-time.Hour)
	old, store := newMockClusterAt(3, roundTime), newStore(t)
	writer, options := old.newWriter(store), old.newRestoreOptions(t, store)
	writer.GetWallTime = func() time.Time { return roundTime }
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
	old.timestamp += uint64(59 * time.Minute)
	options.GetWallTime = func() time.Time { return roundTime.Add(10 * time.Minute) }
	requireRefusal(t.Context(), t, options, "correct the wrong clock")
	// An earlier restore has left this file.
	require.NoError(t, store.WriteFile("probe", nil))
	require.NoError(t, os.Chtimes(fmt.Sprint(store, "/probe"), roundTime, roundTime))
	requireRefusal(t.Context(), t, options, "correct the wrong clock")
	options.GetWallTime = time.Now
	report, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.Greater(t, report.StartTimestamp, old.timestamp)
}

func TestClockFarAheadDoesNotDateARestoreOfFormat1(t *testing.T) {
	old := newMockCluster(3)
	options := old.newRestoreOptions(t, old.writeBackup(t))
	convertToFormat1(t, options.Store)
	options.IsMoved = true
	options.GetWallTime = func() time.Time { return time.Unix(0, int64(old.timestamp)).Add(400 * 24 * time.Hour) }
	report, err := runRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, old.timestamp, report.StartTimestamp)
}

func TestGrowingBackupCanBeVerifiedAndForkedButNotRestored(t *testing.T) {
	old := newMockCluster(3)
	old.addTransfers(300)
	store := old.writeBackup(t)
	// A remote store reports progress before it reads the last bundle.
	options := old.newRestoreOptions(t, newFailingStore(store, 0))
	requireRefusal(t.Context(), t, options, "needs write access")
	options.ReportProgress = func(stage string, _, _ int64) {
		if stage == "downloading" {
			old.addTransfers(1)
			assert.NoError(t, old.runRound(t.Context(), store))
		}
	}
	report, err := backup.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 300, report.TransferCount)

	options.Store = newFailingStore(store, 2)
	requireRefusal(t.Context(), t, options, "still running")
	options.AllowsFork = true
	_, err = runRestore(t.Context(), options)
	require.NoError(t, err)
}

// BenchmarkRestore restores a backup in a directory to three nodes.
func BenchmarkRestore(b *testing.B) {
	old := newMockCluster(*benchmarkAccountCount)
	old.addTransfers(*benchmarkTransferCount)
	store := old.writeBackup(b)
	old.leaves = nil
	for b.Loop() {
		options := old.newRestoreOptions(b, store)
		options.AllowsFork, options.MemoryBytes = true, 2<<30
		_, err := runRestore(b.Context(), options)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(old.tree.Size)*float64(b.N)/b.Elapsed().Seconds(), "records/s")
}
