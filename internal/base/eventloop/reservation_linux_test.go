package eventloop

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimIsExclusiveAndVisibleUntilClosed(t *testing.T) {
	// No machine has this CPU, so no other process claims it.
	scheduler, cpu := linuxScheduler{}, 1<<20+os.Getpid()
	claim := scheduler.claimCPU(cpu)
	require.NotNil(t, claim)
	require.Nil(t, scheduler.claimCPU(cpu))
	require.True(t, scheduler.isClaimed(cpu))
	require.NoError(t, claim.Close())
	require.False(t, scheduler.isClaimed(cpu))
}
