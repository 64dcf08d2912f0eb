package restore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/scratchdb"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// HistoryOptions configures AttachHistory.
type HistoryOptions struct {
	// Only Store, RootKey, AllowsUnattested and ReportProgress apply.
	VerifyOptions
	Service kaldenv1.HistoryClient
	// ReadHistoryKey returns Options.HistoryKey. It is called only if the cluster has one.
	ReadHistoryKey func() (ed25519.PrivateKey, error)
	// TemporaryDirectory receives the rows of WorkerCount intervals.
	TemporaryDirectory string
	WorkerCount        int
	MemoryBytes        int64
	// BytesPerSecond bounds the rows that all workers together send.
	BytesPerSecond float64
	// The call attaches the intervals whose number modulo ShardCount is ShardIndex.
	ShardIndex, ShardCount int
	// RetryTimeout is the time for which a call is repeated while the cluster is unavailable.
	RetryTimeout time.Duration
	Logger       *slog.Logger
	// Fail is that of storage.Options.
	Fail func(error)
}

// historyOrigin is what a restore has verified of its backup. The cluster stores it, so that no other history can be attached.
type historyOrigin struct {
	// Snapshots has those before End.
	Snapshots            []statesnapshot.Entry     `json:"snapshots"`
	End                  intervalEnd               `json:"end"`
	RevocationTimestamps map[evidence.KeyID]uint64 `json:"revocation_timestamps"`
}

// intervalEnd describes the ledger at the cutoff of a snapshot.
type intervalEnd struct {
	sealer.SnapshotPosition
	RootHash tlog.Hash `json:"root_hash"`
	// UncommittedCount counts the refusals and cancellations.
	UncommittedCount uint64 `json:"uncommitted_count"`
}

func newIntervalEnd(snapshot *statesnapshot.Snapshot) intervalEnd {
	return intervalEnd{
		SnapshotPosition: getPosition(snapshot), RootHash: snapshot.Tree.ComputeRoot(nil), UncommittedCount: snapshot.RefusalCount + snapshot.CancellationCount,
	}
}

// historyAttacher is one call of AttachHistory.
type historyAttacher struct {
	HistoryOptions
	backup        *source
	snapshots     *statesnapshot.Backup
	origin        historyOrigin
	tailCount     int
	sender        *historySender
	workDirectory string
	damage        historyDamage
}

// AttachHistory gives a running cluster the history that its restore from a snapshot has omitted. It replays each interval between two
// snapshots by itself, newest first, and skips what the ranges have. It keeps no state, so any number of calls may run or be killed.
func AttachHistory(ctx context.Context, options HistoryOptions) (_ *kaldenv1.HistoryStatus, err error) {
	a := &historyAttacher{HistoryOptions: options, sender: newHistorySender(&options), damage: historyDamage{lostBoundaries: map[int]bool{}}}
	described, err := callWithRetries(ctx, a.sender, a.Service.GetHistory, &kaldenv1.GetHistoryRequest{})
	if err == nil {
		err = a.sender.loadHistoryKey(described.HistoryKey)
	}
	if err == nil {
		a.tailCount, err = int(described.TailCount), a.openBackup(described.Origin)
	}
	if err != nil {
		return nil, err
	}
	workDirectory, err := scratchdb.CreateDirectory(a.TemporaryDirectory, fmt.Sprintf("kalden-history-%d-%d-", a.origin.End.Timestamp, a.ShardIndex))
	if err != nil {
		return nil, err
	}
	a.workDirectory = workDirectory.Path
	defer func() { err = errors.Join(err, workDirectory.Remove()) }()
	a.reportStatus(described.Status)
	// A further pass finds the pages that a range has lost meanwhile, and avoids the damaged files that the previous one has found.
	for hasAttached := true; hasAttached; {
		if hasAttached, err = a.runPass(ctx); err != nil {
			return nil, err
		}
	}
	described, err = callWithRetries(ctx, a.sender, a.Service.GetHistory, &kaldenv1.GetHistoryRequest{})
	return described.GetStatus(), err
}

func (a *historyAttacher) reportStatus(status *kaldenv1.HistoryStatus) {
	a.ReportProgress("attaching history", int64(status.AttachedRecordCount), int64(status.RecordCount))
}

func (a *historyAttacher) openBackup(encodedOrigin []byte) (err error) {
	a.backup = &source{VerifyOptions: a.VerifyOptions}
	if err := cmp.Or(json.Unmarshal(encodedOrigin, &a.origin), a.backup.readManifest()); err != nil {
		return err
	}
	a.origin.omitUnorderedSnapshots()
	// The origin names the snapshots by their hashes, so no catalog is read. Those that this copy of the backup does not keep count as lost.
	if a.snapshots, _, err = a.backup.openSnapshots(); err != nil {
		return err
	}
	if treeSize := a.backup.manifest.TreeSize; treeSize < a.origin.End.TreeSize || a.backup.manifest.Timestamp < a.origin.End.Timestamp {
		return fmt.Errorf("backup %q ends after %d records, before the snapshot with tree_size=%d from which the cluster was restored", a.Store, treeSize, a.origin.End.TreeSize)
	}
	a.backup.IsSealedOnly = true
	attested, err := checkAttestation(&a.backup.manifest, &a.backup.VerifyOptions, a.backup.export.Checkpoint, 0)
	return cmp.Or(err, checkAttestingKey(&attested, attested.KeyID, a.origin.RevocationTimestamps[attested.KeyID]))
}

// getBoundary returns the position before the interval with the given number, which is that after the previous one.
func (a *historyAttacher) getBoundary(number int) sealer.SnapshotPosition {
	switch {
	case number == 0:
		return sealer.SnapshotPosition{}
	case number > len(a.origin.Snapshots):
		return a.origin.End.SnapshotPosition
	}
	return sealer.SnapshotPosition{Timestamp: a.origin.Snapshots[number-1].CutoffTimestamp, TreeSize: a.origin.Snapshots[number-1].TreeSize}
}

func (a *historyAttacher) runPass(ctx context.Context) (hasAttached bool, _ error) {
	if err := a.rebuildHashTiles(ctx); err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(a.WorkerCount)
	intervals := a.listIntervals()
	wasLacking := make([]bool, len(intervals))
	for index, numbers := range slices.Backward(intervals) {
		group.Go(func() (err error) {
			start, end := a.getBoundary(numbers.startNumber), a.getBoundary(numbers.endNumber)
			interval := mvcc.HistoryInterval{Low: start.Timestamp, High: end.Timestamp}
			if wasLacking[index], err = a.sender.isLacking(ctx, interval); wasLacking[index] {
				err = a.attachInterval(ctx, numbers, interval)
			}
			if err == nil {
				err = a.confirmRecords(ctx, start.TreeSize, end.TreeSize)
			}
			if err != nil && !errors.Is(err, errNextPass) {
				return fmt.Errorf("records %d to %d: %w", start.TreeSize, end.TreeSize-1, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Contains(wasLacking, true), err
}

func (a *historyAttacher) confirmRecords(ctx context.Context, startIndex, endIndex uint64) error {
	status, err := callWithRetries(ctx, a.sender, a.Service.ConfirmHistory, &kaldenv1.ConfirmHistoryRequest{StartIndex: startIndex, EndIndex: endIndex})
	if err == nil {
		a.reportStatus(status)
	}
	return err
}

// attachInterval sends no row before it has verified all.
func (a *historyAttacher) attachInterval(ctx context.Context, numbers historyInterval, interval mvcc.HistoryInterval) (err error) {
	directory := filepath.Join(a.workDirectory, fmt.Sprint("interval-", numbers.startNumber))
	staged, err := logapply.OpenStaging(vfs.Default, directory, a.MemoryBytes/int64(a.WorkerCount), a.Fail)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.CloseEngine(), os.RemoveAll(directory)) }()
	staged.AcceptsRepeatedKeys = true // So has the snapshot from which the cluster was restored.
	start, end, err := a.openBoundaries(ctx, numbers)
	if err == nil {
		err = a.replayInterval(ctx, numbers.startNumber, start, end, staged)
	}
	if err == nil {
		err = staged.ArchiveTables(ctx, end.Timestamp, selectHotTables)
	}
	if err == nil {
		err = staged.FinishWrites(end.Timestamp)
	}
	if err != nil {
		return err
	}
	return a.sender.sendRows(ctx, interval, staged)
}

func (a *historyAttacher) openBoundaries(ctx context.Context, numbers historyInterval) (start *statesnapshot.Snapshot, end intervalEnd, err error) {
	if start, end = a.snapshots.NewEmptySnapshot(), a.origin.End; numbers.startNumber > 0 {
		start, err = a.snapshots.OpenSnapshot(ctx, a.origin.Snapshots[numbers.startNumber-1])
	}
	if err != nil || numbers.endNumber > len(a.origin.Snapshots) {
		return start, end, a.recordReadError(ctx, numbers.startNumber, err)
	}
	next, err := a.snapshots.OpenSnapshot(ctx, a.origin.Snapshots[numbers.endNumber-1])
	if err != nil {
		return nil, end, a.recordReadError(ctx, numbers.endNumber, err)
	}
	return start, newIntervalEnd(next), nil
}

// replayInterval checks no signature and no rule, because the signed snapshot at end has the hash of records that passed both.
func (a *historyAttacher) replayInterval(ctx context.Context, startNumber int, start *statesnapshot.Snapshot, end intervalEnd, staged *logapply.Staging) error {
	reached := newIntervalEnd(start)
	if reached.TreeSize > 0 {
		if err := newSeeder(start, staged, a.tailCount).seedState(ctx); err != nil {
			return a.recordReadError(ctx, startNumber, err)
		}
	}
	replay, startBundle := logReplay{export: a.backup.export, tailCount: a.tailCount, snapshot: reached.SnapshotPosition}, reached.TreeSize/evidence.BundleSize
	staged.SetJournalOffset(startBundle)
	tree, err := replay.replayRecords(ctx, startBundle, end.TreeSize, func(records *logapply.RecordBatch, _ uint64) error { return staged.ApplyBatch(&records.Writes) })
	if err != nil {
		return a.recordReadError(ctx, startNumber, err)
	}
	requests := source{VerifyOptions: a.VerifyOptions, manifest: a.backup.manifest}
	requests.manifest.Unsealed = backupformat.UnsealedOutcomes{}
	if err := requests.visitRequestsIn(ctx, backupformat.Interval{Min: reached.Timestamp + 1, Max: end.Timestamp}, a.tailCount, staged.ApplyBatch); err != nil {
		return err
	}
	if tree.ComputeRoot(nil) != end.RootHash {
		return fmt.Errorf("NOT VERIFIED: backup %q has another log than that from which the cluster was restored", a.Store)
	}
	if count := reached.UncommittedCount + requests.report.RefusalCount + requests.report.CancellationCount; count != end.UncommittedCount {
		return fmt.Errorf("NOT VERIFIED: backup %q has %d refusals and cancellations up to timestamp=%d, but the snapshot %d", a.Store, count, end.Timestamp, end.UncommittedCount)
	}
	return nil
}
