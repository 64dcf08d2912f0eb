package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// chooseAttachment returns the attachment that must replace that of the journal's survivor, or nil.
//
// A gateway reads each attachment and release before anyone relies on it. The gateways therefore know the newest one,
// if all have run since the survivor's head.
func (r *replay) chooseAttachment() (*sealer.Attachment, error) {
	target, backup, chosen := r.findRange(sealer.GetAttachmentKey()), r.sources.Backup, r.journal.newest.Attachment
	if target == nil {
		return nil, nil
	}
	var watermark uint64
	if target.ContainsKey(sealer.GetJournalKey()) {
		watermark = r.journal.stored.Head.Timestamp
	}
	isKnown := !slices.ContainsFunc(r.memoryGaps, func(gap *memoryGap) bool { return gap.processTimestamp > watermark })
	switch {
	case isKnown:
	case backup != nil && backup.IsAttached && backup.Release.Timestamp > chosen.Release.Timestamp:
		chosen.BackupID, chosen.Release, chosen.MinReleaseTimestamp = backup.ID, backup.Release, r.bound
		return &chosen, nil
	case chosen.BackupID != 0:
		chosen.MinReleaseTimestamp = r.bound
		return &chosen, nil
	case !r.request.WithoutBackup && isUnfinished(target):
		return nil, fmt.Errorf("%w: the survivor of the journal may have missed the attachment of a backup, and a gateway has restarted or does not answer; "+
			"repeat the command with --backup and the attached backup, or add --without-backup if none is attached", ErrRefused)
	}
	if r.journal.newest.AttachmentVersion == r.journal.stored.AttachmentVersion {
		return nil, nil
	}
	return &chosen, nil
}

// restoreJournal stores the result of chooseAttachment.
func (r *replay) restoreJournal(attachment *sealer.Attachment) error {
	ranges := r.listRanges(keyspace.TableJournal)
	if len(ranges) == 0 {
		return nil
	}
	if err := r.retryCall(func(deadline time.Duration) error {
		return r.Sealer.RestoreReleases(r.task, r.client, attachment, deadline)
	}); err != nil {
		return err
	}
	for _, target := range ranges {
		target.steps = mvcc.AppendResetStep(nil, target.StartKey)
	}
	return r.flushSteps(0, ranges...)
}

// discardStateRows keeps the records of an accepted loss out of later state roots. Those under a known checkpoint are not lost.
func (r *replay) discardStateRows() error {
	if r.response.LossId == "" {
		return nil
	}
	safeTimestamp := r.journal.sealedTimestamp
	if r.findRange(proofs.GetHeadKey()) != nil {
		safeTimestamp = 0 // Other ranges can have the rows of roots that this survivor has missed.
	}
	return r.retryCall(func(deadline time.Duration) error {
		return r.Proofs.PrepareForLoss(r.task, r.client, safeTimestamp, deadline)
	})
}

// completeJournal seals the log up to now, so that its head is not older than any that a gateway has seen.
func (s *step) completeJournal(target *incompleteRange) error {
	if target.ContainsKey(keyspace.AppendJournalKey(nil, 0)) {
		bound, err := awaitCall(s, s.client.GetTimestamp)
		if err != nil {
			return err
		}
		s.sleep(time.Second) // Sealing restarts each attempt below its bound that has no evidence lock yet.
		if err := s.retryCall(func(time.Duration) error { return s.Sealer.SealThrough(s.task, s.client, bound) }); err != nil {
			return fmt.Errorf("seal the log up to timestamp=%d: %w", bound, err)
		}
	}
	// The survivor may have had no head before.
	target.steps = mvcc.AppendResetStep(nil, target.StartKey)
	return s.flushSteps(0, target)
}
