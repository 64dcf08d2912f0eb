package backup

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	// maxIdleSpan is the longest span of timestamps in which the writer of an idle ledger stores nothing.
	maxIdleSpan = time.Minute
	// idleWriteDelay covers the sealing lag, the next checkpoint and the round that stores it.
	idleWriteDelay = 3 * time.Second
)

// planWrite reports whether next must be stored, and sets its ReleaseLimit.
//
// An idle cluster signs its tree again every second. A restore reproduces such a checkpoint from the stored
// one, if it starts above its timestamp. The limit reaches as far ahead as the ledger has been idle.
func (w *Writer) planWrite(stored, next *manifest, options RoundOptions) bool {
	if !w.addsNothing(stored, next) || w.changeTimestamp == 0 {
		w.changeTimestamp = next.Timestamp
		return !reflect.DeepEqual(next, stored)
	}
	isUnderLimit := stored.Timestamp < stored.ReleaseLimit && next.Timestamp <= stored.ReleaseLimit
	if reflect.DeepEqual(next, stored) || isUnderLimit && !options.StoresIdleCheckpoint {
		return false
	}
	idleSpan := min(next.Timestamp-w.changeTimestamp, uint64(maxIdleSpan))
	next.ReleaseLimit = max(next.ReleaseLimit, next.Timestamp+idleSpan)
	return true
}

// addsNothing reports whether next has only a later checkpoint of the same tree, and the progress of the scan.
func (w *Writer) addsNothing(stored, next *manifest) bool {
	earlier := *next
	earlier.Timestamp, earlier.SignedCheckpoint, earlier.Scan = stored.Timestamp, stored.SignedCheckpoint, stored.Scan
	earlier.MinUnsealedTimestamp = stored.MinUnsealedTimestamp
	if len(earlier.Attestation) > 0 && len(stored.Attestation) > 0 {
		earlier.Attestation = stored.Attestation
	}
	if !reflect.DeepEqual(&earlier, stored) {
		return false
	}
	storedCheckpoint, storedErr := evidence.OpenCheckpoint([]byte(stored.SignedCheckpoint), w.RootKey)
	nextCheckpoint, nextErr := evidence.OpenCheckpoint([]byte(next.SignedCheckpoint), w.RootKey)
	return cmp.Or(storedErr, nextErr) == nil && storedCheckpoint.RootHash == nextCheckpoint.RootHash
}

// checkReleaseLimit fails for a limit that planWrite cannot have set. No attestation covers the limit, and a restore starts above it.
func (m *manifest) checkReleaseLimit() error {
	if m.ReleaseLimit > m.Timestamp && m.ReleaseLimit-m.Timestamp > uint64(maxIdleSpan) {
		return fmt.Errorf("release_limit=%d is more than %s after timestamp=%d", m.ReleaseLimit, maxIdleSpan, m.Timestamp)
	}
	return nil
}

// waitForIdleWriter fails with errStillWritten if the manifest changes by the time at which a running writer must
// replace it. Otherwise a short restore could miss an idle writer, and stop its cluster's receipts.
func waitForIdleWriter(ctx context.Context, store objectstore.Store, now time.Time) error {
	stored, err := readManifest(store)
	if err != nil || stored.ReleaseLimit <= stored.Timestamp {
		return err
	}
	span := time.Duration(stored.ReleaseLimit-stored.Timestamp) + idleWriteDelay
	sleepUntil(ctx, time.Now().Add(min(span-now.Sub(stored.Clock.WallTime), span)))
	current, err := ReadStatus(store)
	if err == nil && current != stored.getStatus() {
		return errStillWritten
	}
	return cmp.Or(err, ctx.Err())
}
