//go:build long

package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
)

// TestRandomFaults changes ranges at random under crashes, pauses, partitions and a lossy network.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) {
	c := startCluster(t, seed, 5)
	world, random := c.world, c.world.GetRandom()
	var locations []protocol.Location
	var acknowledged [][]byte
	for _, node := range c.nodes {
		locations = append(locations, node.getLocation())
	}
	isBlocked, lossRate, peerMessageBytes := map[[2]string]bool{}, float64(seed%3)*0.02, 0
	world.PreserveOrder = seed%2 == 0
	world.Route = func(from, to string, frame []byte) []time.Duration {
		if len(frame) > 0 && frame[0] == protocol.FramePeer {
			peerMessageBytes += len(frame) - 1 - liveness.HeaderSize
		}
		delays := []time.Duration{world.DrawDuration(100*time.Microsecond, time.Millisecond)}
		switch draw := random.Float64(); {
		case isBlocked[[2]string{from, to}] || draw < lossRate:
			return nil
		case draw < 2*lossRate && !world.PreserveOrder:
			return append(delays, world.DrawDuration(0, time.Second))
		}
		return delays
	}

	const faultDuration = 20 * time.Second
	for world.Now() < faultDuration {
		key, node := c.newKey(), c.nodes[random.IntN(len(c.nodes))]
		c.sendOperation(protocol.KindWrite, key, time.Second, func(_ []byte, err error) {
			if err == nil {
				acknowledged = append(acknowledged, key)
			}
		})
		if len(acknowledged) > 0 {
			latest := acknowledged[len(acknowledged)-1]
			c.sendOperation(protocol.KindRead, latest, time.Second, func(result []byte, err error) {
				require.True(t, err != nil || result[0] == 1, "stale read of key=%q", latest)
			})
		}
		undoDelay, request := world.DrawDuration(0, 2*time.Second), protocol.AdminRequest{Key: key}
		random.Shuffle(len(locations), func(i, j int) { locations[i], locations[j] = locations[j], locations[i] })
		switch draw := random.IntN(1500); {
		case draw < 5 && node.store != nil:
			c.crashNode(node, draw%2 == 0)
			world.After(undoDelay, func() { c.startNode(node) })
		case draw < 7:
			process := node.process
			process.SetPaused(true)
			world.After(undoDelay, func() { process.SetPaused(false) })
		case draw < 17:
			link := [2]string{node.address, locations[0].Address}
			isBlocked[link] = true
			world.After(undoDelay, func() { delete(isBlocked, link) })
		case draw < 19:
			process, drawJobDelay := node.process, node.process.DrawJobDelay
			process.DrawJobDelay = func() time.Duration { return world.DrawDuration(0, undoDelay/2) }
			world.After(undoDelay, func() { process.DrawJobDelay = drawJobDelay })
			world.After(faultDuration-world.Now()+3*time.Second, func() { process.DrawJobDelay = func() time.Duration { return time.Millisecond } })
		case draw < 24:
			request.Action = protocol.ActionSplit
		case draw < 40:
			request.Action, request.Targets = protocol.ActionTransferLeader, []protocol.Location{locations[0]}
		case draw < 56:
			request.Action, request.Targets = protocol.ActionSetReplicas, append(request.Targets, locations[:3]...)
		}
		if request.Action != "" {
			c.pollAdmin(request, c.client.Now()+undoDelay, func(protocol.AdminResponse, error) {})
		}
		world.RunFor(world.DrawDuration(0, 10*time.Millisecond))
	}

	lossRate = 0
	for range 10 {
		world.RunFor(time.Second)
		c.distributeDescriptors()
	}
	require.NotEmpty(t, acknowledged)
	c.requireKeys(acknowledged)
	memberCount, storedCount := c.requireEqualReplicas(), 0
	for _, node := range c.nodes {
		require.NoError(t, node.failureCause, "%s", node.address)
		require.Zero(t, node.store.GetStatistics().QueuedBytes, "%s", node.address)
		storedCount += node.store.GetReplicaCount()
	}
	require.Equal(t, memberCount, storedCount, "removed replicas must be deleted")

	world.RunFor(time.Second)
	peerMessageBytes = 0
	world.RunFor(3 * time.Second)
	require.Zero(t, peerMessageBytes, "idle ranges must send nothing")
}
