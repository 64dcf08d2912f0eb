package config

import (
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the shortest time between two checks of a reloader's files.
const reloadInterval = time.Second

// reloader caches a value that is parsed from files, and parses it again after they change. It is
// safe for concurrent use. A change that does not parse is logged, and the previous value stays.
type reloader[T any] struct {
	paths []string
	load  func() (*T, error)
	value atomic.Pointer[T]
	// nextCheck is an offset from created, so that it follows the monotonic clock.
	created   time.Time
	nextCheck atomic.Int64

	mutex     sync.Mutex
	fileInfos []os.FileInfo
}

func newReloader[T any](load func() (*T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, load: load, created: time.Now()}
	return r, r.reloadFiles()
}

func (r *reloader[T]) getValue() *T {
	if now := time.Since(r.created); int64(now) >= r.nextCheck.Load() && r.mutex.TryLock() {
		defer r.mutex.Unlock()
		r.nextCheck.Store(int64(now + reloadInterval))
		if err := r.reloadFiles(); err != nil {
			slog.Error("reload failed; the previous contents stay in use", "paths", r.paths, "error", err)
		}
	}
	return r.value.Load()
}

func (r *reloader[T]) reloadFiles() error {
	fileInfos := make([]os.FileInfo, len(r.paths))
	for index, path := range r.paths {
		var err error
		if fileInfos[index], err = os.Stat(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(fileInfos, r.fileInfos, isSameVersion) {
		return nil
	}
	value, err := r.load()
	if err != nil {
		return err
	}
	r.fileInfos = fileInfos
	r.value.Store(value)
	return nil
}

func isSameVersion(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}
