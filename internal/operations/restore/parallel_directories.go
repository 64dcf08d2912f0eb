package restore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

// checkNoNodeStore fails if a node has written its store within the coordinator's workDirectory, as through a bind mount.
func checkNoNodeStore(workDirectory string) error {
	paths, err := fs.Glob(os.DirFS(workDirectory), nodesName+"/*/"+configName)
	if len(paths) > 0 {
		return fmt.Errorf("directory=%q has the data of a node; move it out of %q", filepath.Join(workDirectory, filepath.Dir(paths[0])), workDirectory)
	}
	return err
}

// checkOutsideWorkDirectory fails if directory is within the work directory of a coordinator, which is temporary.
func checkOutsideWorkDirectory(directory string) error {
	ancestor, err := filepath.Abs(directory)
	if err == nil {
		ancestor, err = filepath.EvalSymlinks(ancestor)
	}
	for ; err == nil && ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		if _, err := os.Stat(filepath.Join(ancestor, clusterName, restoreIDName)); err == nil && strings.HasSuffix(ancestor, workSuffix) {
			return fmt.Errorf("node-directory=%q is within %q, which `kalden restore` deletes; copy it to the path at which the node will run", directory, ancestor)
		}
	}
	return err
}

// checkDirectory refuses a directory whose files the restore would destroy, or in which its store would not survive.
func (w *nodeWorker) checkDirectory() error {
	if err := checkOutsideWorkDirectory(w.Directory); err != nil {
		return err
	}
	pending, err := os.ReadFile(filepath.Join(w.Directory, pendingConfigName))
	if errors.Is(err, fs.ErrNotExist) {
		return w.checkStore()
	} else if err != nil {
		return err
	}
	if existing, readErr := os.ReadFile(filepath.Join(w.Directory, configName)); readErr == nil && !bytes.Equal(existing, pending) {
		err = fmt.Errorf("it has the %s of another node", configName)
	} else {
		err = multiraft.CheckUnusedDirectory(vfs.Default, w.settings.DataDirectory)
	}
	if err != nil {
		return fmt.Errorf("node-directory=%q: %w; copy the new directory to a path that does not exist", w.Directory, err)
	}
	// The directory may have been copied again over a completed task.
	return os.RemoveAll(filepath.Join(w.outputs.directory, task{stageStore, w.nodeIndex}.String()))
}

// checkStore fails if the node has lost the result of stageStore.
func (w *nodeWorker) checkStore() error {
	_, err := os.Stat(filepath.Join(w.Directory, configName))
	if err == nil {
		err = multiraft.CheckPrefilledStore(vfs.Default, w.settings.DataDirectory)
	}
	if err != nil {
		return fmt.Errorf("node=%s has lost its store; copy its directory again, and repeat its restore-node: %w", w.settings.Name, err)
	}
	return nil
}
