package raftlog

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkAppend includes the time of Prepare.
func BenchmarkAppend(b *testing.B) {
	for _, batchBytes := range []int{1000, 30_000, 250_000} {
		b.Run(fmt.Sprintf("bytes=%d", batchBytes), func(b *testing.B) {
			log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), SegmentBytes: 4 << 20}, nil)
			require.NoError(b, err)
			manifest, body := [][]byte{make([]byte, 200)}, [][]byte{make([]byte, batchBytes-200)}
			appendBatch := func() {
				require.NoError(b, log.Append(manifest, body))
				if log.Truncate(log.GetSegment()); log.NeedsPrepare() {
					require.NoError(b, log.Prepare())
				}
			}
			for log.GetSegment() < 2 {
				appendBatch()
			}
			b.SetBytes(int64(batchBytes))
			startCPU := getCPUNanoseconds(b)
			for b.Loop() {
				appendBatch()
			}
			b.ReportMetric(float64(getCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
			require.NoError(b, log.Close())
		})
	}
}
