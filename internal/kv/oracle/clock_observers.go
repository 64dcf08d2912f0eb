package oracle

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// After an outage, the wall clocks of the machines without a voter are observers of the voters' time. Two machines
// that agree on another time can keep the ledger clock unset. One can only delay it, since it may be the wrong one.

const (
	// maxProbedPeerCount bounds the nodes without a replica whose wall clocks the leader reads.
	maxProbedPeerCount = 32
	// maxSingleObserverWait, before scaling, gives a time service the chance to correct either side.
	maxSingleObserverWait = time.Minute
)

// clockObservers is what one leader has learned while the clock was not set.
type clockObservers struct {
	// wallClocks has the latest reading from each address, whose process may since have stopped.
	wallClocks map[string]sample
	// reports has the latest report of each gateway.
	reports map[string]sample
	// confirmationDeadline is the uptime until which a gateway's first objection awaits its second.
	confirmationDeadline time.Duration
	// hasGatewayReport is set by the first report, and reportedDuration counts the time since then.
	hasGatewayReport bool
	reportedDuration time.Duration
}

func (w *clockObservers) observeWallClock(address string, reading sample) {
	if w.wallClocks == nil {
		w.wallClocks = map[string]sample{}
	}
	w.wallClocks[address] = reading
}

func (w *clockObservers) replaceReport(address string, report sample) (previous sample) {
	if w.reports == nil {
		w.reports = map[string]sample{}
	}
	previous, w.reports[address] = w.reports[address], report
	return previous
}

// AddPeer makes the node at address a possible observer.
func (c *Clock) AddPeer(address string) { c.peers[address] = true }

func (m *stateMachine) hasReplicaAt(address string) bool {
	return slices.ContainsFunc(m.host.GetDescriptor().Replicas, func(replica protocol.Replica) bool { return replica.Address == address })
}

// listProbedPeers returns the nodes without a replica that a leader with an unset clock probes, spread over all addresses.
func (m *stateMachine) listProbedPeers() (addresses []string) {
	if m.leader == nil || m.clock.IsSet() || m.limit == 0 {
		return nil
	}
	peers := slices.DeleteFunc(slices.Sorted(maps.Keys(m.clock.peers)), m.hasReplicaAt)
	count := min(len(peers), maxProbedPeerCount)
	for index := range count {
		addresses = append(addresses, peers[index*len(peers)/count])
	}
	return addresses
}

// listMachineTimes estimates the wall time of each machine, on those with a voter as that voter's, and on others from the latest reading.
func (m *stateMachine) listMachineTimes(wallTime int64) (voterTimes, observerTimes []int64) {
	voters, _ := m.clock.listVoterClocks(anySendTime)
	var readings []machineReading
	for _, voter := range voters {
		readings = append(readings, machineReading{voter.Address, m.clock.samples[voter.Address].machineAliases, voter.WallTime, true})
	}
	wallClocks, uptime := m.leader.wallClocks, m.clock.options.Loop.GetUptime()
	for _, address := range slices.SortedFunc(maps.Keys(wallClocks), func(left, right string) int {
		return cmp.Or(cmp.Compare(wallClocks[right].receiveTime, wallClocks[left].receiveTime), cmp.Compare(left, right))
	}) {
		reading := wallClocks[address]
		readings = append(readings, machineReading{address, reading.machineAliases, reading.estimateTime(reading.wallTime, wallTime, uptime), false})
	}
	for _, reading := range keepFirstPerMachine(readings) {
		if reading.isVoter {
			voterTimes = append(voterTimes, reading.wallTime)
		} else {
			observerTimes = append(observerTimes, reading.wallTime)
		}
	}
	slices.Sort(observerTimes)
	return voterTimes, observerTimes
}

func countTimesNear(times []int64, center int64, tolerance time.Duration) (count int) {
	for _, value := range times {
		if time.Duration(value-center).Abs() <= tolerance {
			count++
		}
	}
	return count
}

// checkObservers returns why the clock cannot start at the voters' wallTime, or "". A time counts against that if
// more observers have it than have wallTime, and if the ledger clock has not already passed it.
func (m *stateMachine) checkObservers(wallTime, recordedTime int64) (unsetReason string) {
	voterTimes, observerTimes := m.listMachineTimes(wallTime)
	supportCount, timing := countTimesNear(observerTimes, wallTime, maxReportError), m.clock.options.Timing
	for _, otherTime := range observerTimes {
		lead, observerCount := time.Duration(wallTime-otherTime), countTimesNear(observerTimes, otherTime, maxWallClockSpread)
		if lead.Abs() <= maxReportError || observerCount <= supportCount || time.Duration(recordedTime-otherTime) > maxClockRegression {
			continue
		}
		if machineCount := observerCount + countTimesNear(voterTimes, otherTime, maxWallClockSpread); machineCount > 1 {
			return fmt.Sprintf("the voters' wall clocks read %s, but those of %d other machines %s", formatTime(wallTime), machineCount, formatTime(otherTime))
		}
		// The lead is at most the apparent outage, and a second observer may be about to report.
		waitDuration := min(max(lead/silentVoterWaitDivisor, timing.Apply(maxReportWait)), timing.Apply(maxSingleObserverWait))
		if m.leader.unsetDuration < waitDuration || m.leader.hasGatewayReport && m.leader.reportedDuration < waitDuration {
			unsetReason = fmt.Sprintf("waiting up to %s because the voters' wall clocks read %s, but that of one other machine %s",
				waitDuration.Round(time.Millisecond), formatTime(wallTime), formatTime(otherTime))
		}
	}
	return unsetReason
}
