package backup

import (
	"errors"
	"io/fs"
)

// lossRecordPath holds a lossRecord while a lost file is not repaired. Otherwise it is absent or, since a
// write-once store removes nothing, empty. It is not part of the manifest, which only a successful round writes.
const lossRecordPath = "lost"

// lossRecord makes the next writer read a file again before it confirms anything, even if rounds have moved it to an older list.
type lossRecord struct {
	Path string `json:"path"`
	// Progress is that before the step which found the loss.
	Progress scanProgress `json:"progress"`
}

// loadLossRecord must precede the first step of the scan.
func (w *Writer) loadLossRecord() error {
	content, err := w.Store.ReadFile(lossRecordPath)
	if err != nil && !isLost(err) {
		return err
	}
	var stored lossRecord
	w.hasLossRecord = len(content) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	if decodeHashedJSON(content, &stored) {
		w.shared.setScanState(&scanResult{progress: stored.Progress}, stored.Path)
	} else if w.hasLossRecord {
		// The scan resumes at its stored position, which is not after the loss.
		w.shared.setLostPath(lossRecordPath)
	}
	return nil
}

// recordLoss withholds confirmations, also those of later writers. A repair follows even if the record cannot be stored.
func (w *Writer) recordLoss(record lossRecord) {
	w.shared.setLostPath(record.Path)
	if w.hasLossRecord = true; record == w.storedLossRecord {
		return
	}
	if err := w.Store.WriteFile(lossRecordPath, encodeHashedJSON(record)); err != nil {
		w.Logger.Error("the loss of a file could not be recorded in the backup", "path", record.Path, "error", err)
		return
	}
	w.storedLossRecord = record
}

func (w *Writer) clearLossRecord() (err error) {
	if w.hasLossRecord {
		err = w.Store.WriteFile(lossRecordPath, nil)
		w.hasLossRecord, w.storedLossRecord = err != nil, lossRecord{}
	}
	return err
}
