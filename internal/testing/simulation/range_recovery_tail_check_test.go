package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// startMissedDecreaseTest runs useSingleTail between a decrease and an increase of the tails, which the oracle's survivor misses.
// The later rows of the complete tail fit the survivor's count. The request range is on requestNodeIndexes.
func startMissedDecreaseTest(t *testing.T, requestNodeIndexes [3]int, useSingleTail func(*rangeLossTest)) *rangeLossTest {
	c := startFirstTailLossTest(t)
	c.moveTo(keyspace.TableRequest.GetStartKey(), []*Node{c.Nodes[requestNodeIndexes[0]], c.Nodes[requestNodeIndexes[1]], c.Nodes[requestNodeIndexes[2]]})
	c.World.RunFor(time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	c.setTailCount(1)
	useSingleTail(c)
	c.setTailCount(2)
	// The first tail has no commit, so a command without the backup misses no record.
	for index := range 10 {
		callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CancelRequestRequest{RequestKey: fmt.Sprint("later-", index)})
	}
	c.World.RunFor(2 * time.Second)
	return c
}

const uncommittedKeyCount = 10

func (c *rangeLossTest) storeUncommittedOutcomes() {
	for index := range uncommittedKeyCount {
		callGateway[*kaldenv1.TransferResult](c.t, c.run, &kaldenv1.CancelRequestRequest{RequestKey: fmt.Sprint("cancelled-", index)})
		callGateway[*kaldenv1.TransferResult](c.t, c.run, newFinalTransfer(fmt.Sprint("refused-", index), "payer", "later", 1))
	}
}

func (c *rangeLossTest) requireUncommittedOutcomes() {
	_, err := c.recoverRanges()
	require.NoError(c.t, err)
	c.World.RunFor(recoveryDuration)
	callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.OpenAccountRequest{Id: "later", Currency: "EUR"})
	for index := range uncommittedKeyCount {
		require.Equal(c.t, kaldenv1.Outcome_CANCELLED, c.postTransfer(fmt.Sprint("cancelled-", index), 1).Outcome)
		require.Equal(c.t, kaldenv1.Outcome_REFUSED, callGateway[*kaldenv1.TransferResult](c.t, c.run, newFinalTransfer(fmt.Sprint("refused-", index), "payer", "later", 1)).Outcome)
	}
	// A new backup takes them from the evidence table.
	c.takeBackup()
	require.NoError(c.t, c.command.VisitBackup(1, func(_ [][]byte, requests []*kaldenv1.UncommittedRequest) error {
		require.Len(c.t, requests, 2*uncommittedKeyCount+10)
		return nil
	}))
}

// requireLateBackupRefusal gives the backup only to a second command, after the first has inferred the changes of the tails.
func (c *rangeLossTest) requireLateBackupRefusal(expectedMessage string) {
	c.loseDisks()
	c.restartGateways()
	backup := c.command.Backup
	c.command.Backup, c.command.IsWithoutBackup = nil, true
	_, err := c.runCommand()
	require.ErrorIs(c.t, err, recovery.ErrRefused)
	c.command.Backup = backup
	_, err = c.recoverRanges()
	require.ErrorIs(c.t, err, recovery.ErrRefused)
	require.ErrorContains(c.t, err, expectedMessage)
	c.requireNoRelease()
}

func TestRecoveryInfersMissedTailChangesFromUncommittedOutcomes(t *testing.T) {
	for name, requestNodeIndexes := range map[string][3]int{"backup": {0, 1, 2}, "request_survivor": {0, 1, 3}, "complete_request_range": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			c := startMissedDecreaseTest(t, requestNodeIndexes, (*rangeLossTest).storeUncommittedOutcomes)
			if name == "backup" {
				c.takeBackup()
			}
			c.loseDisks()
			c.restartGateways()
			c.requireUncommittedOutcomes()
		})
	}
}

func TestRecoveryRefusesOutcomeOfBackupThatCompleteTailLacks(t *testing.T) {
	c := startMissedDecreaseTest(t, [3]int{0, 1, 2}, (*rangeLossTest).storeUncommittedOutcomes)
	c.takeAttestedBackup()
	c.requireLateBackupRefusal("is not in the complete evidence range")
}

func TestRecoveryRefusesOutcomeOfGatewayThatCompleteTailLacks(t *testing.T) {
	c := startMissedDecreaseTest(t, [3]int{0, 1, 2}, (*rangeLossTest).storeUncommittedOutcomes)
	recent := c.Gateways[0].Transactions.AppendRecentOutcomes(nil)
	c.loseDisks()
	c.restartGateways()
	_, err := c.runCommand()
	require.ErrorIs(t, err, recovery.ErrRefused)
	c.restartGateways()
	require.NoError(t, c.Gateways[0].Transactions.InheritOutcomes(recent))
	_, err = c.recoverRanges()
	require.ErrorContains(t, err, "is not in the complete evidence range")
	c.requireNoRelease()
}

func TestRecoveryComparesTailChangesOfBackupWithOracle(t *testing.T) {
	var undecidedStart uint64
	c := startMissedDecreaseTest(t, [3]int{0, 1, 2}, func(c *rangeLossTest) {
		for undecidedStart == 0 || keyspace.GetTailIndex(undecidedStart, 2) != 1 {
			undecidedStart = c.fetchTimestamp()
		}
	})
	c.takeAttestedBackup()
	c.command.Backup.UndecidedTimestamps = append(c.command.Backup.UndecidedTimestamps, undecidedStart)
	c.requireLateBackupRefusal("put the undecided attempt")
}

// The gateway keeps its memory, so no change is inferred. The row stands for one that the archive has, which gives no sample.
func TestRecoveryRefusesCancellationThatCompleteTailLacks(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.moveTo(keyspace.TableRequest.GetStartKey(), c.Nodes[1:])
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	start := c.fetchTimestamp()
	for keyspace.GetTailIndex(start, 2) != 1 {
		start = c.fetchTimestamp()
	}
	digest := mvcc.Digest{1}
	c.sendWrites(mvcc.AppendCancelRequest(nil, keyspace.AppendRequestKey(nil, digest), start, 0))
	c.loseDisks()
	_, err := c.runCommand()
	require.ErrorContains(t, err, "no record in the complete evidence range")
	c.requireNoRelease()
}

// The unanswered commit has used the only tail. The inferred changes select the complete one for it if tailIndex is 1.
func TestRecoveryComparesInheritedTailChangesWithOracle(t *testing.T) {
	for tailIndex := range byte(2) {
		t.Run(fmt.Sprint("inferred_tail_index=", tailIndex), func(t *testing.T) {
			var recent []byte
			var unansweredStart uint64
			c := startMissedDecreaseTest(t, [3]int{0, 1, 2}, func(c *rangeLossTest) {
				g, route := c.Gateways[0], c.World.Route
				for index := 0; unansweredStart == 0 || keyspace.GetTailIndex(unansweredStart, 2) != tailIndex; index++ {
					require.Less(t, index, 30, "no unanswered commit has tail_index=%d", tailIndex)
					c.sendUnansweredTransfer(g, fmt.Sprint("unanswered-", index), "payee", false)
					c.World.RunFor(stageTimeout) // The commit is listed after the deadline of its call.
					unanswered := g.Transactions.ListRecentOutcomes().Unanswered
					require.Len(t, unanswered, 1)
					unansweredStart, recent = unanswered[0].StartTimestamp, g.Transactions.AppendRecentOutcomes(nil)
					c.crashGateway(g)
					c.World.Route = route
					require.True(t, c.World.RunUntil(stageTimeout, g.Sealer.IsReady))
					c.World.RunFor(recoveryDuration)
				}
			})
			c.loseDisks()
			c.restartGateways()
			_, err := c.runCommand()
			require.ErrorIs(t, err, recovery.ErrRefused)
			c.restartGateways()
			require.NoError(t, c.Gateways[0].Transactions.InheritOutcomes(recent))
			_, err = c.recoverRanges()
			if tailIndex == 0 {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, fmt.Sprintf("put the undecided attempt with start_timestamp=%d in the lost tail_index=0", unansweredStart))
			c.requireNoRelease()
		})
	}
}
