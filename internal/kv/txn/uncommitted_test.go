package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancellationThatArrivesAfterAScanIsInTheNextScan(t *testing.T) {
	c, g := newFundedCluster(t)
	refused := newTransfer("refused", "missing", "also missing", 1)
	g.runCall(OutcomeRefused, refused)
	isDelayed, digest := false, Digest{9}
	release := c.holdMessages(func(sent message) bool {
		operation, isCall := sent.sent.(*call)
		isCancellation := isCall && string(operation.key[1:]) == string(digest[:])
		isDelayed = isDelayed || isCancellation
		return isCancellation
	})
	var cancelled Result
	g.process.Post(func() {
		g.CancelRequest(digest, g.getDeadline(), func(result Result, err error) {
			require.NoError(t, err)
			cancelled = result
		})
	})
	c.waitUntil(func() bool { return isDelayed })
	bound := c.lastTimestamp
	rows := scanAll(g, g.ScanUncommittedRequests, Scan{Timestamp: bound})
	require.Len(t, rows, 1)
	require.Equal(t, refused.Digest, rows[0].Digest)

	release()
	c.waitUntil(func() bool { return cancelled.Outcome == OutcomeCancelled })
	rows = scanAll(g, g.ScanUncommittedRequests, Scan{MinTimestamp: bound + 1, Timestamp: c.lastTimestamp})
	require.Len(t, rows, 1)
	require.Equal(t, cancelled.Timestamp, rows[0].Timestamp)
}
