package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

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
