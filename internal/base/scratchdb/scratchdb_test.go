package scratchdb

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskEndsTheProcess(t *testing.T) {
	const directoryVariable = "KALDEN_TEST_SCRATCH_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		database, err := Open(directory, &pebble.Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))})
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command, directory := exec.CommandContext(ctx, os.Args[0], "-test.run="+t.Name()), t.TempDir()
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), syscall.ENOSPC.Error())
	require.NoDirExists(t, directory)
}
