package health

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/transport"
)

// A gateway reports the nodes that do not answer it to those that do, which tell the nodes concerned.
const (
	// maxGatewayReportAge, before scaling, is how long a report counts at each of its two recipients.
	maxGatewayReportAge = 120 * time.Millisecond
	// startupTime, before scaling, covers a connect timeout and the redial interval of a gateway.
	startupTime = 1500 * time.Millisecond
	// minCutTickCount outlasts the reports about a node that has just resumed. It leaves time for
	// a handover within the second after which a gateway refuses the calls that need a silent range.
	minCutTickCount = 8
)

// collectGatewayReports returns, by the address of a node, the gateways that cannot reach it. A gateway that
// sends its clients away is left out: leaders must not crowd onto the few nodes that it reaches.
func (m *Monitor) collectGatewayReports() (reports map[string][]string) {
	for name, peer := range m.links {
		if transport.IsNode(name) || peer.latest.isDraining || !m.isRecent(peer.arrivalTime, maxGatewayReportAge) {
			continue
		}
		for _, address := range peer.latest.silentNodes {
			if reports == nil {
				reports = make(map[string][]string)
			}
			reports[address] = insertName(reports[address], getLinkName(name))
		}
	}
	return reports
}

// insertName keeps names sorted and unique.
func insertName(names []string, name string) []string {
	if index, isPresent := slices.BinarySearch(names, name); !isPresent {
		return slices.Insert(names, index, name)
	}
	return names
}

func (m *Monitor) updateCutGateways() {
	var names []string
	for address, peer := range m.links {
		if transport.IsNode(address) && m.isRecent(peer.arrivalTime, maxGatewayReportAge) {
			for _, name := range peer.latest.cutGateways {
				names = insertName(names, name)
			}
		}
	}
	if len(names) == 0 || m.isRecent(m.startTime, startupTime) {
		m.cutTickCount, m.cutGateways = 0, nil
	} else if m.cutTickCount++; m.cutTickCount >= minCutTickCount {
		m.cutGateways = names
	}
}
