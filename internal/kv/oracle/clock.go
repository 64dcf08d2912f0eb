package oracle

import (
	"cmp"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/transport"
)

// Intervals, before ClockOptions.Timing scales them.
const (
	// probeInterval applies while the clock is set, and unsetProbeInterval otherwise.
	probeInterval      = time.Second
	unsetProbeInterval = 50 * time.Millisecond
	// maxRoundTrip bounds the error of a sample. A pause of either process lengthens the round trip.
	maxRoundTrip = time.Second
	maxSampleAge = 2500 * time.Millisecond
)

const (
	// slewDivisor limits the correction toward wall time to 0.05%, as NTP does: 1.8 s per hour.
	slewDivisor = 2000
	// maxReplicaDeviation is how far a ledger clock may be from the median of all before it is
	// corrected. It exceeds what the replicas, which slew at different instants, differ by.
	maxReplicaDeviation = 10 * time.Millisecond
	// A node without a replica does not slew. After maxUnslewedDuration, a new replica copies the clock again.
	maxUnslewedDuration = maxReplicaDeviation * slewDivisor
	// maxWallClockSpread is the largest difference of wall clocks that agree.
	maxWallClockSpread = 2 * time.Second
)

// anySendTime is the minSendTime that excludes no sample.
const anySendTime = math.MinInt64

// maxWallTime keeps sums of times and durations within an int64.
var maxWallTime = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// ClockOptions configures a Clock.
type ClockOptions struct {
	Loop    eventloop.Loop
	Network transport.Network
	Timing  protocol.Timing
	Logger  *slog.Logger
	// AreReportsRequired makes an unset clock wait for a gateway that runs StartClockReports.
	AreReportsRequired bool
	// MachineAliases is a result of FormatMachineAliases.
	MachineAliases string
}

// Clock is one node's copy of the ledger clock, which dates timestamps. It is an offset from the
// node's monotonic clock, so no step of a wall clock moves it, and it lasts as long as the process.
//
// While the node has a replica of the oracle, it probes all replicas, itself included. The offset
// changes in four ways only:
//
//   - The leader begins a new epoch at the wall time that a majority agrees on: see epoch.go.
//   - A replica that is new, has restarted or has an older epoch copies the first answer of a newer one.
//   - A replica whose monotonic clock has stalled or drifted returns to the median of all replicas.
//   - Each replica slews toward the wall time that a majority agrees on.
//
// Every voter thus has the time before it is elected, and a failover needs no message.
type Clock struct {
	options ClockOptions
	// machine is nil while the node has no replica, which is since closeUptime.
	machine     *stateMachine
	closeUptime time.Duration
	// epoch is that of offset, or zero if the process has no ledger clock.
	epoch  uint64
	offset int64
	// samples holds the latest answer from each address.
	samples map[string]sample
	// peers has the addresses of the nodes that have contacted this one.
	peers map[string]bool
	// report has, unless its ledgerTime is zero, the time of a gateway that kept running through an outage of report.epoch.
	report sample
	// tickToken identifies the only timer that is still valid.
	tickToken uint64
}

// sample is the answer to a probe. The peer read its clocks between sendTime and receiveTime, which
// are on the scale of the local Loop.GetUptime.
type sample struct {
	sendTime, receiveTime time.Duration
	epoch                 uint64
	ledgerTime, wallTime  int64
	machineAliases        string
}

// estimateTime returns the value nearest to preferred that a peer's clock can have at uptime, given
// its reading in the sample. Clocks that may be equal thus count as equal, and delays cause no drift.
func (s *sample) estimateTime(reading, preferred int64, uptime time.Duration) int64 {
	return min(max(preferred, reading+int64(uptime-s.receiveTime)), reading+int64(uptime-s.sendTime))
}

// NewClock returns a Clock that is not set.
func NewClock(options ClockOptions) *Clock {
	return &Clock{options: options, samples: make(map[string]sample), peers: make(map[string]bool)}
}

// IsSet reports whether the node has a replica of the oracle, and the ledger clock of its latest epoch.
func (c *Clock) IsSet() bool { return c.machine != nil && c.epoch >= max(c.machine.epoch, 1) }

func (c *Clock) readTime() int64 { return int64(c.options.Loop.GetUptime()) + c.offset }

func (c *Clock) readWallTime() int64 { return readWallTime(c.options.Loop) }

func readWallTime(loop eventloop.Loop) int64 {
	unixEpoch := time.Unix(0, 0)
	return int64(min(max(loop.GetWallTime().Sub(unixEpoch), 0), maxWallTime.Sub(unixEpoch)))
}

// scheduleTick replaces the pending tick. Ticks end when the replica is closed.
func (c *Clock) scheduleTick(delay time.Duration) {
	c.tickToken++
	token := c.tickToken
	c.options.Loop.After(delay, func() {
		if token == c.tickToken && c.machine != nil {
			c.handleTick(delay)
		}
	})
}

// handleTick counts the nominal interval, not the elapsed time, so that a pause neither enlarges a
// slew nor ends the wait for silent voters.
func (c *Clock) handleTick(interval time.Duration) {
	uptime, nextInterval := c.options.Loop.GetUptime(), unsetProbeInterval
	maps.DeleteFunc(c.samples, func(_ string, answer sample) bool { return c.isExpired(&answer, uptime) })
	if c.IsSet() {
		c.followMedian(uptime)
		c.slewToWallTime(interval / slewDivisor)
		nextInterval = probeInterval
	}
	addresses := c.machine.listProbedPeers()
	for _, replica := range c.machine.host.GetDescriptor().Replicas {
		addresses = append(addresses, replica.Address)
	}
	for _, address := range addresses {
		c.options.Network.Send(address, codec.AppendUint64([]byte{protocol.FrameClock}, uint64(uptime)))
	}
	c.scheduleTick(c.options.Timing.Apply(nextInterval))
	c.machine.maintainEpoch(interval)
}

func (c *Clock) isExpired(answer *sample, uptime time.Duration) bool {
	return uptime-answer.sendTime > c.options.Timing.Apply(maxSampleAge)
}

// HandleFrame consumes a protocol.FrameClock from the node at address. A probe holds the time at
// which it was sent. Its answer repeats that, and adds the epoch, the ledger time, the wall time, any report
// and any machine aliases.
func (c *Clock) HandleFrame(address string, frame []byte) {
	reader, uptime := codec.NewReader(frame[1:]), c.options.Loop.GetUptime()
	answer := sample{sendTime: time.Duration(reader.ReadUint64()), receiveTime: uptime}
	if reader.Len() == 0 && reader.Err() == nil {
		frame = slices.Clip(frame)
		for _, value := range [...]uint64{c.epoch, uint64(c.readTime()), uint64(c.readWallTime())} {
			frame = codec.AppendUint64(frame, value)
		}
		c.options.Network.Send(address, c.appendReport(frame))
		return
	}
	answer.epoch, answer.ledgerTime, answer.wallTime = reader.ReadUint64(), int64(reader.ReadUint64()), int64(reader.ReadUint64())
	report, roundTrip := c.readReport(&reader, answer), uptime-answer.sendTime
	answer.machineAliases = string(reader.ReadRest())
	if reader.Finish() != nil || c.machine == nil || roundTrip < 0 || roundTrip > c.options.Timing.Apply(maxRoundTrip) {
		return
	}
	if c.peers[address] && !c.machine.hasReplicaAt(address) {
		// A former replica's ledger clock has not been slewed.
		if leader := c.machine.leader; leader != nil && !c.IsSet() {
			leader.observeWallClock(address, answer)
		}
		return
	}
	if c.samples[address] = answer; report.ledgerTime != 0 && report.epoch >= c.machine.epoch && !c.hasReport() {
		c.report = report
	}
	if answer.epoch > c.epoch {
		c.copyClock(&answer)
	}
	c.machine.maintainEpoch(0)
}

// copyClock takes the local wall time if answer shows that it can be right, and otherwise the earliest
// possible time, because followMedian and timestamps both recover more easily from a clock that is behind.
func (c *Clock) copyClock(answer *sample) {
	ledgerTime := c.readWallTime()
	if answer.estimateTime(answer.ledgerTime, ledgerTime, answer.receiveTime) != ledgerTime {
		ledgerTime = answer.ledgerTime
	}
	c.epoch, c.offset = answer.epoch, ledgerTime-int64(answer.receiveTime)
}

// followMedian takes the upper median, because a monotonic clock loses time when its virtual machine
// is frozen, but gains none.
func (c *Clock) followMedian(uptime time.Duration) {
	ownTime := int64(uptime) + c.offset
	var deviations []time.Duration
	for _, answer := range c.samples {
		if answer.epoch == c.epoch {
			deviations = append(deviations, time.Duration(answer.estimateTime(answer.ledgerTime, ownTime, uptime)-ownTime))
		}
	}
	if len(deviations) == 0 {
		return
	}
	slices.Sort(deviations)
	if median := deviations[len(deviations)/2]; median.Abs() > c.options.Timing.Apply(maxReplicaDeviation) {
		c.options.Logger.Info("corrected the ledger clock to that of the other replicas", "correction", median)
		c.offset += int64(median)
	}
}

func (c *Clock) slewToWallTime(maxCorrection time.Duration) {
	if wallTime, isAgreed := c.findAgreedWallTime(anySendTime); isAgreed {
		c.offset += min(max(wallTime-c.readTime(), -int64(maxCorrection)), int64(maxCorrection))
	}
}

// listVoterClocks estimates the present wall time of each voter that has a recent sample, of a probe sent from minSendTime on.
func (c *Clock) listVoterClocks(minSendTime time.Duration) (voters []VoterClock, silentCount int) {
	uptime, ownWallTime := c.options.Loop.GetUptime(), c.readWallTime()
	for _, replica := range c.machine.host.GetDescriptor().Replicas {
		switch answer, hasAnswered := c.samples[replica.Address]; {
		case replica.Role == quorum.RoleLearner:
		case !hasAnswered || answer.sendTime < minSendTime || c.isExpired(&answer, uptime):
			silentCount++
		default:
			voters = append(voters, VoterClock{replica.Location, answer.estimateTime(answer.wallTime, ownWallTime, uptime)})
		}
	}
	return voters, silentCount
}

// findAgreedWallTime returns the lower median of the largest group of wall clocks that agree, and
// whether that group is a majority of all voters, including those that are down.
func (c *Clock) findAgreedWallTime(minSendTime time.Duration) (wallTime int64, isAgreed bool) {
	voters, _ := c.listVoterClocks(minSendTime)
	if len(voters) == 0 {
		return 0, false
	}
	slices.SortFunc(voters, func(left, right VoterClock) int { return cmp.Compare(left.WallTime, right.WallTime) })
	var group []VoterClock
	for startIndex, endIndex := 0, 0; endIndex < len(voters); endIndex++ {
		for voters[endIndex].WallTime-voters[startIndex].WallTime > int64(maxWallClockSpread) {
			startIndex++
		}
		if endIndex-startIndex >= len(group) {
			group = voters[startIndex : endIndex+1]
		}
	}
	isAgreed = c.machine.host.GetDescriptor().HasQuorum(func(replica protocol.Replica) bool {
		return slices.ContainsFunc(group, func(voter VoterClock) bool { return voter.Location == replica.Location })
	})
	return group[(len(group)-1)/2].WallTime, isAgreed
}
