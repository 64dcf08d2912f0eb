package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// locationPath is an empty directory whose directoryID identifies a local backup. That of the backup's
// own directory would not: it survives the replacement of all its files.
const locationPath = "location"

const (
	// directoryIDFormat is the encoding of a directoryID. The manifest of an earlier writer has only the inode number.
	directoryIDFormat    = "inode %d" + directoryTimesPrefix + "%d change %d"
	directoryTimesPrefix = " birth "
)

// directoryID differs between a directory and a copy of it. The inode number alone does not, because file systems reuse it.
type directoryID struct {
	inode uint64
	// Both times are in nanoseconds. birthTime is zero if the file system reports none.
	birthTime, changeTime int64
}

func parseDirectoryID(locationID string) (id directoryID, isValid bool) {
	fieldCount, _ := fmt.Sscanf(locationID, directoryIDFormat, &id.inode, &id.birthTime, &id.changeTime)
	return id, fieldCount > 0
}

func (s directoryStore) GetLocationID() (string, error) {
	path := filepath.Join(s.String(), locationPath)
	if err := durable.MkdirAll(path, 0o750); err != nil {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", &os.PathError{Op: "stat", Path: path, Err: err}
	}
	id, err := provenance.ReadFileID(path)
	return fmt.Sprintf(directoryIDFormat, id.Inode, id.BirthTime, status.Ctim.Nano()), err
}

// isWrittenAt reports whether the manifest was written at the location that now has locationID.
func (m *manifest) isWrittenAt(locationID string) bool {
	stored, isStoredValid := parseDirectoryID(m.LocationID)
	current, isCurrentValid := parseDirectoryID(locationID)
	switch {
	case !isStoredValid || !isCurrentValid:
		return m.LocationID == locationID
	case stored.inode != current.inode:
		return false
	case stored.changeTime == 0:
		// An earlier writer stored neither time, but the original is older than its last round.
		return m.Clock.WallTime.IsZero() || current.birthTime <= m.Clock.WallTime.UnixNano()
	case stored.birthTime != 0 && current.birthTime != 0:
		return stored.birthTime == current.birthTime
	}
	return stored.changeTime == current.changeTime
}

const (
	// maxFirstRoundLag is how long after the timestamp of its last round a short-lived backup can have stored its first tile.
	maxFirstRoundLag = 10 * time.Second
	// maxWriteDelay is how long after its birth a writer's file can have been written.
	maxWriteDelay = time.Second
)

// hasTimesOfOriginal reports whether a writer whose last round ended at endTime can have created the files. A later copy has
// tiles that are too young. One that preserves times has set the manifest's modification time, which then matches neither its
// birth time nor its change time.
func (s directoryStore) hasTimesOfOriginal(endTime time.Time) bool {
	var status unix.Stat_t
	tileID, tileErr := provenance.ReadFileID(filepath.Join(s.String(), "tile"))
	manifestID, manifestErr := provenance.ReadFileID(filepath.Join(s.String(), manifestPath))
	if tileErr != nil || manifestErr != nil || unix.Stat(filepath.Join(s.String(), manifestPath), &status) != nil || tileID.BirthTime == 0 {
		return false
	}
	writeDelay := time.Duration(status.Mtim.Nano() - manifestID.BirthTime)
	return time.Unix(0, tileID.BirthTime).Before(endTime.Add(maxFirstRoundLag)) && writeDelay >= 0 && (writeDelay < maxWriteDelay || status.Mtim == status.Ctim)
}
