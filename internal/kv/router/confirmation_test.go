package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

func listKinds(requests []protocol.Request) (kinds []protocol.Kind) {
	for _, request := range requests {
		kinds = append(kinds, request.Kind)
	}
	return kinds
}

func TestProvisionalResultNeedsQuorumOfTheLeadersConfiguration(t *testing.T) {
	const voter, learner, incoming, outgoing = quorum.RoleVoter, quorum.RoleLearner, quorum.RoleIncoming, quorum.RoleOutgoing
	silent, refused := protocol.Response{}, protocol.Response{Status: protocol.StatusUnconfirmed}
	for name, scenario := range map[string]struct {
		// roles and answers describe the replicas with IDs from 2 up. The leader has ID 1.
		roles    []quorum.Role
		answers  []protocol.Response
		isQuorum bool
	}{
		"one of two followers":    {[]quorum.Role{voter, voter}, []protocol.Response{silent, makeConfirmation(3)}, true},
		"one refusal":             {[]quorum.Role{voter, voter}, []protocol.Response{refused, makeConfirmation(3)}, true},
		"silent followers":        {[]quorum.Role{voter, voter}, []protocol.Response{silent, silent}, false},
		"followers of a new term": {[]quorum.Role{voter, voter}, []protocol.Response{refused, refused}, false},
		"successor at an address": {[]quorum.Role{voter, voter}, []protocol.Response{silent, makeConfirmation(9)}, false},
		"learner":                 {[]quorum.Role{voter, voter, learner}, []protocol.Response{silent, makeConfirmation(4), makeConfirmation(4)}, false},
		"duplicate answer":        {[]quorum.Role{voter, voter, voter, voter}, []protocol.Response{silent, silent, makeConfirmation(5), makeConfirmation(5)}, false},
		"incoming half":           {[]quorum.Role{voter, incoming, outgoing}, []protocol.Response{silent, makeConfirmation(3), silent}, false},
		"outgoing half":           {[]quorum.Role{voter, incoming, outgoing}, []protocol.Response{silent, silent, makeConfirmation(4)}, false},
		"both halves":             {[]quorum.Role{voter, incoming, outgoing}, []protocol.Response{silent, makeConfirmation(3), makeConfirmation(4)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t, 1, 1+len(scenario.roles))
			descriptor := cluster.routes[0].Descriptor
			descriptor.Replicas = makeReplicas(0, 1, 2, 3, 4)[:len(cluster.nodes)]
			for index, role := range scenario.roles {
				descriptor.Replicas[index+1].Role, cluster.nodes[index+1].confirmation = role, &scenario.answers[index]
			}
			cluster.router.AddRoutes(cluster.routes)
			leader := cluster.nodes[0]
			// The leader cannot confirm itself, so only the provisional result can complete the read.
			leader.intercept = func(request protocol.Request) bool { return request.Kind == protocol.KindRead }
			read := cluster.sendOperation(protocol.KindRead, testTimeout, makeKey(1))
			cluster.world.RunFor(2 * confirmationTimeout)
			require.Equal(t, scenario.isQuorum, read.isComplete)
			expectedKinds := []protocol.Kind{protocol.KindProvisionalRead}
			if !scenario.isQuorum {
				expectedKinds = append(expectedKinds, protocol.KindRead)
			}
			require.Equal(t, expectedKinds, listKinds(leader.requests))

			leader.intercept = nil
			cluster.requireSuccess(t, 2*time.Second, read)
			cluster.requireIdle(t)
		})
	}
}

func TestReadsBecomeProvisionalOnceTheTermIsKnown(t *testing.T) {
	const provisional, ordinary = protocol.KindProvisionalRead, protocol.KindRead
	for name, scenario := range map[string]struct {
		cachedLeader  protocol.ReplicaID
		expectedKinds []protocol.Kind
	}{
		"same leader in an earlier term": {1, []protocol.Kind{provisional, ordinary, ordinary, provisional}},
		"cached during the election":     {0, []protocol.Kind{ordinary, ordinary, provisional}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t, 1, 3)
			cluster.router.AddRoutes([]protocol.Route{{Descriptor: cluster.routes[0].Descriptor, Leader: scenario.cachedLeader, Term: 1}})
			cluster.electLeader(0, 0)
			for _, pause := range []time.Duration{0, 0, provisionalReadBackoff} {
				cluster.world.RunFor(pause)
				cluster.requireSuccess(t, confirmationTimeout/2, cluster.sendOperation(protocol.KindRead, testTimeout, makeKey(1)))
			}
			require.Equal(t, scenario.expectedKinds, listKinds(cluster.nodes[0].requests))
			cluster.requireIdle(t)
		})
	}
}
