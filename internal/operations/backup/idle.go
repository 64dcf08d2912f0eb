package backup

import (
	"cmp"
	"reflect"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// planWrite reports whether next must be stored, and sets its ReleaseLimit.
//
// An idle cluster signs its tree again every second. A restore reproduces such a checkpoint from the stored
// one, if it starts above its timestamp. The limit reaches as far ahead as the ledger has been idle.
func (w *Writer) planWrite(stored, next *backupformat.Manifest, options RoundOptions) bool {
	if !w.addsNothing(stored, next) || w.changeTimestamp == 0 {
		w.changeTimestamp = next.Timestamp
		return !reflect.DeepEqual(next, stored)
	}
	isUnderLimit := stored.Timestamp < stored.ReleaseLimit && next.Timestamp <= stored.ReleaseLimit
	if reflect.DeepEqual(next, stored) || isUnderLimit && !options.StoresIdleCheckpoint {
		return false
	}
	idleSpan := min(next.Timestamp-w.changeTimestamp, uint64(backupformat.MaxIdleSpan))
	next.ReleaseLimit = max(next.ReleaseLimit, next.Timestamp+idleSpan)
	return true
}

// addsNothing reports whether next has only a later checkpoint of the same tree, and the progress of the scan.
func (w *Writer) addsNothing(stored, next *backupformat.Manifest) bool {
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
