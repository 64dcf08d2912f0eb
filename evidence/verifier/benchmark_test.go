package verifier

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

var (
	benchmarkRecordCount = flag.Uint64("records", 100_000, "tree size of BenchmarkVerifyExport")
	benchmarkBatchSize   = flag.Int("batch-size", 16, "records under one signature in BenchmarkVerifyExport")
)

// generateBundle returns the leaves of a log in which a tenth of the records open accounts, and the
// rest are transfers between them.
func generateBundle(bundle tiles.Tile, template testlog.Log, accountCount uint64) [][]byte {
	getAccountID := func(index uint64) string { return fmt.Sprintf("account-%d", 1+index%accountCount) }
	log := template
	log.Leaves, log.Timestamp = nil, log.Timestamp+2000*bundle.Index*evidence.BundleSize
	var records [][]byte
	for offset := range uint64(bundle.Width) {
		switch index := bundle.Index*evidence.BundleSize + offset; {
		case index == 0:
			log.AddKeyChange(log.RecordSigner.GetCertificate())
		case index <= accountCount:
			records = append(records, log.EncodeOpening(evidence.Opening{AccountID: getAccountID(index), Currency: "EUR", AllowNegative: true}))
		default:
			records = append(records, log.EncodeTransfer(strconv.FormatUint(index, 10), testlog.NewTransfer(getAccountID(index*7919), getAccountID(index*104729+1), 1250)))
		}
	}
	for _, stored := range log.RecordSigner.SignBatches(records, *benchmarkBatchSize) {
		log.AddStored(stored)
	}
	return log.Leaves
}

// writeLargeExport writes an export without holding its leaves in memory or syncing its files.
func writeLargeExport(b *testing.B, log *testlog.Log, treeSize uint64) string {
	directory := b.TempDir()
	writeFile := func(path string, content []byte) error {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o750); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, path), content, 0o600)
	}
	builder := tiles.Builder{Emit: func(tile tiles.Tile, hashes []tlog.Hash) error {
		return writeFile(tile.GetPath(), tiles.EncodeHashes(hashes))
	}}
	var partialHashes []tlog.Hash
	require.NoError(b, tiles.RunPipeline(b.Context(), 0, tiles.CountBundles(treeSize), runtime.GOMAXPROCS(0),
		func(bundleIndex uint64) func() ([]tlog.Hash, error) {
			return func() ([]tlog.Hash, error) {
				bundle := tiles.GetBundle(bundleIndex, treeSize)
				leaves := generateBundle(bundle, *log, treeSize/10)
				hashes := evidence.HashLeaves(leaves)
				return hashes, errors.Join(writeFile(bundle.GetPath(), tiles.EncodeBundle(leaves)), builder.Emit(bundle.GetLeafTile(), hashes))
			}
		},
		func(hashes []tlog.Hash) error {
			if len(hashes) < evidence.BundleSize {
				partialHashes = hashes
				return nil
			}
			return builder.AppendBundle(evidence.ComputeRoot(hashes))
		}))
	require.NoError(b, builder.EmitPartialTiles())
	require.NoError(b, writeFile(tiles.CheckpointPath, log.CheckpointSigner.SignCheckpoint(treeSize, builder.Tree.ComputeRoot(partialHashes), 1<<63)))
	return directory
}

// measureWork returns the elapsed and CPU seconds of work, and the process's peak resident KiB on Linux.
func measureWork(b *testing.B, work func()) (elapsedSeconds, cpuSeconds, peakKiB float64) {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	startTime := time.Now()
	work()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	return time.Since(startTime).Seconds(), cpuTime.Seconds(), float64(after.Maxrss)
}

// BenchmarkVerifyExport compares verification with its signature checks alone, on all cores.
func BenchmarkVerifyExport(b *testing.B) {
	const sampleBundleCount = 8
	sampleRunCount := uint64(128 * *benchmarkBatchSize)
	log, treeSize := testlog.New(), *benchmarkRecordCount
	directory := writeLargeExport(b, log, treeSize)
	var sample []evidence.Leaf
	for bundleIndex := range uint64(sampleBundleCount) {
		for _, data := range generateBundle(tiles.GetBundle(1+bundleIndex, 1<<20), *log, 10) {
			leaf, err := evidence.ParseLeaf(data)
			require.NoError(b, err)
			sample = append(sample, leaf)
		}
	}
	checkSignatures := func() (int, error) {
		// An empty cache makes each batch cost one Ed25519 check, and each record its batch proof.
		var cache evidence.SignatureCache
		for index := range sample {
			if err := sample[index].CheckSignature(log.RecordSigner.GetCertificate(), &cache); err != nil {
				return 0, err
			}
		}
		return len(sample), nil
	}
	for b.Loop() {
		sampleElapsed, sampleCPU, _ := measureWork(b, func() {
			require.NoError(b, tiles.RunPipeline(b.Context(), 0, sampleRunCount, runtime.GOMAXPROCS(0),
				func(uint64) func() (int, error) { return checkSignatures }, func(int) error { return nil }))
		})
		elapsed, cpu, peakKiB := measureWork(b, func() {
			_, err := VerifyExport(b.Context(), directory, Options{RootKey: log.GetRootKey()})
			require.NoError(b, err)
		})
		scale := float64(treeSize) / float64(sampleRunCount*uint64(len(sample)))
		b.ReportMetric(elapsed, "verify-s")
		b.ReportMetric(1e6*cpu/float64(treeSize), "cpu-us/record")
		b.ReportMetric(1e6*scale*sampleCPU/float64(treeSize), "signature-us/record")
		b.ReportMetric(elapsed/(scale*sampleElapsed), "elapsed-ratio")
		b.ReportMetric(cpu/(scale*sampleCPU), "cpu-ratio")
		b.ReportMetric(peakKiB/1024, "peak-MiB")
	}
}
