package health

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/transport"
)

// testGateway sends operations to node a alone.
type testGateway struct {
	*GatewayMonitor
	isBusy         bool
	operationCount uint64
}

func (*testGateway) HandleDisconnect(string)                  {}
func (*testGateway) ListActiveNodes() (live, silent []string) { return []string{"a"}, nil }
func (*testGateway) KeepNodesActive()                         {}
func (*testGateway) IsBlockedBy([]string) bool                { return false }

func (g *testGateway) CountOperations() uint64 {
	if g.isBusy {
		g.operationCount += 1000
	}
	return g.operationCount
}

func TestBusyGatewaysShareTheWriteLimitOfTheSmallestNode(t *testing.T) {
	c := startCluster()
	for index, node := range c.nodes {
		node.options.MaxWriteCost = uint64(90_000 - 15_000*index)
	}
	var gateways [3]testGateway
	for index, name := range []string{"1", "2", "3"} {
		process := c.NewProcess(transport.GatewayPrefix + name)
		gateways[index].GatewayMonitor = StartGatewayMonitor(GatewayOptions{
			Environment: Environment{Loop: process, Network: process, Logger: slog.New(slog.DiscardHandler)},
			Router:      &gateways[index], CPUCount: 1, CanServe: func() bool { return true },
		})
		process.Handler = &gateways[index]
	}
	require.Equal(t, initialMaxWriteCost, gateways[0].GetMaxWriteCost())
	for index, expected := range []int{60_000, 30_000, 20_000} {
		gateways[index].isBusy = true
		c.RunFor(time.Second)
		require.Equal(t, expected, gateways[0].GetMaxWriteCost())
	}
	gateways[1].isBusy, gateways[2].isBusy = false, false
	c.RunFor(2 * time.Second)
	require.Equal(t, 60_000, gateways[0].GetMaxWriteCost())
}
