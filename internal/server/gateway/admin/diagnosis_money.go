package admin

import (
	"fmt"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
)

// summarizeMoney returns the money state and its sentence. Operators fail over on STOPPED, so these rules hold:
//
//  1. A probe that has timed out is no outage unless a second source confirms it. See isRangeDown.
//  2. The state is never STOPPED while a gateway counts commits.
//  3. Without placement the sentence covers only this gateway, which may be on the minority side of a partition.
func (d *diagnosis) summarizeMoney() (kaldenv1.Diagnosis_MoneyState, string) {
	scope := ""
	if d.status.IsPartial {
		scope = " through " + d.ownGateway.Name
	}
	committedRate := d.sumRates().Committed
	isBlocked := d.isIsolated() || !d.canIssueTimestamps() || d.isTailDown() && d.status.EvidenceTailCount <= 1
	switch {
	case committedRate > 0 && isBlocked:
		// Either the outage is more recent than the rates, or it is none.
		return kaldenv1.Diagnosis_UNKNOWN, fmt.Sprintf("Money may have just stopped: the latest count is %d transfers/s%s.", committedRate, scope)
	case isBlocked || d.areTransfersFailing():
		return kaldenv1.Diagnosis_STOPPED, "No money is moving" + scope + "."
	case d.hasUnavailableHotRange || d.isTailDown():
		return kaldenv1.Diagnosis_PARTLY_MOVING, fmt.Sprintf("Only some money can move: %d transfers/s commit%s.", committedRate, scope)
	case committedRate > 0:
		return kaldenv1.Diagnosis_MOVING, fmt.Sprintf("Money is moving: %d transfers/s%s.", committedRate, scope)
	case len(d.listUnconfirmedTimeouts()) > 0:
		return kaldenv1.Diagnosis_UNKNOWN, "It is unknown whether money can move. No transfer has committed" + scope + " in the last second."
	}
	return kaldenv1.Diagnosis_MOVING, "Money can move, but no transfer has committed" + scope + " in the last second."
}

// listKnownGateways returns the gateways whose state is current.
func (d *diagnosis) listKnownGateways() []placement.Gateway {
	if d.status.IsPartial {
		return []placement.Gateway{d.ownGateway}
	}
	return d.gateways
}

func (d *diagnosis) sumRates() (total placement.TransferRates) {
	for _, gateway := range d.listKnownGateways() {
		total.Committed, total.Refused, total.Retry = total.Committed+gateway.Rates.Committed, total.Refused+gateway.Rates.Refused, total.Retry+gateway.Rates.Retry
	}
	return total
}

// areTransfersFailing reports whether nothing commits, and no gateway is ready or all results ask for a retry.
func (d *diagnosis) areTransfersFailing() bool {
	total := d.sumRates()
	hasReadyGateway := slices.ContainsFunc(d.listKnownGateways(), func(gateway placement.Gateway) bool { return !gateway.IsDown && gateway.Problem == "" })
	return total.Committed == 0 && (!hasReadyGateway || total.Refused == 0 && total.Retry >= minRetryRate)
}

// isIsolated reports whether no node has answered this gateway's pings.
func (d *diagnosis) isIsolated() bool { return d.status.IsPartial && d.status.LiveNodeCount == 0 }

// isRangeDown reports whether no leader has answered the probe of a range, and the state of its
// nodes, replicas that wait despite a majority, or failing transfers confirm the outage.
func (d *diagnosis) isRangeDown(probed *kaldenv1.RangeLeader) bool {
	return probed.GetLeader() == "" &&
		(d.isConfirmedDown[probed.GetRangeId()] || !d.isOnlyHistoryWaiting && countRangesWaitingWithMajority(d.status.WaitingRanges) > 0 || d.areTransfersFailing())
}

func (d *diagnosis) canIssueTimestamps() bool {
	return !d.isRangeDown(d.status.Oracle) && (d.status.Clock == nil || d.status.Clock.IsSet)
}

func (d *diagnosis) isTailDown() bool { return d.isRangeDown(d.status.EvidenceTail) }

// listUnconfirmedTimeouts names the ranges whose probe has timed out although they are not known to be down.
func (d *diagnosis) listUnconfirmedTimeouts() (names []string) {
	if d.status.Oracle.GetLeader() == "" && !d.isRangeDown(d.status.Oracle) {
		names = append(names, "the oracle")
	}
	if d.status.EvidenceTail.GetLeader() == "" && !d.isTailDown() {
		names = append(names, "the evidence tail")
	}
	return names
}
