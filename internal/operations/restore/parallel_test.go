package restore_test

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/replication/storage"
)

// readRows returns the rows of all nodes, and requires three equal replicas of each. The journal's head lacks its version.
func readRows(t *testing.T, options backuptest.RestoreOptions) map[string]string {
	rows, replicaCounts := map[string]string{}, map[string]int{}
	for _, node := range options.Topology.Nodes {
		directory := filepath.Join(options.Layout.GetNodeDirectory(node.Name), "data", "store", "rows")
		engine, err := storage.Open(storage.Options{FS: vfs.Default, Directory: directory, CacheBytes: 1 << 20})
		require.NoError(t, err)
		for table := keyspace.TableAccount; table <= keyspace.TableJournal; table++ {
			for _, column := range []storage.Column{storage.ColumnData, storage.ColumnOdd, storage.ColumnRetained} {
				engine.OpenRange(table.GetStartKey(), table.GetEndKey()).Scan(column, nil, nil, func(key, row []byte) bool {
					name, value := fmt.Sprintf("%d %x", column, key), hex.EncodeToString(row)
					if string(key) == string(sealer.GetJournalKey()) {
						head, _, err := mvcc.DecodeJournalHead(row)
						require.NoError(t, err)
						value = fmt.Sprint(head.ItemCount, string(head.Value))
					}
					if replicaCounts[name]++; replicaCounts[name] > 1 {
						require.Equal(t, rows[name], value, name)
					}
					rows[name] = value
					return true
				})
			}
		}
		require.NoError(t, engine.Close())
	}
	for name, count := range replicaCounts {
		require.Equal(t, 3, count, name)
	}
	return rows
}

func TestParallelRestoreLeavesNoFirstStoreToTheOperator(t *testing.T) {
	old := backuptest.NewCluster(3)
	options := old.NewRestoreOptions(t, old.WriteBackup(t))
	require.NoError(t, planRestore(t, options))
	for pattern, expectedCount := range map[string]int{"cluster/nodes/*/data/*": 0, "nodes/*/data/*": len(options.Topology.Nodes)} {
		paths, err := filepath.Glob(filepath.Join(string(options.Layout)+".restoring", pattern))
		require.NoError(t, err)
		require.Len(t, paths, expectedCount, pattern)
	}
}
