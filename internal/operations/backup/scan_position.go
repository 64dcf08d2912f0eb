package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/kalden/kalden/internal/operations/backupformat"
)

// A store that has lost a file may also refuse the record of that loss. The scan therefore runs at most
// maxUnstoredStepCount steps beyond its stored position, and each writer repeats that many before it confirms anything.
const (
	maxUnstoredStepCount = 16
	// scanPositionPath holds a scanPosition. It is written only if the manifests do not keep up with the scan.
	scanPositionPath = "scan"
)

var errScanIsBehind = errors.New("the scan has not yet checked the files that the previous writer may have found lost, so no checkpoint is confirmed")

type scanPosition struct {
	BackupID uint64                    `json:"backup_id,string"`
	Progress backupformat.ScanProgress `json:"progress"`
}

// loadScanState must precede the first step of the scan. stored is zero for a new backup.
func (s *scan) loadScanState(stored *backupformat.Manifest) error {
	content, err := s.Store.ReadFile(scanPositionPath)
	if err != nil && !backupformat.IsLost(err) {
		return err
	}
	var position scanPosition
	if !backupformat.DecodeHashedJSON(content, &position) || position.BackupID != stored.BackupID || position.Progress.StepCount < stored.Scan.StepCount {
		position.Progress = stored.Scan
	}
	s.shared.setScanState(&scanResult{progress: position.Progress}, "")
	if stored.GetRecoveryPoint() != 0 {
		s.shared.setRequiredStepCount(position.Progress.StepCount + maxUnstoredStepCount)
	}
	return s.loadLossRecord()
}

// storeScanPosition precedes the step from progress.
func (s *scan) storeScanPosition(backupID uint64, progress backupformat.ScanProgress) error {
	if progress.StepCount < max(s.positionStepCount, s.shared.manifestStepCount.Load())+maxUnstoredStepCount {
		return nil
	}
	if err := s.Store.WriteFile(scanPositionPath, backupformat.EncodeHashedJSON(scanPosition{backupID, progress})); err != nil {
		return fmt.Errorf("store the position of the scan: %w", err)
	}
	s.positionStepCount = progress.StepCount
	return nil
}

// repeatScanSteps runs the required steps without a delay: within the first round, for which the scan waits, and after an error within the scan.
func (s *scan) repeatScanSteps(ctx context.Context, stored *backupformat.Manifest) (err error) {
	for err == nil && s.shared.isScanBehind() && !s.shared.getScanResult().needsRound() {
		_, err = s.checkNextFiles(ctx, stored)
	}
	return err
}
