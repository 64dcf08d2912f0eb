package node

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestUnreadableStoreIsRetiredOnlyIfItsRangesCanDoWithoutIt(t *testing.T) {
	for _, isRedundant := range []bool{false, true} {
		isUnreadable, process := false, simworld.New(1).NewProcess("node")
		options := Options{
			Loop: process, Network: process, Logger: slog.New(slog.DiscardHandler), Fail: process.Fail, IsDeterministic: true,
			Address: "node", DataDirectory: "/data", MemoryBytes: 16 << 20, Timing: protocol.Timing{Scale: 0.001}, Provenance: provenancetest.NewOptions("node", vfs.NewMem()),
			FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isUnreadable && operation.Kind == errorfs.OpFileReadAt {
					return syscall.EIO
				}
				return nil
			})),
		}
		first, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, first.Store.Close())

		isUnreadable = true
		second, err := openOrRetire(t.Context(), options, func() error {
			if isUnreadable = false; isRedundant {
				return nil
			}
			return errors.New("a range needs the store")
		})
		require.NoError(t, err)
		require.Equal(t, isRedundant, second.Store.GetID() != first.Store.GetID())
		require.NoError(t, second.Store.Close())
	}
}

func TestCopiedConfigurationSurvivesPowerLoss(t *testing.T) {
	files, paths := vfs.NewCrashableMem(), []string{"/srv/node/config.json", "/etc/tls/node.key"}
	for _, path := range paths {
		require.NoError(t, files.MkdirAll(files.PathDir(path), 0o700))
		file, err := files.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, 10))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.NoError(t, syncConfiguration(files, &config.Node{Process: config.Process{StateFile: "/srv/node/state.json", ClusterTLS: config.TLSFiles{KeyFile: paths[1]}}}))
	for _, path := range paths {
		info, err := files.CrashClone(vfs.CrashCloneCfg{}).Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 10, info.Size())
	}
}
