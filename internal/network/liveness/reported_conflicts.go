package liveness

import (
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Only the two replicas that find a conflict store it, and an operator can name both as lost. The observers therefore remember each report of one.

// recordConflicts ignores a report without waits, which a store also sends before it has opened its replicas.
func (g *CounterObserverGroup) recordConflicts(address string, report *counterMessage) {
	waits := slices.DeleteFunc(slices.Clone(report.status.Waits), func(wait protocol.Wait) bool { return wait.Cause != protocol.CauseConflict })
	if len(waits) > 0 {
		g.conflicts[report.sender] = protocol.WaitReport{Location: protocol.Location{Store: report.sender, Address: address}, Incarnation: report.incarnation, Waits: waits}
	}
}

// ListConflicts returns the latest report with conflicts of each store, also if that is down by now.
func (g *CounterObserverGroup) ListConflicts() (reports []protocol.WaitReport) {
	for _, store := range slices.Sorted(maps.Keys(g.conflicts)) {
		reports = append(reports, g.conflicts[store])
	}
	return reports
}
