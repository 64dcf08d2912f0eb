package recovery

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// sources describes what a recovery has besides the survivors. Command collects it, and each step receives it as JSON.
type sources struct {
	Gateways []*gatewayState
	// SilentGateways has the name, or else the URL, of each gateway that has not answered.
	SilentGateways []string
	// Backup may be nil, as may KeptCheckpoint, which the operator has.
	Backup         *BackupState
	KeptCheckpoint *evidence.Checkpoint
	// AreDisksErased is the operator's statement that the lost stores can never start again.
	AreDisksErased bool
	// MayHaveBackup is set unless the operator states that no backup is attached, or uses the command of an earlier release.
	MayHaveBackup bool
	// RangeKeys has the start keys of the incomplete ranges, which saves each SUPPLY a survey.
	RangeKeys [][]byte
	// SampledTransferIDs has some of the records after the limit of the oracle's survivor, of a backup that describes no changes of the tails. Only the start gets it.
	SampledTransferIDs []uint64
	// SampledUncommittedStarts is the same for the start timestamps of its refusals, cancellations and undecided attempts.
	SampledUncommittedStarts []uint64
	// RolledBackIDs has the undecided attempts that the replay has left without an outcome. Only the release gets it. A gateway of cluster version 5 removes their locks then.
	RolledBackIDs []uint64
	// NeedsPreview adds the result of previewReplay to a plan.
	NeedsPreview bool
	// SoughtTransferIDs, in order, selects gatewayState.FoundTransferIDs.
	SoughtTransferIDs []uint64
}

// gatewayState is the memory of one gateway process.
type gatewayState struct {
	Name                         string
	Owner                        protocol.OwnerID
	RecordKeyID, CheckpointKeyID evidence.KeyID
	Journal                      sealer.JournalState
	// TailChanges has every change up to KnownTimestamp. EstimatedTimestamp adds the time since that was issued.
	TailChanges                        []keyspace.TailChange
	KnownTimestamp, EstimatedTimestamp uint64
	// InheritedTailChanges is the result of txn.Client.GetInheritedTailChanges.
	InheritedTailChanges []keyspace.TailChange
	// RestartTimestamp is zero, or follows all answers of an earlier process.
	RestartTimestamp uint64
	RackPreference   placement.RackPreference

	// FoundTransferIDs has those of sources.SoughtTransferIDs whose records the gateway has.
	FoundTransferIDs []uint64
	// EvictedTimestamps is that of txn.RecentOutcomes. A gateway before release d6ad2008 sets it only with the other fields.
	EvictedTimestamps []uint64
	// The other fields are set once the gateway has supplied its outcomes. FirstTimestamp is that of txn.RecentOutcomes.
	FirstTimestamp uint64
	// LockCoverage is that of txn.RecentOutcomes. Without it only EvictedTimestamps counts.
	LockCoverage *txn.LockCoverage
	// HasRecordedKey reports that this process has committed the certificate of RecordKeyID, and knows of no earlier one,
	// which could have answered lookups and reads even with a revoked key.
	HasRecordedKey bool
	// UnrecordedCommits has the first commits that the gateway has read, and that the evidence table lacks.
	UnrecordedCommits []mvcc.UncommittedRequest
	// Unanswered has the commits that it has sent, and whose outcome neither it nor the evidence table may have.
	Unanswered []mvcc.Evidence
	// UnreadTransferIDs has those of any gateway's Unanswered that no read through this one has shown, in order.
	UnreadTransferIDs []uint64
	// Observations has, by account ID, what the last read of their accounts through this gateway has returned.
	Observations map[string]txn.Observation
	// SealedTransferIDs has those that this gateway knows to be in the log.
	SealedTransferIDs []uint64
	// ExclusionError tells why the gateway has not saved the excluded stores.
	ExclusionError string
}

// BackupState describes a backup whose checkpoint has been verified.
type BackupState struct {
	ID         uint64
	IsAttached bool
	// ClusterID is empty for a backup that an earlier release has written last. Command compares any other with the cluster's.
	ClusterID string
	// Release, RootHash and CheckpointKeyID are those of its newest checkpoint.
	Release         sealer.Release
	RootHash        tlog.Hash
	CheckpointKeyID evidence.KeyID
	// The backup has the outcome of each attempt that started by RecoveryPoint, except those of UndecidedTimestamps.
	RecoveryPoint       uint64
	UndecidedTimestamps []uint64
	// MinUncoveredTimestamp, if not zero, also excepts the attempts from that start timestamp on, which may commit after RecoveryPoint.
	MinUncoveredTimestamp uint64
	// SignerKeyIDs has the keys of its checkpoint and its attestation, unless the operator has waived their check.
	SignerKeyIDs []evidence.KeyID
	// TailChanges is that of its attestation, if it IsAttested.
	IsAttested  bool
	TailChanges []keyspace.TailChange
}

func describeGateway(gateway *core.Core) *gatewayState {
	records, checkpoints := gateway.Sealer.GetCertificates()
	state := &gatewayState{Name: records.Name, Owner: gateway.Router.GetOwner(), RecordKeyID: records.GetKeyID(), CheckpointKeyID: checkpoints.GetKeyID(), Journal: gateway.Sealer.GetJournalState()}
	state.TailChanges, state.KnownTimestamp = gateway.Oracle.GetTailChanges()
	state.EstimatedTimestamp, state.InheritedTailChanges = gateway.Transactions.GetInheritedTimestamp(), gateway.Transactions.GetInheritedTailChanges()
	if sample, arrivalTime := gateway.Sealer.GetNewestSample(); sample > 0 {
		state.EstimatedTimestamp = max(state.EstimatedTimestamp, sample+uint64(gateway.Loop.Now()-arrivalTime))
	}
	if state.RackPreference = gateway.Recovery.GetRackPreference(); gateway.HasPredecessor {
		state.RestartTimestamp = gateway.Transactions.GetFirstTimestamp()
	}
	return state
}

// describeMemory adds to describeGateway what the preview of a replay needs.
func describeMemory(gateway *core.Core, soughtTransferIDs []uint64) *gatewayState {
	state, recent := describeGateway(gateway), gateway.Transactions.ListRecentOutcomes()
	state.EvictedTimestamps = recent.EvictedTimestamps[:]
	state.addFoundRecords(slices.Concat(recent.Committed, recent.Unanswered), soughtTransferIDs)
	return state
}

func (g *gatewayState) addFoundRecords(rows []mvcc.Evidence, soughtTransferIDs []uint64) {
	for _, row := range rows {
		if _, isSought := slices.BinarySearch(soughtTransferIDs, row.StartTimestamp); isSought {
			g.FoundTransferIDs = append(g.FoundTransferIDs, row.StartTimestamp)
		}
	}
}

// listSilentGateways adds the registered gateways, and those of expectedNames, that have not described their memory.
func (s *sources) listSilentGateways(registry gatewayRegistry, expectedNames []string) []string {
	names := slices.Concat(s.SilentGateways, expectedNames)
	for name := range registry.urls {
		names = append(names, name)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return slices.ContainsFunc(s.Gateways, func(state *gatewayState) bool { return state.Name == name })
	})
}

// checkSigners accepts a nil backup. Whoever has a revoked key can sign any content, with any timestamp.
func (b *BackupState) checkSigners(heads []*sealer.Head) error {
	for index := 0; b != nil && index < len(b.SignerKeyIDs); index++ {
		if keyID := b.SignerKeyIDs[index]; slices.ContainsFunc(heads, func(head *sealer.Head) bool { return slices.Contains(head.RevokedKeys, keyID) }) {
			return fmt.Errorf("%w: the backup was signed by the revoked key %s, so its outcomes may have been removed or changed; --allow-unattested accepts that", ErrRefused, keyID)
		}
	}
	return nil
}

// isKnownTo trusts only the key of a head that a sealer has written, because a restored cluster inherits the others.
func (b *BackupState) isKnownTo(journal sealer.JournalState) bool {
	head := journal.Head
	checkpoint, err := evidence.OpenCheckpoint(head.SignedCheckpoint, head.RootKey)
	return b.ID != 0 && journal.Attachment.BackupID == b.ID || err == nil && head.SealerID != 0 && checkpoint.Certificate.GetKeyID() == b.CheckpointKeyID
}

func (s *sources) isBackupKnown() bool {
	return s.Backup != nil && slices.ContainsFunc(s.Gateways, func(state *gatewayState) bool {
		return state.CheckpointKeyID == s.Backup.CheckpointKeyID || s.Backup.isKnownTo(state.Journal)
	})
}

func hasInvalidCount(change keyspace.TailChange) bool {
	return change.TailCount < 1 || change.TailCount > keyspace.MaxTailCount
}

func (s *sources) validateFields() error {
	for index, state := range s.Gateways {
		if state == nil || state.Journal.Head == nil || len(state.Journal.Head.Tree.Subtrees) != bits.OnesCount64(state.Journal.Head.Tree.Size) {
			return fmt.Errorf("gateways[%d] has no valid head", index)
		}
		if slices.ContainsFunc(slices.Concat(state.TailChanges, state.InheritedTailChanges), hasInvalidCount) {
			return fmt.Errorf("gateways[%d] has a tail count that is not from 1 to %d", index, keyspace.MaxTailCount)
		}
	}
	if s.Backup != nil && slices.ContainsFunc(s.Backup.TailChanges, hasInvalidCount) {
		return fmt.Errorf("backup has a tail count that is not from 1 to %d", keyspace.MaxTailCount)
	}
	if slices.ContainsFunc(s.RangeKeys, func(key []byte) bool { return len(key) == 0 }) {
		return fmt.Errorf("range_keys=%.32x has an empty key", s.RangeKeys)
	}
	return nil
}
