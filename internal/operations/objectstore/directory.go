package objectstore

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// Local is implemented by the stores in a directory.
type Local interface {
	// GetPath returns the path of the directory.
	GetPath() string
	// IsLocked is true within RunAsOnlyWriter.
	IsLocked() bool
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

func (s directoryStore) ReadModificationTime(path string) (time.Time, error) {
	info, err := os.Stat(filepath.Join(s.String(), path))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

func (s directoryStore) GetPath() string { return s.String() }

func (directoryStore) IsLocked() bool { return false }

func (s directoryStore) CheckUnlocked() error { return checkUnlocked(s) }

func (s directoryStore) ReadCreationTime(path string) (time.Time, error) {
	id, err := provenance.ReadFileID(filepath.Join(s.String(), path))
	if err != nil || id.BirthTime == 0 {
		return time.Time{}, err
	}
	return time.Unix(0, id.BirthTime), nil
}
