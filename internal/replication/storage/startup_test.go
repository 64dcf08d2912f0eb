package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (f damageFixture) openWithInjector(t *testing.T, inject errorfs.InjectorFunc) {
	engine, err := Open(Options{FS: errorfs.Wrap(f.files, inject), Directory: "/rows", IsDeterministic: true})
	require.NoError(t, err)
	require.NoError(t, engine.Close())
}

func TestNewMarkerIsDurableBeforeTheOldOneIsRemoved(t *testing.T) {
	isSynced := true
	var wasSynced []bool
	newDamageFixture(t).openWithInjector(t, func(operation errorfs.Op) error {
		switch isMarker := strings.Contains(operation.Path, "marker."); {
		case operation.Kind == errorfs.OpCreate && isMarker:
			isSynced = false
		case operation.Kind == errorfs.OpFileSync && operation.Path == "/rows":
			isSynced = true
		case operation.Kind == errorfs.OpRemove && isMarker:
			wasSynced = append(wasSynced, isSynced)
		}
		return nil
	})
	require.Equal(t, []bool{true}, wasSynced)
}

func TestDiskThatStagedFilesHaveFilledOpens(t *testing.T) {
	const stagedPath = "/rows/" + stagingDirectoryName + "/large.sst"
	f := newDamageFixture(t)
	f.writeFile(t, stagedPath, []byte{1})
	f.openWithInjector(t, func(operation errorfs.Op) error {
		if _, err := f.files.Stat(stagedPath); err == nil && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
}
