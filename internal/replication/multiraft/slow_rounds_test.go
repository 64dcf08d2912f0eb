package multiraft_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// slowAllRounds makes each round of each node run for duration, whatever it holds.
func (c *testCluster) slowAllRounds(duration time.Duration) {
	for _, node := range c.nodes {
		drawDelay := node.process.DrawJobDelay
		node.process.DrawJobDelay = func() time.Duration {
			if bytes.Contains(debug.Stack(), []byte("startJobGroup")) {
				return duration
			}
			return drawDelay()
		}
		eventloop.Repeat(node.process, 10*time.Millisecond, node.store.MarkJobsStarted)
	}
}

// startReads sends readCount reads every 100 ms, and counts their answers.
func (c *testCluster) startReads(readCount int) (answerCount *int) {
	answerCount = new(int)
	eventloop.Repeat(c.client, 100*time.Millisecond, func() {
		for range readCount {
			c.sendOperation(protocol.KindRead, c.newKey(), 5*time.Second, func(_ []byte, err error) {
				if err == nil {
					*answerCount++
				}
			})
		}
	})
	return answerCount
}

func TestLeaderSettlesIfRoundsAreSlowOnAllNodes(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.slowAllRounds(700 * time.Millisecond)
	c.startReads(1)
	c.world.RunFor(2 * time.Minute)
	term := c.nodes[0].getStatus().Term
	c.world.RunFor(time.Minute)
	require.LessOrEqual(t, c.nodes[0].getStatus().Term-term, uint64(len(c.nodes)))
}

func TestSlowRoundWithoutHungOperationSilencesNoStore(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.slowAllRounds(5 * time.Second)
	c.startReads(1)
	require.False(t, c.world.RunUntil(20*time.Second, func() bool { return !c.nodes[0].store.IsHealthy() }))
}

func TestReadLimitStaysHighIfReadsAreNotWhatSlowsTheRounds(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.slowAllRounds(300 * time.Millisecond)
	answerCount := c.startReads(30)
	c.world.RunFor(10 * time.Second)
	require.Greater(t, *answerCount, 2500)
}

func TestAdminRequestOvertakesBacklogOfReads(t *testing.T) {
	b := startReadBurst(t, 20_000, 500*time.Microsecond)
	b.world.RunFor(2 * time.Second)
	startTime := b.world.Now()
	b.runAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: keyspace.TableRequest.GetStartKey()})
	require.Less(t, b.world.Now()-startTime, 500*time.Millisecond)
}

func TestRepairEndsWhileRoundsAreSlowOnAllNodes(t *testing.T) {
	c := startCluster(t, 1, 4)
	c.writeKeysWithPrefix("", 30_000)
	// The snapshot takes longer than any term would last.
	c.world.Route = func(_, to string, _ []byte) []time.Duration {
		if to == c.nodes[3].address {
			return []time.Duration{100 * time.Millisecond}
		}
		return []time.Duration{time.Millisecond}
	}
	c.slowAllRounds(700 * time.Millisecond)
	c.startReads(1)
	c.pollAdmin(newReplicaChange(c.nodes[0], c.nodes[1], c.nodes[3]), c.client.Now()+time.Minute, func(protocol.AdminResponse, error) {})
	require.True(t, c.world.RunUntil(time.Minute, func() bool { return c.countSnapshots() > 0 }))
}

func TestReadsThatWaitForARoundAreBounded(t *testing.T) {
	const keyBytes, keyCount, maxQueuedReadBytes = 64 << 10, 2000, 48 << 20
	c := startCluster(t, 1, 3)
	c.writeKeys(1)
	c.requireKeys(c.writeKeys(1))
	c.world.RunFor(time.Second)
	leader := c.nodes[0].store
	resume := leader.SuspendApplying(1)
	key := append(c.newKey(), make([]byte, keyBytes)...)
	for range keyCount {
		c.sendOperation(protocol.KindRead, key, 400*time.Millisecond, func([]byte, error) {})
		c.world.RunFor(100 * time.Microsecond)
	}
	require.InDelta(t, maxQueuedReadBytes, leader.MeasureWaitingReads(1), 2<<20)
	resume()
	c.world.RunFor(5 * time.Second)
	require.Zero(t, leader.GetStatistics().QueuedBytes)
}

func TestWaitingReadsCauseNoRefusalOfWrites(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 4, bufferBytes: 16 << 10})
	// The first node leads the first and the last range.
	readKey, writeKey := append(keyspace.TableRequest.GetStartKey(), make([]byte, 64<<10)...), append(keyspace.TableRequest.GetStartKey(), "ffff"...)
	require.NoError(t, c.executeOperation(protocol.KindRead, readKey))
	require.NoError(t, c.executeOperation(protocol.KindWrite, writeKey))
	c.world.RunFor(time.Second)
	leader := c.nodes[0].store
	defer leader.SuspendApplying(1)()
	for range 2000 {
		c.sendOperation(protocol.KindRead, readKey, 400*time.Millisecond, func([]byte, error) {})
		c.world.RunFor(100 * time.Microsecond)
	}
	require.Greater(t, leader.MeasureWaitingReads(1), 32<<20)
	startTime := c.world.Now()
	require.NoError(t, c.executeOperation(protocol.KindWrite, writeKey))
	require.Less(t, c.world.Now()-startTime, 50*time.Millisecond)
}
