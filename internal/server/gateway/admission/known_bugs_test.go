//go:build knownbugs

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

// measureBackupLag offers three times the capacity for 10 s, with two reads per transfer, and returns the count of
// committed transfers that the backup has not read.
func measureBackupLag(t *testing.T, transferCapacity int) int {
	// The backup's writer reads maxPendingCount pages at once. The API server submits each as a read of pageCost,
	// and the sealer needs one round trip for its transfer IDs and two for its records.
	const maxPendingCount, recordsPerPage, pageCost, roundTripsPerPage = 16, 1024, 32, 3
	const stepDuration = 5 * time.Millisecond
	m := newAdmissionModel(t, 3*transferCapacity)
	var pendingCount, readCount int
	var readPage func(page *item, roundTripCount int, done func())
	readPage = func(page *item, roundTripCount int, done func()) {
		if roundTripCount == 0 {
			done()
			return
		}
		m.startItem(page, func() { readPage(page, roundTripCount-1, done) })
	}
	submitPage := func() {
		page := &item{cost: pageCost, deadline: m.loop.Now() + time.Minute}
		job := &Job[*item]{
			Class: Class{Identity: "backup", Kind: KindLog}, Items: []*item{page}, ArrivalTime: m.loop.Now(), IsAbandoned: func() bool { return false },
			Start: func(started *item, done func()) { readPage(started, roundTripsPerPage, done) },
			Finish: func(_ *item, refusal error) {
				if pendingCount--; refusal == nil {
					readCount++
				}
			},
		}
		m.queue.SubmitJob(job)
	}
	offerLoad := func(transferRate int, duration time.Duration) int {
		for range duration / stepDuration {
			for ; pendingCount < min(maxPendingCount, len(m.latencies)/recordsPerPage-readCount); pendingCount++ {
				m.loop.Post(submitPage)
			}
			m.offerMixedLoad(transferRate, 2*transferRate, stepDuration)
		}
		return len(m.latencies) - readCount*recordsPerPage
	}
	require.Less(t, offerLoad(transferCapacity/2, 2*time.Second), transferCapacity, "the lag at half of the capacity")
	return offerLoad(3*transferCapacity, 10*time.Second)
}

func TestKnownBugBackupFallsBehindInAnOverload(t *testing.T) {
	knownbug.ExpectFailure(t, "in an overload, the reads of the backup wait behind the transfers in the nodes, so its lag grows", `the backup lags by over 2 s of transfers`, func(t *testing.T) {
		const transferCapacity = 25_000
		require.Less(t, measureBackupLag(t, transferCapacity), 2*transferCapacity, "the backup lags by over 2 s of transfers")
	})
}

func TestKnownBugOnsetOfReadsDelaysTransfersTooLong(t *testing.T) {
	knownbug.ExpectFailure(t, "the onset of an overload of reads delays transfers for over a third of a second", `the slow transfers`, func(t *testing.T) {
		const capacity = 100_000
		for _, latency := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond} {
			for _, rates := range [][2]int{{2_000, 0}, {2_000, 4_000}, {20_000, 40_000}} {
				m := newAdmissionModel(t, capacity)
				m.latency = latency
				slowCount, _ := m.offerSuddenReads(rates[0], rates[1], capacity)
				require.Less(t, slowCount, rates[0]/3, "the slow transfers at latency=%s rates=%v", latency, rates)
			}
		}
	})
}

func TestKnownBugOnsetOfRemoteReadsDelaysTransfersTooLong(t *testing.T) {
	knownbug.ExpectFailure(t, "an overload of reads on another gateway delays transfers for over half a second", `the p99 after the onset`, func(t *testing.T) {
		checkRemoteOverload(t, time.Second/2)
	})
}

func TestKnownBugMeasurementOfCapacityDelaysTransfers(t *testing.T) {
	knownbug.ExpectFailure(t, "in a lasting overload of reads, the scheduler's measurement of the capacity delays over 1% of the transfers", `the p99 of the overload`, func(t *testing.T) {
		m, usualP99 := runGradualOverload(t)
		require.LessOrEqual(t, m.getP99(), 2*usualP99, "the p99 of the overload")
	})
}
