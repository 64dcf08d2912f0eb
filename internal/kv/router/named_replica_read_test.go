package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// requireNamedReplicaRead sends a read to the third node, calls afterSend in the same batch of the loop, and requires its answer within limit.
func (c *fakeCluster) requireNamedReplicaRead(t *testing.T, limit time.Duration, afterSend func()) {
	isAnswered := false
	c.router.loop.Post(func() {
		c.router.SendToReplica(getAddress(2), c.router.loop.Now()+testTimeout, &protocol.EncodedOperation{
			Key: makeKey(1), Payload: makeKey(1), Done: func(_ []byte, err error) { isAnswered = err == nil },
		})
		afterSend()
	})
	require.True(t, c.world.RunUntil(limit, func() bool { return isAnswered }))
}

func TestHeartbeatBeforeFlushKeepsNamedReplicaRead(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.router.nodes.isBackground = true
	cluster.nodes[2].answerReplicaReads("ok:")
	cluster.requireNamedReplicaRead(t, time.Millisecond, cluster.router.nodes.checkNodes)
}

func TestLostNamedReplicaReadIsRepeated(t *testing.T) {
	cluster := newCachedCluster(t)
	cluster.nodes[2].intercept = func(protocol.Request) bool {
		cluster.nodes[2].answerReplicaReads("ok:")
		return true
	}
	cluster.requireNamedReplicaRead(t, 2*namedReadResendInterval, func() {})
}
