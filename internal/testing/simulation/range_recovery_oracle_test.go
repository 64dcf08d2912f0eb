package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// setTailCount leaves SetTailCount only the wait for the change, so placement moves no tail.
func (c *rangeLossTest) setTailCount(tailCount int) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		if err := g.Oracle.ProposeTailCount(admin.Task, len(g.Transactions.GetTailSchedule().Changes), tailCount, false, admin.Deadline); err != nil {
			return err
		}
		return g.SetTailCount(admin, tailCount)
	}))
}

// Only the request range and the accounts show the timestamps after a step of the clock, which the machines have taken back since.
func TestRecoveredOracleFollowsOutcomesThatLostTailLacks(t *testing.T) {
	for name, settings := range map[string]archive.Settings{"hot": {}, "purged": frequentPasses} {
		t.Run(name, func(t *testing.T) {
			c := startFirstTailLossTestWithArchive(t, settings)
			c.setTailCount(1)
			c.moveTo(keyspace.AppendJournalKey(nil, 0), c.Nodes[:3])
			c.moveTo(keyspace.TableRequest.GetStartKey(), c.Nodes[1:])
			c.moveTo(keyspace.TableAccount.GetStartKey(), c.Nodes[1:])
			c.killNode(c.survivor, true)
			c.prepareClockStep(time.Hour)()
			paid := c.postTransfer("lost", 7)
			require.Equal(t, kaldenv1.Outcome_COMMITTED, paid.Outcome)
			c.World.RunFor(3 * time.Second)
			for _, n := range c.Nodes {
				n.Process.ClockStep = 0
			}
			c.Gateways[0].Process.Kill(true)
			c.loseDisks()
			c.startGateway(c.Gateways[0])
			_, err := c.runCommand()
			require.ErrorIs(t, err, recovery.ErrRefused)
			require.Greater(t, c.fetchTimestamp(), paid.CommitTimestamp)
			require.EqualValues(t, 7, c.readPayee().Balance)
		})
	}
}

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
	// The sealer has then closed the second tail beyond its last use.
	decreaseTimestamp := c.fetchTimestamp()
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.Gateways[0].Sealer.GetLastHead().Timestamp > decreaseTimestamp }))
	c.World.RunFor(time.Second)
	unusedTimestamp := c.fetchTimestamp()
	c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
	c.killNode(c.survivor, true)
	c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), []*Node{c.Nodes[0], c.Nodes[1], c.Nodes[3]})
	c.setTailCount(2)
	for index, tailIndex := 0, byte(0); tailIndex != 1; index++ {
		tailIndex = keyspace.GetTailIndex(c.postTransfer(fmt.Sprint("first-", index), 1).TransferId, 2)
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

// The newest transfer ID is odd and a multiple of 3, so three tails explain more rows of the first tail than two.
// With a missed count of 3, only that count puts every record of the backup in the lost range.
func TestRecoveryContinuesWithFirstLostTail(t *testing.T) {
	for _, missedCount := range []int{1, 3} {
		t.Run(fmt.Sprint("missed_count=", missedCount), func(t *testing.T) {
			c := startFirstTailLossTest(t)
			c.setTailCount(1)
			c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), c.Nodes[1:])
			c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
			c.killNode(c.survivor, true)
			c.World.RunFor(3 * time.Second)
			if missedCount > 1 {
				c.setTailCount(missedCount)
			}
			transferCount := 0
			for transferID := uint64(0); transferCount < 10 || transferID%6 != 3; transferCount++ {
				transferID = c.postTransfer(fmt.Sprint(transferCount), 1).TransferId
			}
			c.takeBackup()
			c.command.Backup.IsAttested = true // The command then samples no records.
			c.loseDisks()
			c.restartGateways()
			c.requireRecoveredTransfers(transferCount)
			now := c.fetchTimestamp()
			require.Equal(t, 2, c.Gateways[0].Transactions.CountTails(now, now))
		})
	}
}

// takeAttestedBackup returns after a round of a real writer.
func (c *rangeLossTest) takeAttestedBackup() {
	c.World.RunFor(time.Second)
	target := c.newLocation(map[string][]byte{})
	writer := c.startWriter(target, true)
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool { return len(target.files["checkpoint"]) > 0 }))
	c.World.RunFor(time.Second)
	writer.Kill()
	c.openBackup(target)
}

// openBackup makes target the backup of the command.
func (c *rangeLossTest) openBackup(target *location) {
	supply, err := restore.OpenSupply(c.t.Context(), storedLocation{location: target}, evidence.GetPublicKey(c.RootKey), false)
	require.NoError(c.t, err)
	c.command.Backup = supply.GetState()
	c.command.Backup.ClusterID = ""
	c.command.VisitBackup = func(minTimestamp uint64, visit func([][]byte, []*kaldenv1.UncommittedRequest) error) error {
		return supply.VisitOutcomes(c.t.Context(), minTimestamp, visit)
	}
}

// storedLocation reads a backup outside the simulation.
type storedLocation struct {
	*command
	location *location
}

func (l storedLocation) ReadFile(path string) ([]byte, error) { return l.location.ReadFile(path) }

// missTailChanges leaves rows in the second tail that fit the survivor's count, and records from between the changes in the first.
func (c *rangeLossTest) missTailChanges() {
	c.killNode(c.survivor, true)
	c.World.RunFor(time.Second)
	for _, tailCount := range []int{1, 2} {
		c.setTailCount(tailCount)
		for index := range 10 {
			c.postTransfer(fmt.Sprint(tailCount, "-", index), 1)
		}
	}
}

func (c *rangeLossTest) requireRecoveredTransfers(transferCount int) {
	_, err := c.recoverRanges()
	require.NoError(c.t, err)
	c.World.RunFor(recoveryDuration)
	require.EqualValues(c.t, transferCount, c.readPayee().Balance)
	require.EqualValues(c.t, transferCount, c.requireValidLog().TransferCount)
}

func TestRecoveryTakesMissedTailChangesFromBackup(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.missTailChanges()
	c.takeAttestedBackup()
	c.loseDisks()
	c.restartGateways()
	c.requireRecoveredTransfers(20)
}

func TestRecoveryTakesMissedTailChangesFromEarlierProcess(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.missTailChanges()
	c.loseDisks()
	for range 2 {
		recent := c.Gateways[0].Transactions.AppendRecentOutcomes(nil)
		c.restartGateways()
		require.NoError(t, c.Gateways[0].Transactions.InheritOutcomes(recent))
	}
	c.requireRecoveredTransfers(20)
}

// The backup has no attestation, so no source describes the changes.
func TestRecoveryInfersMissedTailChangesFromRecordsOfBackup(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.missTailChanges()
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	c.requireRecoveredTransfers(20)
}

// Only the backup has the records that show the changes, and the first command lacks it.
func TestRecoveryRefusesTailChangesThatNoSourceDescribes(t *testing.T) {
	c := startFirstTailLossTest(t)
	c.missTailChanges()
	c.takeBackup()
	c.loseDisks()
	c.restartGateways()
	backup := c.command.Backup
	c.command.Backup = nil
	_, err := c.runCommand()
	require.ErrorIs(t, err, recovery.ErrRefused)
	c.command.Backup = backup
	_, err = c.runCommand()
	require.ErrorIs(t, err, recovery.ErrRefused)
	require.ErrorContains(t, err, "restore a backup")
	c.requireNoRelease()
}

// The paused gateway has had a timestamp since the survivor's last entry, but none since the increase into the lost tail.
func TestPausedGatewayHidesNoMissedIncreaseOfTails(t *testing.T) {
	c := startFirstTailLossTest(t)
	paused := c.AddGateway()
	require.NoError(t, c.WaitUntilReady(stageTimeout))
	c.setTailCount(1)
	c.moveTo(keyspace.AppendEvidenceKey(nil, 0, 1<<63), c.Nodes[1:])
	c.moveTo(keyspace.AppendEvidenceKey(nil, 1, 1<<63), c.Nodes[:3])
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	paused.Process.SetPaused(true)
	c.Gateways = c.Gateways[:1]
	c.setTailCount(2)
	for index := range 10 {
		c.postTransfer(fmt.Sprint(index), 1)
	}
	c.takeBackup()
	c.command.Backup.IsAttested = true // The command then samples no records, so only the rows show the change.
	c.loseDisks()
	c.restartGateways()
	paused.Process.SetPaused(false)
	c.Gateways = append(c.Gateways, paused)
	c.requireRecoveredTransfers(10)
	changes := c.Gateways[0].Transactions.GetTailSchedule().Changes
	require.True(t, changes[len(changes)-1].IsAutomatic, "the oracle has not lost the change")
}
