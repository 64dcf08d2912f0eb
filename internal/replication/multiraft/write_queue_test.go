package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// queuedWrite records the positions that a write is told.
type queuedWrite struct {
	protocol.EncodedOperation
	acknowledged []protocol.QueuePosition
	repeated     *protocol.QueuePosition
}

func (w *queuedWrite) HandleQueued(position protocol.QueuePosition) {
	w.acknowledged = append(w.acknowledged, position)
}

func (w *queuedWrite) CompleteQueued(_ []byte, position protocol.QueuePosition) {
	w.repeated = &position
}

func (w *queuedWrite) hasResult() bool { return w.repeated != nil }

// enqueueWrite returns once the write has an acknowledgement.
func (c *testCluster) enqueueWrite(minSequence uint64) *queuedWrite {
	key := c.newKey()
	write := &queuedWrite{EncodedOperation: protocol.EncodedOperation{Key: key, Payload: key, Done: func(_ []byte, err error) { require.NoError(c.t, err) }}}
	c.router.SendQueued(c.client.Now()+time.Minute, minSequence, write)
	require.True(c.t, c.world.RunUntil(time.Second, func() bool { return len(write.acknowledged) > 0 }))
	return write
}

func TestResultRepeatsQueueAcknowledgement(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	for _, test := range []struct{ minSequence, expectedSequence uint64 }{{1000, 1000}, {5, 1001}} {
		write := c.enqueueWrite(test.minSequence)
		require.False(t, write.hasResult())
		require.True(t, c.world.RunUntil(time.Second, write.hasResult))
		expected := protocol.QueuePosition{RangeID: 1, Term: c.nodes[0].getStatus().Term, Sequence: test.expectedSequence}
		require.Equal(t, []protocol.QueuePosition{expected}, write.acknowledged)
		require.Equal(t, expected, *write.repeated)
	}
}

// The write is queued during a transfer whose target crashes in its campaign. If the old leader is
// elected again, it proposes the copy that it has acknowledged.
func TestResultOfLaterTermDoesNotRepeatAcknowledgement(t *testing.T) {
	sameCopyCount := 0
	for seed := range uint64(8) {
		c := startCluster(t, seed, 3)
		key, leader, target := c.writeKeys(1)[0], c.nodes[0], c.nodes[1]
		target.process.SetPaused(true)
		transfer := protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{target.getLocation()}}
		protocol.SendAdmin(c.router, c.client.Now()+20*time.Millisecond, transfer, func(protocol.AdminResponse, error) {})
		c.world.RunFor(20 * time.Millisecond)
		write := c.enqueueWrite(1)
		target.process.SetPaused(false)
		require.True(t, c.world.RunUntil(time.Second, func() bool { return !leader.getStatus().IsLeader }))
		c.crashNode(target, true)
		require.True(t, c.world.RunUntil(10*time.Second, write.hasResult))
		require.NotEqual(t, write.acknowledged[0], *write.repeated)
		if len(write.acknowledged) == 1 && leader.getStatus().IsLeader {
			sameCopyCount++
		}
	}
	require.Positive(t, sameCopyCount)
}
