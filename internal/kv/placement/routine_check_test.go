package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A replica that has missed its removal can still know a leader, and only the directory can then tell it.
func TestRoutineCheckReportsReplicasThatKnowALeader(t *testing.T) {
	const rangeCount = 5 * routineCheckCount
	ranges := localRanges{scanNumber: 1}
	for id := range protocol.RangeID(rangeCount) {
		descriptor := &protocol.Descriptor{ID: id + 1, StartKey: keyspace.TableRequest.GetStartKey()}
		ranges.observeStatus(protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor, Leader: 1}})
		ranges.confirmReported([]*protocol.Descriptor{descriptor}, []protocol.RangeID{descriptor.ID})
	}
	require.Empty(t, ranges.listUnconfirmed(rangeCount))
	for range rangeCount / routineCheckCount {
		ranges.queueChecks()
	}
	require.Len(t, ranges.listUnconfirmed(rangeCount), rangeCount)
}
