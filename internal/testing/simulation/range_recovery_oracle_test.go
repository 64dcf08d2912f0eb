package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
)

func (c *rangeLossTest) setTailCount(tailCount int) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error { return g.SetTailCount(admin, tailCount) }))
}

// Only the request range and the accounts show the timestamps after a step of the clock, which the machines have taken back since.
func TestRecoveredOracleFollowsOutcomesThatLostTailLacks(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.setTailCount(1)
	c.moveTo(keyspace.AppendJournalKey(nil, 0), c.Nodes[:3])
	c.moveTo(keyspace.TableRequest.GetStartKey(), c.Nodes[1:])
	c.moveTo(keyspace.TableAccount.GetStartKey(), c.Nodes[1:])
	c.killNode(c.survivor, true)
	c.prepareClockStep(time.Hour)()
	paid := c.postTransfer("lost", 7)
	require.Equal(t, kaldenv1.Outcome_COMMITTED, paid.Outcome)
	for _, n := range c.Nodes {
		n.Process.ClockStep = 0
	}
	c.Gateways[0].Process.Kill(true)
	c.loseDisks()
	c.startGateway(c.Gateways[0])
	report, err := c.runCommand()
	require.ErrorContains(t, err, "lack their signed record")
	require.Equal(t, paid.TransferId, report.MissingRecords[0].TransferId)
	require.EqualValues(t, 7, c.readPayee().Balance)
}

// A gateway of an earlier release supplies its records without a comparison with the oracle.
func TestRecoveryRefusesEvidenceRowAboveTheOracle(t *testing.T) {
	c := startTotalLossTest(t, 1)
	c.loseDisks()
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_REPLAY
	}
	_, err := c.runCommand()
	require.ErrorIs(t, err, errInterrupted)
	start := c.fetchTimestamp() + uint64(time.Hour)
	key := keyspace.AppendEvidenceKey(nil, 0, start)
	c.sendWrites(mvcc.AppendPrivileged(nil, mvcc.AppendRecordUncommitted(nil, key, &mvcc.UncommittedRequest{
		Request: mvcc.Request{State: mvcc.RequestCancelled, StartTimestamp: start, Timestamp: start},
	})))
	c.stopBefore = nil
	_, err = c.runCommand()
	require.ErrorContains(t, err, "correct the clocks")
	c.requireNoRelease()
}

// Both tails are lost, but only the survivors of the second and of the oracle have missed its use. A full bundle follows.
func TestRecoveryChecksLostTailThatOracleHasNotSelected(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.setTailCount(1)
	for _, key := range [][]byte{keyspace.TableRequest.GetStartKey(), keyspace.TableAccount.GetStartKey(), keyspace.AppendJournalKey(nil, 0)} {
		c.moveTo(key, c.Nodes[1:])
	}
	c.World.RunFor(time.Second)
	unusedTimestamp := c.fetchTimestamp()
	c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
	c.killNode(c.survivor, true)
	c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), []*Node{c.Nodes[0], c.Nodes[1], c.Nodes[3]})
	// SetTailCount then only waits, and does not make placement move the second tail.
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		return g.Oracle.ProposeTailCount(admin.Task, 1, 2, false, admin.Deadline)
	}))
	c.setTailCount(2)
	for index := 0; keyspace.GetTailIndex(c.postTransfer(fmt.Sprint("first-", index), 1).TransferId, 2) != 1; index++ {
	}
	c.setTailCount(1)
	for index := range evidence.BundleSize {
		c.postTransfer(fmt.Sprint(index), 1)
	}
	c.World.RunFor(2 * time.Second)
	c.loseDisks()
	c.restartGateways()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "the log would fork")
	c.requireNoRelease()
	started, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START})
	require.NoError(t, err)
	require.Greater(t, started.SupplyTimestamp, unusedTimestamp, "the replay covers a time in which the second tail was unused")
}
