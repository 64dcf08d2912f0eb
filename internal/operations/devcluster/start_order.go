package devcluster

import (
	"context"
	"net"
	"slices"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// startInOrder starts all nodes and gateways. Forwarders and their seeds come first, because a node
// whose reports cannot be forwarded connects to the seeds directly.
func (c *Cluster) startInOrder(ctx context.Context) error {
	isEarly := map[string]bool{}
	for _, node := range c.Nodes {
		settings, err := config.LoadNode(provision.GetConfigFile(c.layout.GetNodeDirectory(node.Name)))
		if err != nil {
			return err
		}
		for _, address := range slices.Concat(settings.Forwarders, settings.Seeds) {
			isEarly[address] = isEarly[address] || len(settings.Forwarders) > 0
		}
	}
	groups := map[bool][]*Process{}
	for _, process := range c.ListProcesses() {
		groups[isEarly[process.Address]] = append(groups[isEarly[process.Address]], process)
	}
	if err := StartProcesses(groups[true]); err != nil {
		return err
	}
	for _, node := range groups[true] {
		if err := wait.PollUntilSuccess(ctx, probeInterval, readyTimeout, func() error { return node.checkStarted(ctx) }); err != nil {
			return err
		}
	}
	return StartProcesses(groups[false])
}

// checkStarted fails while the node runs but does not listen. The wait for readiness reports an exit.
func (p *Process) checkStarted(ctx context.Context) error {
	if !p.IsRunning() || p.MonitoringAddress == "" {
		return nil
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", p.MonitoringAddress)
	if err != nil {
		return err
	}
	return connection.Close()
}
