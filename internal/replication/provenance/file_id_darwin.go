package provenance

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadFileID returns the identity of the file at path.
func ReadFileID(path string) (FileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileID{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return FileID{Inode: status.Ino, BirthTime: status.Btim.Nano()}, nil
}
