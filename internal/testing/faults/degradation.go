package faults

import "time"

// drawLastingDuration usually outlasts the time after which a degraded node hands over its leaders.
func (i *Injector) drawLastingDuration() time.Duration {
	return min(i.drawDuration(time.Second, 3*time.Second), i.getRemainingTime())
}

// delayLinks delays all that target sends, or all that it receives.
func (i *Injector) delayLinks(target string) bool {
	isSender := i.drawChance(0.5)
	i.network.DelayLinks(i.drawLastingDuration(), i.drawDuration(10*time.Millisecond, 80*time.Millisecond), func(from, to string) bool {
		return isSender && from == target || !isSender && to == target
	})
	return true
}

// cutRacks separates the rack of target from one other rack. Each gateway is in the rack of a random node.
func (i *Injector) cutRacks(target string) bool {
	racks := map[string]string{}
	for _, process := range i.listProcesses() {
		node := process
		if !i.isNode(process) {
			node = i.drawAnyNode()
		}
		racks[process] = i.cluster.GetRack(node)
	}
	first, second := racks[target], racks[i.drawAnyNode()]
	if first != second {
		i.cutLinks(i.drawLastingDuration(), i.drawChance(0.5), func(from, to string) bool {
			return racks[from] == first && racks[to] == second || racks[from] == second && racks[to] == first
		})
	}
	return first != second
}
