package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedPrewriteDoesNotBlockReads(t *testing.T) {
	c, g := newFundedCluster(t)
	c.route = func(sent message) []time.Duration {
		if sent.isForAccount("b") && !sent.isResult && !sent.isResolution() {
			return []time.Duration{time.Millisecond, 100 * time.Millisecond}
		}
		return c.routeReliably(sent)
	}
	g.runCall(OutcomeCommitted, newTransfer("payment", "a", "b", 10))
	c.route = c.routeReliably
	c.world.RunFor(200 * time.Millisecond)
	g.runCall(OutcomeCommitted, newTransfer("next", "a", "b", 10))
	startTime := c.world.Now()
	g.requireBalances(80, 20, 0)
	require.Len(t, requireCall(g, g.ReadStatement, StatementQuery{AccountID: "b", Limit: 10}).Entries, 2)
	require.Less(t, c.world.Now()-startTime, 500*time.Millisecond)
}
