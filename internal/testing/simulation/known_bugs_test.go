//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugClocksThatAllFreezeMisdateRecords(t *testing.T) {
	knownbug.ExpectFailure(t, "records are misdated after the monotonic clocks of the oracle's voters and of all gateways stood still", `allowed is 10s, but difference was 1m`, func(t *testing.T) {
		f := startClockFixture(t, 3)
		f.freezeProcesses(f.Nodes[0].Process, f.Nodes[1].Process, f.Nodes[2].Process, f.Gateways[0].Process)
		f.requireNoWrongDate()
	})
}

func TestKnownBugOneRightClockOnlyDelaysWrongVoters(t *testing.T) {
	knownbug.ExpectFailure(t, "records are misdated if all processes restart, and all clocks but one keep one wrong time for a minute", `allowed is 10s, but difference was -(59m|1h)`, func(t *testing.T) {
		f := startClockFixture(t, 3)
		f.killAllProcesses()
		setClockOffsets(f.Nodes, time.Hour)
		f.startGateways(0)
		f.startNodes(f.Nodes...)
		f.World.RunFor(2 * maxSingleObserverWait)
		f.requireNoWrongDate()
	})
}

func TestKnownBugRebootBesideLostDiskNeedsNoOperator(t *testing.T) {
	knownbug.ExpectFailure(t, "a rebooted machine equals an old image of its disks, so its ranges wait for a voter whose disk is lost, and that it has not fenced", `a required range is unavailable`, func(t *testing.T) {
		c := newRebootTest(t)
		c.postTransfers(true)
		c.requireRepair()
	})
}
