package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// BenchmarkPeriod writes a period of a hot range in 12 flushes, and scans it as an archive pass does.
func BenchmarkPeriod(b *testing.B) {
	const flushCount, rowsPerFlush = 12, 200_000
	accountKeys := listAccountKeys(70_000)
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
		b.Run(table.String(), func(b *testing.B) {
			engine, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 64 << 20})
			require.NoError(b, err)
			rows, random := openTable(engine, table), rand.New(rand.NewPCG(1, 2))
			key, value, timestamp := []byte(nil), make([]byte, 32), uint64(1<<60)
			setRow := func() {
				timestamp += random.Uint64N(1e4)
				binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value[:0], timestamp), random.Uint64())
				if table == keyspace.TableAccount {
					key = keyspace.AppendDescending(append(key[:0], accountKeys[random.IntN(len(accountKeys))]...), timestamp)
				} else {
					key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key[:0], byte(table)), random.Uint64()), random.Uint64())
				}
				rows.Set(ColumnData, key, value)
			}
			durations := map[string]time.Duration{}
			measureStep := func(name string, step func()) {
				startTime := time.Now()
				step()
				durations[name] += time.Since(startTime)
			}
			for b.Loop() {
				for range flushCount {
					measureStep("set", func() {
						for range rowsPerFlush {
							setRow()
						}
					})
					measureStep("flush", func() { flushRanges(b, engine, nil, rows) })
				}
				engine.updateResidentTables()
				rowCount := 0
				measureStep("scan", func() { rows.Scan(ColumnData, nil, nil, func(_, _ []byte) bool { rowCount++; return true }) })
				require.Equal(b, flushCount*rowsPerFlush, rowCount)
				rows.ClearColumn(ColumnData)
			}
			for name, duration := range durations {
				b.ReportMetric(float64(duration)/float64(b.N*flushCount*rowsPerFlush), name+"-ns/row")
			}
			require.NoError(b, engine.Close())
		})
	}
}
