//go:build knownbugs

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugLostCopyOfACertificateBlocksRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "no source has an unsealed certificate that is lost together with its copy", "needs the certificate, the opening or the state secret", func(t *testing.T) {
		c, g := startUnsealedCertificateTest(t, true, keyspace.AppendDerivedKey(nil, []byte{0xf1}))
		c.loseDisks()
		require.Positive(t, c.countCommitsInOutage(g))
		c.crashGateway(g)
		c.World.RunFor(3 * time.Second)
		require.NoError(t, c.recoverWithAcceptance())
	})
}

func TestKnownBugGatewayIsSuspendedUntilTheReleaseOfItsCertificate(t *testing.T) {
	const message = "the gateway commits nothing while the recovery waits"
	knownbug.ExpectFailure(t, "after an exclusion, a gateway reads its certificate only from a stored head or from complete ranges", message, func(t *testing.T) {
		c, g := startUnsealedCertificateTest(t, true)
		c.loseDisks()
		c.crashGateway(g)
		require.True(t, c.World.RunUntil(time.Minute, g.Sealer.IsReady))
		require.Positive(t, c.countCommitsInOutage(g))
		report, _ := c.runCommand()
		require.NotEmpty(t, report.GetLossId())
		c.World.RunFor(10 * time.Second)
		require.True(t, g.Sealer.IsReady(), message)
	})
}
