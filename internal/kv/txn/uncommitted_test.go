package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestRefusalAndCancellationAreScannedWithoutTheRequestTable(t *testing.T) {
	c, g := newFundedCluster(t)
	refused := newTransfer("refused", "a", "b", 101)
	g.runCall(OutcomeRefused, refused)
	cancelled := requireCall(g, g.CancelRequest, Digest{9})
	c.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableRequest) })
	rows := scanAll(g, g.ScanUncommitted, Scan{Timestamp: c.lastTimestamp})
	require.Len(t, rows, 2)
	require.Equal(t, refused.Digest, rows[0].Digest)
	require.Equal(t, cancelled.Timestamp, rows[1].Timestamp)
	for _, row := range rows {
		_, err := awaitCall(g, g.ReadEvidence, row.StartTimestamp)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestCancellationThatArrivesAfterAScanIsInTheNextScan(t *testing.T) {
	c, g := newFundedCluster(t)
	canceller, isDelayed := c.newGateway(), false
	release := c.holdMessages(func(sent message) bool {
		isLock := sent.sender == canceller.testSender && sent.isForTable(keyspace.TableEvidence)
		isDelayed = isDelayed || isLock
		return isLock
	})
	var cancelled Result
	canceller.process.Post(func() {
		canceller.CancelRequest(Digest{9}, canceller.getDeadline(), func(result Result, err error) {
			require.NoError(t, err)
			cancelled = result
		})
	})
	c.waitUntil(func() bool { return isDelayed })
	bound := c.lastTimestamp
	scanAll(g, g.ScanAttempts, Scan{Timestamp: bound})

	release()
	c.waitUntil(func() bool { return cancelled.Outcome == OutcomeCancelled })
	require.Empty(t, scanAll(g, g.ScanUncommitted, Scan{Timestamp: bound}))
	rows := scanAll(g, g.ScanUncommitted, Scan{MinTimestamp: bound + 1, Timestamp: c.lastTimestamp})
	require.Len(t, rows, 1)
	require.Equal(t, cancelled.Timestamp, rows[0].Timestamp)
}

func TestCancellationInAnUnavailableRangeLeavesNoLock(t *testing.T) {
	c, g := newFundedCluster(t)
	c.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableRequest) })
	_, err := awaitCall(g, g.CancelRequest, Digest{9})
	require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
	c.world.RunFor(10 * time.Millisecond)
	require.Zero(t, c.getLockCount())
}
