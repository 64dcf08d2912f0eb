package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestChangeOfAddressEndsAfterAPowerLossAtAnyWrite(t *testing.T) {
	var seed uint64
	startNode := func(files vfs.FS, address string) protocol.StoreID {
		seed++
		process := simworld.New(seed).NewProcess(address)
		options := Options{
			Loop: process, Network: process, Logger: slog.New(slog.DiscardHandler), Fail: process.Fail, IsDeterministic: true,
			Address: address, FS: files, DataDirectory: "/data", MemoryBytes: 16 << 20, Provenance: provenancetest.NewOptions(address, vfs.NewMem()),
		}
		if provenance.FindPreviousAddress(files, "/data", options.Provenance.Owner) != "" {
			require.NoError(t, reassignDirectory(files, "/data", options.Provenance.Owner, errors.New("new address")))
		}
		opened, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		return opened.Store.GetID()
	}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	previousID := startNode(disk, "previous")
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	startNode(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50, 100} {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})), "new")
	require.NotEmpty(t, crashedDisks)

	for index, crashed := range crashedDisks {
		require.NotEqual(t, previousID, startNode(crashed, "new"), "index=%d", index)
		names, err := crashed.List("/data")
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "retired-") }), "index=%d names=%v", index, names)
	}
}
