package provenance

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadFileID returns the identity of the file at path.
func ReadFileID(path string) (FileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return FileID{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	id := FileID{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.BirthTime = status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
	}
	return id, nil
}
