package multiraft

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/kalden/kalden/internal/replication/snapshot"
	"github.com/kalden/kalden/internal/replication/storage"
)

// RowKeeper is a StateMachine that never deletes some of its rows. A replica refuses a snapshot that lacks one of those,
// unless a second voter has confirmed the sender's rows.
type RowKeeper interface {
	// SelectPermanentRows returns a test for the present rows that the range still has at newerState, a later result of Save.
	// The test runs on any goroutine.
	SelectPermanentRows(newerState []byte) func(column storage.Column, key []byte) bool
}

// NewRowChecker implements snapshot.CheckingDestination.
func (d *snapshotDestination) NewRowChecker() (_ *storage.RowChecker, isReady bool) {
	descriptor := d.metadata.descriptor
	r := d.store.replicas[descriptor.ID]
	if r == nil || !r.isRunning() {
		return nil, true
	} else if r.applier.job != nil {
		return nil, false
	}
	// After an accepted loss or a recovery, the snapshot need not continue the history of this replica.
	keeper, isKeeper := r.machine.(RowKeeper)
	if !isKeeper || descriptor.IsIncomplete() || r.descriptor.IsIncomplete() || d.metadata.termGaps.excludesPosition(r.applied) {
		return nil, true
	}
	return r.rows.NewRowChecker(descriptor.StartKey, descriptor.EndKey, keeper.SelectPermanentRows(d.metadata.state)), true
}

// ReportMissingRow implements snapshot.CheckingDestination. The sender repeats its snapshot, so a replica logs only the first.
func (d *snapshotDestination) ReportMissingRow(err error) {
	if r := d.store.replicas[d.metadata.descriptor.ID]; r != nil && !r.hasRefusedSnapshot {
		r.hasRefusedSnapshot = true
		d.store.options.Logger.Error("refused a snapshot whose sender has lost rows; the range waits for another voter", "range_id", r.rangeID, "sender", d.peer.Address, "error", err)
	}
}

// countedRows ends an unconfirmed snapshot of a replica that has lost stored rows.
type countedRows struct {
	storage.CountedSnapshot
	logger *slog.Logger
	// hasLoggedLoss belongs to the replica, which repeats its snapshot.
	hasLoggedLoss *atomic.Bool
}

// openRows returns the rows of the snapshot. A sole voter sends whatever it has, because no better copy can return.
func (o *outgoingSnapshot) openRows() snapshot.Rows {
	r := o.replica
	if o.member.isSourceVerified || r.isSoleVoter() {
		return r.rows.NewSnapshot()
	}
	return &countedRows{storage.CountedSnapshot{Snapshot: r.rows.NewSnapshot()}, r.store.options.Logger.With("range_id", r.rangeID), &r.hasLoggedLostRows}
}

func (c *countedRows) AppendChunk(buffer []byte, maxBytes int) (extended []byte, isLast bool, err error) {
	if extended, isLast, err = c.CountedSnapshot.AppendChunk(buffer, maxBytes); errors.Is(err, storage.ErrRowMissing) {
		if !c.hasLoggedLoss.Swap(true) {
			c.logger.Error("sent no snapshot, because this replica has lost rows; the range waits for another voter", "error", err)
		}
		err = fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return extended, isLast, err
}
