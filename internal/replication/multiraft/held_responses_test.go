package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// An old copy could otherwise count a vote that was granted to the longer log of its predecessor.
func TestDelayedVoteDoesNotReachNextIncarnation(t *testing.T) {
	for name, delayVote := range map[string]func(voter *testNode) (resume func()){
		"log write": func(voter *testNode) func() {
			voter.delayJobs("startLogWrite", 100*time.Millisecond)
			return func() {}
		},
		"round of the deposed leader": func(voter *testNode) func() { return voter.store.SuspendApplying(1) },
	} {
		for isRestarted, expectedCount := range map[bool]int{false: 1, true: 0} {
			c := startCluster(t, 1, 3)
			voter, candidate := c.nodes[0], c.nodes[1]
			c.writeKeys(1)
			c.waitUntilRecovered()
			c.crashNodes(c.nodes[2]) // The restarted candidate stays passive, and asks for no vote itself.
			resume := delayVote(voter)
			voteCount := c.countSentMessages(voter, candidate, multiraft.CountVoteResponses)
			voter.process.Post(func() { voter.store.DeliverVoteRequest(1, 2) })
			if c.world.RunFor(time.Millisecond); isRestarted {
				c.crashNodes(candidate)
				c.restartNodes(candidate)
			}
			c.world.RunFor(100 * time.Millisecond)
			voter.process.Post(resume)
			c.world.RunUntil(700*time.Millisecond, func() bool { return *voteCount > 0 })
			assert.Equal(t, expectedCount, *voteCount, "name=%q isRestarted=%t", name, isRestarted)
		}
	}
}
