package health

import (
	"maps"
	"slices"
	"time"
)

// A gateway reports the nodes that do not answer it to those that do, which tell the nodes concerned.
const (
	// maxGatewayReportAge, before scaling, is how long a report counts at each of its two recipients.
	maxGatewayReportAge = 120 * time.Millisecond
	// startupTime, before scaling, covers a connect timeout and the redial interval of a gateway.
	startupTime = 1500 * time.Millisecond
	// minUnreachableTickCount outlasts the reports about a node that has just resumed. It leaves time for
	// a handover within the second after which a gateway refuses the calls that need a silent range.
	minUnreachableTickCount = 8
)

// gatewayReport lists the nodes that one gateway could not reach at arrivalTime.
type gatewayReport struct {
	addresses   []string
	arrivalTime time.Duration
}

// countUnreachableGateways counts the gateways that report the node at address.
func (m *Monitor) countUnreachableGateways(address string) (count uint16) {
	for _, report := range m.gatewayReports {
		if slices.Contains(report.addresses, address) {
			count++
		}
	}
	return count
}

func (m *Monitor) updateReachability(now time.Duration) {
	maps.DeleteFunc(m.gatewayReports, func(_ string, report gatewayReport) bool {
		return now-report.arrivalTime > m.options.Timing.Apply(maxGatewayReportAge)
	})
	var gatewayCount uint16
	for _, peer := range m.links {
		if now-peer.arrivalTime <= m.options.Timing.Apply(maxGatewayReportAge) {
			gatewayCount = max(gatewayCount, peer.latest.unreachableCount)
		}
	}
	if gatewayCount == 0 || now-m.startTime < m.options.Timing.Apply(startupTime) {
		m.unreachableTickCount, m.unreachableCount = 0, 0
	} else if m.unreachableTickCount++; m.unreachableTickCount >= minUnreachableTickCount {
		m.unreachableCount = gatewayCount
	}
}
