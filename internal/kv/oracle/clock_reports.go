package oracle

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// To voters that have all restarted, wall clocks that agree on a wrong time look like a long outage. A gateway that kept
// running can tell the difference: it advances its last reading of the ledger clock by its monotonic clock. It reports
// that time only if its own wall clock confirms it, so that no single wrong clock keeps the ledger from starting.

const (
	// Before scaling, a gateway reads the ledger clock every clockReadInterval, or every clockReportInterval while it gets
	// no timestamp, and the leader waits up to maxReportWait for a first report.
	clockReadInterval   = 10 * time.Second
	clockReportInterval = 250 * time.Millisecond
	maxReportWait       = time.Second
	// maxReportError is how far the voters' wall time may be from a report. A gateway's own may be half as far.
	maxReportError = 10 * time.Second
)

// StartClockReports reports the gateway's copy of the ledger clock while isSupported returns true.
func (c *Client) StartClockReports(timing protocol.Timing, isSupported func() bool) {
	var readTime time.Duration
	var previousTimestamp uint64
	isReading := false
	eventloop.Repeat(c.loop, timing.Apply(clockReportInterval), func() {
		isStalled := c.highestTimestamp == previousTimestamp && (len(c.inFlight) > 0 || c.IsUnavailable())
		if previousTimestamp = c.highestTimestamp; isReading || !isStalled && c.loop.Now() < readTime {
			return
		}
		operation, estimate := []byte{operationReadClock}, c.EstimateClock().Time
		if c.lastClock.Time != 0 && c.loop.GetWallTime().Sub(time.Unix(0, estimate)).Abs() < maxReportError/2 && isSupported() {
			operation = codec.AppendUint64(operation, uint64(estimate))
		}
		isReading = true
		c.sendClockOperation(operation, c.loop.Now()+timing.Apply(maxRoundTrip), func(status ClockStatus, err error) {
			if isReading, readTime = false, 0; err == nil && status.UnsetReason == "" {
				readTime = c.loop.Now() + timing.Apply(clockReadInterval)
			}
		})
	})
}

// observeReport keeps the latest report for as long as the clock is not set, because its gateway may stop.
// One that is ahead of a set clock shows that the voters' monotonic clocks have stood still, if their wall clocks confirm it.
func (m *stateMachine) observeReport(reportedTime int64) {
	if m.clock.IsSet() {
		if time.Duration(reportedTime-m.clock.readTime()) > maxReportError && len(m.leader.steps) == 0 {
			m.requestStep(stepRequest{expectedTime: reportedTime, isReport: true})
		}
	} else {
		uptime := m.clock.options.Loop.GetUptime()
		m.leader.report = sample{sendTime: uptime - m.clock.options.Timing.Apply(maxRoundTrip), receiveTime: uptime, ledgerTime: reportedTime}
	}
}

// checkReports returns why the clock cannot start at wallTime, after an apparent outage, or "".
func (m *stateMachine) checkReports(wallTime int64, outage time.Duration) (unsetReason string) {
	report, options := &m.leader.report, &m.clock.options
	if report.ledgerTime != 0 {
		if reportedTime := report.estimateTime(report.ledgerTime, wallTime, options.Loop.GetUptime()); time.Duration(wallTime-reportedTime).Abs() > maxReportError {
			return fmt.Sprintf("the voters' wall clocks read %s, but a gateway that kept running has %s", formatTime(wallTime), formatTime(reportedTime))
		}
	}
	if outage.Abs() > maxReportError && m.leader.unsetDuration < options.Timing.Apply(maxReportWait) {
		return "waiting for gateways that may still have the ledger clock"
	}
	return ""
}
