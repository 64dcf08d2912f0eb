package backup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	scanStepBundleCount = 64
	// minScanFileBytes is what a small file counts against the rate of the scan.
	minScanFileBytes = 16 << 10
)

var (
	errScanWaits   = errors.New("the scan waits for a round")
	errUnrepaired  = errors.New("is lost and not yet repaired, so no checkpoint is confirmed")
	errSegmentLost = errors.New("a segment is lost, and the next round replaces it")
)

// scan reads the stored files beside the rounds, and repairs the lost ones.
type scan struct {
	*Options
	shared *sharedState
	// positionStepCount is that of the scanPosition which this scan has stored.
	positionStepCount uint64
	// hasLossRecord is set if the store may have one.
	hasLossRecord    bool
	storedLossRecord lossRecord
	attestedCopy     *requestCopy
	completingCopy   *requestCopy
}

// ScanStep describes a call of RunScanStep.
type ScanStep struct {
	ByteCount      int64
	IsPassComplete bool
}

// stepReader is the state of one step. It counts the bytes that it reads.
type stepReader struct {
	objectstore.Store
	options *Options
	// markLost is called before the repair of a file.
	markLost  func(path string)
	byteCount atomic.Int64
	// lostPath is that of sharedState at the start of the step.
	lostPath        string
	hasReadLostPath atomic.Bool
	// baseTreeSize is that of backupformat.Base.
	baseTreeSize uint64
	// baseExport is that of sharedState.
	baseExport *backupformat.BaseExport
}

func (s *stepReader) ReadFile(path string) ([]byte, error) {
	if path == s.lostPath {
		s.hasReadLostPath.Store(true)
	}
	content, err := s.Store.ReadFile(path)
	if err != nil && !backupformat.IsLost(err) {
		content, err = objectstore.RepeatRead(s.Store.ReadFile, path, err)
	}
	s.byteCount.Add(int64(max(len(content), minScanFileBytes)))
	return content, err
}

func (o *Options) logLoss(path string) {
	o.Logger.Error("a file of the backup is missing or damaged, and is being stored again", "path", path)
}

func (s *stepReader) reportLoss(path string) {
	s.markLost(path)
	s.options.logLoss(path)
}

// RunScanStep checks the next few hundred files, and copies the lost ones from the cluster again. After an
// error, the next call repeats the step.
func (w *Writer) RunScanStep(ctx context.Context) (ScanStep, error) {
	if w.scan.canCompleteBackup() {
		return w.scan.completeBackup(ctx)
	}
	needsRound, attestErr := w.scan.attestBackup(ctx)
	if needsRound {
		return ScanStep{}, nil
	}
	step, err := w.scan.advanceScan(ctx)
	return step, errors.Join(err, attestErr)
}

func (s *scan) advanceScan(ctx context.Context) (ScanStep, error) {
	stored := s.shared.getManifest()
	step, err := s.checkNextFiles(ctx, stored)
	if err == nil {
		err = s.repeatScanSteps(ctx, stored)
	}
	return step, err
}

func (s *scan) checkNextFiles(ctx context.Context, stored *backupformat.Manifest) (ScanStep, error) {
	previous := s.shared.getScanResult()
	if stored == nil || stored.GetRecoveryPoint() == 0 || previous.needsRound() {
		return ScanStep{}, errScanWaits
	}
	reader := &stepReader{Store: s.Store, options: s.Options, lostPath: s.shared.getLostPath(), baseTreeSize: stored.Base.TreeSize, baseExport: s.shared.baseExport.Load()}
	result := &scanResult{progress: previous.progress}
	if err := s.storeScanPosition(stored.BackupID, previous.progress); err != nil {
		return ScanStep{}, err
	}
	var firstLoss sync.Once
	reader.markLost = func(path string) {
		firstLoss.Do(func() { s.recordLoss(lossRecord{Path: path, Progress: previous.progress}) })
	}
	var step ScanStep
	var err error
	switch progress := &result.progress; {
	case progress.Timestamp == 0:
		progress.Timestamp, progress.BundleCount = stored.GetRecoveryPoint(), stored.TreeSize/evidence.BundleSize
		progress.NextBundle = stored.Base.TreeSize / evidence.BundleSize
		err = errors.Join(s.scanRequestList(ctx, reader, stored, result), reader.scanUnsealedList(ctx, stored, result))
	case progress.NextList != "":
		err = s.scanRequestList(ctx, reader, stored, result)
	case progress.NextUnsealedList != "":
		err = reader.scanUnsealedList(ctx, stored, result)
	case progress.NextBundle < progress.BundleCount:
		endBundle := getStepEndBundle(progress.NextBundle, progress.BundleCount)
		err = reader.repairBundles(ctx, progress.NextBundle, endBundle)
		progress.NextBundle = endBundle
	default:
		*progress, step.IsPassComplete = backupformat.ScanProgress{CompletedTimestamp: progress.Timestamp, CopiedBundleCount: progress.CopiedBundleCount}, true
	}
	result.progress.StepCount = previous.progress.StepCount + 1
	if step.ByteCount = reader.byteCount.Load(); err == nil {
		err = s.finishStep(reader, result)
	}
	return step, err
}

// getStepEndBundle aligns the steps, so that one of them ends with each full tile.
func getStepEndBundle(startBundle, bundleCount uint64) uint64 {
	return min(startBundle-startBundle%scanStepBundleCount+scanStepBundleCount, bundleCount)
}

func (s *scan) finishStep(reader *stepReader, result *scanResult) (err error) {
	// Since its loss was found, rounds may have moved a segment from the manifest to an older list.
	if reader.lostPath != "" && !reader.hasReadLostPath.Load() && (result.progress.NextList != "" || result.progress.NextUnsealedList != "") {
		s.shared.setScanState(result, reader.lostPath)
		return nil
	}
	// New lists are only in memory until the next round. The step after that round clears the record.
	if !result.needsRound() {
		err = s.clearLossRecord()
	}
	s.shared.setScanState(result, "")
	return err
}

func (s *scan) scanRequestList(ctx context.Context, reader *stepReader, stored *backupformat.Manifest, result *scanResult) (err error) {
	result.progress.NextList, err = reader.repairList(ctx, stored.SegmentList, result.progress.NextList)
	// A whole copy can take hours, so it does not run within the first round.
	if backupformat.IsLost(err) && s.shared.getManifest() != nil {
		result.newCopy = s.newWholeCopy(stored, stored.Base.Timestamp)
		return s.copyRequests(ctx, result.newCopy)
	}
	return err
}

func (s *stepReader) scanUnsealedList(ctx context.Context, stored *backupformat.Manifest, result *scanResult) (err error) {
	if result.progress.NextUnsealedList, err = s.repairList(ctx, stored.Unsealed.SegmentList, result.progress.NextUnsealedList); backupformat.IsLost(err) {
		result.isUnsealedLost = true
		return nil
	}
	return err
}

// repairList checks the segments of the list object hash or, if hash is empty, of list. It returns the hash of the
// previous list, or an error that satisfies IsLost if an object cannot be computed again.
func (s *stepReader) repairList(ctx context.Context, list backupformat.SegmentList, hash string) (previousHash string, err error) {
	if hash != "" {
		if list, err = backupformat.ReadSegmentList(s, hash); backupformat.IsLost(err) {
			s.reportLoss(backupformat.GetObjectPath(hash))
		}
	}
	if err == nil {
		err = runForEach(ctx, s.options.WorkerCount, 0, uint64(len(list.Segments)), func(index uint64) error { return s.repairSegment(ctx, &list, int(index)) })
	}
	if err != nil {
		return "", err
	}
	return list.Previous, nil
}

func (s *stepReader) repairSegment(ctx context.Context, list *backupformat.SegmentList, index int) error {
	_, err := backupformat.ReadObject(s, list.Segments[index])
	if !backupformat.IsLost(err) {
		return err
	}
	if s.reportLoss(backupformat.GetObjectPath(list.Segments[index])); index >= len(list.Intervals) || list.Intervals[index].Max == 0 {
		return err
	}
	if err = s.options.copyRequests(ctx, newRequestCopy(backupformat.SegmentList{}, list.Intervals[index])); err == nil {
		// If the object is still unreadable, a new list that may have the same object is no repair.
		_, err = backupformat.ReadObject(s.Store, list.Segments[index])
	}
	return err
}

func runForEach(ctx context.Context, workerCount int, start, end uint64, run func(index uint64) error) error {
	return tiles.RunPipeline(ctx, start, end, workerCount,
		func(index uint64) func() (struct{}, error) {
			return func() (struct{}, error) { return struct{}{}, run(index) }
		},
		func(struct{}) error { return nil })
}
