//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugAuditWaitsForAWaitingHistoryRange(t *testing.T) {
	knownbug.ExpectFailure(t, "the audit's comparison of replicas waits for its whole deadline beside a history range that waits for a dead server", `the checksums took`, func(t *testing.T) {
		c, key := startHistoryTest(t, 1), keyspace.GetArchiveStartKey()
		c.loseEntries(key, func(takeImage func()) {
			takeImage()
			c.postTransfer("purged", false)
			c.World.RunFor(4 * frequentPasses.PeriodDuration)
		})
		require.False(t, c.World.RunUntil(10*time.Second, func() bool { return c.hasLeader(key) }), "the range does not wait")
		startTime := c.World.Now()
		err := runTask(c.run, time.Minute, func(g *Gateway, admin placement.Client) error {
			_, err := g.ComputeChecksums(admin, key, core.AuditRangeCount)
			return err
		})
		duration := c.World.Now() - startTime
		require.Less(t, duration, 30*time.Second, "the checksums took duration=%s, with error=%v", duration, err)
	})
}
