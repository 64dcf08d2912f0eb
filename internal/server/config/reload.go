package config

import (
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// reloadInterval is the longest time for which a reloader returns a value after its files have changed.
const reloadInterval = 100 * time.Millisecond

// reloader caches a value that is parsed from files, and parses it again after they change. It is
// safe for concurrent use.
type reloader[T any] struct {
	paths  []string
	load   func() (*T, error)
	latest atomic.Pointer[reloadResult[T]]

	// mutex is held during a check, and guards the fields below.
	mutex     sync.Mutex
	value     *T
	fileInfos []os.FileInfo
	errorLog  rate.Sometimes
	observe   func(*T)
}

type reloadResult[T any] struct {
	value *T
	err   error
	// checkTime precedes the first access to the files, and has a monotonic reading.
	checkTime time.Time
}

func newReloader[T any](load func() (*T, error), paths ...string) (*reloader[T], error) {
	r := &reloader[T]{paths: paths, load: load, errorLog: rate.Sometimes{Interval: 10 * time.Second}}
	return r, r.checkFiles().err
}

// getValue returns the contents that the files had at most reloadInterval before the call. Every
// caller waits for a check that is due, since the last one may be hours old. If the files could not
// be loaded, it returns the error with the last value that could.
func (r *reloader[T]) getValue() (*T, error) {
	callTime, result := time.Now(), r.latest.Load()
	if callTime.Sub(result.checkTime) < reloadInterval {
		return result.value, result.err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result = r.latest.Load(); callTime.Sub(result.checkTime) >= reloadInterval {
		if result = r.checkFiles(); result.err != nil {
			r.errorLog.Do(func() { slog.Error("reload failed", "paths", r.paths, "error", result.err) })
		}
	}
	return result.value, result.err
}

func (r *reloader[T]) checkFiles() *reloadResult[T] {
	result := &reloadResult[T]{checkTime: time.Now()}
	result.err = r.reloadFiles()
	result.value = r.value
	r.latest.Store(result)
	return result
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
	if r.value, r.fileInfos = value, fileInfos; r.observe != nil {
		r.observe(value)
	}
	return nil
}

// observeValues calls observe with the last value that could be loaded, and then with each new one.
func (r *reloader[T]) observeValues(observe func(*T)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observe = observe
	observe(r.value)
}

func isSameVersion(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}
