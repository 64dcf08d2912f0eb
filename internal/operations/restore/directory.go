package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	// workSuffix names the sibling of the new directory in which a restore works.
	workSuffix = ".restoring"
	// clusterName is the new directory within the work directory, before its rename.
	clusterName = "cluster"
	// restoreIDName holds Target.RestoreID in the new directory. The rename takes it along, so an ID that is
	// still in the work directory has published no cluster, and a retry may use it.
	restoreIDName = "restore-id"
)

// CreateDirectory is CreateCluster with the directory of a new cluster as its target. The directory must not
// exist. It appears in one rename, complete, or not at all.
func CreateDirectory(ctx context.Context, options Options, layout provision.Layout, topology provision.Topology) (_ *Report, err error) {
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(string(layout))
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("directory=%q exists; a restore only creates a new one", directory))
	}
	if !options.AllowsFork {
		if err := waitForIdleWriter(ctx, options.Store, options.GetWallTime()); err != nil {
			return nil, err
		}
	}
	workDirectory := directory + workSuffix
	lock, err := lockWorkDirectory(workDirectory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	cluster := filepath.Join(workDirectory, clusterName)
	restoreID, isRetry, err := loadRestoreID(cluster, directory)
	if err == nil && options.IsParallel {
		return coordinateRestore(ctx, options, topology, restoreID, workDirectory, directory)
	}
	if err = cmp.Or(err, clearWorkDirectory(workDirectory)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && (isRetry || mayHaveMarker(options.Store, restoreID)) {
			err = errors.Join(err, clearWorkDirectory(workDirectory))
		} else {
			err = errors.Join(err, os.RemoveAll(workDirectory))
		}
	}()
	return CreateCluster(ctx, options, Target{
		RestoreID: restoreID, WorkDirectory: workDirectory, RowsFS: vfs.Default, TailCount: topology.EvidenceTailCount,
		Placement: topology.Settings.Placement.GetSettings(),
		WriteCluster: func(content Content) error {
			return writeCluster(options, provision.Layout(cluster), topology, content)
		},
		PublishCluster: func() error { return durable.Rename(cluster, directory) },
	})
}

// lockWorkDirectory creates the directory if needed. The lock ends with the process.
func lockWorkDirectory(path string) (*tiles.Lock, error) {
	if err := durable.MkdirAll(path, config.DirectoryMode); err != nil {
		return nil, err
	}
	lock, err := tiles.Directory(path).AcquireLock()
	if err != nil {
		return nil, fmt.Errorf("another restore is running in %q: %w", path, err)
	}
	// The previous holder removes the directory before it releases the lock.
	locked, lockedErr := lock.Stat()
	if current, err := os.Stat(path); cmp.Or(lockedErr, err) != nil || !os.SameFile(locked, current) {
		return nil, errors.Join(fmt.Errorf("another restore has just removed %q", path), lock.Close())
	}
	return lock, nil
}

func loadRestoreID(cluster, directory string) (restoreID string, isRetry bool, err error) {
	path := filepath.Join(cluster, restoreIDName)
	if stored, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		return string(stored), true, err
	}
	if err := durable.MkdirAll(cluster, config.DirectoryMode); err != nil {
		return "", false, err
	}
	restoreID = fmt.Sprintf("restore %s to %s at %s", rand.Text(), directory, time.Now().UTC().Format(time.RFC3339))
	return restoreID, false, durable.WriteFile(path, []byte(restoreID), config.PublicMode)
}

// clearWorkDirectory removes everything but the restore's ID.
func clearWorkDirectory(workDirectory string) error {
	if err := checkNoNodeStore(workDirectory); err != nil {
		return err
	}
	return errors.Join(removeOtherEntries(workDirectory, clusterName), removeOtherEntries(filepath.Join(workDirectory, clusterName), restoreIDName))
}

func removeOtherEntries(directory, keptName string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != keptName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func mayHaveMarker(store objectstore.Store, restoreID string) bool {
	isOwn, err := backupformat.CheckRestoredMarker(store, restoreID)
	return isOwn || err != nil && !errors.Is(err, backupformat.ErrRestored)
}

func writeCluster(options Options, layout provision.Layout, topology provision.Topology, content Content) error {
	var storeCount atomic.Int64
	reportProgress := func(doneCount int64) {
		options.ReportProgress("writing data directories", doneCount, int64(len(topology.Nodes)))
	}
	reportProgress(0)
	err := layout.CreateWithContent(topology, provision.Content{
		RootKey:    options.RootPrivateKey,
		SplitKeys:  content.SplitKeys,
		Identities: content.Identities,
		Callers:    content.Callers,
		HistoryKey: content.HistoryKey,
		WriteStore: func(dataDirectory string, manifest multiraft.Manifest) error {
			defer func() { reportProgress(storeCount.Add(1)) }()
			return content.WriteStore(vfs.Default, dataDirectory, manifest)
		},
	})
	if err != nil {
		return err
	}
	return syncDirectories(string(layout))
}

func syncDirectories(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return durable.SyncDirectory(path)
	})
}
