package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFurtherMembersInheritSharedFields(t *testing.T) {
	for name, scenario := range map[string]struct {
		// existing holds the address and the monitoring address of each node.
		existing          [][2]string
		address, expected string
	}{
		"all interfaces":       {[][2]string{{"a:7400", ":7402"}, {"b:7400", ":7402"}}, "c:7400", ":7402"},
		"own host":             {[][2]string{{"a:7400", "a:7402"}, {"[fd00::1]:7400", "[fd00::1]:7402"}}, "[fd00::2]:7400", "[fd00::2]:7402"},
		"one port":             {[][2]string{{"a:7400", ":9100"}, {"b:7500", ":9100"}}, "c:7600", ":9100"},
		"one distance":         {[][2]string{{"a:7400", ":7402"}, {"a:7410", ":7412"}}, "a:7420", ":7422"},
		"port in use":          {[][2]string{{"a:7400", ":9100"}, {"b:7500", ":9100"}}, "a:7600", ""},
		"management interface": {[][2]string{{"a:7400", "a-management:7402"}}, "c:7400", ""},
		"no pattern":           {[][2]string{{"a:7400", ":7402"}, {"b:7400", ""}}, "c:7400", ""},
	} {
		var topology Topology
		for _, addresses := range scenario.existing {
			topology.Nodes = append(topology.Nodes, Member{Address: addresses[0], MonitoringAddress: addresses[1]})
		}
		added := []Member{{Address: scenario.address}, {Address: "d:1", MonitoringAddress: ":2"}}
		topology.InheritFields(added, nil)
		require.Equal(t, []Member{{Address: scenario.address, MonitoringAddress: scenario.expected}, {Address: "d:1", MonitoringAddress: ":2"}}, added, name)
	}

	topology := Topology{Gateways: []Member{
		{Address: "a:7401", ListenAddress: ":7401", Hosts: []string{"a.example", "ledger.example"}},
		{Address: "b:7401", ListenAddress: ":7401", Hosts: []string{"ledger.example"}},
	}}
	added := []Member{{Address: "c:443"}}
	topology.InheritFields(nil, added)
	require.Equal(t, Member{Address: "c:443", ListenAddress: ":443", Hosts: []string{"ledger.example"}}, added[0])
}

func TestReplacementKeepsItsFieldsAndPosition(t *testing.T) {
	lost := Member{Name: "n1", Rack: "a", Address: "a:7400", ListenAddress: ":7400", MonitoringAddress: "a:9100"}
	topology := Topology{
		Nodes:    []Member{lost, {Name: "n2", Rack: "b", Address: "b:7400"}},
		Gateways: []Member{{Name: "g1", Address: "g:7401"}}, Seeds: []string{"a:7400"},
	}
	changed, err := topology.ApplyChange(MemberChange{RemovedNames: []string{"n1"}, Nodes: []Member{lost.MoveTo("c:7500")}})
	require.NoError(t, err)
	require.Equal(t, Member{Name: "n1", Rack: "a", Address: "c:7500", ListenAddress: ":7500", MonitoringAddress: "c:9100"}, changed.Nodes[0])
	require.Equal(t, []string{"b:7400"}, changed.Seeds)

	_, err = topology.ApplyChange(MemberChange{RemovedNames: []string{"g1"}})
	require.ErrorContains(t, err, "at least one of each")
}
