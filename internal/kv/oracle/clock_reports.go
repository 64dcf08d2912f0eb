package oracle

import (
	"fmt"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// To voters that have all restarted, wall clocks that agree on a wrong time look like a long outage. A gateway that kept
// running can tell the difference: it advances its last reading of the ledger clock by its monotonic clock. It reports
// that time only if its own wall clock confirms it, so that no single wrong clock keeps the ledger from starting.
// Every gateway also reports its wall clock, as an observer.

const (
	// Before scaling, a gateway reads the ledger clock every clockReadInterval, or every clockReportInterval while it gets
	// no timestamp, and the leader waits up to maxReportWait for a first report.
	clockReadInterval   = 10 * time.Second
	clockReportInterval = 250 * time.Millisecond
	maxReportWait       = time.Second
	// maxSilentGatewayWait replaces maxReportWait with ClockOptions.AreReportsRequired.
	maxSilentGatewayWait = 30 * time.Second
	// maxReportError is how far the voters' wall time may be from a report. A gateway's own may be half as far.
	maxReportError = 10 * time.Second
)

// StartClockReports reports the gateway's clocks. address is its host:port, or else its name.
// machineAliases is a result of FormatMachineAliases.
func (c *Client) StartClockReports(timing protocol.Timing, address, machineAliases string) {
	var readTime time.Duration
	var previousTimestamp uint64
	isReading := false
	eventloop.Repeat(c.loop, timing.Apply(clockReportInterval), func() {
		isStalled := c.highestTimestamp == previousTimestamp && (len(c.inFlight) > 0 || c.IsUnavailable())
		if previousTimestamp = c.highestTimestamp; isReading || !isStalled && c.loop.Now() < readTime {
			return
		}
		operation, estimate, wallTime := []byte{operationReadClock}, c.EstimateClock().Time, readWallTime(c.loop)
		if c.lastClock.Time == 0 || time.Duration(wallTime-estimate).Abs() >= maxReportError/2 {
			estimate = 0
		}
		operation = append(codec.AppendUint64(codec.AppendUint64(operation, uint64(estimate)), uint64(wallTime)), strings.TrimSpace(address+" "+machineAliases)...)
		isReading = true
		c.sendClockOperation(operation, c.loop.Now()+timing.Apply(maxRoundTrip), func(status ClockStatus, err error) {
			if isReading, readTime = false, 0; err == nil && status.UnsetReason == "" {
				readTime = c.loop.Now() + timing.Apply(clockReadInterval)
			}
		})
	})
}

// observeReport reads a gateway's ledger time, or zero, and its wall time as 8 bytes each, and then its address
// and machine aliases, separated by spaces.
// A ledger time that is ahead of a set clock shows that the voters' monotonic clocks have stood still, if their wall clocks confirm it.
func (m *stateMachine) observeReport(reader *codec.Reader) {
	uptime := m.clock.options.Loop.GetUptime()
	report := sample{sendTime: uptime - m.clock.options.Timing.Apply(maxRoundTrip), receiveTime: uptime, epoch: m.epoch}
	report.ledgerTime, report.wallTime = int64(reader.ReadUint64()), int64(reader.ReadUint64())
	address, aliases, _ := strings.Cut(string(reader.ReadRest()), " ")
	switch report.machineAliases = aliases; {
	case reader.Err() != nil:
	case !m.clock.IsSet():
		previous := m.leader.replaceReport(address, report)
		if m.leader.observeWallClock(address, report); report.ledgerTime == 0 {
			m.leader.hasGatewayReport = true
		} else if m.clock.isReportTimely(&report, &previous) {
			m.leader.hasGatewayReport, m.clock.report = true, report
		} else if previous.ledgerTime == 0 {
			m.leader.confirmationDeadline = uptime + m.clock.options.Timing.Apply(maxReportWait)
		}
	case time.Duration(report.ledgerTime-m.clock.readTime()) > maxReportError && len(m.leader.steps) == 0:
		m.requestStep(stepRequest{expectedTime: report.ledgerTime, isReport: true})
	}
}

// isReportTimely rejects a report that may have waited in a socket, and would then object to right clocks for good. One
// that contradicts the local wall clock must have taken as long as the previous one of its gateway, which arrived earlier.
func (c *Clock) isReportTimely(report, previous *sample) bool {
	interval, tolerance := report.receiveTime-previous.receiveTime, c.options.Timing.Apply(maxRoundTrip/2)
	return time.Duration(c.readWallTime()-report.ledgerTime).Abs() <= maxReportError ||
		interval >= c.options.Timing.Apply(clockReportInterval/4) && (time.Duration(report.wallTime-previous.wallTime)-interval).Abs() <= tolerance
}

// hasReport reports whether c.report applies. It does until the clock is set, because its gateway may stop.
func (c *Clock) hasReport() bool {
	return c.machine != nil && !c.IsSet() && c.report.ledgerTime != 0 && c.report.epoch >= c.machine.epoch
}

// appendReport passes the report to another replica, which may be the next leader, and then the machine aliases.
func (c *Clock) appendReport(frame []byte) []byte {
	var reportedTime int64
	if c.hasReport() {
		reportedTime = c.report.estimateTime(c.report.ledgerTime, 0, c.options.Loop.GetUptime())
	} else if c.options.MachineAliases == "" {
		return frame
	}
	return append(codec.AppendUint64(codec.AppendUint64(frame, c.report.epoch), uint64(reportedTime)), c.options.MachineAliases...)
}

// readReport decodes the report that appendReport has added to answer.
func (c *Clock) readReport(reader *codec.Reader, answer sample) sample {
	if reader.Len() == 0 {
		return sample{}
	}
	answer.epoch, answer.ledgerTime = reader.ReadUint64(), int64(reader.ReadUint64())
	answer.sendTime -= c.options.Timing.Apply(maxRoundTrip)
	return answer
}

// checkReports returns why the clock cannot start at wallTime, after an outage that began at recordedTime, or "".
// No transfer needs the clock before a gateway has reported. The nodes' own work gets it without one only after an
// apparent outage that is too short to put timestamps ahead.
func (m *stateMachine) checkReports(wallTime, recordedTime int64) (unsetReason string) {
	report, options := &m.clock.report, &m.clock.options
	isOutageShort := time.Duration(wallTime-recordedTime)-m.leader.unsetDuration <= maxReportError
	switch {
	case m.clock.hasReport():
		if reportedTime := report.estimateTime(report.ledgerTime, wallTime, options.Loop.GetUptime()); time.Duration(wallTime-reportedTime).Abs() > maxReportError {
			return fmt.Sprintf("the voters' wall clocks read %s, but a gateway that kept running has %s", formatTime(wallTime), formatTime(reportedTime))
		}
	case options.Loop.GetUptime() < m.leader.confirmationDeadline:
		return "waiting for a gateway that kept running to confirm its time"
	case options.AreReportsRequired && !m.leader.hasGatewayReport && (!isOutageShort || m.leader.unsetDuration < options.Timing.Apply(maxSilentGatewayWait)):
		return "waiting for the time of a gateway"
	default:
		unsetReason = m.checkObservers(wallTime, recordedTime)
	}
	if unsetReason == "" && time.Duration(wallTime-recordedTime).Abs() > maxReportError && m.leader.unsetDuration < options.Timing.Apply(maxReportWait) {
		return "waiting for gateways that may still have the ledger clock"
	}
	return unsetReason
}
