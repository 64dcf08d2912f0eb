package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// newHalfLossPlanner has an account range on the stores 1 to 6, of which the first three answer and are trusted.
func newHalfLossPlanner() *planner {
	descriptor := &protocol.Descriptor{ID: 1, StartKey: keyspace.TableAccount.GetStartKey(), EndKey: keyspace.TableAccount.GetEndKey()}
	p := &planner{clusterSurvey: &clusterSurvey{stores: map[string]protocol.StoreID{}, answers: map[string]protocol.RecoveryAnswer{}}, known: []*protocol.Descriptor{descriptor}}
	for store := protocol.StoreID(1); store <= 6; store++ {
		location := protocol.Location{Store: store, Address: fmt.Sprint("node-", store)}
		if descriptor.Replicas = append(descriptor.Replicas, protocol.Replica{Location: location, ID: protocol.ReplicaID(store)}); store > 3 {
			p.lostNodes = append(p.lostNodes, location.Address)
			continue
		}
		p.stores[location.Address], p.answers[location.Address] = store, protocol.RecoveryAnswer{AbandonedStores: []protocol.StoreID{4, 5, 6}}
		replica := protocol.SurveyedReplica{Descriptor: descriptor, CommitIndex: 5, LastTerm: 2, LastIndex: 5 + uint64(store), IsTrusted: true}
		p.replicas = append(p.replicas, surveyedReplica{replica, location})
	}
	return p
}

func TestLosslessForceKeepsTheWholeLongestLogAfterTheExclusion(t *testing.T) {
	for _, isExcluded := range []bool{true, false} {
		p := newHalfLossPlanner()
		if p.replicas[1].LastTerm = 3; !isExcluded {
			p.answers["node-1"] = protocol.RecoveryAnswer{AbandonedStores: []protocol.StoreID{4, 5}}
		}
		require.NoError(t, p.planRanges(false, true))
		require.Equal(t, !isExcluded, p.needsExclusion)
		require.Equal(t, protocol.StoreID(2), p.commands[0].Store)
		require.Equal(t, uint64(7), p.commands[0].KeptIndex)
		require.Equal(t, &protocol.LosslessForce{KeptTerm: 3, LostStores: []protocol.StoreID{4, 5, 6}}, p.commands[0].Lossless)
	}
}

func TestForceIsLosslessOnlyIfTrustedSurvivorsCoverEveryQuorum(t *testing.T) {
	for name, changePlanner := range map[string]func(*planner){
		"untrusted survivor": func(p *planner) { p.replicas[0].IsTrusted = false },
		"missing replica":    func(p *planner) { p.replicas = p.replicas[1:] },
		"lost majority of the three earlier voters": func(p *planner) {
			for _, index := range []int{1, 2, 3} {
				p.known[0].Replicas[index].Role = quorum.RoleIncoming
			}
		},
	} {
		p := newHalfLossPlanner()
		changePlanner(p)
		require.NoError(t, p.planRanges(false, true), name)
		require.Nil(t, p.commands[0].Lossless, name)
		require.Equal(t, uint64(5), p.commands[0].KeptIndex, name)
	}
}

func TestSilentSurvivorOfSixRefusesTheForce(t *testing.T) {
	p := newHalfLossPlanner()
	delete(p.stores, "node-1")
	p.replicas = p.replicas[1:]
	require.ErrorContains(t, p.planRanges(false, true), "has a replica on node-1, which does not answer")
}
