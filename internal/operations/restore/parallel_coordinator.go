package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/config"
)

// nodesName, in the coordinator's work directory, has the directories that the operator copies to the nodes.
const nodesName = "nodes"

// coordinateRestore plans a parallel restore, unless workDirectory has its plan, waits for all nodes, and publishes
// the cluster. Until then no gateway has its files, so nothing is posted or signed.
func coordinateRestore(ctx context.Context, options Options, topology provision.Topology, restoreID, workDirectory, directory string) (*Report, error) {
	backup, err := options.openRestorableSource(ctx, restoreID, workDirectory)
	if err != nil {
		return nil, err
	}
	layout := provision.Layout(filepath.Join(workDirectory, clusterName))
	arguments := backupformat.ComputeHash(protocol.EncodeJSON([]any{
		topology, options.RootKey, options.ReleasedCheckpoint, options.IsSealedOnly, options.OmittedTransferIDs, options.StartTime.UTC(), options.AllowsFork,
		options.AllowsUnattested, options.EndorsedTimestamps, backup.snapshot != nil, options.MinSnapshotAge, options.AcceptsRepeatedKeys, options.AcceptsBrokenTerms,
	}))
	plan, err := readPlan(workDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		plan = &parallelPlan{Arguments: arguments, Topology: topology, IsFork: options.AllowsFork || backup.manifest.IsFork}
		if err = clearWorkDirectory(workDirectory); err == nil {
			err = plan.prepareNodes(ctx, backup, options, layout)
		}
	}
	if err != nil {
		return nil, backup.addSealedOnlyAdvice(err)
	}
	if err := plan.checkReusable(arguments, backup, options); err != nil {
		return nil, fmt.Errorf("%w; to start again, delete %q and the nodes' directories", err, filepath.Join(workDirectory, planName))
	}
	options.Logger.Info("copy each node's directory to its server, and run `kalden restore-node` there", "directories", filepath.Join(workDirectory, nodesName))
	settings, err := config.LoadNode(filepath.Join(layout.GetNodeDirectory(topology.Nodes[0].Name), configName))
	if err != nil {
		return nil, err
	}
	client, err := newOutputClient(settings, topology.Nodes, options.Logger)
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	report, err := plan.waitForNodes(ctx, client, layout)
	if err == nil && !options.AllowsFork {
		err = backup.fenceOldCluster(ctx, restoreID, &options)
	}
	if err != nil {
		return nil, err
	}
	// The client's certificate stays in use when its file moves.
	if err := durable.Rename(string(layout), directory); err != nil {
		return nil, err
	}
	var requests sync.WaitGroup
	for _, node := range topology.Nodes {
		requests.Go(func() {
			if _, _, err := client.sendRequest(ctx, http.MethodPost, node, finishPath); err != nil {
				options.Logger.Warn("the node is restored: stop its restore-node, and delete its subdirectory "+nodeWorkName, "node", node.Name, "error", err)
			}
		})
	}
	requests.Wait()
	if err := checkNoNodeStore(workDirectory); err != nil {
		options.Logger.Warn("the work directory is not removed", "reason", err)
		return report, durable.Remove(filepath.Join(workDirectory, planName))
	}
	return report, os.RemoveAll(workDirectory)
}

// checkReusable fails if the plan yields another ledger than the command asks for.
func (p *parallelPlan) checkReusable(arguments string, backup *source, options Options) error {
	hasChanged := p.StoredStatus != backup.storedStatus
	switch {
	case p.Arguments != arguments || p.Manifest.BackupID != backup.manifest.BackupID || hasChanged && !options.AllowsFork:
		return errors.New("the flags or the backup differ from those of the unfinished restore")
	case hasChanged && !options.KeepsPlan:
		return fmt.Errorf("the backup ends at %s, but the unfinished restore at %s; to finish it at that recovery point, add --keep-plan",
			backupformat.FormatTime(backupformat.ConvertTimestamp(backup.storedStatus.Timestamp)), backupformat.FormatTime(backupformat.ConvertTimestamp(p.StoredStatus.Timestamp)))
	}
	return nil
}

func getBuildID() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		return info.Main.Version + " " + info.GoVersion
	}
	return ""
}

func readPlan(directory string) (plan *parallelPlan, err error) {
	content, err := os.ReadFile(filepath.Join(directory, planName))
	if err == nil {
		plan = &parallelPlan{}
		err = json.Unmarshal(content, plan)
	}
	if err == nil && plan.Build != getBuildID() {
		err = fmt.Errorf("file %s has build=%q, but this binary is %q", planName, plan.Build, getBuildID())
	}
	return plan, err
}

// prepareNodes completes the plan, and writes the cluster's files, the nodes' directories and, last, the coordinator's copy of the plan.
func (p *parallelPlan) prepareNodes(ctx context.Context, backup *source, options Options, layout provision.Layout) (err error) {
	if options.StartTime, err = backup.checkStartTime(options.StartTime, options.GetWallTime()); err != nil {
		return err
	}
	if err := backup.checkSelectedSnapshots(ctx); err != nil {
		return err
	}
	if err := backup.alignExport(ctx); err != nil {
		return err
	}
	if err := options.finishExport(ctx, backup); err != nil {
		return err
	}
	if p.Snapshot, err = planSnapshot(ctx, backup, &options); err != nil {
		return err
	}
	export := backup.export
	p.Build, p.PlacementSeed, p.VerifierSeed = getBuildID(), mathrand.Uint64()|1, rand.Text()
	p.RangeBytes = options.getRangeBytes(p.Topology.Settings.Placement.GetSettings())
	p.AcceptsRepeatedKeys, p.ChecksTerms = options.AcceptsRepeatedKeys, options.checksTerms(&backup.manifest)
	p.RootKey, p.SignedCheckpoint, p.ReleasedCheckpoint, p.TreeSize = options.RootKey, export.SignedCheckpoint, options.ReleasedCheckpoint, export.Checkpoint.TreeSize
	p.Manifest, p.StoredStatus, p.StoredCheckpoint, p.Attested = backup.manifest, backup.storedStatus, backup.storedCheckpoint, backup.attested
	overlay := tiles.Directory(filepath.Join(backup.workDirectory, overlayName))
	if err := cmp.Or(copyPartialTiles(export, overlay), p.divideLog(ctx, export)); err != nil {
		return err
	}
	for list := p.Manifest.SegmentList; list.Previous != "" && (len(list.Intervals) == 0 || list.Intervals[0].Max > p.Snapshot.CutoffTimestamp); {
		p.SegmentLists = append(p.SegmentLists, list.Previous)
		if list, err = backupformat.ReadSegmentList(backup.Store, list.Previous); cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	p.MinStartTimestamp = options.computeStartTimestamp(backup)
	err = layout.CreateWithContent(p.Topology, provision.Content{
		RootKey: options.RootPrivateKey, Seed: p.PlacementSeed, Identities: p.Manifest.Identities, HistoryKey: options.getHistoryKey(backup),
		WriteStore: func(string, multiraft.Manifest) error { return nil },
	})
	encoded := protocol.EncodeJSON(p)
	for index := 0; err == nil && index < len(p.Topology.Nodes); index++ {
		name := p.Topology.Nodes[index].Name
		target := filepath.Join(backup.workDirectory, nodesName, name)
		err = errors.Join(
			copyDirectory(layout.GetNodeDirectory(name), target),
			// Only the server gets a store. `kalden init replace` would take any file here for a copy of it.
			removeOtherEntries(provision.GetDataDirectory(layout.GetNodeDirectory(name)), ""),
			os.Rename(filepath.Join(target, configName), filepath.Join(target, pendingConfigName)),
			copyDirectory(string(overlay), filepath.Join(target, nodeWorkName, overlayName)),
			durable.WriteFile(filepath.Join(target, nodeWorkName, planName), encoded, config.SecretMode),
		)
	}
	if err = cmp.Or(err, syncDirectories(backup.workDirectory)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(backup.workDirectory, planName), encoded, config.SecretMode)
}

// copyPartialTiles saves the files of export that a later round may remove.
func copyPartialTiles(export *tiles.Snapshot, target tiles.Directory) error {
	partialTiles := tiles.ListPartialTiles(export.Checkpoint.TreeSize)
	if len(partialTiles) > 0 && partialTiles[0].Level == 0 {
		partialTiles = append(partialTiles, tiles.GetBundle(partialTiles[0].Index, export.Checkpoint.TreeSize))
	}
	for _, tile := range partialTiles {
		content, err := export.ReadFile(tile.GetPath())
		if err == nil {
			err = target.WriteFile(tile.GetPath(), content)
		}
		if err != nil {
			return err
		}
	}
	return durable.MkdirAll(string(target), config.DirectoryMode)
}

// copyDirectory keeps the modes of files, which os.CopyFS would widen.
func copyDirectory(source, target string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return cmp.Or(err, durable.MkdirAll(filepath.Join(target, path), config.DirectoryMode))
		}
		info, infoErr := entry.Info()
		content, err := os.ReadFile(filepath.Join(source, path))
		if err = cmp.Or(infoErr, err); err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(target, path), content, info.Mode())
	})
}

// waitForNodes returns when every node has its store, and layout is complete.
func (p *parallelPlan) waitForNodes(ctx context.Context, client *outputClient, layout provision.Layout) (*Report, error) {
	verified, err := fetchSummaries[verifySummary](ctx, client, stageVerify, p.getShardCount())
	if err != nil {
		return nil, err
	}
	// A node writes its store only after all checks, including those of the replay.
	report, err := p.buildReport(verified, nil)
	if err == nil {
		err = p.waitForStores(ctx, client)
	}
	if err != nil {
		return nil, err
	}
	callers := slices.Clone(p.Snapshot.Callers)
	for _, summary := range verified {
		callers = append(callers, summary.Callers...)
	}
	slices.Sort(callers)
	return report, layout.Update(func(directory *provision.Directory) error { return directory.RetireIdentities(slices.Compact(callers)) })
}

// waitForStores returns after two consecutive passes in which each node has the same store, the second without a
// retry. One pass is not enough: while it waits for a node, an earlier one may lose its disk.
func (p *parallelPlan) waitForStores(ctx context.Context, client *outputClient) error {
	for previous := []string(nil); ; {
		retryCount := client.retryCount.Load()
		writeIDs, err := fetchSummaries[string](ctx, client, stageStore, len(p.Topology.Nodes))
		if err != nil || slices.Equal(writeIDs, previous) && client.retryCount.Load() == retryCount {
			return err
		}
		previous = writeIDs
	}
}

// buildReport makes the checks that span shards. Without replayed, it omits that of the balances.
func (p *parallelPlan) buildReport(verified []verifySummary, replayed []replaySummary) (*Report, error) {
	report := new(p.Snapshot.Report)
	report.Status, report.StartTimestamp, report.IsAttested = p.Manifest.GetStatus(), p.MinStartTimestamp, p.Attested.Timestamp != 0
	report.TreeSize, report.IsManifestAttested = p.TreeSize, p.Attested.Manifest.FieldsDigest != ""
	var sliceReports []verifier.SliceReport
	for _, summary := range verified {
		sliceReports, report.StartTimestamp = append(sliceReports, summary.Slice), max(report.StartTimestamp, summary.HighestTimestamp)
		report.RefusalCount += summary.RefusalCount
		report.CancellationCount += summary.CancellationCount
	}
	if p.Snapshot.History != nil {
		return report, nil
	}
	var sums []verifier.BalanceSums
	for _, summary := range replayed {
		sums = append(sums, summary.Sums)
	}
	checkpoint, err := evidence.OpenCheckpoint(p.SignedCheckpoint, p.RootKey)
	if err == nil {
		report.Counts, err = verifier.CheckSlices(checkpoint, sliceReports, sums)
	}
	if err != nil {
		return nil, fmt.Errorf("NOT VERIFIED: %w", err)
	}
	return report, nil
}
