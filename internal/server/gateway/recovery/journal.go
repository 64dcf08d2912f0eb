package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// journalView combines the stored journal, which may lag, with the gateways' memories of it.
type journalView struct {
	stored sealer.JournalState
	// heads starts with the stored one.
	heads []*sealer.Head
	// newest has the newest attachment.
	newest sealer.JournalState
	// uncommittedFrom is sealer.Head.UncommittedFrom, or the highest timestamp if no head has it.
	uncommittedFrom uint64
	sealedTimestamp uint64
}

// readJournal also refuses a backup of another cluster. A rehearsal has the same root key, but its own checkpoint keys and backup ID.
func (c *rangeClient) readJournal(from sources) (journalView, error) {
	var stored sealer.JournalState
	if err := c.completeCall(func(deadline time.Duration) (err error) {
		stored, err = c.gateway.Sealer.ReadJournalState(c.task, c.transactions, deadline)
		return err
	}); err != nil {
		return journalView{}, err
	}
	view := c.newJournalView(stored, from)
	return view, view.checkBackup(from)
}

func (c *rangeClient) newJournalView(stored sealer.JournalState, from sources) journalView {
	states := []sealer.JournalState{stored, c.gateway.Sealer.GetJournalState()}
	for _, gateway := range from.Gateways {
		states = append(states, gateway.Journal)
	}
	view := journalView{stored: stored, newest: stored, uncommittedFrom: math.MaxUint64}
	for _, state := range states {
		view.heads, view.sealedTimestamp = append(view.heads, state.Head), max(view.sealedTimestamp, state.Head.Timestamp)
		view.uncommittedFrom = min(view.uncommittedFrom, cmp.Or(state.Head.UncommittedFrom, math.MaxUint64))
		if state.AttachmentVersion > view.newest.AttachmentVersion {
			view.newest = state
		}
	}
	return view
}

func (v *journalView) checkBackup(from sources) error {
	if backup := from.Backup; backup != nil && backup.ClusterID == "" && !from.isBackupKnown() && !backup.isKnownTo(v.stored) {
		return fmt.Errorf("%w: the backup belongs to another cluster, such as a rehearsal: this one knows neither its backup_id=%d nor its checkpoint key %s",
			ErrRefused, backup.ID, backup.CheckpointKeyID)
	}
	return from.Backup.checkSigners(v.heads)
}

// computeBackupCoverage accepts a nil backup. The journal can show that nothing has happened since its last round.
func (v *journalView) computeBackupCoverage(backup *BackupState) decision.BackupCoverage {
	if backup == nil {
		return decision.BackupCoverage{}
	}
	recoveryPoint := backup.RecoveryPoint
	if attachment := v.newest.Attachment; attachment.BackupID == backup.ID && attachment.Release.TreeSize == backup.Release.TreeSize && attachment.AddsNothingAfter(backup.RecoveryPoint) {
		recoveryPoint = max(recoveryPoint, attachment.Release.Timestamp)
	}
	// Later attempts can commit after its checkpoint.
	coveredStart := recoveryPoint
	if backup.MinUncoveredTimestamp != 0 {
		coveredStart = backup.MinUncoveredTimestamp - 1
		for _, head := range v.heads {
			if head.Tree.Size <= backup.Release.TreeSize {
				coveredStart = max(coveredStart, max(head.RescanTimestamp, 1)-1)
			}
		}
		// The log can have grown since the loss, as by the records of this command.
		if attachment := v.newest.Attachment; attachment.HeadTreeSize <= backup.Release.TreeSize {
			coveredStart = max(coveredStart, max(attachment.HeadRescanTimestamp, 1)-1)
		}
	}
	return decision.BackupCoverage{
		CheckpointTimestamp: backup.Release.Timestamp, RecoveryPoint: recoveryPoint,
		CoveredStart: min(coveredStart, recoveryPoint), UndecidedStarts: backup.UndecidedTimestamps,
	}
}

// listCheckpoints returns those of all sources from minTimestamp on, in order.
func (v *journalView) listCheckpoints(from sources, minTimestamp uint64) (checkpoints []evidence.Checkpoint) {
	for _, head := range v.heads {
		checkpoints = append(checkpoints, evidence.Checkpoint{TreeSize: head.Tree.Size, RootHash: head.Tree.ComputeRoot(nil), Timestamp: head.Timestamp})
	}
	if backup := from.Backup; backup != nil {
		checkpoints = append(checkpoints, evidence.Checkpoint{TreeSize: backup.Release.TreeSize, RootHash: backup.RootHash, Timestamp: backup.Release.Timestamp})
	}
	if kept := from.KeptCheckpoint; kept != nil {
		checkpoints = append(checkpoints, *kept)
	}
	checkpoints = slices.DeleteFunc(checkpoints, func(known evidence.Checkpoint) bool { return known.Timestamp < minTimestamp })
	slices.SortFunc(checkpoints, func(first, second evidence.Checkpoint) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	return checkpoints
}
