package recovery

import (
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// A gateway that has had no answer to a primary commit has its record and its commit timestamp, but not its outcome.
// Resolvers may have finished it on the lost replicas, where reads and the sealer then saw it.

// maxUnansweredBytes bounds those records in a gatewayState. Further ones count as evicted.
const maxUnansweredBytes = 1 << 20

func (s *outcomeSupplier) describeUnanswered(state *gatewayState, unanswered []mvcc.Evidence, others []*gatewayState) error {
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
			evicted := &state.EvictedTimestamps[s.transactions.GetEvidenceKey(row.StartTimestamp)[1]]
			*evicted = max(*evicted, row.CommitTimestamp)
			state.LockCoverage.EvictedTimestamp = max(state.LockCoverage.EvictedTimestamp, row.CommitTimestamp)
		}
	}
	isUnanswered := map[uint64]bool{}
	state.Observations = map[string]txn.Observation{}
	for _, sender := range append(slices.Clip(others), state) {
		for _, row := range sender.Unanswered {
			if isUnanswered[row.StartTimestamp] = true; !s.mayHaveShown(row) {
				state.UnreadTransferIDs = append(state.UnreadTransferIDs, row.StartTimestamp)
			} else {
				s.addObservations(state, row)
			}
		}
	}
	state.UnreadTransferIDs = slices.Compact(slices.Sorted(slices.Values(state.UnreadTransferIDs)))
	state.SealedTransferIDs = slices.DeleteFunc(s.gateway.Sealer.ListRecentlySealed(), func(transferID uint64) bool { return !isUnanswered[transferID] })
	return nil
}

func (s *outcomeSupplier) hasIncompleteArchive() bool {
	return slices.ContainsFunc(s.ranges, func(target *incompleteRange) bool { return keyspace.IsArchiveKey(target.StartKey) })
}

// restrictLookupCoverage omits the lookups of rows that a complete request range has, or has moved to a complete archive.
func (s *outcomeSupplier) restrictLookupCoverage(coverage *txn.LockCoverage) {
	if s.hasIncompleteArchive() {
		return
	}
	var descriptors []*protocol.Descriptor
	for _, target := range s.ranges.listRanges(keyspace.TableRequest) {
		descriptors = append(descriptors, target.Descriptor)
	}
	s.gateway.Transactions.RestrictLookupCoverage(coverage, descriptors)
}

func (s *outcomeSupplier) addObservations(state *gatewayState, row mvcc.Evidence) {
	_, record, _ := evidence.ParseStored(row.Value) // collectUnanswered reports a malformed one.
	for _, event := range decision.ListEvents(&record) {
		if observation := s.gateway.Transactions.GetObservation(keyspace.AppendAccountKey(nil, event.Add.AccountID)); observation.Timestamp >= row.CommitTimestamp {
			state.Observations[event.Add.AccountID] = observation
		}
	}
}

// mayHaveShown omits the complete ranges, which show such a commit themselves, unless they may have purged it into an incomplete archive.
func (s *outcomeSupplier) mayHaveShown(row mvcc.Evidence) (mayHaveRead bool) {
	_, record, err := evidence.ParseStored(row.Value)
	mayHaveRead = err != nil || s.gateway.Transactions.MayHaveScanned(row.CommitTimestamp) || s.gateway.Transactions.MayHaveEvictedLookup(record.RequestDigest, row.CommitTimestamp) ||
		s.lacksEvidence(row.StartTimestamp) && s.gateway.Transactions.MayHaveRead(s.transactions.GetEvidenceKey(row.StartTimestamp), row.CommitTimestamp)
	if mayHaveRead || record.Type == evidence.TypeKeyChange {
		return mayHaveRead
	}
	writes, err := ledger.PlanRecord(&record)
	writes.VisitPrewrites(&mvcc.Attempt{StartTimestamp: row.StartTimestamp}, func(key, _ []byte) {
		mayHaveRead = mayHaveRead || (s.ranges.findRange(key) != nil || s.hasIncompleteArchive()) && s.gateway.Transactions.MayHaveRead(key, row.CommitTimestamp)
	})
	return mayHaveRead || err != nil
}
