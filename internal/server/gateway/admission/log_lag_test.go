package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runBatchesBesideReader returns the highest lag of a reader of the log with readerRate, and the rate of the batches in the last 20 of 40 s.
func runBatchesBesideReader(t *testing.T, readerRate int) (maxLag time.Duration, bulkRate int) {
	const capacity, onlineRate = 20_000, 200
	m := newAdmissionModel(t, capacity)
	bulk := m.addClient(Class{Kind: KindBulkWrite})
	submitBatches := bulk.repeatJobs(500, 2_000)
	var progress ReaderProgress
	// sealedCounts has the size of the log at the end of each second.
	sealedCounts, reader := []uint64{0}, LogPosition{}
	for second := 1; second <= 40; second++ {
		m.offerLoadBeside(onlineRate, time.Second, submitBatches)
		sealed := LogPosition{RecordCount: uint64(len(m.latencies) + len(bulk.latencies)), Timestamp: uint64(second) * uint64(time.Second)}
		reader.RecordCount = min(reader.RecordCount+uint64(readerRate), sealedCounts[second-1])
		sealedCounts = append(sealedCounts, sealed.RecordCount)
		readSecond, _ := slices.BinarySearch(sealedCounts, reader.RecordCount)
		reader.Timestamp = uint64(readSecond) * uint64(time.Second)
		maxLag = max(maxLag, time.Duration(sealed.Timestamp-reader.Timestamp))
		m.queue.SetLogLag(progress.PredictLag(m.loop.Now(), reader, sealed))
	}
	require.Zero(t, len(m.refusalDelays)+len(bulk.refusalDelays))
	require.Less(t, m.getP99(), 3*modelLatency)
	return maxLag, int(sealedCounts[40]-sealedCounts[20])/20 - onlineRate
}

func TestBulkWritesSlowDownForALateReaderOfTheLog(t *testing.T) {
	for _, readerRate := range []int{7_000, 14_000} {
		maxLag, bulkRate := runBatchesBesideReader(t, readerRate)
		require.Less(t, maxLag, 10*time.Second, "readerRate=%d", readerRate)
		require.Greater(t, bulkRate, readerRate*9/10)
	}
	_, bulkRate := runBatchesBesideReader(t, 500)
	require.InEpsilon(t, minBulkWriteRate, bulkRate, 0.05)
}

func TestBulkWritesKeepTheirRateBesideACurrentOrStoppedReader(t *testing.T) {
	for _, readerRate := range []int{0, 30_000} {
		_, bulkRate := runBatchesBesideReader(t, readerRate)
		require.Greater(t, bulkRate, 17_000, "readerRate=%d", readerRate)
	}
}
