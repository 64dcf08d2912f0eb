package restore

import (
	"context"
	"encoding/binary"
	"maps"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// In a parallel restore from a snapshot, the coordinator verifies the snapshot and the later records before it writes the plan. The
// nodes then check only hashes, which tie their files to the plan.

// prefixesStream, of a task of stageReplay, has the prefixes of its request keys.
const prefixesStream = "prefixes"

// plannedSnapshot is zero in the plan of a whole log.
type plannedSnapshot struct {
	statesnapshot.Entry
	Position sealer.SnapshotPosition
	History  *history.Progress
	// Report has the counts of all records, and of the refusals and cancellations up to the cutoff.
	Report  Report
	Callers []string
}

func planSnapshot(ctx context.Context, backup *source, options *Options) (planned plannedSnapshot, err error) {
	if backup.snapshot == nil {
		return planned, nil
	}
	if err := backup.snapshot.VisitAccounts(ctx, func(*verifier.Account) error { return nil }); err != nil {
		return planned, wrapSnapshotError(err)
	}
	if err := backup.verifyWithProgress(ctx, verifier.Options{SkipsStateRoots: true}); err != nil {
		return planned, err
	}
	if err := backup.checkTreeEdge(ctx); err != nil {
		return planned, err
	}
	planned = plannedSnapshot{Entry: backup.snapshot.GetEntry(), Position: backup.getSnapshotPosition(), Report: backup.report, Callers: backup.snapshotIdentities}
	planned.History, err = backup.describeHistory(options)
	return planned, err
}

// openSnapshot follows loadPlan.
func (w *nodeWorker) openSnapshot(ctx context.Context) (err error) {
	if w.plan.Snapshot.History == nil {
		return nil
	}
	backup := source{VerifyOptions: VerifyOptions{Store: w.Store, RootKey: w.plan.RootKey}, manifest: w.plan.Manifest, export: w.export}
	backup.BaseStore = w.BaseStore
	snapshots, _, err := backup.openSnapshots()
	if err == nil {
		w.snapshot, err = snapshots.OpenSnapshot(ctx, w.plan.Snapshot.Entry)
	}
	if err == nil {
		w.controlLeaves, err = w.snapshot.ReadControlLeaves(ctx)
	}
	return err
}

// shuffleVerifiedRecords is the part of verifyShard that remains after the coordinator's verification.
func (w *nodeWorker) shuffleVerifiedRecords(ctx context.Context, replay *logReplay, items *shuffler, callers map[string]bool) error {
	slice := w.plan.getSlice(items.ownShard)
	_, err := replay.replayRecords(ctx, slice.StartBundle, min(slice.EndBundle*evidence.BundleSize, w.plan.TreeSize), func(records *logapply.RecordBatch, _ uint64) error {
		maps.Copy(callers, records.Callers)
		return items.addBatch(&records.Writes)
	})
	return err
}

// seedShard gives the journals to shard 0, which has the oldest items.
func (w *nodeWorker) seedShard(ctx context.Context, shard int, staged *logapply.Staging) error {
	seeds := newSeeder(w.snapshot, staged, w.plan.getTailCount())
	seeds.isSelected = func(key []byte) bool {
		if keyspace.GetTable(key) == keyspace.TableJournal {
			return shard == 0
		}
		return w.plan.selectShard(key) == shard
	}
	seeds.visitAccounts = func(ctx context.Context, visit func(*verifier.Account) error) error {
		return w.snapshot.VisitAccountSpan(ctx, uint64(w.plan.getHashBound(shard))<<16, uint64(w.plan.getHashBound(shard+1))<<16, visit)
	}
	if err := seeds.seedCluster(ctx, w.export, w.controlLeaves); err != nil || shard != 0 {
		return err
	}
	return storeHistory(staged, w.plan.Snapshot.History)
}

func writePrefixesStream(staged *logapply.Staging, output *taskOutput) error {
	return newStagedKeySource(staged)(0, keyindex.GetPrefix(keyspace.TableRequest.GetEndKey()), func(prefixes []uint64) error {
		block, err := binary.Append(nil, binary.BigEndian, prefixes)
		if err != nil {
			return err
		}
		return output.appendBlock(prefixesStream, block)
	})
}

// newReplayedKeySource reads prefixesStream from the nodes.
func (w *nodeWorker) newReplayedKeySource(ctx context.Context) keyindex.PrefixSource {
	return func(start, end uint64, visit func([]uint64) error) error {
		firstShard, lastShard := w.plan.selectShard(keyindex.GetLowestKey(start)), w.plan.selectShard(keyindex.GetLowestKey(end-1))
		selectStream := func(index int) (task, string) { return task{stageReplay, firstShard + index}, prefixesStream }
		return w.client.readStreams(ctx, lastShard+1-firstShard, selectStream, func(_, _ int, block []byte) error {
			var prefixes []uint64
			for ; len(block) >= 8; block = block[8:] {
				if prefix := binary.BigEndian.Uint64(block); start <= prefix && prefix < end {
					prefixes = append(prefixes, prefix)
				}
			}
			return visit(prefixes)
		})
	}
}
