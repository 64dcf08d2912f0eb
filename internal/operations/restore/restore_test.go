package restore_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/replication/storage"
)

var (
	benchmarkAccountCount  = flag.Int("accounts", 100_000, "number of accounts in BenchmarkRestore")
	benchmarkTransferCount = flag.Int("transfers", 900_000, "number of transfers in BenchmarkRestore")
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

func TestDamageToAnyFileIsRefused(t *testing.T) {
	old := backuptest.NewCluster(10)
	old.AddCancellation("cancelled")
	old.AddTransfers(300)
	store := old.WriteBackup(t)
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
			_, err := restore.Verify(t.Context(), old.NewVerifyOptions(store), t.TempDir())
			require.Error(t, err, path)
			backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, store), err.Error())
		}
		return store.WriteFile(path, original)
	}))
	require.Equal(t, 8, fileCount)
	_, err := backuptest.RunRestore(t.Context(), old.NewRestoreOptions(t, store))
	require.NoError(t, err)
}

func TestRestoreRefusals(t *testing.T) {
	old := backuptest.NewCluster(10)
	earlierCheckpoint, store := old.SignCheckpoint(), old.WriteBackup(t)
	old.AddCancellation("cancelled")
	require.NoError(t, old.RunRound(t.Context(), store))

	options := old.NewRestoreOptions(t, store)
	options.RootPrivateKey = evidence.DeriveKey("another bank")
	backuptest.RequireRefusal(t.Context(), t, options, "expected root key")

	options = old.NewRestoreOptions(t, store)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	backuptest.RequireRefusal(cancelled, t, options, "canceled")
	lock, err := tiles.Directory(options.Layout + ".restoring").AcquireLock()
	require.NoError(t, err)
	defer lock.Close()
	backuptest.RequireRefusal(t.Context(), t, options, "another restore is running")
	options.Layout = provision.Layout(t.TempDir())
	backuptest.RequireRefusal(t.Context(), t, options, "only creates a new one")

	unattached := backuptest.NewStore(t)
	require.NoError(t, old.RunRound(t.Context(), unattached))
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, unattached), "was not attached")
	require.NoError(t, unattached.WriteFile(tiles.CheckpointPath, earlierCheckpoint))
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, unattached), "older than the manifest's")

	old.AddTransfers(1)
	options = old.NewRestoreOptions(t, store)
	options.ReleasedCheckpoint, options.AllowsFork = old.SignCheckpoint(), true
	backuptest.RequireRefusal(t.Context(), t, options, "fewer than the 12 of the earlier checkpoint")

	old.AddCancellation("key-11")
	require.NoError(t, old.RunRound(t.Context(), store))
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, store), "contradicts itself")
}

func TestCopyIsRestoredOnlyAsAMovedBackup(t *testing.T) {
	old := backuptest.NewCluster(3)
	original := old.WriteBackup(t)
	staleCopy := backuptest.CopyBackup(t, original)
	old.AddTransfers(1)
	require.NoError(t, old.RunRound(t.Context(), original))
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, staleCopy), "--moved")

	moved := backuptest.CopyBackup(t, original)
	for _, expectedErr := range []error{nil, backupformat.ErrRestored} {
		options := old.NewRestoreOptions(t, moved)
		options.IsMoved = true
		_, err := backuptest.RunRestore(t.Context(), options)
		require.ErrorIs(t, err, expectedErr)
	}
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
		old, store := backuptest.NewCluster(3), backuptest.NewStore(t)
		ledgerTime, writer, options := time.Unix(0, int64(old.Timestamp)), old.NewWriter(store), old.NewRestoreOptions(t, store)
		writer.GetWallTime = func() time.Time { return ledgerTime.Add(test.writerClock) }
		options.GetWallTime, options.AllowsFork = func() time.Time { return ledgerTime.Add(test.restoreClock) }, true
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
		expected := ledgerTime.Add(test.expectedStart)
		if test.expectedStart == 0 {
			backuptest.RequireRefusal(t.Context(), t, options, "--start-time")
			options.StartTime = ledgerTime.Add(max(test.restoreClock-min(test.writerClock, 0), 0) + time.Hour)
			backuptest.RequireRefusal(t.Context(), t, options, "is in the future")
			options.StartTime = options.StartTime.Add(10*time.Second - time.Hour)
			backuptest.RequireRefusal(t.Context(), t, options, "is in the future")
			expected = ledgerTime.Add(4 * time.Second)
			options.StartTime = expected
		}
		report, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err, name)
		require.EqualValues(t, expected.UnixNano(), report.StartTimestamp, name)
	}
}

func TestRestoreIsRefusedIfItsClockIsBehindThatOfTheStore(t *testing.T) {
	roundTime := time.Now().Add(-time.Hour)
	old, store := backuptest.NewClusterAt(3, roundTime), backuptest.NewStore(t)
	writer, options := old.NewWriter(store), old.NewRestoreOptions(t, store)
	writer.GetWallTime = func() time.Time { return roundTime }
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
	old.Timestamp += uint64(59 * time.Minute)
	options.GetWallTime = func() time.Time { return roundTime.Add(10 * time.Minute) }
	backuptest.RequireRefusal(t.Context(), t, options, "correct the wrong clock")
	// An earlier restore has left this file.
	require.NoError(t, store.WriteFile("probe", nil))
	require.NoError(t, os.Chtimes(fmt.Sprint(store, "/probe"), roundTime, roundTime))
	backuptest.RequireRefusal(t.Context(), t, options, "correct the wrong clock")
	options.GetWallTime = time.Now
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Greater(t, report.StartTimestamp, old.Timestamp)
}

func TestClockFarAheadDoesNotDateARestoreOfFormat1(t *testing.T) {
	old := backuptest.NewCluster(3)
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	backuptest.ConvertToFormat1(t, options.Store)
	options.IsMoved = true
	options.GetWallTime = func() time.Time { return time.Unix(0, int64(old.Timestamp)).Add(400 * 24 * time.Hour) }
	report, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, old.Timestamp, report.StartTimestamp)
}

func TestGrowingBackupCanBeVerifiedAndForkedButNotRestored(t *testing.T) {
	old := backuptest.NewCluster(3)
	old.AddTransfers(300)
	store := old.WriteBackup(t)
	// A remote store reports progress before it reads the last bundle.
	options := old.NewRestoreOptions(t, backuptest.NewFailingStore(store, 0))
	backuptest.RequireRefusal(t.Context(), t, options, "needs write access")
	options.ReportProgress = func(stage string, _, _ int64) {
		if stage == "downloading" {
			old.AddTransfers(1)
			assert.NoError(t, old.RunRound(t.Context(), store))
		}
	}
	report, err := restore.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.NoError(t, err)
	require.EqualValues(t, 300, report.TransferCount)

	options.Store = backuptest.NewFailingStore(store, 2)
	backuptest.RequireRefusal(t.Context(), t, options, "still running")
	options.AllowsFork = true
	_, err = backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
}

// BenchmarkRestore restores a backup in a directory to three nodes.
func BenchmarkRestore(b *testing.B) {
	old := backuptest.NewCluster(*benchmarkAccountCount)
	old.AddTransfers(*benchmarkTransferCount)
	store := old.WriteBackup(b)
	old.Leaves = nil
	for b.Loop() {
		options := old.NewRestoreOptions(b, store)
		options.AllowsFork, options.MemoryBytes = true, 2<<30
		_, err := backuptest.RunRestore(b.Context(), options)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(old.Tree.Size)*float64(b.N)/b.Elapsed().Seconds(), "records/s")
}

func writeSnapshots(t testing.TB, old *backuptest.Cluster, store objectstore.Store) {
	_, err := old.NewWriter(store).RunOnce(t.Context(), 0)
	require.NoError(t, err)
}

// BenchmarkSnapshotRestore is BenchmarkRestore from a snapshot, after which each account has had another transfer.
func BenchmarkSnapshotRestore(b *testing.B) {
	old := backuptest.NewCluster(*benchmarkAccountCount)
	old.AddTransfers(*benchmarkTransferCount)
	old.AddStateRoot()
	old.AddTransfers(*benchmarkAccountCount)
	store := old.WriteBackup(b)
	writeSnapshots(b, old, store)
	old.Leaves = nil
	for b.Loop() {
		options := old.NewRestoreOptions(b, store)
		options.AllowsFork, options.FromSnapshot, options.MemoryBytes = true, true, 2<<30
		_, err := backuptest.RunRestore(b.Context(), options)
		require.NoError(b, err)
	}
}

func TestFirstRestoredCheckpointIsNotOlderThanAReleasedOne(t *testing.T) {
	cluster := backuptest.NewCluster(3)
	store := cluster.WriteBackup(t)
	writer := cluster.NewWriter(store)
	writer.GetWallTime = func() time.Time { return time.Now().Add(-time.Hour) }
	backuptest.RunIdleRounds(t, cluster, writer, 100)
	options := cluster.NewRestoreOptions(t, store)
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	row := readRows(t, options)[fmt.Sprintf("%d %x", storage.ColumnData, sealer.GetJournalKey())]
	var head sealer.Head
	require.NoError(t, json.Unmarshal([]byte(row[strings.Index(row, "{"):]), &head))
	checkpoint, err := evidence.OpenCheckpoint(head.SignedCheckpoint, options.RootKey)
	require.NoError(t, err)
	require.GreaterOrEqual(t, checkpoint.Timestamp, cluster.Timestamp)
}

func TestRestoreOfARehearsalIsARehearsal(t *testing.T) {
	rehearsal := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "rehearsal"}
	options := rehearsal.NewRestoreOptions(t, rehearsal.WriteBackup(t))
	require.NoError(t, rehearsal.RunRound(t.Context(), options.Store))
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	require.Contains(t, readRows(t, options)[fmt.Sprintf("%d %x", storage.ColumnData, sealer.GetJournalKey())], `"is_fork":true,"is_restored":true`)
}
