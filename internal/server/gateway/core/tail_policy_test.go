package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/oracle"
)

func newDefaultTailPolicy() *tailPolicy {
	return &tailPolicy{maxRate: defaultMaxTailRate}
}

// The delays and the capacity are those measured in journal/measurements/scale-out.md.
func TestTailsAreAddedBeforeARampSaturatesTheFirst(t *testing.T) {
	const sealingLag, changeTime, tailCapacity = 1200 * time.Millisecond, 3 * time.Second, 190_000
	for _, slope := range []float64{1000, 3000, 7000, 11_000} {
		for phase := time.Duration(0); phase < tailRateWindow; phase += 100 * time.Millisecond {
			policy, now := newDefaultTailPolicy(), phase-10*tailRateWindow
			for policy.getExcessRate() == 0 {
				now += tailRateWindow
				policy.recordRate(max(0, slope*(now-sealingLag-tailRateWindow/2).Seconds()), now)
			}
			require.Less(t, slope*(now+changeTime).Seconds(), float64(tailCapacity), "slope=%.0f phase=%s", slope, phase)
		}
	}
}

func TestBurstsAndStepsBelowTheLimitAddNoTail(t *testing.T) {
	for _, rates := range [][]float64{
		{0, 0, 400_000, 400_000, 25_000, 25_000},
		{0, 60_000, 140_000, 143_000, 146_000, 149_000},
		{0, 10_000, 20_000, 30_000, 40_000},
	} {
		policy := newDefaultTailPolicy()
		for _, rate := range rates {
			policy.recordRate(rate, 0)
			require.Zero(t, policy.getExcessRate(), "rates=%v rate=%.0f", rates, rate)
		}
	}
}

func TestTailsOfABulkLoadAreRemovedAfterAMinuteByDefault(t *testing.T) {
	schedule := keyspace.TailSchedule{InitialCount: 1}
	for _, tailCount := range []int{4, 6, 8, 10, 15} {
		schedule.Changes = append(schedule.Changes, keyspace.TailChange{TailCount: tailCount, IsAutomatic: true})
	}
	for shrinkAfter, expected := range map[time.Duration]time.Duration{0: time.Minute, time.Hour: time.Hour} {
		policy := tailPolicy{maxRate: defaultMaxTailRate, shrinkAfter: shrinkAfter}
		policy.recordRate(500_000, 0)
		policy.recordRate(60_000, time.Second)
		require.False(t, policy.shouldShrink(schedule, expected-time.Second))
		require.True(t, policy.shouldShrink(schedule, expected))
	}
}

func TestDailyPeaksLeaveMostTailChangesUnused(t *testing.T) {
	const step = 20 * time.Minute
	policy, schedule := newDefaultTailPolicy(), keyspace.TailSchedule{InitialCount: 1}
	for now := time.Duration(0); now < 10*365*24*time.Hour; now += step {
		rate, tailCount := 25_000.0, schedule.GetLatestCount()
		if now%(24*time.Hour) < 2*time.Hour {
			rate = 200_000
		}
		if policy.recordRate(rate, now); policy.shouldShrink(schedule, now) {
			tailCount = schedule.GetConfiguredCount()
		}
		if tailCount = policy.getCountForRate(policy.getExcessRate(), tailCount); tailCount != schedule.GetLatestCount() {
			schedule.Changes = append(schedule.Changes, keyspace.TailChange{TailCount: tailCount, IsAutomatic: true})
		}
	}
	require.Greater(t, len(schedule.Changes), changesPerDoubling)
	require.Less(t, len(schedule.Changes), oracle.MaxTailChangeCount/10)
}
