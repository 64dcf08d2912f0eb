package faults

import (
	"slices"
	"time"
)

// Degradation is a fault of one node, or of its surroundings, that leaves a healthy majority for duration. It
// reports whether it applied. The cluster must implement Links and Syncs.
type Degradation func(i *Injector, duration time.Duration, node string) bool

// Degradations holds every Degradation by name. docs/internals/testing.md describes them.
var Degradations = map[string]Degradation{
	"late_sender":               impairSender(Impairment{Delay: 25 * time.Millisecond}),
	"packet_loss":               impairSender(Impairment{LossRate: 0.02}),
	"narrow_links":              impairSender(Impairment{BitsPerSecond: 20e6}),
	"late_node_link":            (*Injector).delayNodeLink,
	"late_gateway_link":         (*Injector).delayGatewayLink,
	"cut_gateway_link":          (*Injector).cutGatewayLink,
	"cut_rack_pair":             (*Injector).cutRackPair,
	"cut_link_and_dead_gateway": (*Injector).cutLinkAndKillGateway,
	"stalled_connections":       (*Injector).stallConnections,
	"late_gateway":              impairGateway(Impairment{Delay: 25 * time.Millisecond}),
	"lossy_gateway":             impairGateway(Impairment{LossRate: 0.02}),
	"isolated_gateway":          (*Injector).isolateGateway,
	"late_cluster":              (*Injector).delayAllLinks,
	// A write with a sync takes three operations of a disk.
	"disk_150_iops": delaySyncs(3 * time.Second / 150),
	"disk_40_iops":  delaySyncs(3 * time.Second / 40),
	"hung_row_sync": (*Injector).hangRowSyncs,
}

// drawLastingDuration usually outlasts the time after which a degraded node hands over its leaders.
func (i *Injector) drawLastingDuration() time.Duration {
	return min(i.drawDuration(time.Second, 3*time.Second), i.getRemainingTime())
}

// delayLinks delays all that target sends, or all that it receives.
func (i *Injector) delayLinks(target string) bool {
	isSender := i.drawChance(0.5)
	i.links.ImpairLinks(i.drawLastingDuration(), Impairment{Delay: i.drawDuration(10*time.Millisecond, 80*time.Millisecond)}, func(from, to string) bool {
		return isSender && from == target || !isSender && to == target
	})
	return true
}

func impairSender(impairment Impairment) Degradation {
	return func(i *Injector, duration time.Duration, node string) bool {
		i.links.ImpairLinks(duration, impairment, func(from, _ string) bool { return from == node })
		return true
	}
}

func impairGateway(impairment Impairment) Degradation {
	return func(i *Injector, duration time.Duration, _ string) bool {
		return impairSender(impairment)(i, duration, i.drawGateway())
	}
}

// selectLink selects both directions between first and second.
func selectLink(first, second string) func(from, to string) bool {
	return func(from, to string) bool { return from == first && to == second || from == second && to == first }
}

// selectProcess selects both directions of every link of process.
func selectProcess(process string) func(from, to string) bool {
	return func(from, to string) bool { return from == process || to == process }
}

// drawNodeOfOtherRack returns "" if there is only one rack.
func (i *Injector) drawNodeOfOtherRack(node string) string {
	others := filterNames(i.cluster.ListNodes(), func(other string) bool { return i.cluster.GetRack(other) != i.cluster.GetRack(node) })
	if len(others) == 0 {
		return ""
	}
	return DrawElement(i.options.Random, others...)
}

func (i *Injector) delayLink(duration time.Duration, source, destination string) bool {
	i.links.ImpairLinks(duration, Impairment{Delay: 25 * time.Millisecond}, func(from, to string) bool { return from == source && to == destination })
	return destination != ""
}

func (i *Injector) delayNodeLink(duration time.Duration, node string) bool {
	return i.delayLink(duration, node, i.drawNodeOfOtherRack(node))
}

func (i *Injector) delayGatewayLink(duration time.Duration, node string) bool {
	return i.delayLink(duration, node, i.drawGateway())
}

func (i *Injector) delayAllLinks(duration time.Duration, _ string) bool {
	i.links.ImpairLinks(duration, Impairment{Delay: 10 * time.Millisecond}, func(_, _ string) bool { return true })
	return true
}

// cutGatewayLink cuts only what node sends to one gateway.
func (i *Injector) cutGatewayLink(duration time.Duration, node string) bool {
	gateway := i.drawGateway()
	i.cutLinks(duration, false, func(from, to string) bool { return from == node && to == gateway })
	return true
}

func (i *Injector) isolateGateway(duration time.Duration, _ string) bool {
	hasOtherGateway := len(i.cluster.ListGateways()) > 1
	if hasOtherGateway {
		i.cutLinks(duration, false, selectProcess(i.drawGateway()))
	}
	return hasOtherGateway
}

// cutLinkAndKillGateway leaves locks that node must resolve without its link to another node.
func (i *Injector) cutLinkAndKillGateway(duration time.Duration, node string) bool {
	peer, gateway := i.drawNodeOfOtherRack(node), i.drawGateway()
	if peer == "" || len(i.cluster.ListGateways()) < 2 {
		return false
	}
	i.cutLinks(duration, false, selectLink(node, peer))
	return i.interruptTransfers(func() { i.KillProcesses(duration, gateway) })
}

func (i *Injector) stallConnections(duration time.Duration, node string) bool {
	i.links.StallConnections(duration, selectProcess(node))
	return true
}

// cutRacks separates the rack of target from one other rack. Each gateway is in the rack of a random node.
func (i *Injector) cutRacks(target string) bool {
	racks := i.listRacks(func(string) string { return i.drawAnyNode() })
	first, second := racks[target], racks[i.drawAnyNode()]
	if first != second {
		i.cutLinks(i.drawLastingDuration(), i.drawChance(0.5), func(from, to string) bool { return selectLink(first, second)(racks[from], racks[to]) })
	}
	return first != second
}

// cutRackPair separates the rack of node from another. The gateways are in those two racks in turn.
func (i *Injector) cutRackPair(duration time.Duration, node string) bool {
	peer := i.drawNodeOfOtherRack(node)
	if peer == "" {
		return false
	}
	racks := i.listRacks(func(gateway string) string {
		return []string{peer, node}[slices.Index(i.cluster.ListGateways(), gateway)%2]
	})
	i.cutLinks(duration, false, func(from, to string) bool { return selectLink(racks[node], racks[peer])(racks[from], racks[to]) })
	return true
}

// listRacks returns the rack of each process. That of a gateway is the rack of the node that findNeighbor returns.
func (i *Injector) listRacks(findNeighbor func(gateway string) string) map[string]string {
	racks := map[string]string{}
	for _, process := range i.listProcesses() {
		node := process
		if !i.isNode(process) {
			node = findNeighbor(process)
		}
		racks[process] = i.cluster.GetRack(node)
	}
	return racks
}

func delaySyncs(delay time.Duration) Degradation {
	return func(i *Injector, duration time.Duration, node string) bool {
		i.syncs.DelaySyncs(node, duration, delay)
		return true
	}
}

func (i *Injector) hangRowSyncs(duration time.Duration, node string) bool {
	i.syncs.HangRowSyncs(node, duration)
	return true
}
