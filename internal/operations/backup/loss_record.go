package backup

import (
	"context"
	"errors"
	"io/fs"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// lossRecordPath holds a lossRecord while a lost file is not repaired. Otherwise it is absent or, since a
// write-once store removes nothing, empty. It is not part of the manifest, which only a successful round writes.
const lossRecordPath = "lost"

// lossRecord makes the next writer repeat a step of the scan before it confirms anything. If the store
// refuses it, the cluster keeps it with the attachment.
type lossRecord struct {
	Path string `json:"path"`
	// Progress is that before the step which found the loss.
	Progress scanProgress `json:"progress"`
	// Revision orders the store's record and the cluster's.
	Revision uint64 `json:"revision,omitempty"`
}

// loadLossRecord must precede the first step of the scan.
func (w *Writer) loadLossRecord(backupID uint64, prepared *kaldenv1.PrepareBackupResponse) error {
	content, err := w.Store.ReadFile(lossRecordPath)
	if err != nil && !isLost(err) {
		return err
	}
	var stored, reported lossRecord
	w.hasLossRecord = len(content) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	isIntact := decodeHashedJSON(content, &stored)
	if prepared.AttachedBackupId == backupID && decodeHashedJSON(prepared.LossRecord, &reported) && reported.Revision > stored.Revision {
		stored, isIntact = reported, true
	}
	if w.lastLossRecord = stored; isIntact {
		w.shared.setScanState(&scanResult{progress: stored.Progress}, stored.Path)
	} else if w.hasLossRecord {
		// The scan resumes at the manifest's position, which is not after the loss.
		w.shared.setScanState(nil, lossRecordPath)
	}
	return nil
}

// recordLoss withholds confirmations, also those of later writers. A repair follows even if the record cannot be stored.
func (w *Writer) recordLoss(ctx context.Context, backupID uint64, record lossRecord) {
	w.shared.setLostPath(record.Path)
	if record.Revision = w.lastLossRecord.Revision; record != w.lastLossRecord {
		record.Revision++
	}
	if w.hasLossRecord, w.lastLossRecord = true, record; record == w.storedLossRecord {
		return
	}
	storeErr := w.Store.WriteFile(lossRecordPath, encodeHashedJSON(record))
	if storeErr == nil {
		w.storedLossRecord = record
		return
	}
	_, clusterErr := w.Service.ConfirmBackup(ctx, &kaldenv1.ConfirmBackupRequest{BackupId: backupID, LossRecord: encodeHashedJSON(record)})
	w.Logger.Error("the loss of a file could not be recorded in the backup", "path", record.Path, "error", errors.Join(storeErr, clusterErr))
}

func (w *Writer) clearLossRecord() (err error) {
	if w.hasLossRecord {
		err = w.Store.WriteFile(lossRecordPath, nil)
		w.hasLossRecord, w.storedLossRecord = err != nil, lossRecord{}
	}
	return err
}
