package multiraft

// misdirectedLimit is the number of reports from followers, with no request from any gateway
// between them, after which a leader concludes that gateways cannot reach it.
const misdirectedLimit = 12

// reachability moves leadership away from a store that its peers can reach but gateways cannot.
// Such gateways keep trying the followers, which report that at most once per tick.
type reachability struct {
	replica *replica
	// gatewayTick is the store tick of the latest request from a gateway, and reportTick that of
	// the latest report.
	gatewayTick, reportTick int
	misdirectedCount        int
}

func (re *reachability) observeGateway() {
	re.gatewayTick, re.misdirectedCount = re.replica.store.tickCount, 0
}

func (re *reachability) reportMisdirectedRequests() {
	r := re.replica
	if m := r.membership.findMember(r.election.leaderID); m != nil && re.gatewayTick == r.store.tickCount && re.reportTick != r.store.tickCount {
		re.reportTick = r.store.tickCount
		r.sendMessage(m, messageMisdirected, nil)
	}
}

func (re *reachability) handleMisdirected(m *member) {
	r := re.replica
	if re.misdirectedCount++; r.isLeader() && re.misdirectedCount >= misdirectedLimit && r.replicator.isCaughtUp(m.ID) {
		re.misdirectedCount = 0
		r.membership.transferLeader(m.ID)
	}
}
