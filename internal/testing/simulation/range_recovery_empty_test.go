package simulation

import (
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

const numberedTransferCount = 20

func (c *rangeLossTest) postNumberedTransfers(isReplayExpected bool) {
	for index := range numberedTransferCount {
		result := c.postTransfer(fmt.Sprint("numbered-", index), 1)
		require.Equal(c.t, kaldenv1.Outcome_COMMITTED, result.Outcome)
		require.Equal(c.t, isReplayExpected, result.Replayed)
	}
}

// requireNumberedTransfers checks their keys, entries and records.
func (c *rangeLossTest) requireNumberedTransfers() {
	c.postNumberedTransfers(true)
	balances := c.listPayeeBalances()
	require.Len(c.t, balances, numberedTransferCount)
	require.EqualValues(c.t, numberedTransferCount, balances[numberedTransferCount-1])
	require.EqualValues(c.t, numberedTransferCount, c.readPayee().Balance)
	c.requireValidLog()
}

// requireEmptyReplica requires a recovery without a loss, in which the range at startKey has no survivor.
func (c *rangeLossTest) requireEmptyReplica(startKey []byte) {
	ranges := c.requireRecovery(false).Ranges
	require.True(c.t, slices.ContainsFunc(ranges, func(recovered *kaldenv1.RecoveredRange) bool {
		return bytes.Equal(recovered.StartKey, startKey) && recovered.StartsEmpty
	}), "ranges=%v", ranges)
}

func (c *rangeLossTest) splitRange(key []byte) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
		_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
		return err
	}))
}

// chooseAllReplicas makes the three nodes of the range of key the victims, once it has no further member.
func (c *rangeLossTest) chooseAllReplicas(key []byte) {
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool {
		c.victims = nil
		c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
			if status.Descriptor.ContainsKey(key) && !slices.Contains(c.victims, n) {
				c.victims = append(c.victims, n)
			}
		})
		return len(c.victims) == 3
	}))
	c.survivor = c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return !slices.Contains(c.victims, n) })]
	c.seeds = append(slices.Clone(c.seeds), c.survivor.Address)
}

// isolateOnVictims leaves the victims all replicas of the range of key, and none of any other.
func (c *rangeLossTest) isolateOnVictims(key []byte) {
	c.chooseAllReplicas(key)
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(c.victims, n) })
	var startKeys [][]byte
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if status.IsLeader && !status.Descriptor.ContainsKey(key) {
			startKeys = append(startKeys, status.Descriptor.StartKey)
		}
	})
	for _, startKey := range startKeys {
		c.moveTo(startKey, others)
	}
	c.moveTo(key, c.victims)
}

// The hot ranges have purged their periods, and neither a backup nor a gateway has an outcome. Some seeds interrupt the command.
func TestThreeLostOfSixHoldTheArchive(t *testing.T) {
	for seed := range *recoverySeedCount * 3 / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, _ := startArchivedHalfLossTest(t, seed, frequentPasses)
			require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.countPurges() > 0 }))
			c.runLoad(3*time.Second, callInterval)
			c.chooseAllReplicas(keyspace.GetArchiveStartKey())
			c.World.RunFor(3 * time.Second)
			c.killVictims()
			c.restartGateways()
			c.interruptionCount = int(seed % 3)
			report, err := c.recoverRanges()
			require.NoError(t, err)
			require.Empty(t, report.LossId)
			for _, victim := range c.victims {
				c.replaceDisk(victim)
			}
			c.requireCorrectHistory()
		})
	}
}

func TestThreeLostOfSixHoldAFinalEvidenceRange(t *testing.T) {
	t.Parallel()
	c, _ := startHalfLossTest(t, 1)
	c.splitRange(keyspace.AlignEvidenceKey(keyspace.AppendEvidenceKey(nil, 0, c.fetchTimestamp()+keyspace.EvidenceWindowSize)))
	c.takeBackup()
	outdated := c.command
	c.runLoad(3*time.Second, callInterval)
	c.chooseAllReplicas(keyspace.TableEvidence.GetStartKey())
	c.takeBackup()
	current := c.command
	c.killVictims()
	c.restartGateways()

	c.command.Backup = nil
	c.requireRefusalWithoutExclusion("has no surviving replica; repeat the command with --backup")
	c.command, outdated.Backup.RecoveryPoint = outdated, 1
	c.requireRefusalWithoutExclusion("the backup covers only the attempts up to timestamp=1")
	c.command = current
	c.command.VisitBackup = func(uint64, func([][]byte, []*kaldenv1.UncommittedRequest) error) error { return fs.ErrNotExist }
	c.requireRefusalWithoutExclusion("the backup cannot supply it: file does not exist")
	c.command = current
	c.requireEmptyReplica(keyspace.TableEvidence.GetStartKey())
	for _, victim := range c.victims {
		c.replaceDisk(victim)
	}
	c.requireCorrectHistory()
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		require.True(t, status.Descriptor.IsFinal || !bytes.Equal(status.Descriptor.StartKey, keyspace.TableEvidence.GetStartKey()))
	})
}

func TestRangeBehindStaleReplicaContinuesFromEmptyReplica(t *testing.T) {
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableAccount} {
		t.Run(table.String(), func(t *testing.T) {
			c := loseRangeBesideStaleReplica(t, []byte{byte(table), 0x01}, []byte{byte(table), 0xff})
			c.restartGateways()
			c.requireEmptyReplica([]byte{byte(table), 0x01})
			c.requireNumberedTransfers()
		})
	}
}

// The lost range has purged a period, which its empty replica archives again.
func TestHotRangeWithoutSurvivorRegainsPurgedRows(t *testing.T) {
	for _, table := range []keyspace.Table{keyspace.TableRequest, keyspace.TableAccount} {
		t.Run(table.String(), func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
			c.postNumberedTransfers(false)
			c.World.RunFor(10 * time.Second)
			require.Positive(t, c.countPurges())
			c.isolateOnVictims(table.GetStartKey())
			c.killVictims()
			c.restartGateways()
			c.requireEmptyReplica(table.GetStartKey())
			c.requireNumberedTransfers()
			c.World.RunFor(10 * time.Second)
			c.requireNumberedTransfers()
		})
	}
}

func TestLostPartsOfOneHistoryFormOneEmptyReplica(t *testing.T) {
	for _, losesPlacement := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_placement=", losesPlacement), func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			c.postNumberedTransfers(false)
			splitKey := keyspace.AppendDescending(keyspace.AppendAccountKey(nil, "payee"), c.postTransfer("numbered-9", 1).CommitTimestamp)
			c.isolateOnVictims(splitKey)
			c.splitRange(splitKey)
			if c.World.RunFor(time.Second); losesPlacement {
				c.moveTo(keyspace.TablePlacement.GetStartKey(), append([]*Node{c.survivor}, c.victims...))
			}
			c.killVictims()
			c.World.RunFor(3 * time.Second)
			c.requireEmptyReplica(keyspace.TableAccount.GetStartKey())
			c.requireNumberedTransfers()
		})
	}
}

// A gateway that has found no archived row has committed the key again.
func TestKeyWithTwoSealedOutcomesBlocksNoRecovery(t *testing.T) {
	for name, key := range map[string][]byte{"request": keyspace.TableRequest.GetStartKey(), "archive": keyspace.GetArchiveStartKey()} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
			c.postTransfer("repeated", 1)
			c.World.RunFor(10 * time.Second)
			c.sendWrites(c.stageAttempt(newTransferRecord(evidence.ComputeRequestDigest(callers[0], "repeated"), 1), true).encodeCommit())
			c.World.RunFor(10 * time.Second)
			c.isolateOnVictims(key)
			c.killVictims()
			c.requireEmptyReplica(key)
			require.True(t, c.postTransfer("repeated", 1).Replayed)
			require.Equal(t, []int64{1, 2}, c.listPayeeBalances())
		})
	}
}

func TestEmptyReplicaNeedsAnAnswerOfEachNode(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 7}, 1)
	c.isolateOnVictims(keyspace.TableRequest.GetStartKey())
	c.killVictims()
	silent := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n != c.survivor && n.Process.IsAlive() })]
	c.killNode(silent, true)
	c.World.RunFor(3 * time.Second)
	c.requireRefusalWithoutExclusion("start " + silent.Name + ", or name it as lost too")
}

func TestJournalWithoutSurvivorIsRefusedBeforeAnyExclusion(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.isolateOnVictims(keyspace.AppendJournalKey(nil, 0))
	c.killVictims()
	c.requireRefusalWithoutExclusion("the journal range at key=06 has no surviving replica; bring back one of its disks")
}

func TestRestoredClusterDerivesLostRangeOnlyFromItsHistory(t *testing.T) {
	shopKey := keyspace.AppendAccountKey(nil, "shop")
	for name, key := range map[string][]byte{"account": shopKey, "request": keyspace.TableRequest.GetStartKey(), "archive": keyspace.AppendArchiveKey(nil, shopKey)} {
		for _, hasHistory := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, has_history=%t", name, hasHistory), func(t *testing.T) {
				c := startRestoredLossTest(t, 6, archive.Settings{})
				if hasHistory {
					c.attachAllHistory(c.original)
				}
				c.loss.isolateOnVictims(key)
				if c.loss.killVictims(); hasHistory {
					c.loss.command.IsWithoutBackup = true
					require.Empty(t, c.requireRecovery())
				} else {
					c.loss.requireRefusalWithoutExclusion("cannot be derived without the history")
				}
			})
		}
	}
}

// Each replica omits its state, as one that runs a job does, for busyDuration from the start of each step.
func TestCreationOfEmptyReplicaWaitsForIdleReplicas(t *testing.T) {
	for name, busyDuration := range map[string]time.Duration{"briefly_busy": 1500 * time.Millisecond, "always_busy": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			c.postNumberedTransfers(false)
			c.isolateOnVictims(keyspace.TableAccount.GetStartKey())
			c.killVictims()
			c.World.RunFor(3 * time.Second)
			var idleTime time.Duration
			c.stopBefore = func(kaldenv1.RecoverRangesRequest_Step) bool {
				idleTime = c.World.Now() + busyDuration
				return false
			}
			c.hideStates(func(string) bool { return c.World.Now() < idleTime })
			if name == "always_busy" {
				c.requireRefusalWithoutExclusion("has stayed busy")
				return
			}
			c.requireEmptyReplica(keyspace.TableAccount.GetStartKey())
			c.requireNumberedTransfers()
		})
	}
}
