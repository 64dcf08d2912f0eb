package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
	"github.com/kalden/kalden/internal/server/config"
)

// Files of a node's directory during a parallel restore.
const (
	// nodeWorkName holds planName, overlayName and the outputs of the node's tasks.
	nodeWorkName = "restore"
	planName     = "plan.json"
	// overlayName has the files that alignExport wrote, and the partial tiles.
	overlayName = "aligned"
	// The configuration has pendingConfigName until the store is complete, so the node cannot start before.
	configName        = "config.json"
	pendingConfigName = "config.json.restoring"
)

const (
	finishPath         = "/finish"
	minTaskMemoryBytes = 512 << 20
)

// NodeOptions configures RunNode.
type NodeOptions struct {
	// BaseStore is that of SnapshotOptions.
	Store, BaseStore objectstore.Store
	// Directory is the node's, from a restore with IsParallel.
	Directory   string
	MemoryBytes int64
	Logger      *slog.Logger
	// Fail is that of storage.Options.
	Fail func(error)
}

type nodeWorker struct {
	NodeOptions
	settings *config.Node
	plan     *parallelPlan
	export   *tiles.Snapshot
	client   *outputClient
	outputs  outputStore
	// snapshot is nil if the whole log is restored.
	snapshot      *statesnapshot.Snapshot
	controlLeaves []verifier.IndexedLeaf
	// hotBounds has the start keys of the hot ranges.
	hotBounds            [][]byte
	nodeIndex, taskLimit int
	// priorities orders the shards of the next stage, highest first.
	priorities map[int]int
}

// RunNode runs one node's tasks of a parallel restore, except those that an earlier call has completed.
// It serves their outputs until the coordinator has published the cluster, and then removes them.
func RunNode(ctx context.Context, options NodeOptions) error {
	workDirectory := filepath.Join(options.Directory, nodeWorkName)
	w := &nodeWorker{NodeOptions: options, outputs: outputStore{directory: workDirectory, outputs: map[string]*storedOutput{}}}
	if err := w.loadPlan(workDirectory); err != nil {
		return err
	}
	if err := w.openSnapshot(ctx); err != nil {
		return err
	}
	lock, err := lockWorkDirectory(workDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := w.checkDirectory(); err != nil {
		return err
	}
	if err := errors.Join(w.serveTasks(ctx), w.outputs.closeOutputs()); err != nil {
		return err
	}
	// Without its plan, a partly removed directory cannot repeat a task.
	if err := durable.Remove(filepath.Join(workDirectory, planName)); err != nil {
		return err
	}
	return os.RemoveAll(workDirectory)
}

func (w *nodeWorker) loadPlan(workDirectory string) (err error) {
	if w.plan, err = readPlan(workDirectory); err != nil {
		return fmt.Errorf("directory=%q has no unfinished restore of this binary: %w", w.Directory, err)
	}
	if w.settings, err = config.LoadNode(filepath.Join(w.Directory, pendingConfigName)); errors.Is(err, fs.ErrNotExist) {
		w.settings, err = config.LoadNode(filepath.Join(w.Directory, configName))
	}
	if err != nil {
		return err
	}
	nodes := w.plan.Topology.Nodes
	if w.nodeIndex = slices.IndexFunc(nodes, func(node provision.Member) bool { return node.Name == w.settings.Name }); w.nodeIndex < 0 {
		return fmt.Errorf("node name=%q is not in the plan of the restore", w.settings.Name)
	}
	w.taskLimit = max(1, min(runtime.GOMAXPROCS(0), int(w.MemoryBytes/minTaskMemoryBytes)))
	w.export = &tiles.Snapshot{Store: overlayStore{tiles.Directory(filepath.Join(workDirectory, overlayName)), w.Store}, SignedCheckpoint: w.plan.SignedCheckpoint}
	if w.export.Checkpoint, err = evidence.OpenCheckpoint(w.plan.SignedCheckpoint, w.plan.RootKey); err != nil {
		return err
	}
	manifests, err := provision.PlanManifests(new(w.plan.Topology), nil, w.plan.PlacementSeed)
	if err != nil {
		return err
	}
	for _, manifest := range manifests {
		for _, descriptor := range manifest.Descriptors {
			if isHotKey(descriptor.StartKey) {
				w.hotBounds = append(w.hotBounds, descriptor.StartKey)
			}
		}
	}
	for _, stage := range []string{stageKeys, stageVerify, stageReplay, stageStore} {
		for _, own := range w.listTasks(stage) {
			w.outputs.outputs[own.String()] = &storedOutput{isReady: make(chan struct{})}
		}
	}
	w.outputs.planID, w.outputs.outputs[task{stageStore, w.nodeIndex}.String()].checkResult = w.plan.VerifierSeed, w.checkStore
	w.client, err = newOutputClient(w.settings, nodes, w.Logger)
	return err
}

func (w *nodeWorker) listTasks(stage string) (tasks []task) {
	if stage == stageStore {
		return []task{{stage, w.nodeIndex}}
	}
	for shard := w.nodeIndex; shard < w.plan.getShardCount(); shard += len(w.plan.Topology.Nodes) {
		tasks = append(tasks, task{stage, shard})
	}
	slices.SortStableFunc(tasks, func(left, right task) int { return w.priorities[right.index] - w.priorities[left.index] })
	return tasks
}

// serveTasks returns nil only after the coordinator's request to finish, and only when no handler uses an output.
func (w *nodeWorker) serveTasks(ctx context.Context) error {
	defer w.client.CloseIdleConnections()
	tlsConfig, err := w.settings.LoadClusterTLS()
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", w.settings.ListenAddress)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	isFinished, routes := make(chan struct{}), http.NewServeMux()
	finish := sync.OnceFunc(func() { close(isFinished) })
	routes.HandleFunc("POST "+finishPath, func(http.ResponseWriter, *http.Request) { finish() })
	routes.HandleFunc("GET /{task}/{stream}/{index}", w.outputs.servePage)
	server := &http.Server{
		Handler: routes, TLSConfig: tlsConfig, ReadTimeout: fetchTimeout, WriteTimeout: fetchTimeout,
		ErrorLog: slog.NewLogLogger(w.Logger.Handler(), slog.LevelDebug), BaseContext: func(net.Listener) context.Context { return ctx },
	}
	group.Go(func() error {
		if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error { return w.runStages(ctx) })
	group.Go(func() error {
		select {
		case <-isFinished:
		case <-ctx.Done():
		}
		return errors.Join(ctx.Err(), server.Shutdown(context.WithoutCancel(ctx)))
	})
	return group.Wait()
}

// runStage runs this node's tasks of stage, and returns the summaries of all shards.
func runStage[T any](ctx context.Context, w *nodeWorker, stage string, compute func(ctx context.Context, shard int, output *taskOutput, temporaryDirectory string) (T, error)) ([]T, error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(w.taskLimit)
	for _, own := range w.listTasks(stage) {
		group.Go(func() error {
			return w.outputs.runTask(own, func(output *taskOutput, temporaryDirectory string) (any, error) {
				startTime := time.Now()
				summary, err := compute(groupCtx, own.index, output, temporaryDirectory)
				if err == nil {
					w.Logger.Info("completed a task", "task", own, "shard_count", w.plan.getShardCount(), "duration", time.Since(startTime).Round(time.Millisecond))
				}
				return summary, err
			})
		})
	}
	if err := group.Wait(); err != nil || stage == stageStore {
		return nil, err
	}
	return fetchSummaries[T](ctx, w.client, stage, w.plan.getShardCount())
}

func (w *nodeWorker) runStages(ctx context.Context) error {
	keyChanges, err := runStage(ctx, w, stageKeys, func(ctx context.Context, shard int, _ *taskOutput, _ string) ([]verifier.IndexedLeaf, error) {
		changes, err := verifier.ListKeyChanges(ctx, w.export, w.plan.getSlice(shard))
		if err != nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("NOT VERIFIED: %w", err))
		}
		return changes, nil
	})
	if err != nil {
		return err
	}
	verified, err := runStage(ctx, w, stageVerify, func(ctx context.Context, shard int, output *taskOutput, _ string) (verifySummary, error) {
		return w.verifyShard(ctx, shard, slices.Concat(w.controlLeaves, slices.Concat(keyChanges...)), output)
	})
	if err != nil {
		return err
	}
	report, err := w.plan.buildReport(verified, nil)
	if err != nil {
		return err
	}
	// One goroutine replays all entries of an account, so the shard of a busy one starts first.
	w.priorities = map[int]int{}
	for _, summary := range verified {
		w.priorities[summary.BusiestShard]++
	}
	replayed, err := runStage(ctx, w, stageReplay, func(ctx context.Context, shard int, output *taskOutput, temporaryDirectory string) (replaySummary, error) {
		return w.replayShard(ctx, shard, report.StartTimestamp, output, temporaryDirectory)
	})
	if err == nil {
		_, err = w.plan.buildReport(verified, replayed)
	}
	if err != nil {
		return err
	}
	pendingPath := filepath.Join(w.Directory, pendingConfigName)
	// The summary is random, so that the coordinator can tell a repeated task.
	_, err = runStage(ctx, w, stageStore, func(ctx context.Context, _ int, _ *taskOutput, temporaryDirectory string) (string, error) {
		// The rename commits the store. After it the node may have run, so its store is never written again.
		if _, err := os.Stat(pendingPath); errors.Is(err, fs.ErrNotExist) {
			return rand.Text(), durable.SyncDirectory(w.Directory)
		}
		if err := w.writeStore(ctx, replayed, report.StartTimestamp, temporaryDirectory); err != nil {
			return "", err
		}
		return rand.Text(), durable.Rename(pendingPath, filepath.Join(w.Directory, configName))
	})
	return err
}
