package recovery

import (
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A gateway that has had no answer to a primary commit has its record and its commit timestamp, but not its outcome.
// Resolvers may have finished it on the lost replicas, where reads and the sealer then saw it.

// maxUnansweredBytes bounds those records in a gatewayState. Further ones count as evicted.
const maxUnansweredBytes = 1 << 20

func (s *step) describeUnanswered(state *gatewayState, unanswered []mvcc.Evidence) error {
	s.restrictLookupCoverage(state.LockCoverage)
	byteCount := 0
	for _, row := range unanswered {
		_, record, err := evidence.ParseStored(row.Value)
		if err != nil {
			return err
		}
		if s.findDecidingRange(new(newCommit(row, record.RequestDigest))) == nil {
			continue
		}
		if byteCount += len(row.Value); byteCount <= maxUnansweredBytes {
			state.Unanswered = append(state.Unanswered, row)
		} else {
			evicted := &state.EvictedTimestamps[s.client.GetEvidenceKey(row.StartTimestamp)[1]]
			*evicted = max(*evicted, row.CommitTimestamp)
			state.LockCoverage.EvictedTimestamp = max(state.LockCoverage.EvictedTimestamp, row.CommitTimestamp)
		}
	}
	isUnanswered := map[uint64]bool{}
	state.Observations = map[string]txn.Observation{}
	for _, sender := range append(slices.Clip(s.sources.Gateways), state) {
		for _, row := range sender.Unanswered {
			if isUnanswered[row.StartTimestamp] = true; !s.mayHaveShown(row) {
				state.UnreadTransferIDs = append(state.UnreadTransferIDs, row.StartTimestamp)
			} else {
				s.addObservations(state, row)
			}
		}
	}
	state.UnreadTransferIDs = slices.Compact(slices.Sorted(slices.Values(state.UnreadTransferIDs)))
	state.SealedTransferIDs = slices.DeleteFunc(s.Sealer.ListRecentlySealed(), func(transferID uint64) bool { return !isUnanswered[transferID] })
	return nil
}

// restrictLookupCoverage omits the lookups of rows that a complete request range has, or has moved to a complete archive.
func (s *step) restrictLookupCoverage(coverage *txn.LockCoverage) {
	if slices.ContainsFunc(s.ranges, func(target *incompleteRange) bool { return keyspace.IsArchiveKey(target.StartKey) }) {
		return
	}
	var descriptors []*protocol.Descriptor
	for _, target := range s.listRanges(keyspace.TableRequest) {
		descriptors = append(descriptors, target.Descriptor)
	}
	s.Transactions.RestrictLookupCoverage(coverage, descriptors)
}

func (s *step) addObservations(state *gatewayState, row mvcc.Evidence) {
	_, record, _ := evidence.ParseStored(row.Value) // collectUnanswered reports a malformed one.
	for _, event := range listEvents(&record, nil) {
		if observation := s.Transactions.GetObservation(keyspace.AppendAccountKey(nil, event.add.AccountID)); observation.Timestamp >= row.CommitTimestamp {
			state.Observations[event.add.AccountID] = observation
		}
	}
}

// mayHaveShown omits the complete ranges, which show such a commit themselves.
func (s *step) mayHaveShown(row mvcc.Evidence) (mayHaveRead bool) {
	_, record, err := evidence.ParseStored(row.Value)
	mayHaveRead = err != nil || s.Transactions.MayHaveScanned(row.CommitTimestamp) || s.Transactions.MayHaveEvictedLookup(record.RequestDigest, row.CommitTimestamp) ||
		s.lacksEvidence(row.StartTimestamp) && s.Transactions.MayHaveRead(s.client.GetEvidenceKey(row.StartTimestamp), row.CommitTimestamp)
	if mayHaveRead || record.Type == evidence.TypeKeyChange {
		return mayHaveRead
	}
	writes, err := ledger.PlanRecord(&record)
	writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: row.StartTimestamp}, func(key, _ []byte) {
		mayHaveRead = mayHaveRead || s.findRange(key) != nil && s.Transactions.MayHaveRead(key, row.CommitTimestamp)
	})
	return mayHaveRead || err != nil
}

func (r *replay) collectUnanswered() error {
	for _, state := range r.sources.Gateways {
		for _, row := range state.Unanswered {
			_, record, err := evidence.ParseStored(row.Value)
			if err != nil {
				return err
			}
			if row.StartTimestamp <= r.bound {
				sent := r.getAttempt(row.StartTimestamp)
				sent.digest, sent.stored, sent.record, sent.sentCommit = record.RequestDigest, row.Value, &record, row.CommitTimestamp
			}
		}
	}
	for _, state := range r.sources.Gateways {
		for _, transferID := range state.SealedTransferIDs {
			if sent := r.attempts[transferID]; sent != nil && sent.sentCommit != 0 {
				sent.isSealed = true
			}
		}
	}
	return nil
}

// checkUnread reports whether no read has shown an attempt. It adds each gateway that may have served one to the report.
func (r *replay) checkUnread(sent *attempt) (isUnread bool) {
	isUnread = true
	for _, state := range r.sources.Gateways {
		if _, isListed := slices.BinarySearch(state.UnreadTransferIDs, sent.start); sent.sentCommit != 0 && !isListed {
			r.addLossReason("a read through gateway %s may have shown a commit whose call ended UNKNOWN", state.Name)
			isUnread = false
		}
	}
	return isUnread
}
