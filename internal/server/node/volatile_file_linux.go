package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/replication/provenance"
)

const (
	sharedMemoryDirectory = "/dev/shm"
	// linkSuffix ends the name of a symbolic link from a volatile file to its data directory.
	linkSuffix = ".data"
	// orphanedFileAge is the age from which the volatile file of a deleted data directory is deleted too.
	orphanedFileAge = time.Hour
)

// createVolatileFile returns the path of the provenance.VolatileAnchor of dataDirectory, under parent, or "" with an error.
// It allocates the file, so that no later write can lack space.
func createVolatileFile(parent, dataDirectory string, owner provenance.Owner) (string, error) {
	directory := getVolatileDirectory(parent)
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err := errors.Join(err, createMemoryDirectory(directory)); err != nil {
		return "", err
	}
	removeOrphanedFiles(directory)
	// Containers can share parent, and have the same dataDirectory.
	path := filepath.Join(directory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(dataDirectory+"\x00"+owner.Cluster+"\x00"+owner.Name))))
	_ = os.Symlink(dataDirectory, path+linkSuffix) // It usually exists, and serves only removeOrphanedFiles.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	if err := errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, 1), file.Close()); err != nil {
		return "", fmt.Errorf("allocate path=%q: %w", path, err)
	}
	return path, nil
}

func getVolatileDirectory(parent string) string {
	return filepath.Join(parent, fmt.Sprintf("kalden-%d", os.Geteuid()))
}

// RemoveVolatileFile makes the next start of the stopped node in dataDirectory count as a reboot.
func RemoveVolatileFile(dataDirectory string) error {
	dataDirectory, err := filepath.Abs(dataDirectory)
	links, _ := filepath.Glob(filepath.Join(getVolatileDirectory(sharedMemoryDirectory), "*"+linkSuffix)) // It fails only for a malformed pattern.
	for _, link := range links {
		if target, _ := os.Readlink(link); target == dataDirectory {
			err = errors.Join(err, removeLinkedFiles(link))
		}
	}
	return err
}

// createMemoryDirectory fails unless path is in memory and private.
func createMemoryDirectory(path string) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &fileSystem); err != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return errors.Join(fmt.Errorf("directory=%q is not on a tmpfs", filepath.Dir(path)), err)
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil || int(status.Uid) != os.Geteuid() || status.Mode&0o077 != 0 {
		return errors.Join(fmt.Errorf("directory=%q has uid=%d and mode=%o, expected uid=%d and mode 700", path, status.Uid, status.Mode, os.Geteuid()), err)
	}
	return nil
}

func removeOrphanedFiles(directory string) {
	links, _ := filepath.Glob(filepath.Join(directory, "*"+linkSuffix)) // It fails only for a malformed pattern.
	for _, link := range links {
		path := strings.TrimSuffix(link, linkSuffix)
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < orphanedFileAge {
			continue
		}
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = removeLinkedFiles(link) // Another node may be first.
		}
	}
}

func removeLinkedFiles(link string) error {
	path := strings.TrimSuffix(link, linkSuffix)
	return errors.Join(os.RemoveAll(path), os.RemoveAll(path+provenance.CatchUpSuffix), os.Remove(link))
}
