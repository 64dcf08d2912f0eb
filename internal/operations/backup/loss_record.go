package backup

import (
	"errors"
	"io/fs"

	"github.com/kalden/kalden/internal/operations/backupformat"
)

// lossRecordPath holds a lossRecord while a lost file is not repaired. Otherwise it is absent or, since a
// write-once store removes nothing, empty. It is not part of the manifest, which only a successful round writes.
const lossRecordPath = "lost"

// lossRecord makes the next writer read a file again before it confirms anything, even if rounds have moved it to an older list.
type lossRecord struct {
	Path string `json:"path"`
	// Progress is that before the step which found the loss.
	Progress backupformat.ScanProgress `json:"progress"`
}

// loadLossRecord must precede the first step of the scan.
func (s *scan) loadLossRecord() error {
	content, err := s.Store.ReadFile(lossRecordPath)
	if err != nil && !backupformat.IsLost(err) {
		return err
	}
	var stored lossRecord
	s.hasLossRecord = len(content) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	if backupformat.DecodeHashedJSON(content, &stored) {
		s.shared.setScanState(&scanResult{progress: stored.Progress}, stored.Path)
	} else if s.hasLossRecord {
		// The scan resumes at its stored position, which is not after the loss.
		s.shared.setLostPath(lossRecordPath)
	}
	return nil
}

// recordLoss withholds confirmations, also those of later writers. A repair follows even if the record cannot be stored.
func (s *scan) recordLoss(record lossRecord) {
	s.shared.setLostPath(record.Path)
	if s.hasLossRecord = true; record == s.storedLossRecord {
		return
	}
	if err := s.Store.WriteFile(lossRecordPath, backupformat.EncodeHashedJSON(record)); err != nil {
		s.Logger.Error("the loss of a file could not be recorded in the backup", "path", record.Path, "error", err)
		return
	}
	s.storedLossRecord = record
}

func (s *scan) clearLossRecord() (err error) {
	if s.hasLossRecord {
		err = s.Store.WriteFile(lossRecordPath, nil)
		s.hasLossRecord, s.storedLossRecord = err != nil, lossRecord{}
	}
	return err
}
