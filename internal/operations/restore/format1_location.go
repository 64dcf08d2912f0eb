package restore

import (
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/replication/provenance"
)

const (
	// maxFirstRoundLag is how long after the timestamp of its last round a short-lived backup can have stored its first tile.
	maxFirstRoundLag = 10 * time.Second
	// maxWriteDelay is how long after its birth a writer's file can have been written.
	maxWriteDelay = time.Second
)

// hasTimesOfOriginal reports whether a writer whose last round ended at endTime can have created the files. A later copy has
// tiles that are too young. One that preserves times has set the manifest's modification time, which then matches neither its
// birth time nor its change time.
func hasTimesOfOriginal(directory string, endTime time.Time) bool {
	var status unix.Stat_t
	tileID, tileErr := provenance.ReadFileID(filepath.Join(directory, "tile"))
	manifestID, manifestErr := provenance.ReadFileID(filepath.Join(directory, objectstore.ManifestPath))
	if tileErr != nil || manifestErr != nil || unix.Stat(filepath.Join(directory, objectstore.ManifestPath), &status) != nil || tileID.BirthTime == 0 {
		return false
	}
	writeDelay := time.Duration(status.Mtim.Nano() - manifestID.BirthTime)
	return time.Unix(0, tileID.BirthTime).Before(endTime.Add(maxFirstRoundLag)) && writeDelay >= 0 && (writeDelay < maxWriteDelay || status.Mtim == status.Ctim)
}

// checkFormat1Location needs both signs of an original: the file times show not every copy, and the operator's checkpoint may be as old as a copy.
func (s *source) checkFormat1Location() error {
	endTime, alternative := backupformat.ConvertTimestamp(s.storedStatus.Timestamp), "Its files are not local, have no birth times, or have those of a copy."
	if directory, isLocal := s.Store.(objectstore.Local); isLocal && hasTimesOfOriginal(directory.GetPath(), endTime) {
		if s.ReleasedCheckpoint != nil {
			return nil
		}
		alternative = "Give --checkpoint the newest released checkpoint."
	}
	return fmt.Errorf("backup %q is of format 1, which names no location, so it may be an old copy that lacks released receipts; it ends at %s. "+
		"%s If it has the last round of `kalden backup run`, you can add --moved instead", s.Store, backupformat.FormatTime(endTime), alternative)
}
