package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

const partialTransferMessage = "only a part of the transfer is applied"

func (c *rangeLossTest) requireZeroBalanceSum() {
	payer := callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.GetAccountRequest{Id: "payer"})
	require.Zero(c.t, payer.Balance+c.readPayee().Balance, partialTransferMessage)
}

// commitOnVictims returns an attempt whose commit only the lost disks have. Their ranges are those of lostKeys.
func (c *rangeLossTest) commitOnVictims(lostKeys ...[]byte) *stagedAttempt {
	c.separateRanges(lostKeys...)
	c.killNode(c.survivor, true)
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true)
	c.sendWrites(staged.encodeCommit())
	c.loseDisks()
	return staged
}

// startRolledBackTest returns an attempt that the next recovery rolls back, and the key of one of its secondary locks.
func startRolledBackTest(t *testing.T, options ClusterOptions, isEvidence bool) (*rangeLossTest, *stagedAttempt, []byte) {
	options.NodeCount = 6
	c := startIdleLossTest(t, options, 2)
	c.postTransfer("earlier", 1)
	c.World.RunFor(10 * time.Second)
	staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
	if isEvidence {
		return c, staged, keyspace.AppendEvidenceKey(nil, 0, staged.start)
	}
	return c, staged, staged.secondaryKeys[0]
}

// requireRollback requires that only the transfer of startRolledBackTest has an effect, and that no lock remains.
func (c *rangeLossTest) requireRollback() {
	c.World.RunFor(recoveryDuration)
	c.requireZeroBalanceSum()
	require.EqualValues(c.t, 1, c.readPayee().Balance)
	require.EqualValues(c.t, 1, c.requireValidLog().TransferCount)
}

// resendLocksAndCommit sends delayed copies of the attempt's secondary prewrites, and then the commit of the lock of key.
func (c *rangeLossTest) resendLocksAndCommit(staged *stagedAttempt, key []byte) {
	c.sendWrites(append(slices.Clone(staged.secondaryPrewrites), staged.otherPrewrites[1], mvcc.AppendResolveLock(nil, key, staged.start, staged.commit))...)
}

// The other gateway sends the commit of a lock every millisecond, from the end of the replay until that lock is gone.
func TestCommitDuringItsRollbackAppliesNoPartOfATransfer(t *testing.T) {
	for name, isEvidence := range map[string]bool{"account": false, "evidence": true} {
		t.Run(name, func(t *testing.T) {
			c, staged, key := startRolledBackTest(t, ClusterOptions{}, isEvidence)
			g, commit, isLockGone := c.Gateways[1], mvcc.AppendResolveLock(nil, key, staged.start, staged.commit), false
			var sendCommit func()
			sendCommit = func() {
				g.Transactions.ExecuteOperation(protocol.KindWrite, key, commit, g.Process.Now()+time.Second, func(status mvcc.Status, _ []byte, _ error) {
					isLockGone = isLockGone || status == mvcc.StatusOK
				})
				if !isLockGone {
					g.Process.After(time.Millisecond, sendCommit)
				}
			}
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
				if step == kaldenv1.RecoverRangesRequest_RELEASE {
					g.Process.Post(sendCommit)
				}
				return false
			}
			c.requireRecovery(false)
			require.True(t, isLockGone)
			c.requireRollback()
		})
	}
}

// The command ends before its release, and only the rollback of the second account arrives.
func TestRepetitionCompletesAnInterruptedRollback(t *testing.T) {
	for name, isCommitEarly := range map[string]bool{"commit after the repetition": false, "commit before the repetition": true} {
		t.Run(name, func(t *testing.T) {
			c, staged, _ := startRolledBackTest(t, ClusterOptions{}, false)
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
				return step == kaldenv1.RecoverRangesRequest_RELEASE
			}
			_, err := c.runCommand()
			require.ErrorIs(t, err, errInterrupted)
			c.stopBefore = nil
			c.restartGateways()
			c.World.RunFor(time.Second)
			if c.sendWrites(mvcc.AppendResolveLock(nil, staged.secondaryKeys[1], staged.start, 0)); isCommitEarly {
				c.commitFirstSecondary(staged)
			}
			_, err = c.runCommand()
			require.NoError(t, err)
			c.commitFirstSecondary(staged)
			c.requireRollback()
		})
	}
}

func TestDelayedPrewriteAndCommitApplyNoPartOfATransfer(t *testing.T) {
	for name, options := range map[string]ClusterOptions{"new ledger": {}, "archived ledger": {Archive: frequentPasses}} {
		t.Run(name, func(t *testing.T) {
			c, staged, key := startRolledBackTest(t, options, false)
			_, err := c.runCommand()
			require.NoError(t, err)
			for range 2 {
				c.resendLocksAndCommit(staged, key)
				c.requireRollback()
			}
		})
	}
}

// No source knows the attempt, so it gets no rollback mark. It has lost its evidence lock, and has kept those of its accounts.
func TestDelayedPrimaryPrewriteAndCommitApplyNoPartOfATransfer(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.postTransfer("earlier", 1)
	c.World.RunFor(10 * time.Second)
	staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey())
	_, err := c.runCommand()
	require.NoError(t, err)
	c.sendWrites(staged.otherPrewrites[0], staged.encodeCommit())
	c.resendLocksAndCommit(staged, staged.secondaryKeys[0])
	c.requireRollback()
}

// The second recovery rebuilds the account range from the evidence table, which has no trace of the first fence.
func TestRangeWithoutSurvivorIsFencedAgain(t *testing.T) {
	c, staged, key := startRolledBackTest(t, ClusterOptions{}, false)
	c.requireRecovery(false)
	c.replaceDisk(c.victims[1])
	c.World.RunFor(recoveryDuration)
	require.NoError(t, c.waitForRepair())
	c.isolateOnVictims(key)
	c.killVictims()
	c.requireEmptyReplica(keyspace.TableAccount.GetStartKey())
	c.resendLocksAndCommit(staged, key)
	c.requireRollback()
}

// The account range splits, and both sides move to other nodes by snapshots.
func TestFenceSurvivesSplitsAndMoves(t *testing.T) {
	c, staged, _ := startRolledBackTest(t, ClusterOptions{}, false)
	c.requireRecovery(false)
	c.replaceDisk(c.victims[1])
	c.World.RunFor(recoveryDuration)
	c.splitRange(slices.MaxFunc(staged.secondaryKeys, bytes.Compare))
	for _, key := range staged.secondaryKeys {
		c.moveTo(key, append([]*Node{c.survivor}, c.victims...))
		c.resendLocksAndCommit(staged, key)
		c.requireRollback()
	}
}

func TestRollbackWaitsForTheClusterVersionOfTheFence(t *testing.T) {
	c, staged, key := startRolledBackTest(t, ClusterOptions{}, false)
	version := versions.NewTracker(versions.AttemptFence - 1)
	for _, g := range c.Gateways {
		g.version = version
	}
	c.restartGateways()
	c.World.RunFor(time.Second)
	report, err := c.runCommand()
	c.command.AcceptedLossID = report.GetLossId()
	require.ErrorContains(t, err, "--accept-loss")
	_, err = c.runCommand()
	require.ErrorContains(t, err, "restart the remaining nodes with this release")
	c.requireNoRelease()

	version.ObserveVersion(versions.AttemptFence)
	c.requireRecovery(false)
	c.resendLocksAndCommit(staged, key)
	c.requireRollback()
}

// A release of d6ad2008 has listed the attempt, removed one of its locks, and then found the commit of another.
func TestPartialRollbackOfAnEarlierReleaseIsRefused(t *testing.T) {
	for name, isEvidence := range map[string]bool{"account": false, "evidence": true} {
		t.Run(name, func(t *testing.T) {
			c, staged, key := startRolledBackTest(t, ClusterOptions{}, isEvidence)
			require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
				write := txn.JournalAppend{JournalID: 33, HeadValue: protocol.EncodeJSON([]uint64{staged.start})}
				_, err := eventloop.Await(admin.Task, func(done func(txn.JournalHead, error)) { g.Transactions.AppendJournal(write, admin.Deadline, done) })
				return err
			}))
			c.sendWrites(mvcc.AppendResolveLock(nil, staged.secondaryKeys[1], staged.start, 0), mvcc.AppendResolveLock(nil, key, staged.start, staged.commit))
			_, err := c.runCommand()
			require.ErrorContains(t, err, "has arrived during its rollback")
			c.requireNoRelease()
		})
	}
}
