package admission

// Reads of up to maxOrdinaryReadFactor times the cost of the arriving transfers share the capacity with them by weight. A banking app has half of that.
const maxOrdinaryReadFactor = 8

// classifyFlows decides which flows yield.
//
// Weights divide the work in flight, but everything in flight waits in the same queues of the nodes. To keep the latency of
// other calls low, a flow is limited to the yield window if it is bulk and any protected flow is present, or if its demand is
// excessive and either another identity or a kind of higher priority is present whose demand is not. Those may be on any gateway.
func (s *Scheduler[I]) classifyFlows() {
	clear(s.isExcessiveByIdentity)
	firstPoliteKind, hasExcessiveTransfers := kindCount, false
	var transferRate, readRate float64
	for _, current := range s.flows {
		isExcessive := current.demand.isExcessive()
		if current.Kind == KindTransfer {
			transferRate, hasExcessiveTransfers = transferRate+current.getArrivalRate(), hasExcessiveTransfers || isExcessive
		} else if !current.Kind.IsBulk() {
			readRate += current.getArrivalRate()
		}
		if current.Kind.isProtected() && (isExcessive || current.isPresent()) {
			if s.isExcessiveByIdentity[current.Identity] = s.isExcessiveByIdentity[current.Identity] || isExcessive; !isExcessive {
				firstPoliteKind = min(firstPoliteKind, current.Kind)
			}
		}
	}
	var politeMask, excessiveMask uint64
	for identity, isExcessive := range s.isExcessiveByIdentity {
		if isExcessive {
			excessiveMask |= getIdentityMask(identity)
		} else {
			politeMask |= getIdentityMask(identity)
		}
	}
	ownMask := politeMask
	if len(s.isExcessiveByIdentity) > 0 {
		ownMask |= onlineBit
	}
	remoteMask := s.peers.ExchangeOnlineMask(ownMask)
	if remoteMask&^onlineBit != 0 && s.peerRate > 0 && !hasExcessiveTransfers {
		firstPoliteKind = KindTransfer
	}
	// Clients need not spread reads and transfers over the gateways alike.
	maxOrdinaryRate := maxOrdinaryReadFactor * max(transferRate, float64(s.peerRate))
	s.yieldingCount, s.heavyCost = 0, 0
	for _, current := range s.flows {
		wasYielding, isExcessive := current.isYielding, current.demand.isExcessive()
		// Many reads of the log saturate the gateway's processors. Their excess then stays in the sockets, where it cannot be counted.
		isBulk := current.Kind.IsBulk() || current.Kind == KindLog && current.getArrivalRate() > maxOrdinaryRate
		hasPoliteIdentity := (politeMask|remoteMask)&^(excessiveMask|getIdentityMask(current.Identity)|onlineBit) != 0
		current.isYielding = isBulk && ownMask|remoteMask != 0 ||
			isExcessive && !current.Kind.IsBulk() && (hasPoliteIdentity || firstPoliteKind < current.Kind && readRate > maxOrdinaryRate)
		if current.isYielding && (current.hasJobs() || current.active.total > 0) {
			s.yieldingCount++
		}
		if current.isYielding && !wasYielding && !isBulk {
			s.yield.beginProbe(s.loop.Now(), false) // The baselines include the delay that the flow has caused so far.
		}
		if current.isHeavy = isBulk || isExcessive; current.isHeavy {
			s.heavyCost += current.active.total
		}
	}
}

// canStartYielding reports whether the yield window has room for the next item of starting, which has cost.
func (s *Scheduler[I]) canStartYielding(starting *flow[I], cost int) bool {
	activeCost := starting.active.total
	isWindowFull := activeCost*max(s.yieldingCount, 1) >= min(minYieldCost, s.yield.cost) && s.heavyCost >= s.yield.cost
	// A large item arrives at the nodes as one burst, which raises the p99 far more than the mean. So it runs alone.
	return !isWindowFull && (cost <= minYieldCost || activeCost == 0) && !s.yield.isPausedFor(cost)
}
