package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	// adaptationDuration is the time from the start of a degradation until every call must succeed again.
	adaptationDuration = 2 * time.Second
	// degradationDuration also covers the calls that start meanwhile, until their deadlines.
	degradationDuration = adaptationDuration + progressDuration + defaultCallTimeout
)

// selectDegradation gives one seed in three a degradation, or every seed one of those in names.
func selectDegradation(seed uint64, names []string) string {
	if len(names) == 0 && seed%3 == 0 {
		seed, names = seed/3, faults.ListDegradations()
	}
	if names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return faults.Degradations[name] == nil }); len(names) == 0 {
		return ""
	}
	return names[seed%uint64(len(names))]
}

// runDegradation requires progress while the scenario's degradation lasts. It begins in a repaired
// cluster, so that every range keeps a healthy majority.
func (r *run) runDegradation() error {
	if r.scenario.Degradation == "" {
		return nil
	}
	if err := r.waitForRepair(); err != nil || !r.survivesRackLoss() {
		return err
	}
	r.network.isHealed, r.network.lossRate, r.network.duplicationRate, r.network.delayRate = false, 0, 0, 0
	r.isDegraded = true
	r.injector.BeginFaults(degradationDuration)
	target := r.injector.DrawNode()
	if faults.Degradations[r.scenario.Degradation](r.injector, degradationDuration, target) {
		r.counts["degradation_"+r.scenario.Degradation]++
		r.logger.Info("injected degradation", "degradation", r.scenario.Degradation, "target", target)
		r.traffic.ExcuseCalls(adaptationDuration)
		r.runLoad(adaptationDuration, 2*callInterval)
		r.pendingCallCount, r.degradedCallTime = 0, r.World.Now()
		r.runLoad(progressDuration, callInterval)
		r.World.RunUntil(defaultCallTimeout, func() bool { return r.pendingCallCount == 0 })
	}
	r.injector.EndFaults()
	r.network.isHealed = true
	return nil
}

// survivesRackLoss reports whether every range has voters in all racks, and none has a majority in one.
func (r *run) survivesRackLoss() bool {
	racks, survives := map[protocol.StoreID]string{}, true
	for _, n := range r.Nodes {
		racks[n.Store] = n.Rack
	}
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		counts := map[string]int{}
		for _, member := range status.Descriptor.Replicas {
			counts[racks[member.Store]]++
		}
		survives = survives && len(counts) >= rackCount && 2*slices.Max(slices.Collect(maps.Values(counts))) < len(status.Descriptor.Replicas)
	})
	return survives
}

// selectReadyGateway chooses as the Go client does. It returns nil if no gateway is ready.
func (r *run) selectReadyGateway() *Gateway {
	ready := slices.DeleteFunc(slices.Clone(r.Gateways), func(g *Gateway) bool { return !g.Process.IsAlive() || g.CheckReadiness() != nil })
	if len(ready) == 0 {
		return nil
	}
	return faults.DrawElement(r.random, ready...)
}
