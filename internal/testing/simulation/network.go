package simulation

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// maxSentBytes ends a message storm, in which simulated time would hardly advance.
const maxSentBytes = 256 << 20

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
	// delay, if set, lets each frame pass that much later.
	delay time.Duration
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
		if active.delay > 0 {
			return []time.Duration{delay + active.delay}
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
