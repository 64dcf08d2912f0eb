//go:build long

package sealer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/logharness"
)

// Sealers are killed, or paused in the middle of a round and resumed after another took over.
// Killed gateways leave orphan locks, and the tail splits meanwhile.
func TestCompetingAndCrashingSealersReleaseOneHistory(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			h := logharness.New(t, seed, 1+2*int(seed%2))
			h.StartGateway()
			for fault := range 4 {
				h.RunLoad(time.Second)
				active, standby := h.FindActiveGateway()
				h.SplitTail(standby)
				previous := active.Sealer.GetLastHead()
				require.True(t, h.World.RunUntil(2*time.Second, func() bool { return active.Sealer.GetLastHead() != previous }))
				h.RunLoad(220 * time.Millisecond)
				h.World.RunFor(h.World.DrawDuration(15*time.Millisecond, 30*time.Millisecond))
				h.StartTransfer(active, "funding", "bob")
				h.World.RunFor(h.World.DrawDuration(0, 5*time.Millisecond))
				if fault%2 == 0 {
					active.Process.SetPaused(true)
				} else {
					active.Process.Kill(fault == 1)
				}
				faultResult := h.WaitForOutcome(h.StartTransfer(standby, "funding", "bob"), kaldenv1.Outcome_COMMITTED)
				h.RunLoad(2500 * time.Millisecond)
				require.True(t, h.World.RunUntil(2*time.Second, func() bool { return standby.Sealer.GetLastHead().Timestamp >= faultResult.CommitTimestamp }),
					"no sealer took over")
				if active.Process.IsAlive() {
					active.Process.SetPaused(false)
				} else {
					h.StartGateway()
				}
			}
			h.RunLoad(time.Second)
			h.VerifyLog(h.Gateways[len(h.Gateways)-1])
		})
	}
}
