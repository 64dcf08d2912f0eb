package backup_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

// BenchmarkSnapshot times the snapshot of 100,000 accounts after 100,000 new transfers. Run it with -benchtime 1x -count 3.
func BenchmarkSnapshot(b *testing.B) {
	const accountCount, transferCount = 100_000, 100_000
	cluster := backuptest.NewCluster(accountCount)
	writer := cluster.NewWriter(backuptest.NewStore(b))
	addRoot := func(transferCount int) error {
		cluster.AddTransfers(transferCount)
		cluster.AddStateRoot()
		_, err := writer.RunRound(b.Context(), backup.RoundOptions{})
		return err
	}
	for _, recordCount := range []int{300_000, 3_000_000} {
		require.NoError(b, cmp.Or(addRoot(recordCount-len(cluster.Leaves)), writer.WriteSnapshots(b.Context())))
		b.Run(fmt.Sprint("history=", recordCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				require.NoError(b, addRoot(transferCount))
				b.StartTimer()
				require.NoError(b, writer.WriteSnapshots(b.Context()))
			}
		})
	}
}
