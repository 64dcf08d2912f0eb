package health

import (
	"maps"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/network/transport"
)

// getLinkName removes, from the peer name of a gateway, the number of its connection.
func getLinkName(peer string) string {
	name, _, _ := strings.Cut(peer, "#")
	return name
}

// ListDegradedLinks returns the cause of each degraded link of the node, or nil. A key is the address
// of a node, or transport.GatewayPrefix and the name of a gateway.
func (m *Monitor) ListDegradedLinks() (causes map[string]Cause) {
	for name, state := range m.linkStates {
		if state.status.IsDegraded() {
			if causes == nil {
				causes = make(map[string]Cause)
			}
			causes[name] = state.status.Cause
		}
	}
	return causes
}

// judgeLinks ends a period, and returns the cause that its links give the node, or "". A leader waits for
// every gateway, but for a slow follower only if it has no quorum of others.
func (m *Monitor) judgeLinks() (nodeCause Cause) {
	causes, slowNodeCount := make(map[string]Cause), 0
	for name, peer := range m.links {
		if cause := m.findLinkCause(peer); cause != "" && !peer.latest.isDraining {
			causes[getLinkName(name)] = max(causes[getLinkName(name)], cause)
			if transport.IsNode(name) {
				slowNodeCount++
			} else {
				nodeCause = CauseGatewayLink
			}
		}
	}
	if slowNodeCount > 1 && m.options.Store.NeedsPeerForQuorum(func(address string) bool { return causes[address] != "" }) {
		nodeCause = CauseQuorumLinks
	}
	for _, name := range slices.Concat(m.cutGateways, slices.Collect(maps.Keys(m.cutNodes))) {
		// A lossy link is silent during each retransmission timeout. A cut one has no measurement after maxMessageAge.
		if causes[name] != CauseLoss {
			causes[name] = CauseCut
		}
	}
	clear(m.cutNodes)
	for name := range causes {
		if m.linkStates[name] == nil {
			m.linkStates[name] = &hysteresis{timing: m.Timing}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.linkStates)) {
		state := m.linkStates[name]
		wasDegraded := state.status.IsDegraded()
		state.addPeriod(m.Loop.Now(), causes[name], true, 0)
		if state.status.IsDegraded() && !wasDegraded {
			m.Logger.Warn("link is degraded", "peer", name, "cause", state.status.Cause)
		} else if state.score == 0 && state.status.Severity == SeverityNone {
			delete(m.linkStates, name)
		}
	}
	return nodeCause
}
