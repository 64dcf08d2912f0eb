package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages removes a synced file from the page cache.
func evictPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // Only advice.
	}
}
