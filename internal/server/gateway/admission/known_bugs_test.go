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
