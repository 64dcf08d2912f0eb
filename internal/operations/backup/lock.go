package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/evidence/tiles"
)

// lockPath is empty in a directory. In an S3 store it holds the ID of the writer and a random value that
// each write changes, or nothing after a release.
const lockPath = "lock"

// challengeSuffix ends a lock whose holder must write it again to keep it. A holder otherwise only reads
// its lock, because a write-once bucket stores every write for years.
const challengeSuffix = " challenged"

// lockProbePath is written when the holder of the lock checks the server's conditional writes or its clock.
const lockProbePath = "lock-probe"

// Durations on the local monotonic clock. A challenged lock that does not change for lockTimeout is taken over.
const (
	lockRenewalInterval = time.Second
	lockTimeout         = 10 * time.Second
	// lockValidity is how long after the start of a renewal its holder starts writes.
	lockValidity = lockTimeout / 2
)

// ErrLocked reports that another process writes to a backup.
var ErrLocked = errors.New("another process is writing to this backup")

// RunAsOnlyWriter locks store, a result of OpenStore, and calls write with the store to use meanwhile.
func RunAsOnlyWriter(store Store, write func(Store) error) error {
	if directory, isLocal := store.(directoryStore); isLocal {
		lock, err := directory.AcquireLock()
		if err != nil {
			return err
		}
		defer lock.Close()
		// NFS shows other hosts the lock of a regular file, but not that of a directory.
		fileLock, err := vfs.Default.Lock(filepath.Join(directory.String(), lockPath))
		if err != nil {
			return fmt.Errorf("lock file %s of backup %q, which another host may be writing to: %w", lockPath, store, err)
		}
		defer fileLock.Close()
		locked, err := lock.Stat()
		if err != nil {
			return err
		}
		return write(lockedDirectoryStore{directory, locked, s3CallTimeout, make(chan struct{}, maxPendingReadCount)})
	}
	locked := &lockedS3Store{s3Store: store.(*s3Store), holderID: rand.Text(), readETags: map[string]string{}}
	if err := locked.acquireLock(); err != nil {
		return fmt.Errorf("lock %s: %w", store, err)
	}
	var renewal sync.WaitGroup
	ctx, stopRenewal := context.WithCancel(locked.ctx)
	renewal.Go(func() { locked.runLockRenewal(ctx) })
	defer func() {
		stopRenewal()
		renewal.Wait()
		locked.releaseLock()
	}()
	if err := locked.checkConditionalWrites(); err != nil {
		return fmt.Errorf("lock %s: %w", store, err)
	}
	return write(locked)
}

func checkUnlocked(store Store) error {
	return RunAsOnlyWriter(store, func(Store) error { return nil })
}

func (s directoryStore) CheckUnlocked() error { return checkUnlocked(s) }
func (s *s3Store) CheckUnlocked() error       { return checkUnlocked(s) }

// lockedS3Store is an s3Store with one writer.
//
// A lock that expires cannot stop a write that a paused holder has begun. Such a write of a tile or a
// segment is harmless, because its name determines its content. The two files that change are replaced
// only if they are still as the writer read them.
type lockedS3Store struct {
	*s3Store
	holderID string

	mutex       sync.Mutex
	renewalTime time.Time
	renewalErr  error
	// readETags holds the ETags of the checkpoint and the manifest. That of an absent file is empty.
	readETags map[string]string
}

// lockState is one version of the lock. That of an absent file is zero.
type lockState struct {
	holderID, etag string
	isChallenged   bool
}

func (s *lockedS3Store) acquireLock() error {
	observed, err := s.readLock()
	if err == nil && observed.holderID != "" {
		observed, err = s.challengeHolder(observed)
	}
	if err != nil {
		return err
	}
	if err := s.writeLock(observed.etag, s3CallTimeout); err != nil {
		// Of concurrent writes, the losers may also time out or get status 409, so the lock shows who has won.
		current, readErr := s.readLock()
		if errors.Is(err, errChanged) || readErr == nil && current.etag != observed.etag && current.holderID != s.holderID {
			return ErrLocked
		}
		return err
	}
	return nil
}

// challengeHolder returns the lock once it has been released, or has stayed challenged for lockTimeout.
func (s *lockedS3Store) challengeHolder(held lockState) (current lockState, err error) {
	if !held.isChallenged {
		err = s.replaceObject(lockPath, []byte(held.holderID+" "+rand.Text()+challengeSuffix), held.etag)
		if err == nil || errors.Is(err, errChanged) {
			held, err = s.readLock()
		}
	}
	current = held
	for startTime := time.Now(); err == nil && current.holderID != ""; current, err = s.readLock() {
		if !current.isChallenged || current.etag != held.etag {
			return current, ErrLocked
		}
		if time.Since(startTime) >= lockTimeout {
			break
		}
		sleepUntil(s.ctx, time.Now().Add(lockRenewalInterval/4))
	}
	return current, err
}

// checkConditionalWrites uses its own file, because writes of the lock may queue behind those of refused writers.
func (s *lockedS3Store) checkConditionalWrites() error {
	if err := s.s3Store.WriteFile(lockProbePath, []byte(s.holderID)); err != nil {
		return err
	}
	// Neither an absent file nor this ETag can match now.
	for _, etag := range []string{"", strings.Repeat("0", 32)} {
		if err := s.replaceObject(lockProbePath, []byte("replaced"), etag); err == nil {
			return errors.New("the server ignores If-Match or If-None-Match in a write, so it cannot keep two writers apart")
		} else if !errors.Is(err, errChanged) {
			return err
		}
	}
	return s.s3Store.RemoveAll(lockProbePath)
}

func (s *lockedS3Store) readLock() (lockState, error) {
	content, etag, err := s.readObject(lockPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	holderID, _, _ := strings.Cut(string(content), " ")
	return lockState{holderID: holderID, etag: etag, isChallenged: strings.HasSuffix(string(content), challengeSuffix)}, err
}

func (s *lockedS3Store) setRenewalTime(startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.renewalTime = startTime
}

// renewLock needs no write without a challenge: a later one takes lockTimeout from after the start of this read.
func (s *lockedS3Store) renewLock() error {
	startTime := time.Now()
	current, err := s.readLock()
	switch {
	case err != nil:
		return err
	case current.holderID != s.holderID:
		return ErrLocked
	case current.isChallenged:
		return s.writeLock(current.etag, lockValidity) // A later success would permit no write.
	}
	s.setRenewalTime(startTime)
	return nil
}

func (s *lockedS3Store) writeLock(expectedETag string, timeout time.Duration) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	err := s.withContext(ctx).replaceObject(lockPath, []byte(s.holderID+" "+rand.Text()), expectedETag)
	if err == nil {
		s.setRenewalTime(startTime)
	}
	return err
}

func (s *lockedS3Store) runLockRenewal(ctx context.Context) {
	for {
		select {
		case <-time.After(lockRenewalInterval):
		case <-ctx.Done():
			return
		}
		err := s.renewLock()
		s.mutex.Lock()
		s.renewalErr = err
		s.mutex.Unlock()
		if errors.Is(err, ErrLocked) {
			return
		}
	}
}

// releaseLock works after the store's context has ended. If it fails, the next writer waits for lockTimeout.
func (s *lockedS3Store) releaseLock() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), lockValidity)
	defer cancel()
	s.s3Store = s.withContext(ctx)
	if current, err := s.readLock(); err == nil && current.holderID == s.holderID {
		_ = s.replaceObject(lockPath, nil, current.etag)
	}
}

func (s *lockedS3Store) checkLock() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if age := time.Since(s.renewalTime); age > lockValidity || errors.Is(s.renewalErr, ErrLocked) {
		return errors.Join(fmt.Errorf("the lock of %s was last renewed %s ago", s, age.Round(time.Millisecond)), s.renewalErr)
	}
	return nil
}

func isReplacedFile(path string) bool { return path == tiles.CheckpointPath || path == manifestPath }

func (s *lockedS3Store) ReadFile(path string) ([]byte, error) {
	content, etag, err := s.readObject(path)
	if isReplacedFile(path) && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		if err := s.recordETag(path, etag); err != nil {
			return nil, err
		}
	}
	return content, err
}

// recordETag fails with ErrLocked if a successor may have written the version etag. A detach changes the manifest before
// the cluster, and a round reads it before it attaches, so a paused writer cannot undo a detach, whatever its clock shows.
func (s *lockedS3Store) recordETag(path, etag string) error {
	s.mutex.Lock()
	previousETag := s.readETags[path]
	s.mutex.Unlock()
	if etag == previousETag {
		return nil
	}
	if current, err := s.readLock(); err != nil || current.holderID != s.holderID {
		return cmp.Or(err, ErrLocked)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readETags[path] = etag
	return nil
}

func (s *lockedS3Store) WriteFile(path string, content []byte) error {
	if err := s.checkLock(); err != nil {
		return err
	}
	if !isReplacedFile(path) {
		return s.s3Store.WriteFile(path, content)
	}
	s.mutex.Lock()
	etag := s.readETags[path]
	s.mutex.Unlock()
	return s.replaceObject(path, content, etag)
}

func (s *lockedS3Store) RemoveAll(path string) error {
	if err := s.checkLock(); err != nil {
		return err
	}
	return s.s3Store.RemoveAll(path)
}
