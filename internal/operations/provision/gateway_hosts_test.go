package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANewGatewayHostMayNotHaveAnUnderscore(t *testing.T) {
	gateway := Member{Name: "gateway-1", Address: "bank_gateway:7401"}
	topology := Topology{Nodes: []Member{{Name: "node-1", Address: "bank_node:7400", Rack: "a"}}, Gateways: []Member{gateway}}
	require.ErrorContains(t, Layout(t.TempDir()).Create(topology), `address="bank_gateway:7401" has an underscore`)

	_, err := topology.ApplyChange(MemberChange{Gateways: []Member{{Name: "gateway-2", Address: "other_gateway:7401"}}})
	require.ErrorContains(t, err, `address="other_gateway:7401" has an underscore`)
	_, err = topology.ApplyChange(MemberChange{RemovedNames: []string{gateway.Name}, Gateways: []Member{gateway}})
	require.NoError(t, err)
}
