// Package objectstore holds the files of a backup in a directory or on an S3-compatible server.
//
// Invariants:
//
//  1. Absence. A read fails with fs.ErrNotExist only if the store itself has said so (s3_transport.go, locked_directory.go).
//  2. Persistence. A call outlasts a transient failure of S3, and reports a permanent one as ErrRejected (s3_retry.go).
//  3. Exclusion. A location has one writer, and a paused one cannot undo its successor's changes (s3_lock.go, locked_s3.go).
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/kalden/kalden/evidence/tiles"
)

const (
	// ManifestPath is the file that commits a writer's changes.
	ManifestPath = "manifest"
	// ProbePath is written when a restore checks its write access, and read to see whether the store answers.
	ProbePath = "probe"
	// LockProbePath is written when the holder of the lock checks the server's conditional writes or its clock.
	LockProbePath = "lock-probe"
	// SlowWritePath is written while a write of the manifest takes seconds.
	SlowWritePath = "slow-write"
	// lockPath is empty in a directory. In an S3 store it holds the ID of the writer and a random value that
	// each write changes, or nothing after a release.
	lockPath = "lock"
)

// ErrLocked reports that another process writes to a backup.
var ErrLocked = errors.New("another process is writing to this backup")

// Store holds the files of a backup.
type Store interface {
	tiles.Store
	// CreateFile is WriteFile that fails with fs.ErrExist instead of replacing a file.
	CreateFile(path string, content []byte) error
	// GetLocationID returns a value that differs for a copy of the files. It may write to the store.
	GetLocationID() (string, error)
	// CheckUnlocked fails if a process holds the lock of RunAsOnlyWriter. It may write to the store.
	CheckUnlocked() error
	// IsRemote reports whether reading a file twice costs more than copying it to a local disk.
	IsRemote() bool
}

// Clock is implemented by the stores of this package. It tells the times of files by the store's own clock.
type Clock interface {
	// ReadCreationTime returns a time that no copy can set, or zero if the file system stores none.
	ReadCreationTime(path string) (time.Time, error)
	ReadModificationTime(path string) (time.Time, error)
}

// Open returns the store at location, which is a directory or s3://BUCKET[/PREFIX]. It does no
// I/O. The calls of an S3 store end when ctx does.
func Open(ctx context.Context, location string, options S3Options) (Store, error) {
	rest, isS3 := strings.CutPrefix(location, S3Prefix)
	bucket, prefix, _ := strings.Cut(rest, "/")
	switch {
	case location != "" && !ResemblesURL(location):
		return directoryStore{tiles.Directory(location)}, nil
	case !isS3 || bucket == "":
		return nil, fmt.Errorf("location=%q is neither a directory nor s3://BUCKET/PREFIX; a directory whose name resembles a URL needs the prefix ./", location)
	}
	return openS3Store(ctx, bucket, prefix, options)
}

// S3Prefix begins every location that is not a directory.
const S3Prefix = "s3://"

// urlPattern also matches a URL whose slashes a path function has merged or removed.
var urlPattern = regexp.MustCompile(`(?i)^\s*(s3:|[a-z][a-z0-9+.-]*:/)|://`)

// ResemblesURL reports whether the author of location is unlikely to mean a directory.
func ResemblesURL(location string) bool { return urlPattern.MatchString(location) }

// RunAsOnlyWriter locks store, a result of Open, and calls write with the store to use meanwhile. If write fails because
// the lock was deleted, it is called again under a new lock, and must then rely on nothing that it has read before.
func RunAsOnlyWriter(store Store, write func(Store) error) error {
	return store.(interface{ runAsOnlyWriter(func(Store) error) error }).runAsOnlyWriter(write)
}

func checkUnlocked(store Store) error {
	return RunAsOnlyWriter(store, func(Store) error { return nil })
}
