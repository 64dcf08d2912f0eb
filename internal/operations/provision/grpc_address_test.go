package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayGetsAGRPCAddress(t *testing.T) {
	topology := Topology{Seeds: []string{"10.0.1.1:7400"}}
	for expected, member := range map[string]Member{
		"10.0.1.2:8401": {Address: "10.0.1.2:7401"},
		":8401":         {Address: "gateway.example:443", ListenAddress: ":7401"},
		":9000":         {Address: "10.0.1.2:7401", GRPCListenAddress: ":9000"},
		"":              {Address: "127.0.0.1:7401"},
	} {
		require.Equal(t, expected, topology.newGatewayConfig(member).GRPCListenAddress)
	}
}
