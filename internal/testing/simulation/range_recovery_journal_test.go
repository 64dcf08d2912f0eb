package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

func (c *rangeLossTest) readLogVersion() (version uint64) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		head, err := eventloop.Await(admin.Task, func(done func(txn.JournalHead, error)) { g.Transactions.ReadJournalHead(0, admin.Deadline, done) })
		version = head.Version
		return err
	}))
	return version
}

// The survivor of the second recovery gets its replicas during the first, and stops before that one's replay.
func TestSecondRecoveryRepeatsNoVersionOfTheJournal(t *testing.T) {
	c := startTotalLossTest(t, 2)
	c.loseDisks()
	c.replaceDisk(c.victims[1])
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		return step == kaldenv1.RecoverRangesRequest_REPLAY
	}
	_, err := c.runCommand()
	require.ErrorIs(t, err, errInterrupted)
	c.World.RunFor(20 * time.Second)
	c.killNode(c.victims[1], true)
	c.stopBefore = nil
	c.requireRecovery(false)
	c.postTransfer("first", 1)
	c.World.RunFor(3 * time.Second)
	lostVersion := c.readLogVersion()

	c.survivor, c.victims = c.victims[1], []*Node{c.victims[0], c.survivor}
	c.loseDisks()
	c.requireRecovery(false)
	require.Greater(t, c.readLogVersion(), lostVersion+1<<32)
	c.postTransfer("second", 1)
	c.requireValidLog()
}

func TestSearchIndexContinuesFromSurvivorWithoutItsHead(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 3, OmitsIndexer: true}, 1)
	waitForIndex := func() error {
		return runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
			_, err := g.Search.WaitForHead(context.Background(), admin.Task, 0, false, admin.Deadline)
			return err
		})
	}
	c.killNode(c.survivor, true)
	c.Gateways[0].Process.Post(c.Gateways[0].Search.StartIndexing)
	require.NoError(t, waitForIndex())
	c.loseDisks()
	c.requireRecovery(false)
	require.NoError(t, waitForIndex())
}

func TestStateRootIsComputedAgainAfterSurvivorHasMissedIt(t *testing.T) {
	c := startTotalLossTest(t, 1)
	proofs := c.Gateways[0].Proofs
	c.Gateways[0].Process.Post(proofs.StartPolling)
	c.World.RunFor(3 * time.Second)
	c.killNode(c.survivor, true)
	missed := c.publishState()
	c.loseDisks()
	c.requireRecovery(false)
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return proofs.GetLastHead().Newest.CutoffTimestamp > missed.CutoffTimestamp }))
	require.Equal(t, 2, c.requireValidLog().StateRootCount)
}

func (c *restoreStepTest) attachAllHistory(original *location) {
	c.attachHistory(c.newHistoryOptions(original, func(request proto.Message) (proto.Message, error) {
		return c.callHistoryService(request, c.World.RunFor)
	}))
}

// newJournalLossTest gives the journal a majority that holds no replica of an earlier table.
func (c *restoreStepTest) newJournalLossTest() *rangeLossTest {
	loss := &rangeLossTest{run: c.run, t: c.t, isIdle: true, command: recovery.Command{IsWithoutBackup: true}}
	require.NoError(c.t, c.waitForRepair())
	loss.separateRanges(sealer.GetJournalKey())
	return loss
}

func TestProgressOfHistoryIsSetBackWithTheJournal(t *testing.T) {
	t.Parallel()
	c := startRestoreStepTest(t)
	original := c.writeLedger()
	c.scenario.Cluster.NodeCount, c.scenario.Cluster.Placement.HotVoterCount = 6, 3
	c.replaceCluster(nil)
	loss := c.newJournalLossTest()
	checkHistory := func() error {
		return runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
			return g.History.CheckHistory(admin.Task, admin.Deadline)
		})
	}
	c.killNode(loss.survivor, true)
	c.attachAllHistory(original)
	require.NoError(t, checkHistory())
	loss.loseDisks()
	loss.requireRecovery(false)
	require.ErrorIs(t, checkHistory(), txn.ErrMissingHistory)
}

// The journal's survivor has the attachment of a backup that may have been replaced since.
func TestRecoveryAsksForBackupThatMayHaveReplacedTheSurvivorsAttachment(t *testing.T) {
	const firstID, secondID = 7, 8
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.AppendJournalKey(nil, 0))
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		_, err := g.Backup.PrepareBackup(admin.Task, &kaldenv1.PrepareBackupRequest{BackupId: firstID, Attach: true, Epoch: 1}, admin.Deadline)
		return err
	}))
	c.World.RunFor(time.Second)
	c.killNode(c.survivor, true)
	c.takeBackup()
	second := c.command.Backup
	second.ID, second.IsAttached = secondID, true
	c.loseDisks()
	c.restartGateways()
	c.command.Backup, c.command.IsWithoutBackup = nil, false
	_, err := c.runCommand()
	require.ErrorContains(t, err, "repeat the command with --backup and the attached backup")
	require.Empty(t, c.survivor.GetStore().ListAbandonedStores())
	c.command.Backup = second
	c.requireRecovery(false)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		attachment, err := g.Sealer.ReadAttachment(admin.Task, admin.Deadline)
		require.EqualValues(t, secondID, attachment.BackupID)
		return err
	}))
}
