// Package keyindex proves that a request key is not among the archived ones, with at most one disk read.
// Each store derives it for its own hot request replicas, from their frozen periods (replica.go), from
// a peer or from the cold ranges (copy.go). It is not replicated, and losing any part of it only costs time.
// docs/internals/key-index.md has the design and the formats.
//
// # Invariants
//
//  1. A run is immutable, and has the prefix of every final row in its span and its interval of periods.
//  2. A key is reported absent only if the runs of its partition cover all purged periods.
//  3. A replica uses a run only if its range has had the run's last period ID.
//  4. No replicated state depends on the index.
package keyindex

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// maxPartitionBytes bounds the work of one merge or copy.
	maxPartitionBytes = 256 << 20
	// workDelay lets both sides of a split open before the workers look at the replicas.
	workDelay = 5 * time.Millisecond
	// retryDelay, before scaling, follows a failed step of a worker.
	retryDelay = time.Second
)

// Options configures an Index.
type Options struct {
	Loop    eventloop.Loop
	Network transport.Network
	Logger  *slog.Logger
	Timing  protocol.Timing
	FS      vfs.FS
	Pacer   *background.Pacer
	// Directory is inside that of the store. Files of another StoreID are deleted.
	Directory string
	StoreID   protocol.StoreID
	// MemoryBytes bounds the fences and the resident blocks. Less memory causes more merges.
	MemoryBytes int64
	// ListPeers returns the addresses of the other replicas of a range, if the store still runs one.
	ListPeers func(rangeID protocol.RangeID) (addresses []string, isRunning bool)
	// IsAbandoned, if set, reports whether the partition of a request key must be deleted at once if no replica needs it.
	IsAbandoned func(key []byte) bool
	// ScanArchive yields a page of the archived request keys in [startKey, endKey), of at least the
	// periods from firstID, or from the first if that is 0, up to purgedID. It fails with ErrArchiveIncomplete if the archive is known to be no source for now.
	ScanArchive func(startKey, endKey []byte, firstID, purgedID uint64, done func(KeyPage, error))
}

// KeyPage holds ascending request keys. ResumeKey starts the next page, and is nil in the last.
type KeyPage struct {
	Keys      [][]byte
	ResumeKey []byte
	// LacksFirstPeriod is set while the history before a restore from a snapshot, which is period 0, is not attached.
	LacksFirstPeriod bool
}

// Index is the key index of one store. Its methods run on the loop unless they state otherwise.
type Index struct {
	options   Options
	directory directory
	// partitions is replaced by the loop, and read by any goroutine.
	partitions    atomic.Pointer[partitionList]
	hasRunsOnDisk atomic.Bool
	isLoaded      atomic.Bool
	// requiresRebuild excludes the partitions whose base is not rebuilt.
	requiresRebuild atomic.Bool
	isSuspended     atomic.Bool
	// isUnverified means that only the rebuilt partitions are known to have all their keys.
	isUnverified atomic.Bool
	// maxPartitionBlockCount is the size above which a merge halves a partition.
	maxPartitionBlockCount int
	baseLimitBytes         int64

	replicas []*Replica
	// periods holds the scanned periods, oldest first, until they are stored or cannot be used.
	periods []*run
	// dividedSpan belongs to the partition that is being divided, and accepts no new run.
	dividedSpan span
	copier      copier

	workers []worker
	// scheduleWork follows every change that may give a worker something to do.
	scheduleWork func()

	absentCount, matchCount, uncoveredCount, readCount atomic.Uint64
	statistics                                         Statistics
}

// worker runs steps, one at a time, until findStep returns nil.
type worker struct {
	name      string
	findStep  func() step
	isRunning bool
}

type step func(task *eventloop.Task) error

// Statistics are counters since the index was opened, and current sizes.
type Statistics struct {
	// Each lookup ends as absent, as a match, or as uncovered. The last two go to a cold range.
	AbsentCount, MatchCount, UncoveredCount uint64
	// ReadCount is the number of lookups that have read a block.
	ReadCount, WrittenBytes, DamagedFileCount uint64
	// PeerCopyCount and ArchiveCopyCount count the runs that were copied from a peer, and built from cold ranges.
	PeerCopyCount, ArchiveCopyCount uint64
	StoredBytes, ResidentBytes      int64
	// IncompleteReplicaCount is the number of replicas with purged periods that the index does not fully cover.
	IncompleteReplicaCount int
	ReplicaCount           int
}

// Open returns an empty index, and loads its files in the background. Call it on the loop, or before the loop runs.
func Open(options Options) *Index {
	x := &Index{options: options, directory: directory{options.FS, options.Directory, uint64(options.StoreID)}}
	x.copier = copier{index: x, waiters: make(map[uint64]func(page, error))}
	x.maxPartitionBlockCount = int(max(2, min(maxPartitionBytes, options.MemoryBytes/4)/blockSize))
	x.baseLimitBytes = options.MemoryBytes
	x.setPartitions(nil)
	x.workers = []worker{{name: "store", findStep: x.findStoreStep}, {name: "merge", findStep: x.findMergeStep}, {name: "copy", findStep: x.copier.findStep}}
	x.scheduleWork = eventloop.NewDelayedTrigger(options.Loop, workDelay, x.startWorkers)
	options.Loop.Post(func() { eventloop.Spawn(options.Loop, x.loadFiles) })
	return x
}

func (x *Index) getPartitions() partitionList { return *x.partitions.Load() }

func (x *Index) setPartitions(partitions partitionList) {
	x.hasRunsOnDisk.Store(slices.ContainsFunc(partitions, func(member partition) bool { return !member[0].isResident() }))
	x.partitions.Store(&partitions)
}

// hasSpareMemory reports whether a base of blockCount blocks should become resident.
func (x *Index) hasSpareMemory(blockCount int) bool {
	_, residentBytes := x.getPartitions().measureBytes()
	return residentBytes+int64(blockCount)*blockSize <= x.baseLimitBytes*3/4
}

// LimitResidentBases drops bases from memory while the index takes more than byteCount. Unlike a lower
// Options.MemoryBytes, that causes no merge. It is safe on any goroutine.
func (x *Index) LimitResidentBases(byteCount int64) {
	x.postChange(func() { x.baseLimitBytes = byteCount })
}

// RequireRebuild discards, once in the life of the store, the partitions that may have been built from an
// archive that lacked rows. Their successors come from the archive, or from peers that have rebuilt or verified theirs.
func (x *Index) RequireRebuild() {
	if !x.requiresRebuild.Swap(true) {
		x.scheduleWork()
	}
}

// SuspendLookups sets whether the partitions that are not rebuilt prove nothing, and serve no peer. Unlike RequireRebuild, it keeps them for ProbeKeys.
func (x *Index) SuspendLookups(isSuspended bool) { x.isSuspended.Store(isSuspended) }

// SetVerified sets whether the partitions that RequireRebuild does not discard are known to have all their keys, as they are in a new Index.
// It also evaluates Options.IsAbandoned again.
func (x *Index) SetVerified(isVerified bool) {
	x.isUnverified.Store(!isVerified)
	x.scheduleWork()
}

// isUsable is safe on any goroutine.
func (x *Index) isUsable(member partition) bool {
	return member[0].isRebuilt || !x.requiresRebuild.Load() && !x.isSuspended.Load()
}

// isVerified is safe on any goroutine.
func (x *Index) isVerified(member partition) bool {
	// RequireRebuild precedes SetVerified, so it is read last.
	return member[0].isRebuilt || !x.isUnverified.Load() && !x.requiresRebuild.Load()
}

// isOutdated is safe on any goroutine.
func (x *Index) isOutdated(member partition) bool {
	return x.requiresRebuild.Load() && !member[0].isRebuilt
}

func (x *Index) startWorkers() {
	x.replicas = slices.DeleteFunc(x.replicas, func(replica *Replica) bool {
		_, isRunning := x.options.ListPeers(replica.rangeID)
		return !isRunning
	})
	for index := range x.workers {
		if started := &x.workers[index]; x.isLoaded.Load() && !started.isRunning {
			started.isRunning = true
			eventloop.Spawn(x.options.Loop, func(task *eventloop.Task) { x.runWorker(task, started) })
		}
	}
}

func (x *Index) runWorker(task *eventloop.Task, w *worker) {
	for runStep := w.findStep(); runStep != nil; runStep = w.findStep() {
		err := runStep(task)
		if x.scheduleWork(); err != nil {
			x.options.Logger.Warn("key index step failed", "worker", w.name, "error", err)
			task.Sleep(x.options.Timing.Apply(retryDelay))
		}
	}
	w.isRunning = false
}

// pageSource returns the first page of selected, and may suspend task.
type pageSource func(task *eventloop.Task, selected span) (page, error)

func newRunSource(runs ...*run) pageSource {
	reader := &pageReader{runs: runs}
	return func(task *eventloop.Task, selected span) (result page, err error) {
		task.RunBlocking(func() { result, err = reader.readPage(selected) })
		return result, err
	}
}

// runRequest describes a run to write.
type runRequest struct {
	coverage
	periodID   uint64
	source     pageSource
	isResident bool
	isRebuilt  bool
	// maxBlockCount, unless zero, ends the run's span after the page that reaches it.
	maxBlockCount int
}

// writeRun stores a run durably, at a limited rate.
func (x *Index) writeRun(task *eventloop.Task, request runRequest) (written *run, err error) {
	writer := x.directory.newRunWriter(x.options.Loop.GetRandom().Uint64(), request.isResident)
	writer.isRebuilt = request.isRebuilt
	task.RunBlocking(func() { err = writer.createFile() })
	covered := request.coverage
	for covered.end = covered.start; err == nil && covered.end < request.end && (request.maxBlockCount == 0 || writer.blockCount < request.maxBlockCount); {
		var next page
		if next, err = request.source(task, span{covered.end, request.end}); err == nil {
			previousCount := writer.blockCount
			task.RunBlocking(func() { err = writer.writePrefixes(next.prefixes) })
			covered.end = next.end
			costBytes := next.costBytes + (writer.blockCount-previousCount)*blockSize
			task.Wait(func(done func()) { x.options.Pacer.Schedule(background.ClassRequest, costBytes, done) })
		}
	}
	task.RunBlocking(func() {
		if err == nil {
			written, err = writer.finishFile(covered, request.periodID)
		}
		if err != nil {
			err = errors.Join(err, writer.discardFile())
		}
	})
	x.statistics.WrittenBytes += uint64(writer.blockCount)*(blockSize+fenceSize) + footerSize
	return written, err
}

// addRun writes a run and adds it to its partition, unless another worker has made it useless meanwhile.
func (x *Index) addRun(task *eventloop.Task, request runRequest) error {
	added, err := x.writeRun(task, request)
	if err != nil {
		return err
	}
	extended := x.getPartitions().extendPartition(added)
	if extended == nil || added.overlapsSpan(x.dividedSpan) || len(extended) > 1 && !added.isResident() {
		return x.removeRuns(task, added)
	}
	x.setPartitions(x.getPartitions().replaceSpan(added.span, extended))
	return nil
}

func (x *Index) removeRuns(task *eventloop.Task, runs ...*run) (err error) {
	task.RunBlocking(func() { err = x.directory.removeFiles(runs) })
	return err
}

// GetStatistics returns the current statistics.
func (x *Index) GetStatistics() Statistics {
	statistics := x.statistics
	statistics.AbsentCount, statistics.MatchCount = x.absentCount.Load(), x.matchCount.Load()
	statistics.UncoveredCount, statistics.ReadCount = x.uncoveredCount.Load(), x.readCount.Load()
	statistics.StoredBytes, statistics.ResidentBytes = x.getPartitions().measureBytes()
	statistics.ReplicaCount = len(x.replicas)
	for _, replica := range x.replicas {
		if x.hasGap(replica) {
			statistics.IncompleteReplicaCount++
		}
	}
	return statistics
}

func (x *Index) hasGap(replica *Replica) bool {
	for range x.getPartitions().listGaps(replica.span, replica.purgedCount) {
		return true
	}
	return slices.ContainsFunc(x.getPartitions(), replica.excludesPartition)
}

// Close releases the files. The loop and its jobs must have stopped.
func (x *Index) Close() {
	for _, member := range slices.Concat(x.getPartitions()...) {
		member.file.closeHandle()
	}
}
