package multiraft

import (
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
