package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestWaitIsAFirstStartOnlyIfNoSharedRangeHasRun(t *testing.T) {
	newReplica := func(store protocol.StoreID, lastIndex, generation uint64) protocol.SurveyedReplica {
		members := []protocol.Replica{{Location: protocol.Location{Store: store}}}
		return protocol.SurveyedReplica{Descriptor: &protocol.Descriptor{Generation: generation, Replicas: members}, LastIndex: lastIndex}
	}
	wait := protocol.Wait{Awaited: protocol.Location{Store: 3}, Cause: protocol.CauseAbsentVoter}
	require.True(t, isFirstStart(wait, []protocol.SurveyedReplica{newReplica(3, 1, 1), newReplica(4, 9, 2)}))
	require.True(t, isFirstStart(protocol.Wait{Awaited: wait.Awaited, Cause: protocol.CauseNoMajority}, []protocol.SurveyedReplica{newReplica(3, 1, 1)}))
	require.False(t, isFirstStart(wait, nil), "the node has not answered")
	require.False(t, isFirstStart(wait, []protocol.SurveyedReplica{newReplica(3, 1, 1), newReplica(3, 2, 1)}))
	require.False(t, isFirstStart(wait, []protocol.SurveyedReplica{newReplica(3, 1, 2)}), "a split has created the range")
}
