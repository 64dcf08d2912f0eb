package multiraft

import (
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A range without a surviving replica continues from an empty one, at an operator's command (docs/operations/range-recovery.md).
// That replica is incomplete, and equals a survivor that has missed every entry. No log entry creates it, so any release can receive its snapshot.

// describeCreation returns protocol.RecoveryAnswer.Creation.
func (s *Store) describeCreation() protocol.CreationState {
	switch {
	case s.pendingCreationCount > 0:
		return protocol.CreationPending
	case s.handshake.mayBeForeign():
		return protocol.CreationUnsupported
	default:
		return protocol.CreationIdle
	}
}

// createEmptyReplica ignores a descriptor that does not apply. Its sender surveys the replicas again.
func (s *Store) createEmptyReplica(descriptor *protocol.Descriptor) {
	if descriptor == nil || len(descriptor.Replicas) != 1 || descriptor.Replicas[0].Store != s.id || !descriptor.IsIncomplete() || !s.handshake.hasJoined {
		return
	}
	if s.replicas[descriptor.ID] != nil || s.byStartKey.findOverlapping(descriptor) != nil || s.repairer.FindFailure(descriptor.ID) != nil ||
		s.repairer.IsDamaged(descriptor) || descriptor.Replicas[0].ID <= s.tombstones[descriptor.ID] {
		return
	}
	s.options.Logger.Warn("an operator continues a lost range from an empty replica", "range_id", descriptor.ID)
	reserved, metadata := s.reserveReplica(descriptor), replicaMetadata{descriptor: descriptor, applied: initialPosition}
	s.pendingCreationCount++
	s.flusher.enqueueStorageJob(storageJob{
		spans:    []storage.Span{{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}},
		metadata: []storage.MetadataWrite{metadata.newWrite()},
		done: func() {
			s.pendingCreationCount--
			reserved.releaseRows()
			r := s.openReplica(metadata, s.engine.OpenRange(descriptor.StartKey, descriptor.EndKey))
			r.log.flushedIndex = r.applied.Index
			r.election.scheduleFirstCampaign(0)
			s.ticker.markActive()
		},
	})
	s.ticker.markActive()
}
