package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/kalden/kalden/evidence/tiles"
)

// unreadableTimeout is how long the reads of one file must fail, twice, before a writer counts it as lost.
const unreadableTimeout = 15 * time.Second

// lockedS3Store is an s3Store with one writer.
//
// A lock that expires cannot stop a write that a paused holder has begun. Such a write of a tile or a
// segment is harmless, because its name determines its content. The two files that change are replaced
// only if they are still as the writer last read or wrote them.
type lockedS3Store struct {
	*s3Store
	holderID string
	// remover needs a more recent renewal of the lock, because a late removal could delete a file of the next holder.
	remover *s3Store

	mutex sync.Mutex
	// readETags holds the ETags of the checkpoint and the manifest. That of an absent file is empty.
	readETags map[string]string
	// expectedETags holds those of the last read or write.
	expectedETags map[string]string
}

func (s *s3Store) runAsOnlyWriter(write func(Store) error) error {
	for {
		err := s.runWithLock(write)
		if !errors.Is(err, errLockDeleted) || s.ctx.Err() != nil {
			return err
		}
		s.logger.Warn("the lock of the backup was deleted or archived, so this writer starts again; check the bucket's lifecycle rules", "location", s.String())
	}
}

func (s *s3Store) runWithLock(write func(Store) error) error {
	lock := &s3Lock{store: s, holderID: rand.Text()}
	if err := lock.acquireLock(); err != nil {
		return fmt.Errorf("lock %s: %w", s, err)
	}
	var renewal sync.WaitGroup
	ctx, stopRenewal := context.WithCancel(context.WithoutCancel(s.ctx))
	renewal.Go(func() { lock.runRenewals(ctx) })
	defer func() {
		stopRenewal()
		renewal.Wait()
		lock.releaseLock()
	}()
	if err := s.checkConditionalWrites(); err != nil {
		return fmt.Errorf("lock %s: %w", s, err)
	}
	return write(&lockedS3Store{
		s3Store:  s.withWriteCheck(func() error { return lock.checkLock(lockTimeout) }),
		remover:  s.withWriteCheck(func() error { return lock.checkLock(lockValidity) }),
		holderID: lock.holderID, readETags: map[string]string{}, expectedETags: map[string]string{},
	})
}

// checkConditionalWrites uses its own file, because writes of the lock may queue behind those of refused writers.
func (s *s3Store) checkConditionalWrites() error {
	if err := s.WriteFile(LockProbePath, []byte(rand.Text())); err != nil {
		return err
	}
	// Neither an absent file nor this ETag can match now.
	for _, etag := range []string{"", strings.Repeat("0", 32)} {
		if err := s.replaceObject(LockProbePath, []byte(rand.Text()), etag); err == nil {
			return fmt.Errorf("%w: the server ignores If-Match or If-None-Match in a write, so it cannot keep two writers apart", ErrRejected)
		} else if !errors.Is(err, errChanged) {
			return err
		}
	}
	_, info, err := s.readObject(LockProbePath)
	if err == nil {
		err = s.replaceObject(LockProbePath, []byte(rand.Text()), info.ETag)
	}
	if errors.Is(err, errChanged) {
		err = errIfMatchFails
	}
	return cmp.Or(err, s.RemoveAll(LockProbePath))
}

func isReplacedFile(path string) bool { return path == tiles.CheckpointPath || path == ManifestPath }

func (s *lockedS3Store) ReadFile(path string) ([]byte, error) {
	content, etag, err := s.readRepairableFile(path)
	// The next write of an unreadable file expects the last known version, so it cannot undo a successor's.
	if isReplacedFile(path) && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		err = cmp.Or(s.recordETag(path, etag), err)
	}
	// The manifest has a copy of the checkpoint, so a writer can also replace one that it has never read.
	if _, expectedETag := s.getETags(path); path == tiles.CheckpointPath && expectedETag == "" && errors.Is(err, errUnreadable) {
		err = cmp.Or(s.recordStoredETag(path), err)
	}
	return content, err
}

// recordStoredETag needs only the metadata of path.
func (s *lockedS3Store) recordStoredETag(path string) error {
	var info minio.ObjectInfo
	err := s.withRetryTimeout(unreadableTimeout).sendWithRetries(operationRead, path, func(ctx context.Context, key string) (err error) {
		info, err = s.client.StatObject(ctx, s.bucket, key, minio.StatObjectOptions{})
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; if that lasts, delete this object, and the writer stores it again", err)
	}
	return s.recordETag(path, info.ETag)
}

// readRepairableFile waits for the end of an outage, but not for one file that the server cannot read, which the writer can store again.
func (s *lockedS3Store) readRepairableFile(path string) (content []byte, etag string, err error) {
	store, startTime := s.withRetryTimeout(unreadableTimeout), time.Now()
	readFile := func(readPath string) ([]byte, error) {
		content, info, err := store.readObject(readPath)
		if readPath == path {
			etag = info.ETag
		}
		return content, err
	}
	content, err = readFile(path)
	for err != nil && !IsLost(err) && s.ctx.Err() == nil && time.Since(startTime) < s.retryTimeout {
		if _, probeErr := s.s3Store.ReadFile(ProbePath); probeErr != nil && !IsLost(probeErr) {
			return nil, "", probeErr
		}
		content, err = RepeatRead(readFile, path, err)
	}
	return content, etag, err
}

// recordETag fails with ErrLocked if a successor may have written the version etag. A detach changes the manifest before
// the cluster, and a round reads it before it attaches, so a paused writer cannot undo a detach, whatever its clock shows.
func (s *lockedS3Store) recordETag(path, etag string) error {
	if readETag, _ := s.getETags(path); etag != readETag {
		current, err := readLock(s.s3Store)
		if err = cmp.Or(err, current.checkHolder(s.holderID)); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readETags[path], s.expectedETags[path] = etag, etag
	return nil
}

func (s *lockedS3Store) getETags(path string) (readETag, expectedETag string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readETags[path], s.expectedETags[path]
}

// WriteFile cancels no write of the manifest or of the record of its delay. The server may still store a
// cancelled manifest, which a restore would take for a copy without that record.
func (s *lockedS3Store) WriteFile(path string, content []byte) error {
	store := *s.s3Store
	store.finishesRequests = path == ManifestPath || path == SlowWritePath
	if !isReplacedFile(path) {
		return store.WriteFile(path, content)
	}
	_, expectedETag := s.getETags(path)
	etag, err := store.replaceVersion(path, content, expectedETag)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.expectedETags[path] = etag
	}
	return err
}

func (s *lockedS3Store) RemoveAll(path string) error { return s.remover.RemoveAll(path) }
