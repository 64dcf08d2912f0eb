//go:build long

package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestLostRangesRecover(t *testing.T) {
	keys := [][]byte{
		{byte(keyspace.TableAccount), 0x80}, {byte(keyspace.TableRequest), 0x80}, keyspace.AppendEvidenceKey(nil, 0, 1<<63),
		keyspace.AppendJournalKey(nil, 0), keyspace.AppendArchiveKey(nil, []byte{byte(keyspace.TableAccount), 0x80}),
	}
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				scenario.Cluster.NodeCount = []int{3, 9, 6, 9}[seed%4]
			})
			key, isLagging := keys[seed%uint64(len(keys))], seed%3 != 0
			if c.chooseVictims(key, false); isLagging {
				c.killNode(c.survivor, true)
				c.runLoad(c.World.DrawDuration(time.Second, 3*time.Second), callInterval)
				if c.haveVictimsTable(keyspace.TableEvidence) {
					c.takeCurrentBackup()
				}
			}
			if c.killVictims(); isLagging {
				c.startNode(c.survivor)
			}
			c.runLoad(time.Second, 5*callInterval)
			// In a cluster of three, the ranges need a new node. Elsewhere one old disk returns after the recovery.
			c.replaceDisk(c.victims[0])
			c.interruptionCount = c.random.IntN(3)
			report, err := c.recoverRanges()
			require.NoError(t, err, "report=%v", report)
			t.Logf("node_count=%d key=%x is_lagging=%t range_count=%d outcome_count=%d undecided_count=%d",
				len(c.Nodes), key, isLagging, len(report.Ranges), report.OutcomeCount, len(report.UndecidedAttempts))
			if c.drawChance(0.5) {
				c.startNode(c.victims[1])
			} else {
				c.replaceDisk(c.victims[1])
			}
			c.requireCorrectHistory()
			require.NotContains(t, c.lostStores, c.victims[1].Store)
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
