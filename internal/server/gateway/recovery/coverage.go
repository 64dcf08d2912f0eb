package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A source covers an attempt if it would have any acknowledged outcome of that attempt. A source that is silent or has
// restarted covers nothing of that time.

// evidenceWindow holds the start timestamps in (low, high] of one tail, whose rows a survivor may lack.
type evidenceWindow struct {
	tailIndex int
	low, high uint64
}

// listWindows returns the windows up to bound, and the lowest timestamp below them or else the highest possible.
func (s *step) listWindows(bound uint64) (windows []evidenceWindow, lowest uint64) {
	lowest = math.MaxUint64
	for _, target := range s.listRanges(keyspace.TableEvidence) {
		for tailIndex := range s.client.CountTails(min(target.Recovery.GetWatermark()+1, bound), bound) {
			startKey := getHigherKey(target.StartKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), target.Recovery.GetWatermark()+1))
			endKey := getLowerKey(target.EndKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), bound+1))
			if bytes.Compare(startKey, endKey) < 0 {
				window := evidenceWindow{tailIndex, mvcc.GetEvidenceTimestamp(startKey) - 1, mvcc.GetEvidenceTimestamp(endKey) - 1}
				windows, lowest = append(windows, window), min(lowest, window.low)
			}
		}
	}
	return windows, lowest
}

// lacksEvidence reports whether an attempt is in a window.
func (s *step) lacksEvidence(startTimestamp uint64) bool {
	target := s.findRange(s.client.GetEvidenceKey(startTimestamp))
	return target != nil && startTimestamp > target.Recovery.GetWatermark()
}

// getBackupTimestamp returns the recovery point of the backup, or 0.
func (s *step) getBackupTimestamp() uint64 {
	backup, attachment := s.sources.Backup, s.journal.newest.Attachment
	switch {
	case backup == nil:
		return 0
	case attachment.BackupID == backup.ID && attachment.Release.TreeSize == backup.Release.TreeSize && attachment.AddsNothingAfter(backup.RecoveryPoint):
		return max(backup.RecoveryPoint, attachment.Release.Timestamp)
	default:
		return backup.RecoveryPoint
	}
}

// getCoveredStart returns the start timestamp up to which the backup covers the attempts, or 0. Later ones can commit after its checkpoint.
func (s *step) getCoveredStart() uint64 {
	backup, recoveryPoint := s.sources.Backup, s.getBackupTimestamp()
	if backup == nil || backup.MinUncoveredTimestamp == 0 {
		return recoveryPoint
	}
	covered := backup.MinUncoveredTimestamp - 1
	for _, head := range s.journal.heads {
		if head.Tree.Size <= backup.Release.TreeSize {
			covered = max(covered, max(head.RescanTimestamp, 1)-1)
		}
	}
	return min(covered, recoveryPoint)
}

func (s *step) isCoveredByBackup(startTimestamp uint64) bool {
	return s.sources.Backup != nil && startTimestamp <= s.getCoveredStart() && !slices.Contains(s.sources.Backup.UndecidedTimestamps, startTimestamp)
}

// memoryGap is a time of which one gateway may have forgotten answers.
type memoryGap struct {
	// processTimestamp follows the answers of earlier processes. It is the highest timestamp for a silent gateway.
	processTimestamp uint64
	// evictedTimestamps is by tail index.
	evictedTimestamps [keyspace.MaxTailCount]uint64
	// lockCoverage may be nil.
	lockCoverage *txn.LockCoverage
	// name is empty for the removed gateways.
	name string
	// isBeforeUpgrade marks the time in which placement has recorded no removal.
	isBeforeUpgrade bool
}

func (g *memoryGap) getTimestamp(tailIndex int) uint64 {
	return max(g.processTimestamp, g.evictedTimestamps[tailIndex])
}

// getLockTimestamp is getTimestamp for an attempt whose lock a complete tail has, and so has acknowledged no resolution.
// checkUnread covers the lookups of an unanswered commit. No gateway lists an unanswered refusal or cancellation.
func (g *memoryGap) getLockTimestamp(tailIndex int, locked *attempt) uint64 {
	if g.lockCoverage == nil {
		return g.getTimestamp(tailIndex)
	}
	evicted := g.lockCoverage.EvictedTimestamp
	if locked.sentCommit == 0 {
		evicted = max(evicted, g.lockCoverage.GetLookupTimestamp(locked.digest))
	}
	return min(g.getTimestamp(tailIndex), max(g.processTimestamp, evicted))
}

// findMemoryGaps expects an answer of each gateway that is registered, is in the cluster file, or has an active signing key.
func (r *replay) findMemoryGaps() error {
	if !r.mayLackRequests() && len(r.listRanges(keyspace.TableJournal)) == 0 {
		return nil
	}
	r.sources.Gateways = slices.DeleteFunc(r.sources.Gateways, func(state *gatewayState) bool { return state.FirstTimestamp == 0 })
	names, err := r.listOtherSigners()
	for _, name := range r.listSilentGateways(names) {
		r.memoryGaps = append(r.memoryGaps, &memoryGap{name: name, processTimestamp: math.MaxUint64})
	}
	// The holder of a revoked key still answers lookups and reads. It can have done so from another directory, or until its removal.
	mayHaveRevocation := slices.ContainsFunc(r.journal.heads, func(head *sealer.Head) bool { return head.Timestamp > 0 && !head.LacksRevocations })
	for _, state := range r.sources.Gateways {
		gap := &memoryGap{name: state.Name, lockCoverage: state.LockCoverage}
		if copy(gap.evictedTimestamps[:], state.EvictedTimestamps); !state.HasRecordedKey || mayHaveRevocation {
			gap.processTimestamp = state.FirstTimestamp
		}
		r.memoryGaps = append(r.memoryGaps, gap)
	}
	r.memoryGaps = append(r.memoryGaps, &memoryGap{processTimestamp: r.removalTimestamp})
	if mayHaveRevocation {
		// Each AnnouncedFrom follows the activation of cluster version 4, and so each removal that has no timestamp.
		gap := &memoryGap{processTimestamp: math.MaxUint64, isBeforeUpgrade: true}
		for _, head := range r.journal.heads {
			gap.processTimestamp = min(gap.processTimestamp, cmp.Or(head.AnnouncedFrom, math.MaxUint64))
		}
		r.memoryGaps = append(r.memoryGaps, gap)
	}
	return err
}

// listOtherSigners returns the holders of the signing keys that were active recently, and that no answering gateway has.
// A holder is a process of its own even if such a gateway has its name: a replaced server can run again.
func (r *replay) listOtherSigners() (names []string, err error) {
	keys := maps.Clone(r.recentKeyChanges)
	for _, head := range r.journal.heads {
		for keyID := range head.ActiveKeys {
			keys[keyID] = r.recentKeyChanges[keyID]
		}
	}
	for _, state := range r.sources.Gateways {
		delete(keys, state.RecordKeyID)
		delete(keys, state.CheckpointKeyID)
	}
	for _, keyID := range slices.Sorted(maps.Keys(keys)) {
		change := keys[keyID]
		if change == nil {
			if change, err = r.readCertificate(keyID); err != nil {
				return nil, err
			}
		}
		switch {
		case change == nil:
			names = append(names, "with key "+keyID.String())
		case change.Purpose != evidence.PurposeRecords:
		case slices.ContainsFunc(r.sources.Gateways, func(state *gatewayState) bool { return state.Name == change.Name }):
			names = append(names, change.Name+" with its other key "+keyID.String())
		default:
			names = append(names, change.Name)
		}
	}
	return names, nil
}

// readCertificate returns nil if the evidence table lacks the record.
func (r *replay) readCertificate(keyID evidence.KeyID) (*evidence.KeyChange, error) {
	result, err := r.lookUpRequest(evidence.ComputeKeyChangeDigest(evidence.ActionCertify, keyID))
	if err != nil || result.Outcome != txn.OutcomeCommitted || r.attempts[result.StartTimestamp] != nil {
		return nil, err
	}
	row, err := awaitCall(r.step, func(deadline time.Duration, done func(txn.Evidence, error)) {
		r.client.ReadEvidence(result.StartTimestamp, deadline, done)
	})
	if errors.Is(err, txn.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_, record, err := evidence.ParseStored(row.Value)
	return record.KeyChange, err
}

// checkGatewayCoverage reports whether every gateway remembers the outcomes in a tail from finalTimestamp on. It adds each that does not to the report.
func (r *replay) checkGatewayCoverage(tailIndex int, finalTimestamp uint64) bool {
	return r.checkMemoryGaps(finalTimestamp, func(gap *memoryGap) uint64 { return gap.getTimestamp(tailIndex) })
}

// checkAttemptCoverage is checkGatewayCoverage for one attempt.
func (r *replay) checkAttemptCoverage(a *attempt) bool {
	tailIndex, finalTimestamp := int(r.client.GetEvidenceKey(a.start)[1]), max(a.start, a.getSentCommit())
	if !a.isLocked || r.lacksEvidence(a.start) {
		return r.checkGatewayCoverage(tailIndex, finalTimestamp)
	}
	return r.checkMemoryGaps(finalTimestamp, func(gap *memoryGap) uint64 { return gap.getLockTimestamp(tailIndex, a) })
}

func (r *replay) checkMemoryGaps(finalTimestamp uint64, getTimestamp func(*memoryGap) uint64) (isCovered bool) {
	isCovered = true
	for _, gap := range r.memoryGaps {
		switch {
		case finalTimestamp > getTimestamp(gap):
			continue
		case gap.isBeforeUpgrade:
			if isCovered { // This gap is the last. A new or restored cluster also has it, up to about the start of its gateways.
				r.addLossReason("the cluster has not recorded whether a gateway has been removed before the end of its upgrade, and may have answered until then")
			}
		case gap.name == "":
			r.addLossReason("a gateway that has been removed may have answered until timestamp=%d", gap.processTimestamp)
		case gap.processTimestamp == math.MaxUint64:
			r.addLossReason("gateway %s has not answered: if it runs, make it reachable; otherwise make sure that its process has ended", gap.name)
		case finalTimestamp <= gap.processTimestamp:
			r.addLossReason("gateway %s has restarted, and has forgotten its earlier answers", gap.name)
		default:
			r.addLossReason("gateway %s has dropped its oldest answers", gap.name)
		}
		isCovered = false
	}
	return isCovered
}

// findUnverifiedTimestamp looks for attempts whose evidence row and request row may both be lost, and that no source covers.
func (r *replay) findUnverifiedTimestamp() error {
	requestRanges := r.listRanges(keyspace.TableRequest)
	requestLow, requestHigh := uint64(0), r.lostRowBound
	if len(requestRanges) > 0 {
		if requestHigh = r.bound; r.lostRowBound == 0 {
			requestLow = findLowestTimestamp(requestRanges)
		}
	}
	if len(r.windows) > 0 && len(requestRanges) > 0 && r.sources.Backup == nil && !r.request.WithoutBackup && !r.isDecided {
		return fmt.Errorf("%w: an evidence tail and a request range are both lost, so only a backup may have some transfers after timestamp=%d; "+
			"repeat the command with --backup, or with --without-backup if there is none", ErrRefused, r.windowLow)
	}
	for _, window := range r.windows {
		// An outcome that the backup lacks has its final timestamp after the recovery point, whenever it started.
		low := max(window.low, requestLow, r.getCoveredStart(), 1)
		isUnverified := low < min(window.high, requestHigh) && !r.checkGatewayCoverage(window.tailIndex, max(low, r.getBackupTimestamp())+1)
		if isUnverified && (r.response.UnverifiedTimestamp == 0 || low < r.response.UnverifiedTimestamp) {
			r.response.UnverifiedTimestamp = low
		}
	}
	if r.lacksFormat1Source = r.mayLackFormat1Rows() && r.getBackupTimestamp() < r.journal.uncommittedFrom-1; r.lacksFormat1Source {
		r.addLossReason("a survivor may lack refusals and cancellations of storage format 1, which only a backup from after that upgrade has")
	}
	return nil
}

// mayLackFormat1Rows reports whether a survivor may lack a request row that has no copy in the evidence table.
func (r *replay) mayLackFormat1Rows() bool {
	bound := r.journal.uncommittedFrom - 1
	return bound > 0 && (r.lacksFirstRequestPeriod || findLowestTimestamp(r.listRanges(keyspace.TableRequest)) < bound)
}
