package placement_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestRepairEndsAlthoughTheLeaderCannotReachItsTarget(t *testing.T) {
	for _, hasOtherStandby := range []bool{true, false} {
		t.Run(fmt.Sprint("has_other_standby=", hasOtherStandby), func(t *testing.T) {
			c, key := startCluster(t, 12, placement.Settings{}), keyspace.TableAccount.GetStartKey()
			c.world.RunFor(10 * time.Second)
			leader, members := c.findLeader(key).identity, c.describeRange(key).Descriptor.Replicas
			lost := c.findNode(members[slices.IndexFunc(members, func(member protocol.Replica) bool { return member.Store != leader.Store })].Address)
			// The leader is cut off from the first node of that rack to which it sends a Raft frame, or from all.
			cutAddresses, reliableRoute := map[string]bool{}, c.world.Route
			c.world.Route = func(from, to string, frame []byte) []time.Duration {
				if from == leader.Address && bytes.HasPrefix(frame, []byte{protocol.FramePeer}) && c.findNode(to) != lost && c.findNode(to).identity.Rack == lost.identity.Rack &&
					(!hasOtherStandby || len(cutAddresses) == 0 && slices.Contains(c.findNode(from).Store.ListSilentPeers(), to)) {
					cutAddresses[to] = true
				}
				if from == leader.Address && cutAddresses[to] || to == leader.Address && cutAddresses[from] {
					return nil
				}
				return reliableRoute(from, to, frame)
			}
			c.stopNodes(lost)
			c.waitUntil("the range has left the lost node", func() bool {
				_, isMember := c.describeRange(key).Descriptor.FindStore(lost.identity.Store)
				return !isMember
			})
			require.NotEmpty(t, cutAddresses)
			require.Equal(t, !hasOtherStandby, slices.ContainsFunc(c.describeRange(key).Descriptor.Replicas, func(member protocol.Replica) bool { return cutAddresses[member.Address] }))
		})
	}
}

func TestNodeFindsRoutesAtOnceThroughAMinorityOfPlacement(t *testing.T) {
	c, key := startCluster(t, 12, placement.Settings{}), keyspace.TableAccount.GetStartKey()
	placementRoute, descriptor := c.describeRange(keyspace.TablePlacement.GetStartKey()).Route, c.describeRange(key).Descriptor
	hosts := slices.DeleteFunc(slices.Clone(placementRoute.Descriptor.Replicas), func(host protocol.Replica) bool {
		_, isMember := descriptor.FindStore(host.Store)
		return isMember
	})
	for _, host := range hosts[:3] {
		c.stopNodes(c.findNode(host.Address))
	}
	c.world.RunFor(3 * time.Second)

	// The seeds stand for the many nodes of a large cluster that do not know the route.
	var seeds []string
	for index := range 100 {
		seeds = append(seeds, fmt.Sprintf("other-%d:7400", index))
	}
	process := c.world.NewProcess("resolver:7400")
	sender := router.New(router.Options{Loop: process, Network: process, Seeds: seeds, IsBackground: true})
	sender.SetDirectory(func(key []byte, deadline time.Duration, done func([]protocol.Route, error)) {
		placement.LookupRoutes(sender, deadline, key, done)
	})
	process.Handler = sender
	var status protocol.RangeStatus
	process.Post(func() {
		sender.AddRoutes([]protocol.Route{placementRoute})
		protocol.SendAdmin(sender, process.Now()+time.Minute, protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key}, func(response protocol.AdminResponse, _ error) {
			status = response.Status
		})
	})
	require.True(t, c.world.RunUntil(300*time.Millisecond, func() bool { return status.IsLeader }))
}
