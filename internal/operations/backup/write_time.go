package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kalden/kalden/internal/replication/provenance"
)

// maxManifestDelay is how long after its WriteTime a writer's manifest can have been created. S3 counts whole seconds.
const maxManifestDelay = 5 * time.Second

// datingStore tells when it created a file, by its own clock. No copy can set that time.
type datingStore interface {
	// readCreationTime returns the zero time if the file system stores none.
	readCreationTime(path string) (time.Time, error)
}

func (s directoryStore) readCreationTime(path string) (time.Time, error) {
	id, err := provenance.ReadFileID(filepath.Join(s.String(), path))
	if err != nil || id.BirthTime == 0 {
		return time.Time{}, err
	}
	return time.Unix(0, id.BirthTime), nil
}

func (s *s3Store) readCreationTime(path string) (creationTime time.Time, err error) {
	err = s.callWithKey("read", path, func(ctx context.Context, key string) error {
		info, err := s.client.StatObject(ctx, s.bucket, key, minio.StatObjectOptions{})
		creationTime = info.LastModified
		return err
	})
	return creationTime, err
}

// writeManifest dates next by the store's clock, whose offset the previous write has shown.
func (w *Writer) writeManifest(next *manifest) error {
	store, hasClock := w.Store.(datingStore)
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
	if err := next.writeTo(w.Store); err != nil {
		return err
	}
	w.updateStoreClockOffset(store, manifestPath, wallTime)
	return nil
}

// probeStoreClock measures the offset for a manifest that follows no successful write of this writer.
func (w *Writer) probeStoreClock(store datingStore) error {
	wallTime := w.GetWallTime()
	if err := w.Store.WriteFile(lockProbePath, nil); err != nil {
		return err
	}
	w.updateStoreClockOffset(store, lockProbePath, wallTime)
	return w.Store.RemoveAll(lockProbePath)
}

// updateStoreClockOffset follows a write of path that began at wallTime. After an error, the previous offset serves as well.
func (w *Writer) updateStoreClockOffset(store datingStore, path string, wallTime time.Time) {
	if creationTime, _ := store.readCreationTime(path); !creationTime.IsZero() {
		w.storeClockOffset = creationTime.Sub(wallTime)
	}
}

// checkWriteTime refuses a manifest that a mirror has put back. That also removes the round marker, and S3 has none.
func (s *source) checkWriteTime() error {
	store, hasClock := s.Store.(datingStore)
	if !hasClock || s.manifest.WriteTime.IsZero() {
		return nil
	}
	creationTime, err := store.readCreationTime(manifestPath)
	if err == nil && creationTime.Sub(s.manifest.WriteTime) > maxManifestDelay {
		return fmt.Errorf("file %s of backup %q was created at %s, but its writer dated it %s, so an old copy that lacks released receipts may have been written over it; "+
			"if it has the last round of `kalden backup run`, add --moved", manifestPath, s.Store, formatTime(creationTime), formatTime(s.manifest.WriteTime))
	}
	return err
}
