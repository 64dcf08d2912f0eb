package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/durable"
)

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

// OpenStore returns the store at location, which is a directory or s3://BUCKET[/PREFIX]. It does no
// I/O. The calls of an S3 store end when ctx does.
func OpenStore(ctx context.Context, location string, options S3Options) (Store, error) {
	scheme, rest, hasScheme := strings.Cut(location, "://")
	bucket, prefix, _ := strings.Cut(rest, "/")
	switch {
	case location != "" && !hasScheme:
		return directoryStore{tiles.Directory(location)}, nil
	case scheme != "s3" || bucket == "":
		return nil, fmt.Errorf("location=%q is neither a directory nor s3://BUCKET/PREFIX", location)
	}
	return openS3Store(ctx, bucket, prefix, options)
}

type directoryStore struct{ tiles.Directory }

func (s directoryStore) String() string { return string(s.Directory) }

func (directoryStore) IsRemote() bool { return false }

func (s directoryStore) CreateFile(path string, content []byte) error {
	path = filepath.Join(s.String(), path)
	temporaryPath := path + "." + rand.Text()
	if err := durable.WriteFile(temporaryPath, content, 0o640); err != nil {
		return err
	}
	return errors.Join(os.Link(temporaryPath, path), durable.Remove(temporaryPath))
}

func (s directoryStore) readModificationTime(path string) (time.Time, error) {
	info, err := os.Stat(filepath.Join(s.String(), path))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
