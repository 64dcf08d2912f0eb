package multiraft

// misdirectedLimit is the number of reports from followers, with no request from any gateway
// between them, after which a leader concludes that gateways cannot reach it.
const misdirectedLimit = 12

// reachability moves leadership away from a store that its peers can reach but gateways cannot.
// Such gateways keep trying the followers, which report that at most once per tick.
type reachability struct {
	// gatewayTick is the store tick of the latest request from a gateway, and reportTick that of
	// the latest report.
	gatewayTick, reportTick int
	misdirectedCount        int
}

func (r *replica) reportMisdirectedRequests() {
	if m := r.findMember(r.leaderID); m != nil && r.gatewayTick == r.store.tickCount && r.reportTick != r.store.tickCount {
		r.reportTick = r.store.tickCount
		r.sendMessage(m, messageMisdirected, nil)
	}
}

func (r *replica) handleMisdirected(m *member) {
	if r.misdirectedCount++; r.isLeader() && r.misdirectedCount >= misdirectedLimit && r.isCaughtUp(m.ID) {
		r.misdirectedCount = 0
		r.transferLeader(m.ID)
	}
}
