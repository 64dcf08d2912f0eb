package objectstore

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

// IsSameLocation reports whether the location that had storedID at storedTime now has locationID. storedTime may be zero.
func IsSameLocation(storedID string, storedTime time.Time, locationID string) bool {
	stored, isStoredValid := parseDirectoryID(storedID)
	current, isCurrentValid := parseDirectoryID(locationID)
	switch {
	case !isStoredValid || !isCurrentValid:
		return storedID == locationID
	case stored.inode != current.inode:
		return false
	case stored.changeTime == 0:
		// An earlier writer stored neither time, but the original is older than its last round.
		return storedTime.IsZero() || current.birthTime <= storedTime.UnixNano()
	case stored.birthTime != 0 && current.birthTime != 0:
		return stored.birthTime == current.birthTime
	}
	return stored.changeTime == current.changeTime
}
