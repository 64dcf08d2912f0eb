package multiraft

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A background job panics if Fail returns, so the failure needs a process of its own.
func TestPrefillReportsAFailedCompaction(t *testing.T) {
	const childVariable = "KALDEN_TEST_PREFILL_CHILD"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
		command.Env = append(os.Environ(), childVariable+"=1")
		output, err := command.CombinedOutput()
		require.EqualError(t, err, "exit status 7", "%s", output)
		return
	}
	source, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "source", CacheBytes: 1 << 20})
	require.NoError(t, err)
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "data/store/rows/0") && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.NoError(t, PrefillStore(files, "data", Manifest{Store: 1}, func(error) { os.Exit(7) }, func(writeReplica WriteReplica) (err error) {
		descriptor := &protocol.Descriptor{ID: 1, StartKey: []byte{4}, EndKey: []byte{5}}
		for count := 0; err == nil && count < 10_000; count++ {
			err = writeReplica(descriptor, nil, func(addChunk func([]byte) error) error {
				return VisitChunks(source.OpenRange(descriptor.StartKey, descriptor.EndKey).NewSnapshot(), addChunk)
			})
		}
		return err
	}))
}
