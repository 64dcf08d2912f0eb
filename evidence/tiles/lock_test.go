package tiles_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/tiles"
)

func TestLockIsReleasedWhileAnotherDescriptorSharesIt(t *testing.T) {
	directory := tiles.Directory(t.TempDir())
	for range 2 {
		lock, err := directory.AcquireLock()
		require.NoError(t, err)
		descriptor, err := syscall.Dup(int(lock.Fd()))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, syscall.Close(descriptor)) })
		require.NoError(t, lock.Close())
	}
}
