//go:build long

package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/outcomecopy"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestLostRangesRecover(t *testing.T) {
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := loseRangesOfSeed(t, seed, (*rangeLossTest).takeCurrentBackup)
			report, err := c.recoverRanges()
			c.requireRecoveredCluster(report, err)
		})
	}
}

// The first backup can precede an attempt. If a killed gateway had the only other copy of its record, the recovery must name it.
func TestLostRangesRecoverOrNameRecordsAfterTheBackup(t *testing.T) {
	for seed := range *recoverySeedCount {
		if seed%3 == 0 {
			continue // Its survivor does not lag, so it takes no backup.
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := loseRangesOfSeed(t, seed, (*rangeLossTest).takeBackup)
			report, err := c.recoverRanges()
			if report.GetMissingRecordCount() == 0 {
				c.requireRecoveredCluster(report, err)
				return
			}
			require.ErrorContains(t, err, "lack their signed record, also in the backup")
			require.True(t, slices.ContainsFunc(c.Gateways, func(g *Gateway) bool { return g.startCount > 1 }), "every gateway has its memory")
			for _, missing := range report.MissingRecords {
				require.True(t, missing.TransferId > c.command.Backup.RecoveryPoint || slices.Contains(c.command.Backup.UndecidedTimestamps, missing.TransferId), "missing=%v", missing)
			}
			c.requireNoRelease()
		})
	}
}

// The tail's survivor lags, no backup has the records that it lacks, and every gateway fails with a victim. No rows are archived: a copy
// covers no attempt, so the recovery refuses if a lost cold range may have had later ones.
func TestLostTailRecoversFromTheCopiesOfFailedGateways(t *testing.T) {
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.TailCount, scenario.Cluster.Archive = 9, 1, archive.Settings{}
			})
			c.chooseVictims(keyspace.AppendEvidenceKey(nil, 0, 1<<63), false)
			for index, g := range c.Gateways {
				g.observeLocalNode(c.victims[index%len(c.victims)])
			}
			c.runLoad(time.Second, callInterval)
			c.takeBackup()
			c.killNode(c.survivor, true)
			c.runLoad(c.World.DrawDuration(time.Second, 3*time.Second), callInterval)
			sample, arrivalTime := c.Gateways[0].Sealer.GetNewestSample()
			copiedTimestamp := sample + uint64(c.Gateways[0].Process.Now()-arrivalTime-2*outcomecopy.SendInterval)
			c.killVictims()
			c.restartGateways()
			c.startNode(c.survivor)
			c.runLoad(time.Second, 5*callInterval)
			c.replaceDisk(c.victims[0])
			report, err := c.recoverRanges()
			if report.GetMissingRecordCount() == 0 {
				c.requireRecoveredCluster(report, err)
				return
			}
			for _, missing := range report.MissingRecords { // A hold can expire just before the failure.
				require.Greater(t, missing.CommitTimestamp, copiedTimestamp)
			}
			c.requireNoRelease()
		})
	}
}

// loseRangesOfSeed calls takeBackup if a lagging survivor holds evidence.
func loseRangesOfSeed(t *testing.T, seed uint64, takeBackup func(*rangeLossTest)) *rangeLossTest {
	t.Parallel()
	keys := [][]byte{
		{byte(keyspace.TableAccount), 0x80}, {byte(keyspace.TableRequest), 0x80}, keyspace.AppendEvidenceKey(nil, 0, 1<<63),
		keyspace.AppendJournalKey(nil, 0), keyspace.AppendArchiveKey(nil, []byte{byte(keyspace.TableAccount), 0x80}),
	}
	c := startRangeLossTest(t, seed, func(scenario *Scenario) {
		scenario.Cluster.NodeCount = []int{3, 9, 6, 9}[seed%4]
	})
	key, isLagging := keys[seed%uint64(len(keys))], seed%3 != 0
	if c.chooseVictims(key, false); isLagging {
		c.killNode(c.survivor, true)
		c.runLoad(c.World.DrawDuration(time.Second, 3*time.Second), callInterval)
		if c.haveVictimsTable(keyspace.TableEvidence) {
			takeBackup(c)
		}
	}
	if c.killVictims(); isLagging {
		c.startNode(c.survivor)
	}
	c.runLoad(time.Second, 5*callInterval)
	// In a cluster of three, the ranges need a new node. Elsewhere one old disk returns after the recovery.
	c.replaceDisk(c.victims[0])
	c.interruptionCount = c.random.IntN(3)
	t.Logf("node_count=%d key=%x is_lagging=%t", len(c.Nodes), key, isLagging)
	return c
}

// requireRecoveredCluster takes the result of recoverRanges.
func (c *rangeLossTest) requireRecoveredCluster(report *kaldenv1.RecoverRangesResponse, err error) {
	require.NoError(c.t, err, "report=%v", report)
	if c.drawChance(0.5) {
		c.startNode(c.victims[1])
	} else {
		c.replaceDisk(c.victims[1])
	}
	c.requireCorrectHistory()
	require.NotContains(c.t, c.lostStores, c.victims[1].Store)
}

// Four of six nodes are lost, or three beside a rebooted survivor, so no range is lossless. Two survivors lag, messages are lost and delayed,
// and the command is interrupted once before each step. No gateway restarts after the backup.
func TestLostRangesOfSixVotersRecover(t *testing.T) {
	for seed := range *recoverySeedCount * 4 / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, survivors := startArchivedHalfLossTest(t, seed, []archive.Settings{{}, frequentPasses}[seed/2%2])
			c.takeBackup()
			c.network.lossRate, c.network.delayRate, c.network.isHealed = 0.002, 0.003, false
			for _, lagging := range survivors[:2] {
				c.killNode(lagging, true)
				c.runLoad(c.World.DrawDuration(0, time.Second), callInterval)
			}
			if seed%2 == 0 {
				c.victims = append(slices.Clone(c.victims), survivors[2])
			} else {
				require.NoError(t, survivors[0].eraseMemory())
			}
			c.killVictims()
			for _, lagging := range survivors[:2] {
				c.startNode(lagging)
			}
			c.runLoad(time.Second, 5*callInterval)
			wasStopped := map[kaldenv1.RecoverRangesRequest_Step]bool{}
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) (isStopped bool) {
				isStopped, wasStopped[step] = !wasStopped[step], true
				return isStopped
			}
			report, err := c.recoverRanges()
			require.NoError(t, err, "report=%v", report)
			require.True(t, slices.ContainsFunc(report.Ranges, func(recovered *kaldenv1.RecoveredRange) bool {
				return recovered.Table == "evidence" && !recovered.IsLossless
			}))
			c.network.isHealed = true
			for _, victim := range c.victims {
				c.replaceDisk(victim)
			}
			c.requireCorrectHistory()
		})
	}
}

// takeCurrentBackup repeats takeBackup until no record is prewritten during its scan. A retried call or an expiry
// can commit seconds after the load has ended, and no recovery can find a record that only the victims and a killed gateway had.
func (c *rangeLossTest) takeCurrentBackup() {
	const maxAttemptCount = 15
	route := c.World.Route
	defer func() { c.World.Route = route }()
	var lastPrewriteTime time.Duration
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if hasEvidencePrewrite(frame) {
			lastPrewriteTime = c.World.Now()
		}
		return route(from, to, frame)
	}
	for range maxAttemptCount {
		scanTime := c.World.Now() + backupDelay
		if c.takeBackup(); lastPrewriteTime < scanTime {
			return
		}
		c.t.Logf("a record was prewritten at time=%s, after the backup's scanTime=%s", lastPrewriteTime, scanTime)
	}
	c.t.Fatalf("none of maxAttemptCount=%d backups is current", maxAttemptCount)
}

func hasEvidencePrewrite(frame []byte) bool {
	if !bytes.HasPrefix(frame, []byte{protocol.FrameRequest}) {
		return false
	}
	prewriteCode := mvcc.AppendPrewriteEvidence(nil, nil, &mvcc.Attempt{}, nil)[:1]
	for reader := codec.NewReader(frame[len(protocol.BeginRequestFrame(nil, 0)):]); reader.Len() > 0; {
		request := protocol.ReadRequest(&reader)
		for operations := codec.NewReader(request.Operations); request.Kind == protocol.KindWrite && operations.Len() > 0; {
			if bytes.HasPrefix(operations.ReadBytes(), prewriteCode) {
				return true
			}
		}
	}
	return false
}

// Random faults precede the loss, and messages are lost and delayed until the ranges serve. The command is interrupted once before
// each step. No gateway restarts after the backup, so the command must complete every kind of range with every acknowledged outcome.
func TestLostRangesRecoverUnderFaults(t *testing.T) {
	keys := [][]byte{
		keyspace.TableOracle.GetStartKey(), {byte(keyspace.TableRequest), 0x80}, keyspace.AppendEvidenceKey(nil, 0, 1<<63), keyspace.TablePlacement.GetStartKey(),
		{byte(keyspace.TableAccount), 0x80}, keyspace.AppendJournalKey(nil, 0), keyspace.AppendArchiveKey(nil, []byte{byte(keyspace.TableAccount), 0x80}),
	}
	for seed := range *recoverySeedCount * 7 / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				drawn := drawScenario(simworld.New(seed).GetRandom())
				scenario.Faults, scenario.LossRate, scenario.DelayRate = drawn.Faults, max(drawn.LossRate, 0.002), max(drawn.DelayRate, 0.003)
				scenario.FaultDuration, scenario.OperationRate = 2*time.Second, 0.3
			})
			c.injector.SaveDisks()
			c.runLoad(faults.ObserverDelay, 2*callInterval)
			c.runFaults()
			c.runLoad(recoveryDuration, 20*callInterval)
			require.NoError(t, c.waitForRepair())
			c.takeBackup()

			for isRecoverable := false; !isRecoverable; {
				c.chooseVictims(keys[seed%uint64(len(keys))], c.drawChance(0.5))
				isRecoverable = !c.haveVictimsWholeRange()
			}
			clear(c.network.cuts)
			c.network.isHealed = false
			switch c.random.IntN(3) {
			case 0:
				c.killNode(c.survivor, true)
			case 1:
				c.isolateSurvivor()
			}
			c.runLoad(c.World.DrawDuration(0, 2*time.Second), callInterval)
			c.killVictims()
			if clear(c.network.cuts); !c.survivor.Process.IsAlive() {
				c.startNode(c.survivor)
			}
			for _, victim := range c.victims {
				c.replaceDisk(victim)
			}
			c.runLoad(time.Second, 5*callInterval)

			for _, n := range c.Nodes {
				if !n.Process.IsAlive() { // A fault has decommissioned it.
					c.command.LostNames = append(c.command.LostNames, n.Name)
				}
			}
			wasStopped := map[kaldenv1.RecoverRangesRequest_Step]bool{}
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) (isStopped bool) {
				isStopped, wasStopped[step] = !wasStopped[step], true
				return isStopped
			}
			report, err := c.recoverRanges()
			require.NoError(t, err, "report=%v", report)
			require.NotContains(t, c.acceptedReasons, "has restarted")
			c.network.isHealed = true
			c.requireCorrectHistory()
		})
	}
}
