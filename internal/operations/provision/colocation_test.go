package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func TestGatewayNamesItsNode(t *testing.T) {
	layout := createCluster(t)
	topology, err := layout.ReadTopology()
	require.NoError(t, err)
	node := topology.Nodes[0]
	addGateway(t, layout, Member{Name: "g2", Address: "10.0.0.10:7401", Node: node.Name})
	settings, err := config.LoadGateway(GetConfigFile(layout.GetGatewayDirectory("g2")))
	require.NoError(t, err)
	require.Equal(t, node.Name, settings.Node)

	for expected, change := range map[string]MemberChange{
		`process "g3": node="absent" is not a node of the cluster`: {Gateways: []Member{{Name: "g3", Address: "10.0.0.11:7401", Node: "absent"}}},
		`process "g3": rack="other" differs from rack=`:            {Gateways: []Member{{Name: "g3", Address: "10.0.0.11:7401", Node: node.Name, Rack: "other"}}},
		`process "n9": node="g1" is a field of gateways`:           {Nodes: []Member{{Name: "n9", Rack: node.Rack, Address: "10.0.0.11:7400", Node: "g1"}}},
	} {
		_, err := topology.ApplyChange(change)
		require.ErrorContains(t, err, expected)
	}
	topology.Gateways[0].Node = "absent"
	require.ErrorContains(t, topology.Validate(), `node="absent" is not a node of the cluster`)
}
