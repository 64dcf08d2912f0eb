package oracle

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// An epoch is a period in which the ledger clock makes no step. The leader begins one, at the wall
// time that a majority of all voters agrees on, if no replica has the clock or if an operator says
// so. The epoch's number is replicated, so that a voter that missed the step cannot undo it.

const (
	// A silent voter may still have the ledger clock, and wrong wall clocks look like a long outage.
	// The leader waits for it for the apparent outage divided by silentVoterWaitDivisor, and for at
	// most maxSilentVoterWait before scaling. That adds little to a real outage.
	silentVoterWaitDivisor = 20
	maxSilentVoterWait     = 10 * time.Second
	// maxClockRegression is how far the wall time after an outage may precede the last recorded time.
	maxClockRegression = time.Minute
	// maxOperatorTimeError is how far the wall time may be from the time that an operator states.
	maxOperatorTimeError = 2 * time.Minute
)

var noAgreementReason = fmt.Sprintf("no majority of the oracle's voters has wall clocks within %s of each other", maxWallClockSpread)

// epochProposal is an operationBeginEpoch that is not applied yet. Only its proposer knows the offset.
type epochProposal struct {
	epoch        uint64
	time, offset int64
	// tickets holds the operators' commands that wait for it.
	tickets []multiraft.ReadTicket
}

// maintainEpoch is called when the samples have changed, and when the clock has ticked after interval.
func (m *stateMachine) maintainEpoch(interval time.Duration) {
	leader := m.leader
	if leader == nil {
		return
	}
	if leader.proposal != nil && interval > 0 {
		m.sendEpochProposal() // Raft drops proposals during a transfer of leadership.
	}
	for leader.proposal == nil && len(leader.steps) > 0 && m.stepClock(leader.steps[0]) {
		leader.steps = leader.steps[1:]
	}
	if leader.proposal == nil && !m.clock.IsSet() {
		if leader.unsetDuration += interval; leader.hasGatewayReport {
			leader.reportedDuration += interval
		}
		var wallTime int64
		if wallTime, leader.unsetReason = m.chooseTimeAfterOutage(); leader.unsetReason == "" {
			m.proposeEpoch(wallTime)
		}
	}
	m.completeDeferred()
}

// chooseTimeAfterOutage returns the time at which the ledger clock starts again, or why it cannot yet.
func (m *stateMachine) chooseTimeAfterOutage() (wallTime int64, unsetReason string) {
	wallTime, isAgreed := m.clock.findAgreedWallTime(anySendTime)
	if !isAgreed {
		return 0, noAgreementReason
	}
	recordedTime := m.getRecordedTime()
	switch {
	case m.epoch == 0 && (m.limit == 0 || !m.clock.options.AreReportsRequired):
		return wallTime, ""
	case m.epoch == 0:
		// A restored or upgraded ledger has never had a ledger clock, and its timestamps may be ahead of true time.
		return wallTime, m.checkReports(wallTime, min(recordedTime, wallTime))
	}
	outage := time.Duration(wallTime - recordedTime)
	if outage < -maxClockRegression {
		return 0, fmt.Sprintf("the voters' wall clocks read %s, but the ledger clock had reached %s", formatTime(wallTime), formatTime(recordedTime))
	}
	waitDuration := min(outage.Abs()/silentVoterWaitDivisor, m.clock.options.Timing.Apply(maxSilentVoterWait))
	if _, silentCount := m.clock.listVoterClocks(anySendTime); silentCount > 0 && m.leader.unsetDuration < waitDuration {
		return 0, fmt.Sprintf("waiting up to %s for voters that may still have the ledger clock", waitDuration.Round(time.Millisecond))
	}
	return wallTime, m.checkReports(wallTime, recordedTime)
}

// getRecordedTime returns the ledger clock as of the last raise of the limit.
func (m *stateMachine) getRecordedTime() int64 {
	return max(m.timeline.convertToTime(m.limit)-clockWindow, 0)
}

func formatTime(clockTime int64) string { return time.Unix(0, clockTime).UTC().Format(time.RFC3339) }

// stepRequest is an operationStepClock that waits for the answers to probes sent from arrivalUptime on. An earlier
// sample may precede the operator's correction of the wall clocks.
type stepRequest struct {
	ticket        multiraft.ReadTicket
	expectedTime  int64
	arrivalUptime time.Duration
	// isReport means that expectedTime is from a gateway's report, which has no ticket.
	isReport bool
}

func (m *stateMachine) requestStep(request stepRequest) {
	request.arrivalUptime = m.clock.options.Loop.GetUptime()
	m.leader.steps = append(m.leader.steps, request)
	m.clock.scheduleTick(0)
}

// stepClock executes request, unless it must wait for more samples. A step forward cannot be undone, so the
// operator's own expectedTime must confirm the wall clocks. That also makes a delayed duplicate harmless.
func (m *stateMachine) stepClock(request stepRequest) (isDecided bool) {
	options, expectedTime := &m.clock.options, request.expectedTime
	wallTime, isAgreed := m.clock.findAgreedWallTime(request.arrivalUptime)
	switch _, silentCount := m.clock.listVoterClocks(request.arrivalUptime); {
	case !isAgreed && silentCount > 0 && options.Loop.GetUptime()-request.arrivalUptime < options.Timing.Apply(maxRoundTrip):
		return false
	case request.isReport:
		if isAgreed && time.Duration(wallTime-expectedTime).Abs() <= maxReportError {
			m.proposeEpoch(wallTime)
		}
	case !isAgreed:
		m.host.CompleteRead(request.ticket, append([]byte{resultStepRefused}, noAgreementReason...))
	case time.Duration(wallTime-expectedTime).Abs() > maxOperatorTimeError:
		m.host.CompleteRead(request.ticket, fmt.Appendf([]byte{resultStepRefused}, "the voters' wall clocks read %s, which is more than %s from current_time=%s",
			formatTime(wallTime), maxOperatorTimeError, formatTime(expectedTime)))
	default:
		m.proposeEpoch(wallTime)
		m.leader.proposal.tickets = append(m.leader.proposal.tickets, request.ticket)
	}
	return true
}

func (m *stateMachine) proposeEpoch(wallTime int64) {
	offset := wallTime - int64(m.clock.options.Loop.GetUptime())
	m.leader.proposal = &epochProposal{epoch: max(m.epoch, m.clock.epoch) + 1, time: wallTime, offset: offset}
	m.sendEpochProposal()
}

func (m *stateMachine) sendEpochProposal() {
	proposal := m.leader.proposal
	m.host.Propose(codec.AppendUint64(codec.AppendUint64([]byte{operationBeginEpoch}, uint64(proposal.time)), proposal.epoch))
}

// beginEpoch applies an operationBeginEpoch. If its proposer has lost the leadership, nobody has the
// clock of that epoch, and the next leader begins another.
func (m *stateMachine) beginEpoch(epoch uint64, clockTime int64) {
	if epoch <= m.epoch {
		return
	}
	previousTime := m.getRecordedTime()
	// The limit is up to clockWindow ahead of a correct clock. An earlier anchor would add that
	// much to the timestamps at each of many quick restarts.
	m.epoch, m.timeline = epoch, Timeline{AnchorTime: clockTime + clockWindow, AnchorTimestamp: int64(m.limit)}
	m.clock.scheduleTick(0)
	if m.leader == nil || m.leader.proposal == nil || m.leader.proposal.epoch != epoch {
		return
	}
	proposal := m.leader.proposal
	m.clock.epoch, m.clock.offset, m.leader.proposal, m.leader.clockObservers = epoch, proposal.offset, nil, clockObservers{}
	m.clock.options.Logger.Info("set the ledger clock", "epoch", epoch, "ledger_time", formatTime(clockTime), "previous_time", formatTime(previousTime))
	for index := range m.leader.deferred {
		m.leader.deferred[index].clockTime = 0
	}
	m.raiseLimit(m.clock.readTime())
	for _, ticket := range proposal.tickets {
		m.host.CompleteRead(ticket, m.appendClockStatus(nil))
	}
}

func (m *stateMachine) appendClockStatus(result []byte) []byte {
	status := ClockStatus{Time: m.clock.readTime(), Timeline: m.timeline}
	status.Voters, _ = m.clock.listVoterClocks(anySendTime)
	if !m.clock.IsSet() {
		status.Time, status.UnsetReason = m.getRecordedTime(), m.getUnsetReason()
	}
	return append(append(result, resultOK), protocol.EncodeJSON(status)...)
}

func (m *stateMachine) getUnsetReason() string {
	if m.leader.proposal != nil {
		return "the agreed time is not committed yet"
	}
	return m.leader.unsetReason
}
