package backup

import (
	"time"

	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// slowWriteInterval is the time between the records of a pending write of the manifest. A restore allows for 5 s after the last.
const slowWriteInterval = 2 * time.Second

// maxClockProbeCount allows one repetition of a slow probe, which gives only a lower bound of the offset.
const maxClockProbeCount = 2

// manifestWriter stores the manifests of the rounds.
type manifestWriter struct {
	*Options
	// isManifestDurable is set if the last write of the manifest was this writer's, and succeeded. A manifest that
	// is only readable may have been renamed without a sync, by a failed write or a killed process.
	isManifestDurable bool
	// storeClockOffset is the lead of the store's clock over GetWallTime at the last write of the manifest.
	storeClockOffset time.Duration
}

func (w *manifestWriter) writeManifest(next *backupformat.Manifest) error {
	err := w.writeDatedManifest(next)
	if err == nil {
		err = backupformat.MoveRoundMarker(w.Store, next.Timestamp)
	}
	w.isManifestDurable = err == nil
	return err
}

// writeDatedManifest dates next by the store's clock, whose offset the previous write has shown.
func (w *manifestWriter) writeDatedManifest(next *backupformat.Manifest) error {
	store, hasClock := w.Store.(objectstore.Clock)
	if next.WriteTime = (time.Time{}); !hasClock {
		return next.WriteToStore(w.Store)
	}
	if !w.isManifestDurable {
		if err := w.probeStoreClock(store); err != nil {
			return err
		}
	}
	wallTime := w.GetWallTime().UTC()
	next.WriteTime = wallTime.Add(w.storeClockOffset)
	isSlow, err := w.writeAndRecordDelay(next)
	if err == nil && !isSlow {
		w.updateStoreClockOffset(store, objectstore.ManifestPath, wallTime)
	}
	return err
}

// writeAndRecordDelay records a slow write already while it is pending, because the writer may not outlive it.
func (w *manifestWriter) writeAndRecordDelay(next *backupformat.Manifest) (isSlow bool, _ error) {
	writeTime, startTime, done := next.WriteTime, time.Now(), make(chan error, 1)
	recordSlowWrite := func() error {
		record := backupformat.SlowWrite{WriteTime: writeTime, PendingTime: writeTime.Add(time.Since(startTime))}
		return w.Store.WriteFile(objectstore.SlowWritePath, backupformat.EncodeHashedJSON(record))
	}
	go func() { done <- next.WriteToStore(w.Store) }()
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
// A slow write may have been applied at its end, and too large an offset would hide an old copy from a restore.
func (w *manifestWriter) probeStoreClock(store objectstore.Clock) error {
	var wallTime time.Time
	for range maxClockProbeCount {
		startTime := w.GetWallTime()
		if err := w.Store.WriteFile(objectstore.LockProbePath, nil); err != nil {
			return err
		}
		excessDelay := max(w.GetWallTime().Sub(startTime)-slowWriteInterval, 0)
		if wallTime = startTime.Add(excessDelay); excessDelay == 0 {
			break
		}
	}
	w.updateStoreClockOffset(store, objectstore.LockProbePath, wallTime)
	return w.Store.RemoveAll(objectstore.LockProbePath)
}

// updateStoreClockOffset follows a write of path that began at wallTime. After an error, the previous offset serves as well.
func (w *manifestWriter) updateStoreClockOffset(store objectstore.Clock, path string, wallTime time.Time) {
	if creationTime, _ := store.ReadCreationTime(path); !creationTime.IsZero() {
		w.storeClockOffset = creationTime.Sub(wallTime)
	}
}
