package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/replication/multiraft"
)

// countSentMessages returns the running count of the messages from sender to recipient that countMessages finds in each frame.
func (c *testCluster) countSentMessages(sender, recipient *testNode, countMessages func(frame []byte) int) *int {
	messageCount := new(int)
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if from == sender.address && to == recipient.address {
			*messageCount += countMessages(frame)
		}
		return []time.Duration{200 * time.Microsecond}
	}
	return messageCount
}

// A damaged replica discards its log once a voter reports the same entries.
func TestVoterReportsOnlyDurableEntriesToDamagedReplica(t *testing.T) {
	c := startCluster(t, 1, 3)
	asker, voter := c.nodes[1], c.nodes[2]
	c.writeKeys(1)
	c.waitUntilRecovered()
	voter.delayJobs("startLogWrite", 100*time.Millisecond)
	c.writeKeys(1)
	answerCount := c.countSentMessages(voter, asker, multiraft.CountPositionAnswers)
	asker.process.Post(func() { asker.store.QueryAsDamagedReplica(1) })
	c.world.RunFor(90 * time.Millisecond)
	require.Zero(t, *answerCount)
	c.world.RunFor(time.Second)
	require.Equal(t, 1, *answerCount)
}
