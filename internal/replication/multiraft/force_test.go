package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestOnlyAnIncompleteRangeHasTaggedRecoveryFields(t *testing.T) {
	c := startClusterWithOptions(t, 1, clusterOptions{
		nodeCount: 3, rangeCount: 1, bufferBytes: 16 << 10,
	})
	key, survivor := c.writeKeys(1)[0], c.nodes[0]
	c.crashNode(c.nodes[1], true)
	c.crashNode(c.nodes[2], true)
	c.world.RunFor(5 * time.Second)
	survivor.process.Post(func() {
		survivor.store.HandleRecoveryQuery(protocol.RecoveryQuery{AbandonedStores: []protocol.StoreID{2, 3}})
	})
	c.world.RunFor(5 * time.Second)
	require.Same(t, survivor, c.forceLongestLog())
	describeRange := func() *protocol.Descriptor {
		return c.runAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key}).Status.Descriptor
	}
	for _, stage := range []protocol.RecoveryStage{protocol.StageForced, protocol.StageMeasured, protocol.StageComplete} {
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSetRecovery, Key: key, Epoch: describeRange().Epoch, Recovery: protocol.RangeRecovery{Stage: stage}})
		descriptor := describeRange()
		require.Equal(t, stage, descriptor.Recovery.Stage)
		require.Equal(t, descriptor.IsIncomplete(), tagged.HasBlock(descriptor.AppendTo(nil)), "stage=%d", stage)
	}
}
