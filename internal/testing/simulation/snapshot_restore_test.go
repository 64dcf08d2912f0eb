package simulation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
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
	"github.com/kalden/kalden/internal/testing/faults"
)

// snapshotRestoreTest is a run whose cluster is replaced by restores from a snapshot.
type snapshotRestoreTest struct {
	client
	t *testing.T
	// catalogSigner is the checkpoint key of the first cluster.
	catalogSigner *evidence.Signer
	// historyKey is nil in a test that changes the pages of the history, which then need no signature.
	historyKey ed25519.PrivateKey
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

func (c *snapshotRestoreTest) newVerifyOptions(target *location) restore.VerifyOptions {
	return restore.VerifyOptions{Store: storedLocation{&command{location: target}, target}, RootKey: evidence.GetPublicKey(c.RootKey), ReportProgress: func(string, int64, int64) {}}
}

// writeSnapshots does what a writer does beside its rounds. The catalog omits the first omittedCount snapshots.
func (c *snapshotRestoreTest) writeSnapshots(target *location, omittedCount int) {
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
	catalog.Entries = catalog.Entries[omittedCount:]
	hash, err := snapshots.WriteCatalog(catalog)
	manifest.Snapshots, manifest.SnapshotTimestamp = c.catalogSigner.SignSnapshotCatalog(hash), catalog.GetNewestTimestamp()
	require.NoError(c.t, errors.Join(err, manifest.WriteToStore(target)))
}

// replaceCluster destroys the cluster, and restores its backup, which is partial if base is not nil. The backup must have every outcome.
func (c *snapshotRestoreTest) replaceCluster(base *location) {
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
		GetWallTime: c.World.GetTrueTime, RangeBytes: faults.DrawElement(c.random, 0, 16<<10), AssumesStopped: true, SkipsGatewayCheck: true,
		AcceptedIdentitiesID: backupformat.ComputeHash(nil), HistoryKey: c.historyKey,
	}
	if options.FromSnapshot = true; base == nil {
		c.writeSnapshots(c.backup.primary, 0)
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
	c.Cluster, restored.checkpointSigner = restored, evidence.CertifyKey(c.RootKey, evidence.DeriveKey(c.backup.primary.name), evidence.PurposeCheckpoints, "checkpoints")
	c.OnNodeFailure, c.injector, c.fences = c.handleNodeFailure, c.newInjector(), newFenceTracker(c.World)
	c.startGatewaysAndBackup()
}

var errCommandKilled = errors.New("the command was killed")

// newHistoryOptions makes restore.AttachHistory send its calls through invoke.
func (c *snapshotRestoreTest) newHistoryOptions(original *location, invoke func(request proto.Message) (proto.Message, error)) restore.HistoryOptions {
	return restore.HistoryOptions{
		VerifyOptions: c.newVerifyOptions(original), Service: kaldenv1.NewHistoryClient(historyConnection{invoke: invoke}), TemporaryDirectory: c.t.TempDir(),
		WorkerCount: 1, ShardCount: 2, MemoryBytes: 16 << 20, BytesPerSecond: math.MaxInt32, Logger: slog.New(slog.DiscardHandler),
		ReadHistoryKey: func() (ed25519.PrivateKey, error) { return c.historyKey, nil },
	}
}

// attachHistory repeats each killed command. Either order of the two shards attaches an interval before a newer one.
func (c *snapshotRestoreTest) attachHistory(options restore.HistoryOptions) {
	var progress *kaldenv1.HistoryStatus
	for _, options.ShardIndex = range c.random.Perm(options.ShardCount) {
		require.True(c.t, progress == nil || progress.AttachedRecordCount < progress.RecordCount)
		err := errCommandKilled
		for errors.Is(err, errCommandKilled) {
			progress, err = restore.AttachHistory(c.t.Context(), options)
		}
		require.NoError(c.t, err)
	}
	require.Equal(c.t, progress.RecordCount, progress.AttachedRecordCount)
}

type historyConnection struct {
	grpc.ClientConnInterface
	invoke func(request proto.Message) (proto.Message, error)
}

func (h historyConnection) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	answer, err := h.invoke(proto.Clone(request.(proto.Message)))
	if err == nil {
		proto.Merge(response.(proto.Message), answer)
	}
	return err
}

// callHistoryService runs the world until a gateway has answered request. It calls waitForRetry after each transient failure.
func (c *snapshotRestoreTest) callHistoryService(request proto.Message, waitForRetry func(time.Duration)) (proto.Message, error) {
	for deadline := c.Now() + stageTimeout; c.failure == nil && c.Now() < deadline; waitForRetry(200 * time.Millisecond) {
		var answer proto.Message
		isAnswered, err := false, protocol.ErrDeadlineExceeded
		sendBackupCall(*c.drawGateway(), request, func(result proto.Message, resultErr error) { isAnswered, answer, err = true, result, resultErr })
		c.World.RunUntil(backupCallTimeout+deadlineTolerance, func() bool { return isAnswered })
		if !errors.Is(err, protocol.ErrDeadlineExceeded) && !errors.Is(err, txn.ErrUnavailable) {
			return answer, err
		}
	}
	return nil, errors.Join(c.failure, fmt.Errorf("no gateway has answered %T", request))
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
