package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The replay needs the operator's backup, or the statement that there is none, in two cases. The plan finds both before the exclusion.
// The replay repeats the checks, because a gateway can fail in between.

var (
	errNeedsOutcomeBackup = fmt.Errorf("%w: an evidence tail and a request range are both lost, so only a backup may have some transfers; "+
		"repeat the command with --backup, or with --without-backup if there is none", ErrRefused)
	errNeedsAttachedBackup = fmt.Errorf("%w: the survivor of the journal may have missed the attachment of a backup or its end, and a gateway has restarted or does not answer; "+
		"repeat the command with --backup and the attached backup, or add --without-backup if none is attached", ErrRefused)
)

// replacesAttachment reports whether b is attached, and newer than attachment. b may be nil.
func (b *BackupState) replacesAttachment(attachment sealer.Attachment) bool {
	return b != nil && b.IsAttached && b.Release.Timestamp > attachment.Release.Timestamp
}

// settlesAttachment reports whether b shows which backup is attached, if attachment may be outdated. b may be nil.
func (b *BackupState) settlesAttachment(attachment sealer.Attachment) bool {
	return b.replacesAttachment(attachment) || b != nil && b.IsAttached && b.ID == attachment.BackupID
}

func describeUnconfirmedAttachment(backupID uint64) string {
	return fmt.Sprintf("the backup with backup_id=%d stays attached, but the survivor of the journal may have missed its detachment. Receipts wait for that backup. "+
		"If it was detached or is lost, run `kalden backup detach --lost`", backupID)
}

// listLossyRanges returns the ranges that p makes incomplete.
func (p *planner) listLossyRanges() []*protocol.Descriptor {
	descriptors := slices.Clone(p.creations)
	for _, command := range p.commands {
		if isLossyCommand(command) {
			descriptors = append(descriptors, command.Newest)
		}
	}
	return descriptors
}

// decodeSurvivingJournal returns nil unless p forces the sealed log and the attachment with a possible loss, and their survivor has described them.
func (p *planner) decodeSurvivingJournal() (*sealer.JournalState, error) {
	for _, command := range p.commands {
		if survivor, _ := p.findSurvivor(command.Newest); isLossyCommand(command) && survivor.Descriptor.ContainsKey(sealer.GetJournalKey()) {
			return p.decodeJournal(survivor)
		}
	}
	return nil, nil
}

// decodeJournal returns nil unless replica, which has the sealed log, also has the attachment and has described both.
func (c *clusterSurvey) decodeJournal(replica *surveyedReplica) (*sealer.JournalState, error) {
	if !replica.Descriptor.ContainsKey(sealer.GetAttachmentKey()) || len(replica.State) == 0 {
		return nil, nil
	}
	heads, err := mvcc.DecodeJournalHeads(replica.State)
	state, stateErr := sealer.DecodeJournalState(heads)
	if err = cmp.Or(err, stateErr); err != nil {
		return nil, fmt.Errorf("decode the journal of %s: %w", c.getName(replica.Address), err)
	}
	return &state, nil
}

// checkBackup fails for a backup whose signer the journal's survivor knows to be revoked, and otherwise sets p.backupChoiceErr.
func (r *recoveryRequest) checkBackup(p *planner) error {
	stored, err := p.decodeSurvivingJournal()
	if p.backupChoiceErr = r.checkBackupChoice(p.listLossyRanges(), stored); stored == nil {
		return err
	}
	return r.sources.Backup.checkSigners([]*sealer.Head{stored.Head})
}

// checkBackupChoice takes the result of decodeSurvivingJournal.
func (r *recoveryRequest) checkBackupChoice(lossyRanges []*protocol.Descriptor, stored *sealer.JournalState) error {
	if !r.sources.MayHaveBackup {
		return nil
	}
	tailCount, backup := r.client.gateway.Transactions.GetTailSchedule().GetLatestCount(), r.sources.Backup
	hasTail := slices.ContainsFunc(lossyRanges, func(lost *protocol.Descriptor) bool {
		return !lost.IsFinal && lost.Overlaps(&protocol.Descriptor{StartKey: keyspace.TableEvidence.GetStartKey(), EndKey: []byte{byte(keyspace.TableEvidence), byte(tailCount)}})
	})
	if hasTail && backup == nil && slices.ContainsFunc(lossyRanges, func(lost *protocol.Descriptor) bool { return keyspace.GetTable(lost.StartKey) == keyspace.TableRequest }) {
		return errNeedsOutcomeBackup
	}
	if stored == nil {
		return nil
	}
	if backup.settlesAttachment(r.client.newJournalView(*stored, r.sources).newest.Attachment) {
		return nil
	}
	states := append(slices.Clip(r.sources.Gateways), describeGateway(r.client.gateway))
	if len(r.sources.SilentGateways) > 0 || len(r.sources.Gateways) > 0 && hasOtherKey(stored.Head, states) || slices.ContainsFunc(states, func(state *gatewayState) bool { return state.RestartTimestamp > stored.Head.Timestamp }) {
		return errNeedsAttachedBackup
	}
	return nil
}

// hasOtherKey reports whether head has an active signing key of none of states. The replay counts its holder as a silent gateway.
func hasOtherKey(head *sealer.Head, states []*gatewayState) bool {
	for keyID := range head.ActiveKeys {
		if !slices.ContainsFunc(states, func(state *gatewayState) bool { return state.RecordKeyID == keyID || state.CheckpointKeyID == keyID }) {
			return true
		}
	}
	return false
}
