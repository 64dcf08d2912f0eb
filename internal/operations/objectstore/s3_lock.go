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
)

// challengeSuffix ends a lock whose holder must write it again to keep it. A holder otherwise only reads
// its lock, because a write-once bucket stores every write for years.
const challengeSuffix = " challenged"

// Durations on the local monotonic clock. A challenged lock that does not change for lockTimeout is taken over.
const (
	lockRenewalInterval = time.Second
	lockPollInterval    = lockRenewalInterval / 2
	lockTimeout         = 10 * time.Second
	// lockValidity is how long after the end of a renewal its holder starts writes, and after its start removals.
	lockValidity = lockTimeout / 2
)

var errIfMatchFails = fmt.Errorf("%w: the server refuses a write whose If-Match has the current ETag, so no file could be replaced", ErrRejected)

// errLockDeleted ends a holder like ErrLocked, because another writer may have had the lock meanwhile.
var errLockDeleted = fmt.Errorf("the file %s was deleted or archived, so it is unknown whether %w", lockPath, ErrLocked)

// s3Lock is the lock of one writer of an S3 store.
type s3Lock struct {
	store    *s3Store
	holderID string

	mutex sync.Mutex
	// renewalStartTime and renewalEndTime are those of the last successful renewal.
	renewalStartTime, renewalEndTime time.Time
	renewalErr                       error
}

// lockState is one version of the lock. That of an absent file is zero.
type lockState struct {
	holderID, etag string
	isChallenged   bool
	// isArchived is the only field of a lock that a lifecycle rule has made unreadable. That counts as its deletion.
	isArchived bool
}

// checkHolder fails with ErrLocked unless holderID holds the lock.
func (s lockState) checkHolder(holderID string) error {
	switch {
	case s == lockState{} || s.isArchived:
		return errLockDeleted
	case s.holderID != holderID:
		return ErrLocked
	}
	return nil
}

func (l *s3Lock) acquireLock() error {
	observed, err := readLock(l.store)
	if err == nil && observed.isArchived {
		// A write makes it readable. If that replaces the lock of a faster writer, that one ends with ErrLocked.
		if err = l.store.WriteFile(lockPath, nil); err == nil {
			observed, err = readLock(l.store)
		}
	}
	if err == nil && observed.holderID != "" {
		observed, err = l.challengeHolder(observed)
	}
	if err != nil {
		return err
	}
	// Of concurrent writes, the losers may also time out or get status 409, so the lock shows who has won.
	err = l.writeLock(l.store.withWriteCheck(func() error {
		current, err := readLock(l.store)
		if err == nil && current.etag != observed.etag && current.holderID != l.holderID {
			return ErrLocked
		}
		return err
	}), observed.etag)
	if errors.Is(err, errChanged) {
		return ErrLocked
	}
	return err
}

// writeChallenge returns the lock after an attempt to challenge it.
func (l *s3Lock) writeChallenge(held lockState) (lockState, error) {
	if err := l.store.replaceObject(lockPath, []byte(held.holderID+" "+rand.Text()+challengeSuffix), held.etag); err != nil && !errors.Is(err, errChanged) {
		return held, err
	}
	current, err := readLock(l.store)
	if err == nil && current.etag == held.etag {
		err = errIfMatchFails
	}
	return current, err
}

// challengeHolder returns the lock once it has been released, or has stayed challenged for lockTimeout.
func (l *s3Lock) challengeHolder(held lockState) (current lockState, err error) {
	if !held.isChallenged {
		held, err = l.writeChallenge(held)
	}
	// Only the delays between answered reads count, because the holder cannot write during an outage of the server.
	current = held
	for waited := time.Duration(0); err == nil && current.holderID != ""; current, err = readLock(l.store) {
		if !current.isChallenged || current.etag != held.etag {
			return current, ErrLocked
		}
		if waited >= lockTimeout {
			break
		}
		select {
		case <-time.After(lockPollInterval):
			waited += lockPollInterval
		case <-l.store.ctx.Done():
			return current, l.store.ctx.Err()
		}
	}
	return current, err
}

func readLock(store *s3Store) (lockState, error) {
	content, info, err := store.readObject(lockPath)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == archivedObjectCode {
		return lockState{isArchived: true}, nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	holderID, _, _ := strings.Cut(string(content), " ")
	return lockState{holderID: holderID, etag: info.ETag, isChallenged: strings.HasSuffix(string(content), challengeSuffix)}, err
}

func (l *s3Lock) recordRenewal(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.renewalStartTime, l.renewalEndTime = startTime, time.Now()
}

// renewLock needs no write without a challenge: a later one takes lockTimeout from after the start of this read.
func (l *s3Lock) renewLock(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	store, startTime := l.store.withContext(ctx), time.Now()
	current, err := readLock(store)
	switch err = cmp.Or(err, current.checkHolder(l.holderID)); {
	case err != nil:
		return err
	case current.isChallenged:
		return l.writeLock(store, current.etag)
	}
	l.recordRenewal(startTime)
	return nil
}

func (l *s3Lock) writeLock(store *s3Store, expectedETag string) error {
	startTime := time.Now()
	err := store.replaceObject(lockPath, []byte(l.holderID+" "+rand.Text()), expectedETag)
	if err == nil {
		l.recordRenewal(startTime)
	}
	return err
}

// runRenewals abandons one stalled read in time to answer a challenge. After a slow renewal it waits for lockTimeout,
// beyond which a success would permit no write.
func (l *s3Lock) runRenewals(ctx context.Context) {
	for timeout := lockValidity; ; {
		select {
		case <-time.After(lockRenewalInterval):
		case <-ctx.Done():
			return
		}
		startTime := time.Now()
		err := l.renewLock(ctx, timeout)
		timeout = min(max(2*time.Since(startTime), lockValidity), lockTimeout)
		l.mutex.Lock()
		l.renewalErr = err
		l.mutex.Unlock()
		if errors.Is(err, ErrLocked) {
			return
		}
	}
}

// releaseLock works after the store's context has ended. If it fails, the next writer waits for lockTimeout.
func (l *s3Lock) releaseLock() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(l.store.ctx), lockValidity)
	defer cancel()
	store := l.store.withContext(ctx)
	if current, err := readLock(store); err == nil && current.holderID == l.holderID {
		_ = store.replaceObject(lockPath, nil, current.etag)
	}
}

// checkLock fails unless a write may start now. Its error is transient while a renewal can still succeed.
// maxAge limits the time since the start of the last renewal. No other writer has the lock before lockTimeout.
func (l *s3Lock) checkLock(maxAge time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := time.Since(l.renewalStartTime)
	switch isExpired := age >= maxAge || time.Since(l.renewalEndTime) > lockValidity; {
	case errors.Is(l.renewalErr, ErrLocked), isExpired && errors.Is(l.renewalErr, ErrRejected):
		return l.renewalErr
	case isExpired:
		return fmt.Errorf("the lock of %s was last renewed %s ago", l.store, age.Round(time.Millisecond))
	}
	return nil
}
