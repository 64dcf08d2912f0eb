//go:build long

package simulation

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// All nodes lose power at random times until the rows of storage format 1 are in the archive.
func TestStorageFormat1MovesToArchiveAcrossPowerLosses(t *testing.T) {
	const directory = "testdata/format-1"
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newFixtureRun(t, seed)
			r.options.Archive = immediateArchiving
			loadFixtureStores(t, r, filepath.Join(directory, fixtureStoresFile))
			lossCount := 0
			for ; !r.isFirstPeriodPurged(); lossCount++ {
				rowCount := r.random.Uint64N(80)
				require.True(t, r.World.RunUntil(stageTimeout, func() bool { return r.countCopiedRows() > rowCount || r.isFirstPeriodPurged() }))
				r.World.RunFor(r.World.DrawDuration(0, 5*time.Millisecond))
				if r.isFirstPeriodPurged() {
					break
				}
				for _, n := range r.Nodes {
					require.NoError(t, n.killProcess(false))
					n.disk.files = n.disk.files.CrashClone(vfs.CrashCloneCfg{})
					r.startNode(n)
				}
			}
			require.Greater(t, lossCount, 2)
			checkFixtureCluster(t, r, directory)
		})
	}
}
