package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestPreviousAddressNamesLostStore(t *testing.T) {
	replaced := protocol.Replica{Location: protocol.Location{Store: 1, Address: "old:1"}}
	p := &planner{
		clusterSurvey: &clusterSurvey{names: map[string]string{"new:1": "node-1"}}, lostNodes: []string{"old:1", "other:1"},
		known: []*protocol.Descriptor{{Replicas: []protocol.Replica{replaced}}},
	}
	unknownNames, _ := p.listUnknownNames(nil)
	require.Equal(t, []string{"other:1"}, unknownNames)
	require.False(t, p.isRemaining(replaced))
}

// The exclusion of the named node would end its conflict.
func TestRepairOfAGapIsRefusedBesideAConflict(t *testing.T) {
	p := &planner{clusterSurvey: &clusterSurvey{}, reopened: []*protocol.Descriptor{{ID: 1, StartKey: keyspace.GetArchiveStartKey()}}}
	require.NoError(t, p.planReopening())
	p.waiting = []surveyedReplica{{SurveyedReplica: protocol.SurveyedReplica{Descriptor: &protocol.Descriptor{ID: 2}, Waits: []protocol.Wait{{Cause: protocol.CauseConflict}}}}}
	require.ErrorContains(t, p.planReopening(), "conflicts with its replica")
}
