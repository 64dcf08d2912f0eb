package backuptest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

// AddDistantRoots adds count state roots, each three days and a few outcomes after the previous one. It returns the last cutoff.
func (c *Cluster) AddDistantRoots(count int) (cutoffTimestamp uint64) {
	for range count {
		c.Timestamp += uint64(72 * time.Hour)
		c.AddTransfers(10)
		c.AddCancellation(fmt.Sprint("cancelled-", len(c.Leaves)))
		cutoffTimestamp = c.AddStateRoot()
	}
	return cutoffTimestamp
}

// CheckSnapshotFailures stops a writer at each of its writes and removals, while it adds one snapshot and removes another.
// The backup must then verify with the old or the new snapshot, and the next writer must complete the work.
func CheckSnapshotFailures(t *testing.T, openNewStore func() objectstore.Store) {
	for successCount, isComplete := int64(0), false; !isComplete; successCount++ {
		cluster, store := NewCluster(10), openNewStore()
		runWriter := func(written objectstore.Store) error {
			_, err := cluster.NewWriter(written).RunOnce(t.Context(), time.Millisecond)
			return err
		}
		verifySnapshots := func() uint64 {
			report, err := restore.Verify(t.Context(), cluster.NewVerifyOptions(store), t.TempDir())
			require.NoError(t, err, "successCount=%d", successCount)
			return report.SnapshotTimestamp
		}
		oldCutoff := cluster.AddDistantRoots(3)
		require.NoError(t, runWriter(store))
		newCutoff := cluster.AddDistantRoots(1)
		err := runWriter(NewFailingStore(store, successCount))
		if isComplete = err == nil; !isComplete {
			require.ErrorIs(t, err, ErrInjected)
		}
		require.Contains(t, []uint64{oldCutoff, newCutoff}, verifySnapshots())
		require.NoError(t, runWriter(store))
		require.Equal(t, newCutoff, verifySnapshots())
	}
}
