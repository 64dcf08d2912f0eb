package backup

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	// maxManifestDelay is how long after its WriteTime, or its slowWrite.PendingTime, a writer's manifest can have been
	// created. S3 counts whole seconds.
	maxManifestDelay = 5 * time.Second
	// slowWritePath holds the slowWrite of the last manifest whose write took longer than slowWriteInterval.
	slowWritePath     = "slow-write"
	slowWriteInterval = 2 * time.Second
)

// slowWrite explains why a manifest was created long after its WriteTime. Both times are of the store's clock.
type slowWrite struct {
	WriteTime time.Time `json:"write_time"`
	// PendingTime is the latest time at which the write is known to have been in progress.
	PendingTime time.Time `json:"pending_time"`
}

// writeManifest dates next by the store's clock, whose offset the previous write has shown.
func (w *Writer) writeManifest(next *manifest) error {
	store, hasClock := w.Store.(objectstore.Clock)
	if next.WriteTime = (time.Time{}); !hasClock {
		return next.writeTo(w.Store)
	}
	if !w.isManifestDurable {
		if err := w.probeStoreClock(store); err != nil {
			return err
		}
	}
	wallTime := w.GetWallTime().UTC()
	next.WriteTime = wallTime.Add(w.storeClockOffset)
	isSlow, err := w.writeDatedManifest(next)
	if err == nil && !isSlow {
		w.updateStoreClockOffset(store, manifestPath, wallTime)
	}
	return err
}

// writeDatedManifest records a slow write already while it is pending, because the writer may not outlive it.
func (w *Writer) writeDatedManifest(next *manifest) (isSlow bool, _ error) {
	writeTime, startTime, done := next.WriteTime, time.Now(), make(chan error, 1)
	recordSlowWrite := func() error {
		return w.Store.WriteFile(slowWritePath, encodeHashedJSON(slowWrite{writeTime, writeTime.Add(time.Since(startTime))}))
	}
	go func() { done <- next.writeTo(w.Store) }()
	for ; ; isSlow = true {
		select {
		case err := <-done:
			if err == nil && isSlow {
				err = recordSlowWrite()
			}
			return isSlow, err
		case <-time.After(slowWriteInterval):
			_ = recordSlowWrite() // Only the last record must succeed.
		}
	}
}

// probeStoreClock measures the offset for a manifest that follows no successful write of this writer.
func (w *Writer) probeStoreClock(store objectstore.Clock) error {
	wallTime := w.GetWallTime()
	if err := w.Store.WriteFile(objectstore.LockProbePath, nil); err != nil {
		return err
	}
	w.updateStoreClockOffset(store, objectstore.LockProbePath, wallTime)
	return w.Store.RemoveAll(objectstore.LockProbePath)
}

// updateStoreClockOffset follows a write of path that began at wallTime. After an error, the previous offset serves as well.
func (w *Writer) updateStoreClockOffset(store objectstore.Clock, path string, wallTime time.Time) {
	if creationTime, _ := store.ReadCreationTime(path); !creationTime.IsZero() {
		w.storeClockOffset = creationTime.Sub(wallTime)
	}
}

// readWriteEndTime returns the latest time at which the write of the manifest is known to have been in progress.
func (m *manifest) readWriteEndTime(store tiles.Store) (time.Time, error) {
	content, err := store.ReadFile(slowWritePath)
	if err != nil && !isLost(err) {
		return time.Time{}, err
	}
	var record slowWrite
	if decodeHashedJSON(content, &record) && record.WriteTime.Equal(m.WriteTime) {
		return record.PendingTime, nil
	}
	return m.WriteTime, nil
}

// checkWriteTime refuses a manifest that a mirror has put back. That also removes the round marker, and S3 has none.
func (s *source) checkWriteTime() error {
	store, hasClock := s.Store.(objectstore.Clock)
	if !hasClock || s.manifest.WriteTime.IsZero() {
		return nil
	}
	creationTime, err := store.ReadCreationTime(manifestPath)
	if err != nil {
		return err
	}
	writeEndTime, err := s.manifest.readWriteEndTime(s.Store)
	if err == nil && creationTime.Sub(writeEndTime) > maxManifestDelay {
		return fmt.Errorf("file %s of backup %q was created at %s, but its writer dated it %s, so an old copy that lacks released receipts may have been written over it; "+
			"if it has the last round of `kalden backup run`, add --moved", manifestPath, s.Store, formatTime(creationTime), formatTime(s.manifest.WriteTime))
	}
	return err
}
