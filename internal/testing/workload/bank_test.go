package workload

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestBankDrawsOneCustomerInFiveByZipf(t *testing.T) {
	const accountCount, drawCount, headCount = 10_000_000, 200_000, 1000
	measureHeadShare := func(workload string) float64 {
		g, count := newGenerator(newRun(nil, workload, accountCount, Load{}), rand.New(rand.NewPCG(1, 2))), 0.0
		for range drawCount {
			if g.drawCustomer() < headCount {
				count++
			}
		}
		return count / drawCount
	}
	require.InEpsilon(t, measureHeadShare("app")/5, measureHeadShare("bank"), 0.05)
}

func TestBankReadsOnlyPagesOfAgedAccounts(t *testing.T) {
	options := Options{Workload: "bank", AccountCount: 5000, AgedAccountCount: 500}
	accounts, readIDs := newAccountSet(options), map[string]bool{}
	report, recorded := runWithStatements(t, options, Load{Rate: 5000, Duration: time.Second}, func(request *kaldenv1.ListEntriesRequest, _ *kaldenv1.ListEntriesResponse) {
		readIDs[request.Id] = true
	})
	require.Empty(t, recorded.violations)
	require.True(t, report.IsSustained)
	require.True(t, readIDs[accounts.merchantID])
	require.Greater(t, len(readIDs), 490)
	for index := options.AgedAccountCount; index < options.AccountCount; index++ {
		require.NotContains(t, readIDs, accounts.getID(index))
	}
}

func TestAnotherAgedCountUsesOtherRequestKeys(t *testing.T) {
	getKey := func(agedCount int) string {
		return newAccountSet(Options{Workload: "bank", AccountCount: 100, AgedAccountCount: agedCount}).buildInitialTransfers(1, 0, 1)[0].RequestKey
	}
	require.NotEqual(t, getKey(20), getKey(50))
	require.Equal(t, getKey(0), getKey(100))
}

func TestLagCountsFromEachCommitToTheReader(t *testing.T) {
	// The reader has all commits after each whole second, up to stallTime.
	measureLag := func(stallTime time.Duration) (lag *Lag) {
		synctest.Test(t, func(*testing.T) {
			readers := &logReaders{startTime: time.Now()}
			for millisecond := range uint64(10_000) {
				readers.sampleCommit(1+millisecond, time.Now())
				if time.Sleep(time.Millisecond); millisecond%1000 == 999 && time.Since(readers.startTime) <= stallTime {
					readers.feed.recordTimestamp(1 + millisecond)
					readers.feed.recordTimestamp(0)
				}
			}
			lag = readers.feed.summarizeLag(readers.commits, time.Now().Add(catchUpTimeout))
		})
		return lag
	}
	current, stalled := measureLag(time.Hour), measureLag(9*time.Second)
	require.Equal(t, &Lag{P50: 500, P99: 990, Max: 1000, SampleCount: 2000}, current)
	require.True(t, current.meetsTarget())
	require.Equal(t, 200, stalled.UnreadCount)
	require.Equal(t, 11_000.0, stalled.Max)
	require.False(t, stalled.meetsTarget())
	require.False(t, new(readerProgress).summarizeLag(nil, time.Now()).meetsTarget())
}

func TestRunWaitsForItsStartTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now().Add(time.Minute)
		require.NoError(t, waitForStartTime(t.Context(), time.Time{}))
		require.NoError(t, waitForStartTime(t.Context(), startTime))
		require.Equal(t, startTime, time.Now())
		require.ErrorContains(t, waitForStartTime(t.Context(), startTime.Add(-time.Second)), "passed 1s before the end of the preparation")
	})
}
