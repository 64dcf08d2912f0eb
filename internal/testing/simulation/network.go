package simulation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// maxSentBytes ends a message storm, in which simulated time would hardly advance.
const maxSentBytes = 256 << 20

// retransmissionTimeout is the minimum of Linux.
const retransmissionTimeout = 200 * time.Millisecond

// network drops, duplicates or delays each frame.
type network struct {
	world     *simworld.World
	latency   time.Duration
	sentBytes int
	// lossRate, duplicationRate and delayRate apply to every frame until isHealed is set.
	lossRate, duplicationRate, delayRate float64
	isHealed                             bool
	cuts                                 map[link]cut
	// duplicationEndTimes holds, by gateway, the end of the fault duplicate_requests.
	duplicationEndTimes map[string]time.Duration
}

type link struct{ from, to string }

// cut interrupts one direction of a link.
type cut struct {
	endTime time.Duration
	// holdsFrames delivers the frames at endTime, as TCP does if the connection survives.
	holdsFrames bool
	// Impairment, if set, lets the frames pass. idleTime is when a link of limited throughput has sent the last.
	faults.Impairment
	idleTime time.Duration
}

// drawImpairmentDelay returns how much later a frame of byteCount bytes passes the impaired link.
func (n *network) drawImpairmentDelay(impaired link, byteCount int) time.Duration {
	active, now := n.cuts[impaired], n.world.Now()
	delay := active.Delay
	if active.LossRate > 0 && n.world.GetRandom().Float64() < active.LossRate {
		delay += retransmissionTimeout
	}
	if active.BitsPerSecond > 0 {
		active.idleTime = max(active.idleTime, now) + time.Duration(float64(8*byteCount)/active.BitsPerSecond*float64(time.Second))
		n.cuts[impaired], delay = active, delay+active.idleTime-now
	}
	return delay
}

func (n *network) routeFrame(from, to string, frame []byte) []time.Duration {
	if n.sentBytes += len(frame); n.sentBytes > maxSentBytes {
		panic(fmt.Sprintf("message storm: more than %d bytes were sent, the last from %s to %s", maxSentBytes, from, to))
	}
	delay, random := n.world.DrawDuration(n.latency/4, n.latency), n.world.GetRandom()
	if n.isHealed {
		return []time.Duration{delay}
	}
	if active := n.cuts[link{from, to}]; active.endTime > n.world.Now() {
		if active.Impairment != (faults.Impairment{}) {
			return []time.Duration{delay + n.drawImpairmentDelay(link{from, to}, len(frame))}
		}
		if !active.holdsFrames {
			return nil
		}
		return []time.Duration{delay + active.endTime - n.world.Now()}
	}
	switch draw := random.Float64(); {
	case n.duplicationEndTimes[from] > n.world.Now() && bytes.HasPrefix(frame, []byte{protocol.FrameRequest}):
		return []time.Duration{delay, delay + n.world.DrawDuration(0, 10*time.Millisecond), delay + n.world.DrawDuration(0, 50*time.Millisecond)}
	case n.duplicationEndTimes[to] > n.world.Now() && bytes.HasPrefix(frame, []byte{protocol.FrameResponse}) && draw >= 0.5, draw < n.lossRate:
		return nil
	case draw < n.lossRate+n.duplicationRate:
		return []time.Duration{delay, delay + n.drawLongDelay()}
	case draw < n.lossRate+n.duplicationRate+n.delayRate:
		delay += n.drawLongDelay()
	}
	return []time.Duration{delay}
}

// drawLongDelay is short if order is preserved, since it then holds up every later frame.
func (n *network) drawLongDelay() time.Duration {
	maximum := 2 * time.Second
	if n.world.PreserveOrder {
		maximum = 50 * time.Millisecond
	}
	return n.world.DrawDuration(0, maximum) >> n.world.GetRandom().IntN(10)
}
