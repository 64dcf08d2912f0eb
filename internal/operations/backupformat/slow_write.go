package backupformat

import (
	"time"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// SlowWrite explains why a manifest was created long after its WriteTime. Both times are of the store's clock.
type SlowWrite struct {
	WriteTime time.Time `json:"write_time"`
	// PendingTime is the latest time at which the write is known to have been in progress.
	PendingTime time.Time `json:"pending_time"`
}

// ReadWriteEndTime returns the latest time at which the write of the manifest is known to have been in progress.
func (m *Manifest) ReadWriteEndTime(store tiles.Store) (time.Time, error) {
	content, err := store.ReadFile(objectstore.SlowWritePath)
	if err != nil && !IsLost(err) {
		return time.Time{}, err
	}
	var record SlowWrite
	if DecodeHashedJSON(content, &record) && record.WriteTime.Equal(m.WriteTime) {
		return record.PendingTime, nil
	}
	return m.WriteTime, nil
}
