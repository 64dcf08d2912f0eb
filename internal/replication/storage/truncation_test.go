package storage

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// A failure of the engine panics, because Options.Fail is nil.
func TestTableThatShrinksWhileOpenIsDamaged(t *testing.T) {
	for name, readTable := range map[string]func(t *testing.T, engine *Engine, rows *Range){
		"Scan": func(t *testing.T, _ *Engine, rows *Range) {
			require.ErrorIs(t, CatchCorruption(func() { rows.Scan(ColumnData, nil, nil, func(_, _ []byte) bool { return true }) }), ErrCorrupt)
		},
		"Merge": func(t *testing.T, engine *Engine, rows *Range) {
			for index := range byte(deterministicMergeFanIn - 1) {
				rows.Set(ColumnData, []byte{byte(keyspace.TableRequest), index}, []byte("value"))
				flushRanges(t, engine, nil, rows)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			engine, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), CacheBytes: 1 << 20, IsDeterministic: true})
			require.NoError(t, err)
			rows := openTable(engine, keyspace.TableRequest)
			setRandomRows(rows, rowModel{}, rand.NewChaCha8([32]byte{}), 50_000)
			flushRanges(t, engine, nil, rows)
			// A reverse scan opens the file in Pebble too.
			rows.ScanReverse(ColumnData, nil, nil, func(_, _ []byte) bool { return false })
			table := slices.MaxFunc(engine.ListTables(), func(a, b Table) int { return int(a.SizeBytes) - int(b.SizeBytes) })
			require.NoError(t, os.Truncate(table.path, int64(table.SizeBytes/2)))

			readTable(t, engine, rows)
			damage, err := engine.LocateDamage()
			require.NoError(t, err)
			require.True(t, damage.Overlaps(keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()))
			require.NoError(t, engine.Close())
		})
	}
}
