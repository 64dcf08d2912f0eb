package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchdogReportsAStuckLoopUntilItRunsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var posted []func()
		watchdog := loopWatchdog{post: func(callback func()) { posted = append(posted, callback) }}
		require.True(t, watchdog.isLoopResponsive())
		time.Sleep(loopStallTimeout / 2)
		require.True(t, watchdog.isLoopResponsive())
		time.Sleep(loopStallTimeout / 2)
		require.False(t, watchdog.isLoopResponsive())
		require.Len(t, posted, 1)
		posted[0]()
		require.True(t, watchdog.isLoopResponsive())
	})
}
