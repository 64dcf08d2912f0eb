package restore

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// maxManifestDelay is how long after the known end of its write a writer's manifest can have been created. S3 counts whole seconds.
const maxManifestDelay = 5 * time.Second

// checkLocation refuses a copy: it may lack later rounds, and its marker stops no writer.
func (s *source) checkLocation() error {
	if s.manifest.LocationID == "" {
		return fmt.Errorf("backup %q is of format 1, which names no location, so it may be an old copy that lacks released receipts; it ends at %s. "+
			"If it has the last round of `kalden backup run`, add --moved", s.Store, backupformat.FormatTime(backupformat.ConvertTimestamp(s.storedStatus.Timestamp)))
	}
	locationID, err := s.Store.GetLocationID()
	if err != nil || s.manifest.IsWrittenAt(locationID) {
		return err
	}
	return fmt.Errorf("backup %q has location_id=%q, but was written at %q, so it may be an old copy that lacks released receipts; it ends at %s. "+
		"If it has the last round of `kalden backup run`, and the original will never be used again, add --moved",
		s.Store, locationID, s.manifest.LocationID, backupformat.FormatTime(backupformat.ConvertTimestamp(s.storedStatus.Timestamp)))
}

// checkRoundMarker refuses a location whose manifest has been replaced by an older one.
func (s *source) checkRoundMarker() error {
	directory, isLocal := s.Store.(objectstore.Local)
	if !isLocal {
		return nil
	}
	paths, err := backupformat.ListRoundMarkers(directory)
	if len(paths) > 0 && slices.Max(paths) > backupformat.GetRoundMarkerPath(s.manifest.Timestamp) {
		return fmt.Errorf("backup %q ends at timestamp=%d, before its file %s, so an old copy that lacks released receipts may have been written over it; "+
			"if no later round had any, add --moved", s.Store, s.manifest.Timestamp, slices.Max(paths))
	}
	return err
}

// checkWriteTime refuses a manifest that a mirror has put back. That also removes the round marker, and S3 has none.
func (s *source) checkWriteTime() error {
	store, hasClock := s.Store.(objectstore.Clock)
	if !hasClock || s.manifest.WriteTime.IsZero() {
		return nil
	}
	creationTime, err := store.ReadCreationTime(objectstore.ManifestPath)
	if err != nil {
		return err
	}
	writeEndTime, err := s.manifest.ReadWriteEndTime(s.Store)
	if err == nil && creationTime.Sub(writeEndTime) > maxManifestDelay {
		return fmt.Errorf("file %s of backup %q was created at %s, but its writer dated it %s, so an old copy that lacks released receipts may have been written over it; "+
			"if it has the last round of `kalden backup run`, add --moved", objectstore.ManifestPath, s.Store, backupformat.FormatTime(creationTime), backupformat.FormatTime(s.manifest.WriteTime))
	}
	return err
}
