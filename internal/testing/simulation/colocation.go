package simulation

import (
	"fmt"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/versions"
)

// ListNodeNames returns the names of the first count nodes of a cluster.
func ListNodeNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("node-%d", index+1))
	}
	return names
}

// startAnnouncements tells placement what the process of a colocated gateway does. The next interval is the retry.
func (g *Gateway) startAnnouncements() {
	logic, loop := g.Core, g.Process
	eventloop.Repeat(loop, placement.AnnouncementInterval, func() {
		gateway := placement.Gateway{Name: g.name, Rack: g.Rack, Node: g.NodeName, StartTime: 1}
		if err := logic.CheckReadiness(); err != nil {
			gateway.Problem = err.Error()
		}
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			client := placement.Client{Loop: loop, Task: task, Sender: logic.Router, Deadline: loop.Now() + placement.AnnouncementInterval}
			answer, _ := client.AnnounceGateway(gateway)
			logic.ObserveColocations(g.name, answer.Colocations)
			_, _ = client.CheckIn(placement.Process{Name: g.name, IsGateway: true, Node: g.NodeName, Version: versions.Latest})
		})
	})
}
