package simulation

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var (
	recoverySeedCount = flag.Uint64("recovery-seeds", 5, "number of seeds of TestLostRangesRecover")
	logsRecovery      = flag.Bool("recovery-log", false, "print the logs of all processes in the tests of range recovery")
)

var errInterrupted = errors.New("the gateway was killed")

// rangeLossTest loses the disks of victims, which hold two replicas of a range whose third is on survivor.
type rangeLossTest struct {
	*run
	t        *testing.T
	survivor *Node
	victims  []*Node
	// backup holds the outcomes of a backup that was complete when the disks were lost.
	backup *kaldenv1.RecoverRangesRequest
	// interruptionCount gateways are still to be killed during a step.
	interruptionCount int
}

func startRangeLossTest(t *testing.T, seed uint64, changeScenario func(*Scenario)) *rangeLossTest {
	world := simworld.New(seed)
	scenario := drawScenario(world.GetRandom())
	// A survivor that has missed messages just before the loss can lack records that no backup has yet.
	scenario.Faults, scenario.LossRate, scenario.DelayRate, scenario.Cluster.Placement.ReplaceAfter = nil, 0, 0, 20*time.Second
	scenario.Cluster.Placement.ReplaceRackAfter = scenario.Cluster.Placement.ReplaceAfter
	changeScenario(&scenario)
	var logOutput io.Writer
	if *logsRecovery {
		logOutput = os.Stdout
	}
	r, err := newRun(world, scenario, logOutput)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	require.NoError(t, r.prepareTraffic())
	r.runLoad(time.Second, callInterval)
	return &rangeLossTest{run: r, t: t, backup: &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY}}
}

func (c *rangeLossTest) chooseVictims(key []byte, keepsLeader bool) {
	var leader *Node
	var descriptor *protocol.Descriptor
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool {
		c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
			if status.IsLeader && status.Descriptor.ContainsKey(key) && len(status.Descriptor.Replicas) == minVoterCount {
				descriptor, leader = status.Descriptor, n
			}
		})
		return descriptor != nil
	}))
	members := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool {
		_, isMember := descriptor.FindStore(n.Store)
		return !isMember
	})
	c.random.Shuffle(len(members), func(first, second int) { members[first], members[second] = members[second], members[first] })
	if index := slices.Index(members, leader); keepsLeader {
		members[0], members[index] = members[index], members[0]
	}
	c.survivor, c.victims = members[0], members[1:]
}

func (c *rangeLossTest) haveVictimsTable(table keyspace.Table) (hasTable bool) {
	c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		_, isShared := status.Descriptor.FindStore(c.victims[1].Store)
		hasTable = hasTable || n == c.victims[0] && isShared && keyspace.GetTable(status.Descriptor.StartKey) == table
	})
	return hasTable
}

// takeBackup lets all calls end, and reads their outcomes.
func (c *rangeLossTest) takeBackup() {
	c.World.RunFor(time.Second)
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		timestamp, err := eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		c.backup.BackupTimestamp = timestamp
		for scan := (&kaldenv1.ScanUnsealedRequest{MinTimestamp: 1, MaxTimestamp: timestamp}); err == nil; {
			var page *kaldenv1.ScanUnsealedResponse
			page, err = g.Sealer.ScanUnsealed(admin.Task, scan, admin.Deadline)
			c.backup.Leaves, c.backup.Requests = append(c.backup.Leaves, page.Leaves...), append(c.backup.Requests, page.Requests...)
			if scan.PageToken = page.NextPageToken; len(scan.PageToken) == 0 {
				break
			}
		}
		return err
	}))
}

// isolateSurvivor cuts its links to the victims.
func (c *rangeLossTest) isolateSurvivor() {
	c.network.isHealed = false
	faultTarget{c.run}.CutLinks(stageTimeout, false, func(from, to string) bool {
		isVictim := func(name string) bool { return name == c.victims[0].Name || name == c.victims[1].Name }
		return from == c.survivor.Name && isVictim(to) || to == c.survivor.Name && isVictim(from)
	})
}

func (c *rangeLossTest) killVictims() {
	for _, victim := range c.victims {
		c.lostStores = append(c.lostStores, victim.Store)
		c.killNode(victim, c.drawChance(0.5))
	}
}

func (c *rangeLossTest) replaceDisk(n *Node) {
	n.disk.files = vfs.NewCrashableMem()
	c.startNode(n)
}

func (c *rangeLossTest) runStep(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	return c.runStepOn(c.drawGateway(), request)
}

// runStepOn runs one step under load. An interruption kills the gateway, and may restart the survivor too.
func (c *rangeLossTest) runStepOn(g *Gateway, request *kaldenv1.RecoverRangesRequest) (response *kaldenv1.RecoverRangesResponse, err error) {
	process, logic, isDone := g.Process, g.Core, false
	process.Post(func() {
		eventloop.Spawn(process, func(task *eventloop.Task) {
			response, err = recovery.RunStep(logic, task, process.Now()+stageTimeout, request)
			isDone = true
		})
	})
	interruptionTime := c.World.Now() + c.World.DrawDuration(0, 3*time.Second)
	for !isDone && c.failure == nil {
		if c.runLoad(250*time.Millisecond, 20*callInterval); !isDone && c.interruptionCount > 0 && c.World.Now() > interruptionTime {
			c.interruptionCount--
			process.Kill(true)
			if c.startGateway(g); c.drawChance(0.5) {
				c.killNode(c.survivor, true)
				c.startNode(c.survivor)
				c.World.RunFor(time.Second)
			}
			return nil, errInterrupted
		}
	}
	return response, errors.Join(err, c.failure)
}

// recoverRanges follows `kalden range recover`, and repeats it after an interruption.
func (c *rangeLossTest) recoverRanges() (started, report *kaldenv1.RecoverRangesResponse, err error) {
	for {
		var listed *kaldenv1.RecoverRangesResponse
		listed, err = c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: []string{c.victims[0].Name, c.victims[1].Name}})
		if started == nil {
			started = listed
		}
		if err == nil && listed.SupplyTimestamp != 0 {
			_, err = c.runStep(c.backup)
			for index := 0; index < len(c.Gateways) && err == nil; index++ {
				_, err = c.runStepOn(c.Gateways[index], &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY_RECENT})
			}
		}
		if err == nil {
			report, err = c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_REPLAY, BackupTimestamp: c.backup.BackupTimestamp, WithoutBackup: true})
		}
		if err == nil {
			_, err = c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_RELEASE})
		}
		if !errors.Is(err, errInterrupted) {
			return started, report, err
		}
	}
}

// requireCorrectHistory checks all answers, those during the recovery included, and compares the replicas.
func (c *rangeLossTest) requireCorrectHistory() {
	c.runLoad(recoveryDuration, 20*callInterval)
	c.World.RunFor(10 * time.Second) // Gateways and ranges notice the replaced nodes.
	c.traffic.RequireProgress()
	c.runLoad(progressDuration, callInterval)
	history, err := c.checkHistory()
	require.NoError(c.t, errors.Join(err, c.failure))
	require.NoError(c.t, errors.Join(c.waitForRepair(), c.checkArchive(len(history.Log)), c.failure))
}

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
					c.takeBackup()
				}
			}
			if c.killVictims(); isLagging {
				c.startNode(c.survivor)
			}
			c.runLoad(time.Second, 5*callInterval)
			// In a cluster of three, the ranges need a new node. Elsewhere one old disk returns after the recovery.
			c.replaceDisk(c.victims[0])
			c.interruptionCount = c.random.IntN(3)
			started, report, err := c.recoverRanges()
			require.NoError(t, err, "report=%v", report)
			t.Logf("node_count=%d key=%x is_lagging=%t range_count=%d outcome_count=%d undecided_count=%d",
				len(c.Nodes), key, isLagging, len(started.Ranges), report.OutcomeCount, len(report.UndecidedAttempts))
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

func TestRecoveryListsTransfersWithoutRecordsAndKeepsRangesIncomplete(t *testing.T) {
	c := startRangeLossTest(t, 1, func(scenario *Scenario) {
		scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.TailCount, scenario.Cluster.Archive = 9, 1, archive.Settings{}
	})
	tailKey := keyspace.AppendEvidenceKey(nil, 0, 1<<63)
	c.chooseVictims(tailKey, false)
	c.World.RunFor(time.Second)
	c.killNode(c.survivor, true)
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "payer", Currency: "EUR", AllowNegative: true})
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "payee", Currency: "EUR"})
	paid := callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("lost", "payer", "payee", 7))
	require.Equal(t, kaldenv1.Outcome_COMMITTED, paid.Outcome)
	c.takeBackup()
	complete := c.backup
	c.backup = &kaldenv1.RecoverRangesRequest{Step: complete.Step}
	c.killVictims()
	c.startNode(c.survivor)
	c.restartGateways()
	c.World.RunFor(time.Second)

	_, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: []string{c.victims[0].Name}})
	require.ErrorContains(t, err, "start those nodes, or name them")
	_, err = c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: []string{c.victims[0].Name, c.victims[1].Name, "node-99"}})
	require.ErrorContains(t, err, `name="node-99"`)

	_, report, err := c.recoverRanges()
	require.ErrorIs(t, err, recovery.ErrRefused)
	index := slices.IndexFunc(report.MissingRecords, func(missing *kaldenv1.UnestablishedTransfer) bool { return missing.TransferId == paid.TransferId })
	require.GreaterOrEqual(t, index, 0)
	require.Equal(t, map[string]int64{"payer": -7, "payee": 7}, report.MissingRecords[index].AccountAmounts)
	c.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if status.IsLeader && bytes.Equal(status.Descriptor.StartKey, keyspace.TableEvidence.GetStartKey()) {
			require.True(t, status.Descriptor.IsIncomplete())
		}
	})

	c.backup = complete
	_, report, err = c.recoverRanges()
	require.NoError(t, err)
	require.Zero(t, report.MissingRecordCount)
}

// The survivor leads when it is cut off from the others, so it keeps entries that they never commit.
func TestDeposedLeaderRecoversItsRanges(t *testing.T) {
	keys := [][]byte{{byte(keyspace.TableRequest), 0x80}, {byte(keyspace.TableAccount), 0x80}, keyspace.AppendEvidenceKey(nil, 0, 1<<63)}
	for seed := range *recoverySeedCount * 3 / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// Without a backup, the archive must not lack a period that the evidence table lacks too.
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.MinHotCopysets, scenario.Cluster.Placement.MinHotCopysets = 9, 0, 0
				scenario.Cluster.Placement.NodeOperationRate, scenario.Cluster.Archive, scenario.BurstSize = 0, archive.Settings{}, 24
			})
			c.chooseVictims(keys[seed%uint64(len(keys))], true)
			c.runLoad(10*c.scenario.Latency, c.scenario.Latency)
			c.isolateSurvivor()
			// The commits of a dead gateway reach only the survivor, and the others roll their attempts back.
			if c.runLoad(4*c.scenario.Latency, c.scenario.Latency); !c.haveVictimsTable(keyspace.TableEvidence) {
				c.restartGateways()
			}
			c.runLoad(c.World.DrawDuration(time.Second, 2*time.Second), callInterval)
			c.killVictims()
			c.network.isHealed = true
			c.runLoad(time.Second, 5*callInterval)
			_, report, err := c.recoverRanges()
			require.NoError(t, err, "report=%v", report)
			c.replaceDisk(c.victims[0])
			c.replaceDisk(c.victims[1])
			c.requireCorrectHistory()
		})
	}
}

// The tail has split, and its new side has moved away, while the survivor was down.
func TestSurvivorDropsKeysThatAnotherRangeHas(t *testing.T) {
	c := startRangeLossTest(t, 2, func(scenario *Scenario) {
		scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.TailCount, scenario.Cluster.Placement.MaxRangeBytes = 6, 1, 0
		scenario.Cluster.Bootstrap.MinHotCopysets, scenario.Cluster.Placement.MinHotCopysets, scenario.Cluster.Archive = 0, 0, archive.Settings{}
	})
	tailKey := keyspace.AppendEvidenceKey(nil, 0, 1<<63)
	c.chooseVictims(tailKey, false)
	c.killNode(c.survivor, true)
	c.runLoad(time.Second, callInterval)
	var targets []protocol.Location
	for _, n := range c.Nodes {
		if n != c.survivor && !slices.Contains(c.victims, n) {
			targets = append(targets, n.GetLocation())
		}
	}
	var splitKey []byte
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		timestamp, err := eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		if splitKey = keyspace.AppendEvidenceKey(nil, 0, timestamp); err == nil {
			_, err = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: splitKey})
		}
		return errors.Join(err, moveRange(admin, splitKey, targets))
	}))
	c.runLoad(time.Second, callInterval)
	c.takeBackup()
	c.killVictims()
	c.startNode(c.survivor)
	c.World.RunFor(time.Second)
	findSurvivorEndKey := func() (endKey []byte) {
		c.survivor.GetStore().VisitRanges(func(status protocol.RangeStatus) {
			if bytes.Equal(status.Descriptor.StartKey, keyspace.TableEvidence.GetStartKey()) {
				endKey = status.Descriptor.EndKey
			}
		})
		return endKey
	}
	require.Equal(t, keyspace.TableEvidence.GetEndKey(), findSurvivorEndKey())
	_, err := c.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: []string{c.victims[0].Name, c.victims[1].Name}})
	require.NoError(t, err)
	require.Equal(t, splitKey, findSurvivorEndKey())
	_, _, err = c.recoverRanges()
	require.NoError(t, err)
	c.replaceDisk(c.victims[0])
	c.replaceDisk(c.victims[1])
	c.requireCorrectHistory()
}

func TestColdRangeRegainsPeriodsThatHotRangesHavePurged(t *testing.T) {
	c := startRangeLossTest(t, 3, func(scenario *Scenario) {
		scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.MinHotCopysets, scenario.Cluster.Placement.MinHotCopysets = 9, 0, 0
		scenario.Cluster.Placement.NodeOperationRate, scenario.Cluster.Placement.MaxRangeBytes = 0, 0
		scenario.Cluster.Archive = archive.Settings{PeriodBytes: 1 << 10, PurgeDelay: 50 * time.Millisecond, CheckInterval: 50 * time.Millisecond}
	})
	c.chooseVictims(keyspace.GetArchiveStartKey(), false)
	require.False(t, c.haveVictimsTable(keyspace.TableAccount))
	c.killNode(c.survivor, true)
	c.runLoad(2*time.Second, callInterval)
	c.takeBackup()
	c.killVictims()
	c.startNode(c.survivor)
	c.World.RunFor(time.Second)
	_, _, err := c.recoverRanges()
	require.NoError(t, err)
	c.replaceDisk(c.victims[0])
	c.replaceDisk(c.victims[1])
	c.requireCorrectHistory()
}

func TestCommitThatOnlyDeposedLeaderHasIsErased(t *testing.T) {
	c := startRangeLossTest(t, 1, func(scenario *Scenario) {
		scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.MinHotCopysets, scenario.Cluster.Placement.MinHotCopysets = 9, 0, 0
		scenario.Cluster.Placement.NodeOperationRate, scenario.Cluster.Archive, scenario.GatewayCount = 0, archive.Settings{}, 1
	})
	attempt := mvcc.Attempt{Primary: mvcc.Digest{0x80}}
	key := keyspace.AppendRequestKey(nil, attempt.Primary)
	execute := func(g *Gateway, admin placement.Client, kind protocol.Kind, operation []byte) (mvcc.Status, error) {
		return eventloop.Await(admin.Task, func(done func(mvcc.Status, error)) {
			g.Transactions.ExecuteOperation(kind, key, operation, admin.Deadline, func(status mvcc.Status, _ []byte, err error) { done(status, err) })
		})
	}
	c.World.RunFor(3 * time.Second) // The hot set settles its leaders.
	c.chooseVictims(key, true)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
		attempt.StartTimestamp, err = eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		if err == nil {
			_, err = execute(g, admin, protocol.KindWrite, mvcc.AppendPrewriteRequest(nil, key, &attempt, []byte("fingerprint")))
		}
		if c.isolateSurvivor(); err == nil {
			commit := mvcc.AppendCommitRequest(nil, key, attempt.StartTimestamp, attempt.StartTimestamp+1)
			g.Transactions.ExecuteOperation(protocol.KindWrite, key, commit, admin.Deadline, func(status mvcc.Status, _ []byte, err error) {
				t.Errorf("the commit has status=%d and error=%v, expected no answer", status, err)
			})
		}
		return err
	}))
	c.World.RunFor(20 * time.Millisecond)
	c.restartGateways()
	c.World.RunFor(3 * time.Second) // The other replicas roll the attempt back.
	c.killVictims()
	c.network.isHealed = true
	c.World.RunFor(time.Second)
	_, _, err := c.recoverRanges()
	require.NoError(t, err)
	var status mvcc.Status
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
		status, err = execute(g, admin, protocol.KindRead, mvcc.AppendReadRequest(nil, key, false))
		return err
	}))
	require.Equal(t, mvcc.StatusNotFound, status)
}

// The victims still run, and form a majority of their old range. They reach only a gateway that has missed the recovery.
func TestGatewayDropsRoutesToExcludedStores(t *testing.T) {
	for seed := range *recoverySeedCount * 3 / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				scenario.Cluster.NodeCount, scenario.Cluster.Bootstrap.MinHotCopysets, scenario.Cluster.Placement.MinHotCopysets = 9, 0, 0
				scenario.Cluster.Placement.NodeOperationRate, scenario.Cluster.Archive, scenario.GatewayCount = 0, archive.Settings{}, 2
			})
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "payer", Currency: "EUR", AllowNegative: true})
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "payee", Currency: "EUR"})
			c.World.RunFor(3 * time.Second)
			c.chooseVictims(keyspace.AppendAccountKey(nil, "payee"), false)
			outdated, current := c.Gateways[0], c.Gateways[1]
			isVictim := func(name string) bool { return name == c.victims[0].Name || name == c.victims[1].Name }
			isIsolated := func(name string) bool { return isVictim(name) || name == outdated.name }
			c.network.isHealed = false
			faultTarget{c.run}.CutLinks(stageTimeout, false, func(from, to string) bool { return isIsolated(from) != isIsolated(to) })
			c.World.RunFor(3 * time.Second)
			for _, step := range []kaldenv1.RecoverRangesRequest_Step{
				kaldenv1.RecoverRangesRequest_START, kaldenv1.RecoverRangesRequest_SUPPLY_RECENT, kaldenv1.RecoverRangesRequest_REPLAY, kaldenv1.RecoverRangesRequest_RELEASE,
			} {
				_, err := c.runStepOn(current, &kaldenv1.RecoverRangesRequest{Step: step, LostNodes: []string{c.victims[0].Name, c.victims[1].Name}, WithoutBackup: true})
				require.NoError(t, err, "step=%s", step)
			}
			c.Gateways = []*Gateway{current, outdated}
			require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer("later", "payer", "payee", 7)).Outcome)

			c.Gateways = []*Gateway{outdated, current}
			faultTarget{c.run}.CutLinks(0, false, func(from, to string) bool { return from == outdated.name || to == outdated.name })
			c.World.RunFor(3 * time.Second)
			require.EqualValues(t, 7, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "payee"}).Balance)
		})
	}
}
