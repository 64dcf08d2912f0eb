package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
)

func TestRecoveryEndsNoConflict(t *testing.T) {
	c := newOldCopyTest(t, faults.CopyOfMachine)
	c.restartGateways()
	c.startNodes(c.restored, c.lagging)
	c.postTransfers(false)
	c.startNodes(c.absent)
	c.stopNodes(c.absent, c.restored)
	c.World.RunFor(3 * time.Second)
	loss := &rangeLossTest{run: c.run, t: t, isIdle: true, victims: []*Node{c.absent, c.restored}, command: recovery.Command{IsWithoutBackup: true}}
	_, err := loss.runCommand()
	require.ErrorContains(t, err, "on node-3 conflicts with its replica on node-1")
	require.Empty(t, c.lagging.GetStore().ListAbandonedStores())
}

// The nodes of the right side answer the first survey, which asks only for the ranges without a quorum.
func TestSurvivorKeepsNoKeysOfRangeThatMissesSurvey(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey())
	c.lostKeys = nil
	c.moveSystemRangesOffVictims()
	c.killNode(c.survivor, true)
	splitKey := []byte{byte(keyspace.TableRequest), 0x80}
	others := c.listOtherNodes()
	require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
		return err
	}))
	c.moveTo(splitKey, others)
	c.killVictims()
	c.startNode(c.survivor)
	c.World.RunFor(time.Second)

	route, endTime := c.World.Route, c.World.Now()+5*time.Second
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if c.World.Now() < endTime && bytes.Contains(frame, []byte(`"spans":[`)) && slices.ContainsFunc(others, func(n *Node) bool { return n.GetLocation().Address == to }) {
			return nil
		}
		return route(from, to, frame)
	}
	_, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: []string{c.victims[0].Name, c.victims[1].Name}})
	require.NoError(t, err)
	var rangeIDs []protocol.RangeID
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if status.IsLeader && status.Descriptor.ContainsKey(splitKey) {
			rangeIDs = append(rangeIDs, status.Descriptor.ID)
		}
	})
	require.Len(t, rangeIDs, 1)
}
