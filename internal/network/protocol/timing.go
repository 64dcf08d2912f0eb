package protocol

import "time"

// Timing derives every failure-detection interval from one setting. Timeouts affect latency only;
// no safety property depends on them.
type Timing struct {
	// Scale multiplies all intervals. The zero value means 1.
	Scale float64
}

// SilentHeartbeatLimit is the number of consecutive heartbeat intervals without a frame after
// which a process is considered down. Counting intervals instead of elapsed time keeps a process
// that was itself paused from suspecting its peers.
const SilentHeartbeatLimit = 6

// IdleHeartbeatFactor multiplies the heartbeat interval of two stores while neither is active.
const IdleHeartbeatFactor = 20

// Apply returns duration multiplied by the scale.
func (t Timing) Apply(duration time.Duration) time.Duration {
	if t.Scale == 0 {
		return duration
	}
	return time.Duration(float64(duration) * t.Scale)
}

// GetHeartbeatInterval returns the interval between heartbeats of two processes.
func (t Timing) GetHeartbeatInterval() time.Duration { return t.Apply(50 * time.Millisecond) }
