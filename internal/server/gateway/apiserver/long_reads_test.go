package apiserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// blockedQuery waits for a lock that is released at unlockTime.
type blockedQuery struct {
	loop       eventloop.Loop
	unlockTime time.Duration
}

func (q *blockedQuery) Start(_ *ledger.Ledger, deadline time.Duration, done func()) {
	q.loop.After(min(deadline, q.unlockTime)-q.loop.Now(), done)
}

func (q *blockedQuery) HasTimedOut() bool { return q.loop.Now() < q.unlockTime }

func TestLongReadLastsOnlyWhileItsCallerWaits(t *testing.T) {
	for waitDuration, expectedEndTime := range map[time.Duration]time.Duration{time.Second: 5 * time.Second, 20 * time.Second: 35 * time.Second, time.Hour: time.Minute} {
		world := simworld.New(1)
		t.Cleanup(world.Close)
		loop := world.NewProcess("gateway")
		ctx, cancel := context.WithCancel(t.Context())
		loop.After(waitDuration, cancel)
		var endTime time.Duration
		read := &item{call: &blockedQuery{loop: loop, unlockTime: time.Minute}, deadline: time.Hour}
		loop.Post(func() { read.startCall(ctx, &core.Core{Loop: loop}, func() { endTime = loop.Now() }) })
		world.RunFor(2 * time.Minute)
		require.Equal(t, expectedEndTime, endTime.Round(time.Second))
	}
}
