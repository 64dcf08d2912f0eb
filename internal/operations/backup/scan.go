package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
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

// scanProgress is the position of the scan. A pass checks the files of the manifest with which it began:
// the segments, newest first, and then the full bundles. Rounds check the files that change.
type scanProgress struct {
	// CompletedTimestamp is the Timestamp of the last complete pass.
	CompletedTimestamp uint64 `json:"completed_timestamp,string"`
	// Timestamp is the recovery point of that manifest, or zero between passes.
	Timestamp        uint64 `json:"timestamp,string"`
	BundleCount      uint64 `json:"bundle_count"`
	NextList         string `json:"next_list"`
	NextUnsealedList string `json:"next_unsealed_list"`
	NextBundle       uint64 `json:"next_bundle"`
	// StepCount counts the steps of all passes.
	StepCount uint64 `json:"step_count,omitempty"`
}

// scanResult is what the scan has for the next manifest. It is immutable once shared, and nil before the first round.
type scanResult struct {
	progress scanProgress
	// newCopy, if not nil, replaces the segments of its interval. One of them could not be repaired, unless isAttestationOnly.
	newCopy           *requestCopy
	isAttestationOnly bool
	// isUnsealedLost makes the round copy the unsealed outcomes again.
	isUnsealedLost bool
}

func (r *scanResult) needsRound() bool { return r.newCopy != nil || r.isUnsealedLost }

func (r *scanResult) replaceLists(next *manifest) {
	if r.newCopy != nil {
		next.segmentList, next.Timestamp, next.Attestation = r.newCopy.list, r.newCopy.scan.MaxTimestamp, r.newCopy.scan.Attestation
	}
	if r.isUnsealedLost {
		next.Unsealed = unsealedOutcomes{}
	}
}

// sharedState is all that the rounds and the scan share.
type sharedState struct {
	mutex sync.Mutex
	// manifest is that of the last round, which has shown that the cluster holds the backup's ledger.
	manifest *manifest
	scanned  *scanResult
	// lostPath names a lost file from its detection until a step that checks it has succeeded.
	lostPath string
	// Nothing is confirmed before the scan has reached requiredStepCount.
	requiredStepCount uint64
}

func (s *sharedState) setRequiredStepCount(stepCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requiredStepCount = stepCount
}

func (s *sharedState) isScanBehind() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.scanned != nil && s.scanned.progress.StepCount < s.requiredStepCount
}

func (s *sharedState) getManifest() *manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.manifest
}

func (s *sharedState) getScanResult() *scanResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.scanned
}

func (s *sharedState) setLostPath(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostPath = path
}

func (s *sharedState) getLostPath() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lostPath
}

func (s *sharedState) setScanState(scanned *scanResult, lostPath string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanned, s.lostPath = scanned, lostPath
}

// finishRound records a stored manifest that includes applied. It fails if that manifest needs a lost file.
func (s *sharedState) finishRound(stored *manifest, applied *scanResult) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.manifest = stored; applied.needsRound() {
		s.scanned = &scanResult{progress: applied.progress}
	}
	switch {
	case s.lostPath != "":
		return fmt.Errorf("file %s %w", s.lostPath, errUnrepaired)
	case s.scanned.needsRound() && !s.scanned.isAttestationOnly:
		return errSegmentLost
	case s.scanned.progress.StepCount < s.requiredStepCount:
		return errScanIsBehind
	}
	return nil
}

// ScanStep describes a call of RunScanStep.
type ScanStep struct {
	ByteCount      int64
	IsPassComplete bool
}

// scanner is the state of one step. It counts the bytes that it reads.
type scanner struct {
	objectstore.Store
	writer *Writer
	// markLost is called before the repair of a file.
	markLost  func(path string)
	byteCount atomic.Int64
	// lostPath is that of sharedState at the start of the step.
	lostPath        string
	hasReadLostPath atomic.Bool
}

func (s *scanner) ReadFile(path string) ([]byte, error) {
	if path == s.lostPath {
		s.hasReadLostPath.Store(true)
	}
	content, err := s.Store.ReadFile(path)
	if err != nil && !isLost(err) {
		content, err = objectstore.RepeatRead(s.Store.ReadFile, path, err)
	}
	s.byteCount.Add(int64(max(len(content), minScanFileBytes)))
	return content, err
}

// isLost tells the loss of a file from a failure to reach the store.
func isLost(err error) bool {
	return objectstore.IsLost(err) || errors.Is(err, errDamaged)
}

func (w *Writer) logLoss(path string) {
	w.Logger.Error("a file of the backup is missing or damaged, and is being stored again", "path", path)
}

func (s *scanner) reportLoss(path string) {
	s.markLost(path)
	s.writer.logLoss(path)
}

// RunScanStep checks the next few hundred files, and copies the lost ones from the cluster again. After an
// error, the next call repeats the step.
func (w *Writer) RunScanStep(ctx context.Context) (ScanStep, error) {
	needsRound, attestErr := w.attestBackup(ctx)
	if needsRound {
		return ScanStep{}, nil
	}
	step, err := w.advanceScan(ctx)
	return step, errors.Join(err, attestErr)
}

func (w *Writer) advanceScan(ctx context.Context) (ScanStep, error) {
	stored := w.shared.getManifest()
	step, err := w.checkNextFiles(ctx, stored)
	if err == nil {
		err = w.repeatScanSteps(ctx, stored)
	}
	return step, err
}

func (w *Writer) checkNextFiles(ctx context.Context, stored *manifest) (ScanStep, error) {
	previous := w.shared.getScanResult()
	if stored == nil || stored.getRecoveryPoint() == 0 || previous.needsRound() {
		return ScanStep{}, errScanWaits
	}
	s, result := &scanner{Store: w.Store, writer: w, lostPath: w.shared.getLostPath()}, &scanResult{progress: previous.progress}
	if err := w.storeScanPosition(stored.BackupID, previous.progress); err != nil {
		return ScanStep{}, err
	}
	var firstLoss sync.Once
	s.markLost = func(path string) {
		firstLoss.Do(func() { w.recordLoss(lossRecord{Path: path, Progress: previous.progress}) })
	}
	var step ScanStep
	var err error
	switch progress := &result.progress; {
	case progress.Timestamp == 0:
		progress.Timestamp, progress.BundleCount = stored.getRecoveryPoint(), stored.TreeSize/evidence.BundleSize
		err = errors.Join(s.scanRequestList(ctx, stored, result), s.scanUnsealedList(ctx, stored, result))
	case progress.NextList != "":
		err = s.scanRequestList(ctx, stored, result)
	case progress.NextUnsealedList != "":
		err = s.scanUnsealedList(ctx, stored, result)
	case progress.NextBundle < progress.BundleCount:
		endBundle := min(progress.NextBundle+scanStepBundleCount, progress.BundleCount)
		err = s.repairBundles(ctx, progress.NextBundle, endBundle)
		progress.NextBundle = endBundle
	default:
		*progress, step.IsPassComplete = scanProgress{CompletedTimestamp: progress.Timestamp}, true
	}
	result.progress.StepCount = previous.progress.StepCount + 1
	if step.ByteCount = s.byteCount.Load(); err == nil {
		err = s.finishStep(result)
	}
	return step, err
}

func (s *scanner) finishStep(result *scanResult) (err error) {
	// Since its loss was found, rounds may have moved a segment from the manifest to an older list.
	if s.lostPath != "" && !s.hasReadLostPath.Load() && (result.progress.NextList != "" || result.progress.NextUnsealedList != "") {
		s.writer.shared.setScanState(result, s.lostPath)
		return nil
	}
	// New lists are only in memory until the next round. The step after that round clears the record.
	if !result.needsRound() {
		err = s.writer.clearLossRecord()
	}
	s.writer.shared.setScanState(result, "")
	return err
}

func (s *scanner) scanRequestList(ctx context.Context, stored *manifest, result *scanResult) (err error) {
	result.progress.NextList, err = s.repairList(ctx, stored.segmentList, result.progress.NextList)
	// A whole copy can take hours, so it does not run within the first round.
	if isLost(err) && s.writer.shared.getManifest() != nil {
		result.newCopy = s.writer.newWholeCopy(stored)
		return s.writer.copyRequests(ctx, result.newCopy)
	}
	return err
}

func (s *scanner) scanUnsealedList(ctx context.Context, stored *manifest, result *scanResult) (err error) {
	if result.progress.NextUnsealedList, err = s.repairList(ctx, stored.Unsealed.segmentList, result.progress.NextUnsealedList); isLost(err) {
		result.isUnsealedLost = true
		return nil
	}
	return err
}

// repairList checks the segments of the list object hash or, if hash is empty, of list. It returns the hash of the
// previous list, or an error that satisfies isLost if an object cannot be computed again.
func (s *scanner) repairList(ctx context.Context, list segmentList, hash string) (previousHash string, err error) {
	if hash != "" {
		if list, err = readSegmentList(s, hash); isLost(err) {
			s.reportLoss(getObjectPath(hash))
		}
	}
	if err == nil {
		err = s.runForEach(ctx, 0, uint64(len(list.Segments)), func(index uint64) error { return s.repairSegment(ctx, &list, int(index)) })
	}
	if err != nil {
		return "", err
	}
	return list.Previous, nil
}

func (s *scanner) repairSegment(ctx context.Context, list *segmentList, index int) error {
	_, err := readObject(s, list.Segments[index])
	if !isLost(err) {
		return err
	}
	if s.reportLoss(getObjectPath(list.Segments[index])); index >= len(list.Intervals) || list.Intervals[index].Max == 0 {
		return err
	}
	if err = s.writer.copyRequests(ctx, newRequestCopy(segmentList{}, list.Intervals[index])); err == nil {
		// If the object is still unreadable, a new list that may have the same object is no repair.
		_, err = readObject(s.Store, list.Segments[index])
	}
	return err
}

func (s *scanner) runForEach(ctx context.Context, start, end uint64, run func(index uint64) error) error {
	return tiles.RunPipeline(ctx, start, end, s.writer.WorkerCount,
		func(index uint64) func() (struct{}, error) {
			return func() (struct{}, error) { return struct{}{}, run(index) }
		},
		func(struct{}) error { return nil })
}
