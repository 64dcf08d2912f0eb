package backup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	// workSuffix names the sibling of the new directory in which a restore works.
	workSuffix = ".restoring"
	// defaultRangeBytes is half the size at which placement splits a range by default.
	defaultRangeBytes = 128 << 20
)

var errStillWritten = errors.New("the backup changed while it was read, so its cluster and `kalden backup run` are still running: stop them first")

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// VerifyOptions.RootKey is derived from RootPrivateKey.
	VerifyOptions
	RootPrivateKey ed25519.PrivateKey
	// Layout is the directory of the new cluster. It must not exist.
	Layout   provision.Layout
	Topology provision.Topology
	// AllowsFork accepts a backup that may lack released checkpoints: one that is not attached, is
	// still being written, or has been restored. The backup is then only read, and fences nothing.
	AllowsFork  bool
	MemoryBytes int64
	// RangeBytes is the size of the initial ranges. Zero selects the default.
	RangeBytes int
	// Fail is that of storage.Options.
	Fail func(error)
}

// Restore verifies a backup and creates the directory of a new cluster that continues its ledger.
// It contacts no cluster. The directory appears in one rename, complete, or not at all.
func Restore(ctx context.Context, options RestoreOptions) (_ *Report, err error) {
	options.RootKey = evidence.GetPublicKey(options.RootPrivateKey)
	if err := options.Topology.Validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(string(options.Layout))
	if err != nil {
		return nil, err
	}
	if err := createWorkDirectory(directory); err != nil {
		return nil, err
	}
	workDirectory := directory + workSuffix
	defer func() { err = errors.Join(err, os.RemoveAll(workDirectory)) }()
	backup, err := openSource(options.VerifyOptions, workDirectory)
	if err != nil {
		return nil, err
	}
	run := restoration{RestoreOptions: options, backup: backup, cluster: provision.Layout(filepath.Join(workDirectory, "cluster"))}
	if !options.AllowsFork {
		if err := run.checkCanFence(); err != nil {
			return nil, err
		}
	}
	if err := run.buildCluster(ctx); err != nil {
		return nil, err
	}
	if err := run.publishCluster(directory); err != nil {
		return nil, err
	}
	return &backup.report, nil
}

func createWorkDirectory(directory string) error {
	if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("directory=%q exists; a restore only creates a new one", directory))
	}
	if err := durable.MkdirAll(filepath.Dir(directory), config.DirectoryMode); err != nil {
		return err
	}
	err := os.Mkdir(directory+workSuffix, config.DirectoryMode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%q belongs to a restore that is running or was killed; if none is running, delete it", directory+workSuffix)
	}
	return err
}

type restoration struct {
	RestoreOptions
	backup *source
	// cluster is the new directory before its rename.
	cluster provision.Layout
}

// checkFork fails if another checkpoint of the same size as a future one may have been released.
func (r *restoration) checkFork() error {
	const advice = "the new cluster could sign checkpoints that conflict with released ones; --allow-fork accepts that"
	if !r.backup.manifest.IsAttached {
		return fmt.Errorf("backup %q was not attached to its cluster, so %s", r.Store, advice)
	}
	err := checkNotRestored(r.Store)
	if errors.Is(err, ErrRestored) {
		return fmt.Errorf("%w, so %s", err, advice)
	}
	return err
}

// checkCanFence finds, before the long work, the reasons for which fenceOldCluster would fail after it.
func (r *restoration) checkCanFence() error {
	if err := r.checkFork(); err != nil {
		return err
	}
	if err := r.Store.WriteFile(probePath, nil); err != nil {
		return fmt.Errorf("a restore needs write access, to mark the backup as restored: %w", err)
	}
	return r.Store.RemoveAll(probePath)
}

func (r *restoration) checkUnchanged() error {
	current, err := openSource(r.VerifyOptions, "")
	if err == nil && (current.report.Status != r.backup.report.Status || current.checkpoint.Timestamp != r.backup.checkpoint.Timestamp) {
		return errStillWritten
	}
	return err
}

func (r *restoration) buildCluster(ctx context.Context) (err error) {
	if err := r.backup.downloadExport(ctx); err != nil {
		return err
	}
	staged, err := openStaging(filepath.Join(r.backup.workDirectory, "rows"), r.MemoryBytes, r.Fail)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.closeEngine()) }()
	// The replay does not wait for the verifier, whose error is the more precise of the two.
	var replayErr error
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.backup.verifyExport(groupCtx, nil) })
	group.Go(func() error {
		if replayErr = r.backup.replayLog(groupCtx, staged, cmp.Or(r.Topology.EvidenceTailCount, 1)); replayErr == nil {
			replayErr = r.backup.visitRequests(groupCtx, staged.applyBatch)
		}
		return nil
	})
	if err := cmp.Or(group.Wait(), replayErr); err != nil {
		return err
	}
	timestamp, err := r.getLastTimestamp()
	if err != nil {
		return err
	}
	if err := staged.finishWrites(timestamp); err != nil {
		return err
	}
	return r.writeCluster(ctx, staged)
}

// getLastTimestamp returns the timestamp above which the new oracle starts.
func (r *restoration) getLastTimestamp() (uint64, error) {
	// The checkpoint of a log that was never sealed has timestamp 0, which is not a valid bound.
	timestamp := max(r.backup.checkpoint.Timestamp, 1)
	if r.ReleasedCheckpoint == nil {
		return timestamp, nil
	}
	released, err := evidence.OpenCheckpoint(r.ReleasedCheckpoint, r.RootKey)
	return max(timestamp, released.Timestamp), err
}

func (r *restoration) writeCluster(ctx context.Context, staged *staging) error {
	var storeCount atomic.Int64
	reportProgress := func(doneCount int64) {
		r.ReportProgress("writing data directories", doneCount, int64(len(r.Topology.Nodes)))
	}
	reportProgress(0)
	return r.cluster.CreateWithContent(r.Topology, provision.Content{
		RootKey:   r.RootPrivateKey,
		SplitKeys: staged.listSplitKeys(cmp.Or(r.RangeBytes, defaultRangeBytes)),
		WriteStore: func(dataDirectory string, manifest multiraft.Manifest) error {
			defer func() { reportProgress(storeCount.Add(1)) }()
			return multiraft.WritePrefilledStore(ctx, vfs.Default, dataDirectory, manifest, staged.readRange)
		},
	})
}

// publishCluster renames the new cluster to directory.
func (r *restoration) publishCluster(directory string) error {
	err := syncDirectoryTree(string(r.cluster))
	if err == nil && !r.AllowsFork {
		err = r.fenceOldCluster(directory)
	}
	if err != nil {
		return err
	}
	return durable.Rename(string(r.cluster), directory)
}

// fenceOldCluster ensures that the old cluster releases no checkpoint after the restored one.
// Writer.RunRound has the other half of the protocol.
func (r *restoration) fenceOldCluster(directory string) error {
	if err := cmp.Or(r.checkFork(), r.checkUnchanged()); err != nil {
		return err
	}
	marker := fmt.Sprintf("restored to %s at %s", directory, time.Now().UTC().Format(time.RFC3339))
	if err := r.Store.WriteFile(restoredMarkerPath, []byte(marker)); err != nil {
		return fmt.Errorf("mark the backup as restored: %w", err)
	}
	if err := r.checkUnchanged(); err != nil {
		return fmt.Errorf("%w (no cluster was created; before the next attempt, delete file %s of the backup)", err, restoredMarkerPath)
	}
	return nil
}

func syncDirectoryTree(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return durable.SyncDirectory(path)
	})
}
