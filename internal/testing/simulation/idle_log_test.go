//go:build long

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Some of the 12 stores apply no entry, and log only the counters that they observe.
func TestLogsOfIdleStoresStayBounded(t *testing.T) {
	f := startClockFixture(t, 12)
	countMaxLogFiles := func() (maxCount int) {
		for _, n := range f.Nodes {
			names, err := n.disk.files.List(dataDirectory + "/store/log")
			require.NoError(t, err)
			maxCount = max(maxCount, len(names))
		}
		return maxCount
	}
	f.World.RunFor(2 * time.Minute)
	earlierCount := countMaxLogFiles()
	f.World.RunFor(8 * time.Minute)
	require.Less(t, countMaxLogFiles(), 2*earlierCount)
}
