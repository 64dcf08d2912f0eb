package faults

import (
	"slices"
	"time"
)

func (i *Injector) cutLinks(duration time.Duration, holdsFrames bool, isCut func(from, to string) bool) {
	i.links.CutLinks(min(duration, i.getRemainingTime()), holdsFrames, isCut)
}

// cutNetwork is cutLinks with a random duration and kind.
func (i *Injector) cutNetwork(isCut func(from, to string) bool) bool {
	i.cutLinks(i.DrawFaultDuration(), i.drawChance(0.5), isCut)
	return true
}

// causeLag keeps all log entries from node for duration. Without Network, it stops the node.
func (i *Injector) causeLag(duration time.Duration, node string) {
	if i.network == nil {
		i.KillProcesses(duration, node)
	} else {
		i.cutLinks(duration, false, func(_, to string) bool { return to == node })
	}
}

// isolateNodes makes all other nodes unreachable for nodes. Without Network, it pauses the others.
func (i *Injector) isolateNodes(duration time.Duration, nodes ...string) {
	isOutside := func(node string) bool { return !slices.Contains(nodes, node) }
	if i.network == nil {
		i.PauseProcesses(duration, filterNames(i.cluster.ListNodes(), isOutside)...)
	} else {
		i.cutLinks(duration, false, func(from, to string) bool { return i.isNode(from) && i.isNode(to) && isOutside(from) != isOutside(to) })
	}
}

// partitionNetwork separates target and some gateways and nodes from the rest, perhaps in one direction.
func (i *Injector) partitionNetwork(target string) bool {
	isInside := map[string]bool{}
	for _, process := range i.listProcesses() {
		isInside[process] = process == target || i.drawChance(0.15) || !i.isNode(process) && i.drawChance(0.4)
	}
	direction := i.options.Random.IntN(5)
	return i.cutNetwork(func(from, to string) bool {
		return isInside[from] && !isInside[to] && direction != 0 || !isInside[from] && isInside[to] && direction != 1
	})
}

// isolateProcess separates target from the nodes, but not from the gateways.
func (i *Injector) isolateProcess(target string) bool {
	return i.cutNetwork(func(from, to string) bool { return from == target && i.isNode(to) || to == target && i.isNode(from) })
}

// resetPeers cuts target off from the nodes and some gateways, and closes only their ends of the
// connections. They replace its leaders at once, while it still serves the other gateways.
func (i *Injector) resetPeers(target string) bool {
	isReset := map[string]bool{}
	for _, process := range i.listProcesses() {
		if isReset[process] = process != target && (i.isNode(process) || i.drawChance(0.5)); isReset[process] {
			i.options.Loop.After(i.options.Latency, func() { i.network.ResetConnection(process, target) })
		}
	}
	return i.cutNetwork(func(from, to string) bool { return from == target && isReset[to] || to == target && isReset[from] })
}

func (i *Injector) cutRandomLinks(string) bool {
	return i.cutNetwork(func(_, _ string) bool { return i.drawChance(0.15) })
}

func (i *Injector) closeConnection(target string) bool {
	peer := DrawElement(i.options.Random, i.listProcesses()...)
	if peer != target {
		i.network.CloseConnection(target, peer)
	}
	return peer != target
}

// stallGateway holds back what target sends to one node, and soon everything that it sends. Nodes
// resolve its locks while its other prewrites, which have not timed out yet, are still in transit.
func (i *Injector) stallGateway(target string) bool {
	node, endTime := i.DrawNode(), i.options.Loop.Now()+i.drawDuration(300*time.Millisecond, 800*time.Millisecond)
	i.cutLinks(endTime-i.options.Loop.Now(), true, func(from, to string) bool { return from == target && to == node })
	return i.interruptTransfers(func() {
		i.cutLinks(endTime-i.options.Loop.Now(), true, func(from, _ string) bool { return from == target })
	})
}

// duplicateRequests often gives target the acknowledgement of one copy of a prewrite and the result of another.
func (i *Injector) duplicateRequests(target string) bool {
	i.internals.DuplicateRequests(target, i.DrawFaultDuration())
	return true
}
