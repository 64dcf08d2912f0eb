package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALoopThatCallsSaturateIsSharded(t *testing.T) {
	for name, test := range map[string]struct {
		loadPercents          []time.Duration
		callCount, batchCount uint64
		isSharded             bool
	}{
		"moderate load":            {[]time.Duration{80, 80, 80}, 5000, 5, false},
		"small batches":            {[]time.Duration{100, 100, 100}, 5000, 50, false},
		"single bursts":            {[]time.Duration{100, 20, 100, 20, 100}, 5000, 5, false},
		"saturation":               {[]time.Duration{90, 90}, 5000, 5, true},
		"saturation by other work": {[]time.Duration{100, 100, 100}, 100, 5, false},
		"short decrease":           {append([]time.Duration{90, 90}, slices.Repeat([]time.Duration{50}, stopSampleCount-1)...), 5000, 5, true},
		"lasting decrease":         {append([]time.Duration{90, 90}, slices.Repeat([]time.Duration{50}, stopSampleCount)...), 5000, 5, false},
	} {
		var policy shardPolicy
		var total loadSample
		isSharded := false
		for _, percent := range test.loadPercents {
			total = loadSample{total.elapsed + loadSampleInterval, total.workDuration + loadSampleInterval*percent/100, total.callCount + test.callCount, total.batchCount + test.batchCount}
			isSharded = policy.addSample(total)
		}
		require.Equal(t, test.isSharded, isSharded, name)
	}
}
