package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// roundExport extends the export in one round. If the log has grown, it copies the bundles while the round copies the
// segments, which may scan the evidence of years. It writes the checkpoint only after those.
type roundExport struct {
	writer *Writer
	// ctx ends when either part fails.
	ctx      context.Context
	cancel   context.CancelFunc
	progress *roundProgress
	// previousCheckpoint and previousTreeSize are those of the stored manifest, which may be zero.
	previousCheckpoint string
	previousTreeSize   uint64
	// segmentsDone is closed if the segments are stored.
	segmentsDone chan struct{}
	// exportDone is nil unless the export runs in a goroutine, which closes it after setting result and err.
	exportDone chan struct{}
	result     tiles.ExportResult
	err        error
	goroutines sync.WaitGroup
}

// startExport must be followed by finishSegments and stopExport.
func (w *Writer) startExport(ctx context.Context, stored, next *backupformat.Manifest, checkpoint *kaldenv1.SignedCheckpoint, scanned *scanResult) *roundExport {
	e := &roundExport{writer: w, previousCheckpoint: stored.SignedCheckpoint, previousTreeSize: stored.TreeSize, segmentsDone: make(chan struct{})}
	e.ctx, e.cancel = context.WithCancel(ctx)
	e.progress = newRoundProgress(w.Logger, max(next.TreeSize, next.Base.TreeSize), checkpoint.GetTreeSize())
	if w.WorkerCount == 1 {
		return e
	}
	e.progress.canRetry = true
	e.goroutines.Go(func() { e.progress.runReports(e.ctx) })
	// New lists can change the base.
	if base := next.Base; checkpoint.GetTreeSize() > next.TreeSize && !scanned.needsRound() {
		e.exportDone = make(chan struct{})
		e.goroutines.Go(func() {
			defer close(e.exportDone)
			if e.result, e.err = e.exportLog(base, checkpoint.GetCheckpoint()); e.err != nil {
				e.cancel()
			}
		})
	}
	return e
}

// finishSegments takes the result of copying the segments, and returns the error that has ended the round.
func (e *roundExport) finishSegments(err error) error {
	if err == nil {
		e.progress.hasSegments.Store(true)
		close(e.segmentsDone)
	} else if e.ctx.Err() != nil && e.exportDone != nil {
		<-e.exportDone
		return cmp.Or(e.err, err)
	}
	return err
}

// completeExport returns once the export has the checkpoint of next.
func (e *roundExport) completeExport(next *backupformat.Manifest) (tiles.ExportResult, error) {
	if e.exportDone != nil {
		<-e.exportDone
		return e.result, e.err
	}
	return e.exportLog(next.Base, next.SignedCheckpoint)
}

// stopExport returns when no write of the export is pending.
func (e *roundExport) stopExport() {
	e.cancel()
	e.goroutines.Wait()
}

func (e *roundExport) exportLog(base backupformat.Base, signedCheckpoint string) (result tiles.ExportResult, err error) {
	w := e.writer
	options := tiles.ExportOptions{
		RootKey: w.RootKey, SignedCheckpoint: []byte(signedCheckpoint), FetchLeaves: e.fetchNewLeaves, ReportProgress: e.progress.recordCount.Store,
		WorkerCount: w.getBundleWorkerCount(), FetchBundleCount: w.FetchBundleCount, FollowsCompleteExport: w.hasCompletedExport && e.previousCheckpoint != "",
	}
	if w.removals != nil {
		options.RemoveSuperseded = w.startRemoval
	}
	defer func() { w.hasCompletedExport = err == nil }()
	store := e.newPipelinedStore()
	store.prefetchFiles(e.previousTreeSize)
	previous, err := w.repairCheckpoint(store, e.previousCheckpoint)
	if err == nil && previous.TreeSize == 0 && base.Timestamp != 0 {
		err, store = w.writeBaseExport(), e.newPipelinedStore()
	}
	if err != nil {
		return result, err
	}
	if result, err = store.runExport(e.ctx, options); err == nil || e.ctx.Err() != nil {
		return result, err
	}
	if isRepaired, repairErr := w.repairPartialTiles(e.ctx, previous); !isRepaired {
		return result, errors.Join(err, repairErr)
	}
	return e.newPipelinedStore().runExport(e.ctx, options)
}

// startRemoval ignores an error, because no reader depends on a removal, and the next round reports a lost lock.
func (w *Writer) startRemoval(path string) error {
	w.removals.Go(func() error { return w.Store.RemoveAll(path) })
	return nil
}

func (o *Options) getBundleWorkerCount() int { return cmp.Or(o.ExportWorkerCount, o.WorkerCount) }

func (e *roundExport) fetchNewLeaves(ctx context.Context, startIndex uint64, count int) (leaves [][]byte, err error) {
	err = e.progress.retryRead(ctx, func() error {
		defer e.progress.reads.startOperation()()
		leaves, err = e.writer.fetchLeaves(ctx, startIndex, count)
		return err
	})
	e.writer.snapshotExchange.observeLeaves(leaves)
	return leaves, err
}

func (o *Options) fetchLeaves(ctx context.Context, startIndex uint64, count int) (leaves [][]byte, _ error) {
	for len(leaves) < count {
		request := &kaldenv1.ReadBackupLeavesRequest{StartIndex: startIndex + uint64(len(leaves)), Count: uint32(count - len(leaves))}
		page, err := o.Service.ReadBackupLeaves(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(page.Leaves) == 0 {
			return nil, fmt.Errorf("the cluster has no record with index=%d", request.StartIndex)
		}
		leaves = append(leaves, page.Leaves...)
	}
	return leaves, nil
}
