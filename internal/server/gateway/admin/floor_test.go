package admin

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

func TestFloorHasTheQuorumsOfTheRanges(t *testing.T) {
	newRoute := func(voterCount int) protocol.Route {
		descriptor := &protocol.Descriptor{Replicas: []protocol.Replica{{ID: 9, Role: quorum.RoleLearner, Location: protocol.Location{Address: "learner"}}}}
		for id := 1; id <= voterCount; id++ {
			descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{ID: protocol.ReplicaID(id), Role: quorum.RoleVoter, Location: protocol.Location{Address: strconv.Itoa(id)}})
		}
		return protocol.Route{Descriptor: descriptor, Leader: 1}
	}
	transfer := planTransferProbe([]protocol.Route{newRoute(3), newRoute(6), newRoute(3), newRoute(1)})
	request := probe.Round{Leader: "1", Followers: probe.Quorum{Addresses: []string{"2", "3", "4", "5", "6"}, Count: 3}}
	require.Equal(t, probe.Transfer{
		Locks:  []probe.Round{request, {Leader: "1", Followers: probe.Quorum{Addresses: []string{"2", "3"}, Count: 1}}, {Leader: "1"}},
		Oracle: probe.Quorum{Addresses: []string{"1", "2", "3"}, Count: 2}, Commit: request,
	}, transfer)
}
