//go:build knownbugs

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugPendingActionIsLostWithTheGatewayDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "an administrative action of an outage is lost with its gateway's disk", `expected: \[\]string\{"accepted"\}`, func(t *testing.T) {
		f := newActionFixture(t)
		g := f.Gateways[0]
		f.stopNodes()
		require.NoError(t, f.recordAction(g, "accepted"))
		g.ActionStore = nil
		f.crashGateway(g)
		f.restartNodes()
		f.requireParameters("accepted")
	})
}
