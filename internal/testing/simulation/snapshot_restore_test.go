package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var snapshotRestoreSeedCount = flag.Uint64("snapshot-restore-seeds", 4, "number of seeds in TestHistoryIsCorrectAcrossRestoresFromASnapshot")

// snapshotRestoreTest is the checker.Environment of one history that continues in each restored cluster.
type snapshotRestoreTest struct {
	client
	t *testing.T
	// isUnreachable fails all calls, so that the backup can get every outcome that a client has seen.
	isUnreachable bool
	faultEndTime  time.Duration
}

func (c *snapshotRestoreTest) Send(callerIndex int, request proto.Message, done func(proto.Message, error, time.Duration)) {
	if c.isUnreachable {
		c.After(time.Second, func() { done(nil, status.Error(codes.Unavailable, "no gateway is reachable"), c.Now()) })
	} else {
		c.client.Send(callerIndex, request, done)
	}
}

func TestHistoryIsCorrectAcrossRestoresFromASnapshot(t *testing.T) {
	for seed := range *snapshotRestoreSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startSnapshotRestoreTest(t, seed)
			original := c.writeHistory()
			c.replaceCluster(nil)
			c.requireServiceWithoutHistory()
			if seed%2 == 1 {
				c.replaceCluster(original)
				c.requireServiceWithoutHistory()
			}
			c.attachUnderFaults(original)
			c.runLoad(recoveryDuration, 20*callInterval)
			require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.backup.getStatus().Base.TreeSize == 0 }), "the backup stays partial")
			require.NoError(t, c.publishStateRoot())
			c.traffic.RequireProgress()
			c.runLoad(progressDuration, callInterval)
			history, err := c.checkHistory()
			require.NoError(t, errors.Join(c.failure, err))
			require.NoError(t, errors.Join(c.waitForRepair(), c.checkArchive(len(history.Log)), c.checkCells(history), c.failure))
			report, err := restore.Verify(t.Context(), c.newVerifyOptions(c.backup.primary), t.TempDir())
			require.NoError(t, err)
			require.True(t, report.IsAttested)
		})
	}
}

func startSnapshotRestoreTest(t *testing.T, seed uint64) *snapshotRestoreTest {
	world := simworld.New(seed)
	scenario := drawScenario(world.GetRandom())
	scenario.Faults = slices.DeleteFunc(scenario.Faults, func(name string) bool { return strings.Contains(name, "backup") })
	r, err := newRun(world, scenario, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	c := &snapshotRestoreTest{client: client{r}, t: t}
	c.startGatewaysAndBackup()
	r.traffic = checker.NewTraffic(c, checker.Options{
		Seed: seed, AccountCount: scenario.AccountCount, Callers: callers, RootKey: evidence.GetPublicKey(r.RootKey),
		ContentionRate: scenario.ContentionRate, OldKeyRate: 0.5, OperationRate: 0.3,
	})
	require.NoError(t, r.waitForCallback("prepare", r.traffic.Prepare))
	return c
}

func (c *snapshotRestoreTest) startGatewaysAndBackup() {
	for range c.scenario.GatewayCount {
		c.AddGateway()
	}
	require.NoError(c.t, c.WaitUntilReady(stageTimeout))
	c.injector.StartBackup()
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool { return c.backup.getStatus().IsAttached }), "the backup does not attach")
}

func (c *snapshotRestoreTest) publishStateRoot() error {
	return runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		_, err := g.Proofs.Publish(admin.Task, proofs.Request{}, admin.Deadline, admin.Deadline)
		return err
	})
}

// writeHistory publishes three state roots under load, and returns the backup.
func (c *snapshotRestoreTest) writeHistory() *location {
	for range 3 {
		c.runLoad(1500*time.Millisecond, callInterval)
		for range 20 {
			c.After(c.World.DrawDuration(0, 60*c.scenario.Latency), c.traffic.StartTransfer)
		}
		require.NoError(c.t, c.publishStateRoot())
	}
	c.runLoad(time.Second, callInterval)
	return c.backup.primary
}

// readOnlyLocation is a store outside the simulated time.
type readOnlyLocation struct{ *command }

func (l readOnlyLocation) ReadFile(path string) ([]byte, error) { return l.location.ReadFile(path) }

func (c *snapshotRestoreTest) newVerifyOptions(target *location) restore.VerifyOptions {
	return restore.VerifyOptions{Store: readOnlyLocation{&command{location: target}}, RootKey: evidence.GetPublicKey(c.RootKey), ReportProgress: func(string, int64, int64) {}}
}

// writeSnapshots does what a writer does beside its rounds.
func (c *snapshotRestoreTest) writeSnapshots(target *location) {
	manifest, err := backupformat.ReadManifest(target)
	require.NoError(c.t, err)
	snapshots := statesnapshot.Backup{Store: target, RootKey: evidence.GetPublicKey(c.RootKey), WorkerCount: 1, TemporaryDirectory: c.t.TempDir()}
	snapshots.Export, err = tiles.OpenSnapshot(c.newLocation(maps.Clone(target.files)), snapshots.RootKey)
	require.NoError(c.t, err)
	var catalog statesnapshot.Catalog
	for current := snapshots.NewEmptySnapshot(); ; catalog = catalog.AddEntry(current.GetEntry()) {
		if current, err = current.BuildNext(c.t.Context(), &manifest); current == nil {
			break
		}
	}
	require.NoError(c.t, err)
	hash, err := snapshots.WriteCatalog(catalog)
	manifest.Snapshots, manifest.SnapshotTimestamp = c.checkpointSigner.SignSnapshotCatalog(hash), catalog.GetNewestTimestamp()
	require.NoError(c.t, errors.Join(err, manifest.WriteToStore(target)))
}

// replaceCluster destroys the cluster, and restores its backup, which is partial if base is not nil.
func (c *snapshotRestoreTest) replaceCluster(base *location) {
	c.isUnreachable = true
	c.World.RunFor(defaultCallTimeout + maxBackupDelay/2)
	c.injector.Backup.IsSupervised = false
	c.injector.Backup.Owner.Kill()
	for _, g := range c.Gateways {
		g.Process.Kill(true)
	}
	for _, n := range c.Nodes {
		require.NoError(c.t, n.killProcess(true))
	}
	c.World.RunFor(time.Second)
	options := restore.Options{
		VerifyOptions: c.newVerifyOptions(c.backup.primary), RootPrivateKey: c.RootKey, CheckpointKey: evidence.DeriveKey("restore"), MemoryBytes: 16 << 20,
		GetWallTime: c.World.GetTrueTime, RangeBytes: faults.DrawElement(c.random, 0, 16<<10),
	}
	if options.FromSnapshot = true; base == nil {
		c.writeSnapshots(c.backup.primary)
	} else {
		_, err := restore.Verify(c.t.Context(), options.VerifyOptions, c.t.TempDir())
		require.ErrorContains(c.t, err, "--base-backup")
		options.BaseStore = c.newVerifyOptions(base).Store
	}
	var restored *Cluster
	clusterOptions := c.scenario.Cluster
	clusterOptions.Bootstrap.TailCount = 1 + c.random.IntN(3)
	target := restore.Target{
		RestoreID: "restore", WorkDirectory: c.t.TempDir(), RowsFS: vfs.NewMem(), TailCount: clusterOptions.Bootstrap.TailCount, PublishCluster: func() error { return nil },
		WriteCluster: func(content restore.Content) (err error) {
			clusterOptions.Bootstrap.SplitKeys, clusterOptions.WriteStore = content.SplitKeys, content.WriteStore
			restored, err = NewCluster(c.World, c.logger, clusterOptions)
			return err
		},
	}
	require.NoError(c.t, c.waitForCallback("restore", func(done func(error)) {
		c.startCommand(c.backup.primary, func(store *command) {
			options.Store = store
			_, err := restore.CreateCluster(c.t.Context(), options, target)
			done(err)
		})
	}))
	c.Cluster = restored
	c.OnNodeFailure, c.injector, c.fences = c.handleNodeFailure, c.newInjector(), newFenceTracker(c.World)
	c.startGatewaysAndBackup()
	c.isUnreachable = false
}

// requireServiceWithoutHistory leaves it to the checker that no call has a wrong result.
func (c *snapshotRestoreTest) requireServiceWithoutHistory() {
	require.NotZero(c.t, c.backup.getStatus().Base.TreeSize)
	old := c.backup.outcomes[slices.IndexFunc(c.backup.outcomes, func(outcome reportedOutcome) bool { return outcome.Outcome == kaldenv1.Outcome_COMMITTED })]
	previousTimestamp := c.backup.getHighestCommitTimestamp()
	c.runLoad(2*time.Second, callInterval)
	index := slices.IndexFunc(c.backup.outcomes, func(outcome reportedOutcome) bool {
		return outcome.Outcome == kaldenv1.Outcome_COMMITTED && outcome.CommitTimestamp > previousTimestamp
	})
	require.GreaterOrEqual(c.t, index, 0, "the restored cluster has posted nothing")
	receipt := callGateway[*kaldenv1.TransferReceipt](c.t, c.run, &kaldenv1.GetReceiptRequest{TransferId: c.backup.outcomes[index].TransferId})
	_, err := evidence.OpenReceipt([]byte(receipt.Receipt), evidence.GetPublicKey(c.RootKey))
	require.NoError(c.t, err)
	for _, request := range []proto.Message{
		&kaldenv1.GetRequestRequest{RequestKey: old.RequestKey}, &kaldenv1.GetTransferRequest{TransferId: old.TransferId}, &kaldenv1.ListSealedRecordsRequest{PageSize: 1},
	} {
		_, err := c.sendCalls(pendingCall{old.caller, request})
		require.Equal(c.t, codes.Unavailable, status.Code(err), "%T: %v", request, err)
		require.ErrorContains(c.t, err, "restore-history")
	}
	require.ErrorIs(c.t, c.publishStateRoot(), txn.ErrMissingHistory)
}

var errCommandKilled = errors.New("the command was killed")

func (c *snapshotRestoreTest) attachUnderFaults(original *location) {
	c.injector.SaveDisks()
	c.runLoad(faults.ObserverDelay, 2*callInterval)
	c.network.isHealed, c.faultEndTime = false, c.Now()+c.scenario.FaultDuration
	c.injector.BeginFaults(c.scenario.FaultDuration)
	c.injector.StartSchedule(c.scenario.Faults, c.scenario.FaultInterval)
	options := restore.HistoryOptions{
		VerifyOptions: c.newVerifyOptions(original), Service: kaldenv1.NewHistoryClient(historyConnection{test: c}), TemporaryDirectory: c.t.TempDir(),
		WorkerCount: 1, ShardCount: 2, MemoryBytes: 16 << 20, BytesPerSecond: math.MaxInt32, Logger: slog.New(slog.DiscardHandler),
	}
	var progress *kaldenv1.HistoryStatus
	// Either order attaches an interval before a newer one.
	for _, options.ShardIndex = range c.random.Perm(options.ShardCount) {
		require.True(c.t, progress == nil || progress.AttachedRecordCount < progress.RecordCount)
		err := errCommandKilled
		for errors.Is(err, errCommandKilled) {
			progress, err = restore.AttachHistory(c.t.Context(), options)
		}
		require.NoError(c.t, err)
	}
	require.Equal(c.t, progress.RecordCount, progress.AttachedRecordCount)
	c.continueLoad(max(0, c.faultEndTime-c.Now()))
}

// continueLoad ends the faults once they are due.
func (c *snapshotRestoreTest) continueLoad(duration time.Duration) {
	if c.runLoad(duration, 2*callInterval); !c.network.isHealed && c.Now() >= c.faultEndTime {
		c.network.isHealed = true
		c.injector.EndFaults()
	}
}

// historyConnection runs the world until a gateway has answered a call of the History service. It shortens the pages, and kills the command at random.
type historyConnection struct {
	grpc.ClientConnInterface
	test *snapshotRestoreTest
}

func (h historyConnection) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c, message := h.test, proto.Clone(request.(proto.Message))
	page, _ := message.(*kaldenv1.AttachHistoryRequest)
	if len(page.GetRows()) > 0 {
		shortenHistoryPage(page, 1+c.random.IntN(300))
		c.continueLoad(c.scenario.FaultDuration / 40)
	}
	for deadline := c.Now() + stageTimeout; c.failure == nil && c.Now() < deadline; c.continueLoad(200 * time.Millisecond) {
		var answer proto.Message
		isAnswered, err := false, protocol.ErrDeadlineExceeded
		sendBackupCall(*c.drawGateway(), message, func(result proto.Message, resultErr error) { isAnswered, answer, err = true, result, resultErr })
		c.World.RunUntil(backupCallTimeout+deadlineTolerance, func() bool { return isAnswered })
		switch {
		case len(page.GetRows()) > 0 && c.drawChance(0.1):
			return errCommandKilled
		case err == nil:
			proto.Merge(response.(proto.Message), answer)
			return nil
		case !errors.Is(err, protocol.ErrDeadlineExceeded) && !errors.Is(err, txn.ErrUnavailable):
			return err
		}
	}
	return errors.Join(c.failure, fmt.Errorf("no gateway has answered %T", request))
}

func shortenHistoryPage(page *kaldenv1.AttachHistoryRequest, rowCount int) {
	reader := codec.NewReader(page.Rows)
	for ; rowCount > 0 && reader.Len() > 0; rowCount-- {
		_, _ = reader.ReadBytes(), reader.ReadBytes()
	}
	if reader.Len() > 0 {
		page.Rows = page.Rows[:len(page.Rows)-reader.Len()]
		page.EndKey = reader.ReadBytes()
	}
}
