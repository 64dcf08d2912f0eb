package restore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// Options configures CreateCluster.
type Options struct {
	// VerifyOptions.RootKey is derived from RootPrivateKey.
	VerifyOptions
	RootPrivateKey ed25519.PrivateKey
	// AllowsFork accepts a backup that may lack released checkpoints: one that is not attached, is
	// still being written, or has been restored. The backup is then only read, and fences nothing.
	AllowsFork bool
	// IsMoved accepts a backup at another location than its writer's. The caller asserts that it has the
	// writer's last round, and that the original will be neither continued nor restored.
	IsMoved bool
	// AssumesStopped is the operator's statement that the old cluster is stopped. No check can show that, so only AllowsFork does without it.
	AssumesStopped bool
	// SkipsGatewayCheck accepts an old gateway's address that takes connections, as that of a load balancer does.
	SkipsGatewayCheck bool
	// RootKeyPath is the file of RootPrivateKey, or empty. If it is in the old cluster's directory, that confirms the gateways and the
	// identities of a manifest without an attestation.
	RootKeyPath string
	// AcceptedIdentitiesID confirms identities that neither an attestation nor that directory does.
	AcceptedIdentitiesID string
	// AcceptedLossID must equal a Status.LossID that is not empty, unless AllowsFork accepts the loss of any outcome.
	AcceptedLossID string
	// StartTime, if not zero, replaces the computed bound of the old cluster's timestamps.
	StartTime time.Time
	// EndorsedTimestamps adds an evidence.EndorseRecords for each key to the log.
	EndorsedTimestamps map[evidence.KeyID]uint64
	MemoryBytes        int64
	// RangeBytes is the size of the initial ranges. Zero selects half the size at which the new cluster splits a range.
	RangeBytes int
	// IsParallel makes CreateDirectory leave the work to RunNode on each node, and wait for it.
	IsParallel bool
	// KeepsPlan lets a parallel restore with AllowsFork finish at its planned recovery point, although the backup has grown since.
	KeepsPlan bool
	// Logger receives the instructions and waits of a parallel restore.
	Logger *slog.Logger
	// Fail is that of storage.Options.
	Fail        func(error)
	GetWallTime func() time.Time
	// CheckpointKey is a new key, which signs one checkpoint if the backup has none at its recovery point.
	CheckpointKey ed25519.PrivateKey
	// HistoryKey is a new key, without which no history can be attached after a restore from a snapshot. If it is nil, the role admin suffices.
	HistoryKey ed25519.PrivateKey
}

// Target receives a restored cluster.
type Target struct {
	// RestoreID is unique, except that a retry uses that of a restore which has published no cluster and never will.
	RestoreID string
	// WorkDirectory is empty. It receives temporary files, and the same path in RowsFS the rows.
	WorkDirectory string
	RowsFS        vfs.FS
	// TailCount is the number of evidence tails. Zero means 1.
	TailCount int
	// Placement has the settings of the new cluster.
	Placement placement.Settings
	// WriteCluster stores the cluster durably, such that it cannot start before PublishCluster.
	WriteCluster   func(Content) error
	PublishCluster func() error
}

// Content is what a restored cluster starts with.
type Content struct {
	// SplitKeys are those of placement.BootstrapOptions.
	SplitKeys [][]byte
	// WriteStore writes the data directory of one node. It may be called concurrently.
	WriteStore func(fs vfs.FS, dataDirectory string, manifest multiraft.Manifest) error
	// Identities is that of kaldenv1.PrepareBackupResponse. It is empty for a backup of format 1.
	Identities []byte
	// Callers lists the identities that have posted a transfer.
	Callers []string
	// HistoryKey is that of Options, or nil if the cluster has its history.
	HistoryKey ed25519.PrivateKey
}

// CreateCluster verifies a backup and creates a new cluster that continues its ledger.
func CreateCluster(ctx context.Context, options Options, target Target) (*Report, error) {
	backup, err := options.openRestorableSource(ctx, target.RestoreID, target.WorkDirectory)
	if err == nil {
		err = backup.addSealedOnlyAdvice(buildCluster(ctx, backup, options, target))
	}
	if err == nil && !options.AllowsFork {
		err = backup.fenceOldCluster(ctx, target.RestoreID, &options)
	}
	if err == nil {
		err = target.PublishCluster()
	}
	if err != nil {
		return nil, err
	}
	return &backup.report, nil
}

// openRestorableSource sets o.RootKey, and makes the checks that precede the work of a local or parallel restore.
func (o *Options) openRestorableSource(ctx context.Context, restoreID, workDirectory string) (*source, error) {
	o.RootKey = evidence.GetPublicKey(o.RootPrivateKey)
	backup, err := openSource(ctx, o.VerifyOptions, workDirectory)
	if err == nil {
		backup.oldCluster, err = provision.DescribeCluster(o.RootKeyPath, backup.export.Checkpoint.Certificate.GetKeyID())
	}
	if err == nil {
		err = backup.checkIdentities(o.AcceptedIdentitiesID)
	}
	if err != nil || o.AllowsFork {
		return backup, err
	}
	if err := backup.checkCanFence(ctx, restoreID, o); err != nil {
		return nil, err
	}
	return backup, checkLossAccepted(backup.manifest.GetStatus(), o.AcceptedLossID)
}

func checkLossAccepted(status backupformat.Status, acceptedLossID string) error {
	if status.LossID == "" || status.LossID == acceptedLossID {
		return nil
	}
	return fmt.Errorf("the backup lacks the outcomes of undecided_count=%d attempts, which may have been acknowledged, and which only unavailable ranges of the old cluster know. "+
		"If those ranges can return, let `kalden backup run` catch up. Otherwise have clients repeat the requests that were answered after %s, and add --accept-loss %s",
		status.UndecidedCount, backupformat.FormatTime(backupformat.ConvertTimestamp(status.CompleteTimestamp)), status.LossID)
}

func buildCluster(ctx context.Context, backup *source, options Options, target Target) (err error) {
	// The clocks are checked before the long work, which may itself exceed maxUnconfirmedAge.
	if options.StartTime, err = backup.checkStartTime(options.StartTime, options.GetWallTime()); err != nil {
		return err
	}
	if err := backup.checkSelectedSnapshots(ctx); err != nil {
		return err
	}
	if err := backup.prepareExport(ctx); err != nil {
		return err
	}
	if err := options.finishExport(ctx, backup); err != nil {
		return err
	}
	staged, err := logapply.OpenStaging(target.RowsFS, filepath.Join(target.WorkDirectory, "rows"), options.MemoryBytes, options.Fail)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.CloseEngine()) }()
	staged.AcceptsRepeatedKeys = options.AcceptsRepeatedKeys
	// The replay does not wait for the verifier, whose error is the more precise of the two.
	var replayErr error
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return backup.verifyExport(groupCtx, verifier.Options{SkipsStateRoots: true}) })
	group.Go(func() error {
		tailCount := cmp.Or(target.TailCount, 1)
		if replayErr = backup.replayLog(groupCtx, staged, tailCount, options.AllowsFork || backup.manifest.IsFork); replayErr == nil {
			replayErr = backup.visitRequests(groupCtx, tailCount, staged.ApplyBatch)
		}
		return nil
	})
	if err := cmp.Or(group.Wait(), replayErr); err != nil {
		return err
	}
	backup.report.StartTimestamp = options.computeStartTimestamp(backup)
	rangeBytes := options.getRangeBytes(target.Placement)
	if err := options.archiveRows(ctx, backup, staged, rangeBytes); err != nil {
		return err
	}
	if err := staged.FinishWrites(backup.report.StartTimestamp); err != nil {
		return err
	}
	keys := keyIndexBuilder{backup.snapshot, newStagedKeySource(staged), backup.report.StartTimestamp, target.WorkDirectory}
	return target.WriteCluster(Content{
		SplitKeys: staged.ListSplitKeys(rangeBytes), Identities: backup.manifest.Identities, Callers: slices.Sorted(maps.Keys(backup.callers)),
		HistoryKey: options.getHistoryKey(backup),
		WriteStore: func(fs vfs.FS, dataDirectory string, manifest multiraft.Manifest) error {
			if err := multiraft.WritePrefilledStore(ctx, fs, dataDirectory, manifest, staged.ReadRange, options.Fail); err != nil || backup.snapshot == nil {
				return err
			}
			return keys.writeIndex(ctx, fs, dataDirectory, manifest)
		},
	})
}

// getRangeBytes returns the size of the initial ranges of a cluster with settings. The default leaves them room to grow before their first split.
func (o *Options) getRangeBytes(settings placement.Settings) int {
	return cmp.Or(o.RangeBytes, int(settings.GetMaxRangeBytes()/2))
}

// archiveRows always archives after a snapshot, so that the hot ranges get a purged bound above its cutoff.
func (o *Options) archiveRows(ctx context.Context, backup *source, staged *logapply.Staging, rangeBytes int) error {
	// Only a cold range applies such a row to the other keys of its prefix.
	if backup.snapshot == nil && backup.hasLostRequests {
		return staged.ArchiveTables(ctx, backup.report.StartTimestamp, selectHotTables)
	} else if backup.snapshot == nil {
		return staged.ArchiveHistory(ctx, rangeBytes, backup.report.StartTimestamp)
	}
	history, err := backup.describeHistory(o)
	if err != nil {
		return err
	}
	return cmp.Or(storeHistory(staged, history), staged.ArchiveTables(ctx, backup.report.StartTimestamp, selectHotTables))
}

func selectHotTables(startKey []byte, _ uint64) bool { return isHotKey(startKey) }

func (o *Options) newSigner() *evidence.Signer {
	return evidence.CertifyKey(o.RootPrivateKey, o.CheckpointKey, evidence.PurposeCheckpoints, restoreKeyName)
}

// signExport signs a checkpoint that alignExport has changed, or that is older than a released one of the same tree.
func (o *Options) signExport(backup *source) (err error) {
	var released evidence.Checkpoint
	if o.ReleasedCheckpoint != nil {
		if released, err = evidence.OpenCheckpoint(o.ReleasedCheckpoint, o.RootKey); err != nil {
			return fmt.Errorf("earlier checkpoint: %w", err)
		}
	}
	export := backup.export
	timestamp := max(export.Checkpoint.Timestamp, o.getReleaseLimit(backup), released.Timestamp)
	if backup.highestTimestamp = max(backup.highestTimestamp, timestamp); export.SignedCheckpoint == nil || export.Checkpoint.Timestamp < timestamp {
		export.SignedCheckpoint = o.newSigner().SignCheckpoint(export.Checkpoint.TreeSize, export.Checkpoint.RootHash, timestamp)
		export.Checkpoint, err = evidence.OpenCheckpoint(export.SignedCheckpoint, o.RootKey)
	}
	return err
}

// getReleaseLimit bounds the checkpoints that were released without being stored. Only a fork does not wait until the limit has passed,
// so it takes the present time of the old cluster.
func (o *Options) getReleaseLimit(backup *source) uint64 {
	if o.AllowsFork {
		return min(backup.manifest.ReleaseLimit, o.computeStartTimestamp(backup))
	}
	return backup.manifest.ReleaseLimit
}

// computeStartTimestamp returns the timestamp above which the new oracle starts. signExport can raise it.
func (o *Options) computeStartTimestamp(backup *source) uint64 {
	startTime := o.StartTime
	if startTime.IsZero() {
		startTime = computeStartTime(backup.manifest.Clock, o.GetWallTime())
	}
	return max(uint64(max(startTime.UnixNano(), 1)), backup.highestTimestamp)
}
