package backup

import (
	"context"
	"errors"
	"fmt"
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
	BackupID uint64       `json:"backup_id,string"`
	Progress scanProgress `json:"progress"`
}

// loadScanState must precede the first step of the scan. stored is zero for a new backup.
func (w *Writer) loadScanState(stored *manifest) error {
	content, err := w.Store.ReadFile(scanPositionPath)
	if err != nil && !isLost(err) {
		return err
	}
	var position scanPosition
	if !decodeHashedJSON(content, &position) || position.BackupID != stored.BackupID || position.Progress.StepCount < stored.Scan.StepCount {
		position.Progress = stored.Scan
	}
	w.shared.setScanState(&scanResult{progress: position.Progress}, "")
	if stored.getRecoveryPoint() != 0 && !w.NeverAttaches {
		w.shared.setRequiredStepCount(position.Progress.StepCount + maxUnstoredStepCount)
	}
	return w.loadLossRecord()
}

// storeScanPosition precedes the step from progress.
func (w *Writer) storeScanPosition(backupID uint64, progress scanProgress) error {
	if progress.StepCount < max(w.positionStepCount, w.manifestStepCount.Load())+maxUnstoredStepCount {
		return nil
	}
	if err := w.Store.WriteFile(scanPositionPath, encodeHashedJSON(scanPosition{backupID, progress})); err != nil {
		return fmt.Errorf("store the position of the scan: %w", err)
	}
	w.positionStepCount = progress.StepCount
	return nil
}

// repeatScanSteps runs the required steps without a delay: within the first round, for which the scan waits, and after an error within the scan.
func (w *Writer) repeatScanSteps(ctx context.Context, stored *manifest) (err error) {
	for err == nil && w.shared.isScanBehind() && !w.shared.getScanResult().needsRound() {
		_, err = w.checkNextFiles(ctx, stored)
	}
	return err
}
