package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// BenchmarkAccountMiss reads what a miss of the account cache reads, from the page cache: 3 million accounts
// in 15 runs, of which a fifth have an entry in one of 15 more.
func BenchmarkAccountMiss(b *testing.B) {
	const runCount, accountCount = mergeFanIn - 1, 3_000_000
	engine, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 16 << 20})
	require.NoError(b, err)
	rows, random := openTable(engine, keyspace.TableAccount), rand.NewChaCha8([32]byte{})
	getKey := func(index int) []byte {
		return keyspace.AppendAccountKey(make([]byte, 0, 64), fmt.Sprint("account-", index))
	}
	value := make([]byte, 32)
	for index := range accountCount {
		_, _ = random.Read(value[:20])
		if rows.Set(ColumnRetained, getKey(index), value); index%5 == 0 {
			rows.Set(ColumnOdd, keyspace.AppendDescending(getKey(index), 1), value)
		}
		if (index+1)%(accountCount/runCount) == 0 {
			flushRanges(b, engine, nil, rows)
		}
	}
	for _, isResident := range []bool{false, true} {
		b.Run(fmt.Sprintf("resident_filters=%t", isResident), func(b *testing.B) {
			if engine.LimitRunFilters(0); isResident {
				engine.LimitRunFilters(engine.options.CacheBytes)
			}
			engine.updateResidentTables()
			b.ReportAllocs()
			for b.Loop() {
				key, isFound := getKey(int(random.Uint64()%accountCount)), false
				rows.ScanPrepended(ColumnOdd, keyspace.AppendDescending(key[:len(key):len(key)], 2), keyspace.AppendDescending(key, 0), func(_, _ []byte) bool {
					isFound = true
					return false
				})
				if !isFound {
					_, isFound = rows.Get(ColumnRetained, key)
				}
				if !isFound {
					b.Fatalf("key=%x was not found", key)
				}
			}
		})
	}
	require.NoError(b, engine.Close())
}
