package oracle

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// catchUpDivisor is how many times slower than the ledger clock timestamps advance while they are
// ahead of it. They then converge in 8/7 of the time that standing still would take, and keep
// distinguishing instants, which the tail's splits and the lags depend on.
const catchUpDivisor = 8

// Timeline converts between the ledger clock and timestamps, both in nanoseconds since the Unix
// epoch. The two are equal unless the clock was set below the limit, because timestamps cannot go
// back. They then follow a slower line through the anchor until the clock overtakes that line.
type Timeline struct {
	AnchorTime, AnchorTimestamp int64
}

func (t Timeline) convertToTimestamp(clockTime int64) uint64 {
	return uint64(max(clockTime, t.AnchorTimestamp+(clockTime-t.AnchorTime)/catchUpDivisor))
}

// convertToTime inverts convertToTimestamp. It takes timestamps before the anchor to have advanced at full speed.
func (t Timeline) convertToTime(timestamp uint64) int64 {
	anchorLead, progress := t.AnchorTimestamp-t.AnchorTime, int64(timestamp)-t.AnchorTimestamp
	switch {
	case anchorLead <= 0 || progress >= anchorLead/(catchUpDivisor-1):
		return int64(timestamp)
	case progress < 0:
		return t.AnchorTime + progress
	default:
		return t.AnchorTime + progress*catchUpDivisor
	}
}

// ClockStatus is one reading of the ledger clock.
type ClockStatus struct {
	// UnsetReason says why the oracle issues no timestamps. It is empty while the clock is set.
	UnsetReason string
	// Time is the ledger clock or, while that is not set, its last recorded value.
	Time     int64
	Timeline Timeline
	// Voters lists the oracle's voters that the leader has recently heard from.
	Voters []VoterClock
}

// VoterClock is the wall clock of one voter, at the instant of ClockStatus.Time.
type VoterClock struct {
	protocol.Location
	WallTime int64
}

// PredictTimestamp returns the timestamp that the oracle will reach after delay.
func (s ClockStatus) PredictTimestamp(delay time.Duration) uint64 {
	return s.Timeline.convertToTimestamp(s.Time + int64(delay))
}

// GetAge returns how long ago the oracle reached timestamp. Unlike a difference of two timestamps,
// it grows with the monotonic clocks also while timestamps are ahead of the ledger clock.
func (s ClockStatus) GetAge(timestamp uint64) time.Duration {
	return time.Duration(max(s.Time-s.Timeline.convertToTime(timestamp), 0))
}

// GetSkew returns how far new timestamps are ahead of the wall clock of voter.
func (s ClockStatus) GetSkew(voter VoterClock) time.Duration {
	return time.Duration(int64(s.PredictTimestamp(0)) - voter.WallTime)
}
