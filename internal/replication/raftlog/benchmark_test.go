package raftlog

import (
	"crypto/rand"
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

// countingFS counts the writes and syncs of segment files.
type countingFS struct {
	vfs.FS
	writtenBytes, syncCount int
}

type countingFile struct {
	vfs.File
	counts *countingFS
}

func (c *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return countingFile{file, c}, err
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.counts.writtenBytes += len(data)
	return f.File.WriteAt(data, offset)
}

func (f countingFile) SyncData() error {
	f.counts.syncCount++
	return f.File.SyncData()
}

// BenchmarkAppend includes the cost of Prepare, which writes filler unless it recycles a file.
func BenchmarkAppend(b *testing.B) {
	for _, isRecycled := range []bool{true, false} {
		for _, batchBytes := range []int{1000, 30_000, 250_000} {
			b.Run(fmt.Sprintf("recycled=%t/bytes=%d", isRecycled, batchBytes), func(b *testing.B) { measureAppend(b, isRecycled, batchBytes) })
		}
	}
}

func measureAppend(b *testing.B, isRecycled bool, batchBytes int) {
	counts := &countingFS{FS: vfs.Default}
	log, err := Open(Options{FS: counts, Directory: b.TempDir(), SegmentBytes: 4 << 20}, nil)
	require.NoError(b, err)
	manifest, body := [][]byte{make([]byte, 200)}, [][]byte{make([]byte, batchBytes-200)}
	_, _ = rand.Read(body[0]) // A virtual disk can skip pages of zeros.
	appendAndPrepare := func() {
		require.NoError(b, log.Append(manifest, body))
		if isRecycled {
			log.Truncate(log.GetSegment())
		}
		if log.NeedsPrepare() {
			require.NoError(b, log.Prepare())
		}
	}
	for log.GetSegment() < 2 {
		appendAndPrepare()
	}
	counts.writtenBytes, counts.syncCount = 0, 0
	startCPU := getCPUNanoseconds(b)
	for b.Loop() {
		appendAndPrepare()
	}
	b.ReportMetric(float64(getCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(counts.writtenBytes)/float64(b.N), "written-B/op")
	b.ReportMetric(float64(counts.syncCount)/float64(b.N), "syncs/op")
	require.NoError(b, log.Close())
}
