package storage

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// crashableFS is a MemFS that can be cloned while an engine ingests in the background. MemFS.Link read-locks the
// RWMutex of CrashClone twice, so a clone that begins between the two calls of RLock deadlocks with it.
type crashableFS struct {
	*vfs.MemFS
	linkMutex sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

func (f *crashableFS) Link(oldPath, newPath string) error {
	f.linkMutex.Lock()
	defer f.linkMutex.Unlock()
	return f.MemFS.Link(oldPath, newPath)
}

func (f *crashableFS) CrashClone(options vfs.CrashCloneCfg) *vfs.MemFS {
	f.linkMutex.Lock()
	defer f.linkMutex.Unlock()
	return f.MemFS.CrashClone(options)
}

func TestCrashCloneDoesNotDeadlockWithLink(t *testing.T) {
	const iterationCount = 10_000
	files := newCrashableFS()
	file, err := files.Create("source", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	var cloner sync.WaitGroup
	defer cloner.Wait()
	cloner.Go(func() {
		for range iterationCount {
			files.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range iterationCount {
		require.NoError(t, files.Link("source", "link"))
		require.NoError(t, files.Remove("link"))
	}
}
