//go:build long

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
)

func TestTailSplitsWhileTimestampsAreAhead(t *testing.T) {
	f := startClockFixture(t, 3)
	f.stepAheadAndBack(faults.MaxClockError)
	for range 300 {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfers(20).Outcome)
		f.World.RunFor(200 * time.Millisecond)
	}
	target, rangeCount := f.Gateways[0], 0
	for key := keyspace.TableEvidence.GetStartKey(); keyspace.GetTable(key) == keyspace.TableEvidence; rangeCount++ {
		require.NoError(t, f.waitForCallback("describe", func(done func(error)) {
			request := protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key}
			protocol.SendAdmin(target.Router, target.Process.Now()+defaultCallTimeout, request, func(response protocol.AdminResponse, err error) {
				require.NoError(t, err)
				require.Less(t, int(response.Status.SizeBytes), 3*clockTestRangeBytes)
				key = response.Status.Descriptor.EndKey
				done(nil)
			})
		}))
	}
	require.Greater(t, rangeCount, 4)
}
