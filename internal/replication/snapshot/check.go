package snapshot

import (
	"errors"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/replication/storage"
)

// CheckingDestination is a Destination that compares an unconfirmed snapshot with the rows that it would replace.
type CheckingDestination interface {
	Destination
	// NewRowChecker returns nil if there is nothing to compare. Unless isReady, the transfer is rejected, and offered again.
	NewRowChecker() (checker *storage.RowChecker, isReady bool)
	// ReportMissingRow precedes the rejection of the snapshot. err is a storage.ErrRowMissing.
	ReportMissingRow(err error)
}

// beginCheck follows the first chunk of an unconfirmed snapshot, and reports whether the transfer can continue.
func (in *Incoming) beginCheck() (isReady bool) {
	destination, isChecking := in.destination.(CheckingDestination)
	if !isChecking {
		return true
	}
	in.checker, isReady = destination.NewRowChecker()
	return isReady
}

// checkChunk calls done once the chunk and all earlier ones are checked. Older rows that are damaged prove nothing.
func (r *Receiver) checkChunk(in *Incoming, chunk []byte, flags byte, done func()) {
	if in.checker == nil {
		done()
		return
	}
	in.jobs.EnqueueJob(background.Job{IsUrgent: flags&partIsUrgent != 0, Done: done, Work: func() (costBytes int) {
		if in.missingErr != nil {
			return 0
		}
		if err := in.checker.CheckChunk(chunk, flags&partIsLast != 0); errors.Is(err, storage.ErrRowMissing) {
			in.missingErr = err
		} else {
			r.environment.CheckRead("compare snapshot", err)
		}
		return len(chunk)
	}})
}
