// Package verifier checks an exported log offline, against nothing but the bank's public key.
//
// Bundles are decoded, hashed and signature-checked in parallel and then consumed in log order.
// The checks that need state per request key or account run afterwards, over temporary files
// partitioned by key, so memory does not grow with the log.
package verifier

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/tiles"
)

// The live heap of checkLog is a few MiB, at which garbage collection takes a tenth of its CPU time.
// An untouched allocation spaces the cycles without changing the process's GOGC.
const (
	ballastBytes          = 96 << 20
	ballastBytesPerRecord = 512
)

// EffectCheck receives an account before the effect of the record with index, and changes neither. It is called concurrently.
type EffectCheck func(index uint64, account *evidence.AccountState, effect *evidence.Effect) error

// Options configures VerifyExport.
type Options struct {
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// EarlierCheckpoint, if not nil, is a signed checkpoint that the export must extend.
	EarlierCheckpoint []byte
	// OriginalCheckpoint, if not nil, is the stored checkpoint from which the caller has derived that of the snapshot.
	// Its key is then the one that must not be revoked.
	OriginalCheckpoint []byte
	// StatementAccountID, if not empty, selects the account for Report.Statement.
	StatementAccountID string
	// TemporaryDirectory receives about 150 bytes per record. Empty selects the system's default.
	TemporaryDirectory string
	// ReportProgress, if not nil, receives the number of records read so far and their total.
	ReportProgress func(recordCount, treeSize uint64)
	// ListUncommittedDigests, if not nil, yields the digests of refused and cancelled requests. Each must be unique, and in no record.
	ListUncommittedDigests func(addDigest func([evidence.DigestSize]byte) error) error
	// SkipsStateRoots omits the recomputation of the state roots, on which no account depends.
	SkipsStateRoots bool
	// AcceptsRepeatedKeys lists a further outcome of a request key in Report.RepeatedOutcomes, instead of failing.
	AcceptsRepeatedKeys bool
	// CheckEffect, if not nil, adds a rule for the accounts.
	CheckEffect EffectCheck
	// maxPartitionKeys overrides defaultMaxPartitionKeys in tests.
	maxPartitionKeys int
}

// VerifyExport checks every file, record and rule of the export in directory. An error about one
// record is a *RecordError.
func VerifyExport(ctx context.Context, directory string, options Options) (*Report, error) {
	snapshot, err := tiles.OpenSnapshot(tiles.Directory(directory), options.RootKey)
	if err != nil {
		return nil, err
	}
	return VerifySnapshot(ctx, snapshot, options)
}

// VerifySnapshot is VerifyExport for a snapshot that was opened with options.RootKey.
func VerifySnapshot(ctx context.Context, snapshot *tiles.Snapshot, options Options) (*Report, error) {
	run := verification{Options: options, store: snapshot, checkpoint: snapshot.Checkpoint, report: &Report{}, postingSeed: rand.Text()}
	if err := run.openCheckpoints(); err != nil {
		return nil, err
	}
	temporaryDirectory, err := os.MkdirTemp(options.TemporaryDirectory, "kalden-verify-")
	if err != nil {
		return nil, fmt.Errorf("create temporary directory: %w", err)
	}
	defer os.RemoveAll(temporaryDirectory)
	if run.events, err = createPartitions(temporaryDirectory + "/events"); err != nil {
		return nil, err
	}
	defer run.events.closeFiles()
	if err := run.checkLog(ctx); err != nil {
		return nil, err
	}
	if err := run.checkEvents(ctx, nil); err != nil {
		return nil, err
	}
	run.events.closeFiles()
	if err := run.checkStateRoots(ctx, temporaryDirectory+"/states"); err != nil {
		return nil, err
	}
	if options.StatementAccountID != "" && run.report.Statement == nil {
		return nil, fmt.Errorf("the export is valid, but it has no account %q", options.StatementAccountID)
	}
	return run.report, nil
}

type verification struct {
	Options
	store       *tiles.Snapshot
	checkpoint  evidence.Checkpoint
	original    evidence.Checkpoint
	earlier     *evidence.Checkpoint
	signatures  evidence.SignatureCache
	emptyGroups sync.Pool
	postingSeed string
	// historySecrets, if not nil, salts the entries of the events in namespaceHistory.
	historySecrets statetree.Secrets
	// keys belongs to the pipeline's first stage, and the remaining fields to its last.
	keys                keySet
	report              *Report
	builder             tiles.Builder
	partialHashes       []tlog.Hash
	events              *partitions
	lastCommitTimestamp uint64
	stateRecords        []stateRecord
	lateRecords         lateRecordSet
}

func (v *verification) openCheckpoints() (err error) {
	v.report.TreeSize, v.report.Timestamp = v.checkpoint.TreeSize, v.checkpoint.Timestamp
	v.report.RootHash, v.report.VerifierKey = v.checkpoint.RootHash, v.checkpoint.Certificate.GetVerifierKey()
	if v.original = v.checkpoint; v.OriginalCheckpoint != nil {
		if v.original, err = evidence.OpenCheckpoint(v.OriginalCheckpoint, v.RootKey); err != nil {
			return err
		}
	}
	if v.EarlierCheckpoint == nil {
		return nil
	}
	earlier, err := evidence.OpenCheckpoint(v.EarlierCheckpoint, v.RootKey)
	if err != nil {
		return fmt.Errorf("earlier checkpoint: %w", err)
	}
	if earlier.TreeSize > v.checkpoint.TreeSize {
		return fmt.Errorf("the export has %d records, fewer than the %d of the earlier checkpoint: it is older, or records were removed",
			v.checkpoint.TreeSize, earlier.TreeSize)
	}
	v.earlier, v.report.EarlierTreeSize = &earlier, &earlier.TreeSize
	return nil
}

func (v *verification) checkLog(ctx context.Context) error {
	defer runtime.KeepAlive(make([]byte, min(v.checkpoint.TreeSize, ballastBytes/ballastBytesPerRecord)*ballastBytesPerRecord))
	v.builder.Emit = v.compareTile
	v.emptyGroups.New = func() any { return new(eventGroups) }
	err := tiles.RunPipeline(ctx, 0, tiles.CountBundles(v.checkpoint.TreeSize), runtime.GOMAXPROCS(0), v.readBundle, func(result *bundleResult) error {
		defer v.emptyGroups.Put(result.eventGroups)
		if err := v.consumeBundle(result); err != nil {
			return err
		}
		return v.events.writeGroups(result.eventGroups)
	})
	if err == nil {
		err = v.keys.checkEndorsements(v.lateRecords)
	}
	if err != nil {
		return err
	}
	return v.checkEnd()
}

// checkEvents follows the events of the last record. visitState is that of replayEvents.
func (v *verification) checkEvents(ctx context.Context, visitState func(*partitionState) error) error {
	if v.ListUncommittedDigests != nil {
		err := v.ListUncommittedDigests(func(digest [evidence.DigestSize]byte) error {
			return v.events.writeEvent(endEvent(appendRecordPosition(beginEvent(nil, namespaceRequest, digest[:]), uncommittedIndex, 0), 0))
		})
		if err != nil {
			return err
		}
	}
	totals, repeatedOutcomes, err := replayEvents(ctx, v.events, &v.Options, visitState)
	if v.report.RepeatedOutcomes = repeatedOutcomes; err == nil {
		v.report.Currencies, err = summarizeCurrencies(totals)
	}
	return err
}

// checkEnd follows the last bundle.
func (v *verification) checkEnd() error {
	if err := v.builder.EmitPartialTiles(); err != nil {
		return err
	}
	if v.builder.Tree.ComputeRoot(v.partialHashes) != v.checkpoint.RootHash {
		return fmt.Errorf("the %d records do not have the root hash in the checkpoint: records were changed, removed, reordered or inserted",
			v.checkpoint.TreeSize)
	}
	return v.checkCheckpointKeys()
}

// checkCheckpointKeys requires that v.keys has all key changes of the log.
func (v *verification) checkCheckpointKeys() error {
	for _, checkpoint := range []*evidence.Checkpoint{&v.original, v.earlier} {
		if checkpoint != nil {
			if err := v.keys.checkCheckpointKey(checkpoint); err != nil {
				return err
			}
		}
	}
	v.report.Keys = v.keys.summarizeKeys()
	return nil
}

// readBundle runs in log order, so that each bundle is checked with the keys that precede it.
func (v *verification) readBundle(bundleIndex uint64) func() (*bundleResult, error) {
	bundle := tiles.GetBundle(bundleIndex, v.checkpoint.TreeSize)
	startIndex := bundleIndex * evidence.BundleSize
	leaves, err := tiles.ReadLeaves(v.store, bundle)
	if err != nil {
		err = fmt.Errorf("records %d to %d: %w", startIndex, startIndex+uint64(bundle.Width)-1, err)
		return func() (*bundleResult, error) { return nil, err }
	}
	v.keys = v.keys.addKeyChanges(startIndex, leaves)
	keys := v.keys
	return func() (*bundleResult, error) { return v.checkBundle(bundle, leaves, keys) }
}

func (v *verification) consumeBundle(result *bundleResult) error {
	startIndex := v.builder.Tree.Size
	endIndex := startIndex + uint64(len(result.hashes))
	if err := v.addResult(startIndex, endIndex, result); err != nil {
		return err
	}
	if earlier := v.earlier; earlier != nil && startIndex < earlier.TreeSize && earlier.TreeSize <= endIndex &&
		v.builder.Tree.ComputeRoot(result.hashes[:earlier.TreeSize-startIndex]) != earlier.RootHash {
		return newRewriteError(earlier)
	}
	if len(result.hashes) < evidence.BundleSize {
		v.partialHashes = result.hashes
		return nil
	}
	return v.builder.AppendBundle(result.rootHash)
}

func newRewriteError(earlier *evidence.Checkpoint) error {
	return fmt.Errorf("records 0 to %d differ from those under the earlier checkpoint: history was rewritten", earlier.TreeSize-1)
}

// addResult takes the result of the records in [startIndex, endIndex), in log order.
func (v *verification) addResult(startIndex, endIndex uint64, result *bundleResult) error {
	if result.first.CommitTimestamp <= v.lastCommitTimestamp {
		return newOrderError(startIndex, &result.first, v.lastCommitTimestamp)
	}
	v.lastCommitTimestamp = result.lastCommitTimestamp
	v.report.addBundle(result)
	v.stateRecords = append(v.stateRecords, result.stateRecords...)
	for keyID, records := range result.lateRecords {
		v.lateRecords.addRecords(keyID, records)
	}
	if v.ReportProgress != nil {
		v.ReportProgress(endIndex, v.checkpoint.TreeSize)
	}
	return nil
}

func (v *verification) compareTile(tile tiles.Tile, expected []tlog.Hash) error {
	hashes, err := tiles.ReadHashes(v.store, tile)
	if err != nil || slices.Equal(hashes, expected) {
		return err
	}
	offset := uint64(0)
	for hashes[offset] == expected[offset] {
		offset++
	}
	height := tile.Level * evidence.BundleHeight
	startIndex := (tile.Index*evidence.BundleSize + offset) << height
	return fmt.Errorf("records %d to %d do not have the hash in file %s", startIndex, startIndex+1<<height-1, tile.GetPath())
}
