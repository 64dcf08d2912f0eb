//go:build linux

package sealer_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	benchmarkDuration = 12 * time.Second
	storedRecordBytes = 280
)

// timedJobLoop delays each job by its CPU time.
type timedJobLoop struct {
	*simworld.Process
	b *testing.B
}

func (l timedJobLoop) Go(work, done func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(l.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	work()
	require.NoError(l.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	l.After(time.Duration(end.Nano()-start.Nano()), done)
}

// fillTails commits a record every interval. Each takes from 20 to 100 ms to commit.
func fillTails(store *mvcctest.Store, tailCount int, interval uint64) (commitTimestamps []uint64) {
	value := make([]byte, storedRecordBytes)
	value[0] = byte(evidence.SchemeEd25519)
	windowSize := uint64(40*time.Millisecond) / interval
	var key, operation []byte
	for index := range uint64(benchmarkDuration) / interval {
		start := (index + 1) * interval
		start += index%uint64(tailCount) - start%uint64(tailCount)
		commit := (index-index%windowSize+index*7919%windowSize+windowSize*3/2)*interval + interval/2
		key = keyspace.AppendEvidenceKey(key[:0], keyspace.GetTailIndex(start, tailCount), start)
		operation = mvcc.AppendPrewriteEvidence(operation[:0], key, &mvcc.Attempt{StartTimestamp: start}, value)
		store.Apply(key, operation)
		store.Apply(key, mvcc.AppendResolveLock(operation[:0], key, start, commit))
		if commitTimestamps = append(commitTimestamps, commit); len(commitTimestamps)%500_000 == 0 {
			store.Flush()
		}
	}
	return commitTimestamps
}

// BenchmarkSealingLag reports the lag after benchmarkDuration of simulated load, and the longest
// time for which the sealer's results occupied the gateway's link.
func BenchmarkSealingLag(b *testing.B) {
	for _, load := range []struct{ rate, tailCount int }{{100_000, 1}, {250_000, 1}, {1_200_000, 8}} {
		for _, latency := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%d,tails=%d,latency=%s", load.rate, load.tailCount, latency), func(b *testing.B) {
				for b.Loop() {
					measureSealingLag(b, load.rate, load.tailCount, latency)
				}
			})
		}
	}
}

func measureSealingLag(b *testing.B, rate, tailCount int, latency time.Duration) {
	world := simworld.New(1)
	defer world.Close()
	g := &modelledGateway{process: world.NewProcess("gateway"), store: mvcctest.NewStore(b, 1<<20), latency: latency}
	commitTimestamps := fillTails(g.store, tailCount, uint64(time.Second)/uint64(rate))
	service := g.startSealer(timedJobLoop{g.process, b}, tailCount, 0)
	var maxLag time.Duration
	for world.RunFor(benchmarkDuration - time.Second); world.Now() < benchmarkDuration; world.RunFor(10 * time.Millisecond) {
		maxLag = max(maxLag, g.process.Now()-time.Duration(service.GetLastHead().Timestamp))
	}
	head, expectedSize := service.GetLastHead(), uint64(0)
	for _, timestamp := range commitTimestamps {
		if timestamp <= head.Timestamp {
			expectedSize++
		}
	}
	require.Equal(b, expectedSize, head.Tree.Size)
	b.ReportMetric(maxLag.Seconds(), "lag-s")
	b.ReportMetric(g.maxLinkDelay.Seconds()*1000, "link-delay-ms")
	b.ReportMetric(float64(g.receivedBytes)/float64(expectedSize), "B/record")
}
