//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugActionThatNoNodeCanSaveIsLostWithItsGateway(t *testing.T) {
	knownbug.ExpectFailure(t, "an action of an outage has only its gateway's copy if the running nodes save none", `the call has started, and has no record`, func(t *testing.T) {
		f := newActionFixture(t)
		g, survivor := f.Gateways[0], f.stopMajority()
		survivor.Process.Handler = copyFilter{survivor.Process.Handler, func([]byte) []byte { return nil }}
		require.NoError(t, f.admitCall(g, "started"))
		f.loseGatewayDisk(g)
		f.startStoppedNodes()
		f.waitUntilCopiesAreReleased()
		parameters, err := f.listParameters()
		require.NoError(t, err)
		require.Equal(t, []string{"started"}, parameters, "the call has started, and has no record")
	})
}

func TestKnownBugRefusedActionIsRecordedAfterACrash(t *testing.T) {
	knownbug.ExpectFailure(t, "a refused action gets a record if its gateway crashes before it has deleted the file", `the refused call has a record`, func(t *testing.T) {
		f := newActionFixture(t)
		g := f.Gateways[0]
		f.stopNodes()
		g.ActionStore.OnCall = func() { g.Process.BlockJobUntil(f.World.Now() + time.Minute) }
		require.ErrorIs(t, f.recordAction(g, "refused"), adminlog.ErrNotRecorded)
		g.ActionStore.OnCall = nil
		f.crashGateway(g)
		f.restartNodes()
		parameters, err := f.listParameters()
		require.NoError(t, err)
		require.Empty(t, parameters, "the refused call has a record")
	})
}
