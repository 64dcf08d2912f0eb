package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnnouncementListsTheRunningGatewaysOfRegisteredNodes(t *testing.T) {
	m := newModel(t, makeNodes(3, 3), 1)
	announce := func(gateway Gateway) []Colocation {
		return m.executeRead(request{Action: actionAnnounceGateway, Gateway: gateway}).Colocations
	}
	require.Empty(t, announce(Gateway{Name: "separate", StartTime: 1}))
	require.Empty(t, announce(Gateway{Name: "misspelled", Node: "node-9", StartTime: 1}))
	announce(Gateway{Name: "gateway-2", Node: "node-2"})
	ready := Gateway{Name: "gateway-1", Node: "node-1", StartTime: 1}
	expected := []Colocation{{Gateway: "gateway-1", IsReady: true, Node: m.nodes[0].Node}, {Gateway: "gateway-2", Node: m.nodes[1].Node}}
	require.Equal(t, expected, announce(ready))
	m.runFor(m.machine.timing.Apply(announcementValidity))
	require.Equal(t, expected[:1], announce(ready))
}
