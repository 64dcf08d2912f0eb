package backuptest

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/objectstore/objectstoretest"
)

// NewStore returns a store in a temporary directory.
func NewStore(t testing.TB) objectstore.Store {
	store, err := objectstore.Open(t.Context(), t.TempDir(), objectstore.S3Options{})
	require.NoError(t, err)
	return store
}

// OpenMemoryS3Store returns a store in a new objectstoretest.Bucket.
func OpenMemoryS3Store(t *testing.T) objectstore.Store {
	return new(objectstoretest.Bucket).OpenStore(t)
}

// ErrInjected is the error of a simulated failure.
var ErrInjected = errors.New("injected failure")

// HookedStore calls BeforeWrite before each change, which fails with its error.
type HookedStore struct {
	objectstore.Store
	BeforeWrite func(path string) error
}

// NewFailingStore returns a store in which every change after the first successCount fails.
func NewFailingStore(store objectstore.Store, successCount int64) HookedStore {
	var count atomic.Int64
	return HookedStore{store, func(string) error {
		if count.Add(1) > successCount {
			return ErrInjected
		}
		return nil
	}}
}

// WriteFile implements objectstore.Store.
func (s HookedStore) WriteFile(path string, content []byte) error {
	if err := s.BeforeWrite(path); err != nil {
		return err
	}
	return s.Store.WriteFile(path, content)
}

// CreateFile implements objectstore.Store.
func (s HookedStore) CreateFile(path string, content []byte) error {
	if err := s.BeforeWrite(path); err != nil {
		return err
	}
	return s.Store.CreateFile(path, content)
}

// IsRemote makes a reader download the backup.
func (s HookedStore) IsRemote() bool { return true }

// RemoveAll implements objectstore.Store.
func (s HookedStore) RemoveAll(path string) error {
	if err := s.BeforeWrite(path); err != nil {
		return err
	}
	return s.Store.RemoveAll(path)
}

// ClonedStore has the location ID of Original, like a block-level clone.
type ClonedStore struct {
	objectstore.Store
	Original objectstore.Store
}

// GetLocationID returns that of Original.
func (s ClonedStore) GetLocationID() (string, error) { return s.Original.GetLocationID() }
