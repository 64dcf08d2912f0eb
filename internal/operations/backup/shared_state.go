package backup

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kalden/kalden/internal/operations/backupformat"
)

// scanResult is what the scan has for the next manifest. It is immutable once shared, and nil before the first round.
type scanResult struct {
	progress backupformat.ScanProgress
	// newCopy, if not nil, replaces the segments of its interval. One of them could not be repaired, unless isAttestationOnly.
	newCopy           *requestCopy
	isAttestationOnly bool
	// isUnsealedLost makes the round copy the unsealed outcomes again.
	isUnsealedLost bool
}

func (r *scanResult) needsRound() bool { return r.newCopy != nil || r.isUnsealedLost }

func (r *scanResult) replaceLists(next *backupformat.Manifest) {
	if r.newCopy != nil {
		next.SegmentList, next.Timestamp, next.Attestation = r.newCopy.list, r.newCopy.scan.MaxTimestamp, r.newCopy.scan.Attestation
		if r.newCopy.scan.MinTimestamp == 1 {
			next.Base = backupformat.Base{}
		}
	}
	if r.isUnsealedLost {
		next.Unsealed = backupformat.UnsealedOutcomes{}
	}
}

// sharedState is all that the rounds and the scan share.
type sharedState struct {
	// canAttest is that of the newest kaldenv1.PrepareBackupResponse.
	canAttest atomic.Bool
	// lacksHistory reports that it has a Base.
	lacksHistory atomic.Bool
	// baseExport is the last Base that any response had, or nil.
	baseExport atomic.Pointer[backupformat.BaseExport]
	// manifestStepCount is the scan's StepCount in the last manifest that this writer has stored.
	manifestStepCount atomic.Uint64

	mutex sync.Mutex
	// manifest is that of the last round, which has shown that the cluster holds the backup's ledger.
	manifest *backupformat.Manifest
	scanned  *scanResult
	// lostPath names a lost file from its detection until a step that checks it has succeeded.
	lostPath string
	// Nothing is confirmed before the scan has reached requiredStepCount.
	requiredStepCount uint64
}

func (s *sharedState) observeBase(encodedBase []byte) error {
	if len(encodedBase) > 0 {
		export, err := backupformat.DecodeBaseExport(encodedBase)
		if err != nil {
			return err
		}
		s.baseExport.Store(&export)
	}
	s.lacksHistory.Store(len(encodedBase) > 0)
	return nil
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

func (s *sharedState) getManifest() *backupformat.Manifest {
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
func (s *sharedState) finishRound(stored *backupformat.Manifest, applied *scanResult) error {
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
