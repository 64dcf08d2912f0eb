package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// supplyCertificateCopies stores the unsealed certificates that a lost tail lacks.
// It must follow collectFacts, whose result is out of date if hasSupplied is set.
func (c *factCollector) supplyCertificateCopies() (hasSupplied bool, _ error) {
	if len(c.scope.windows) == 0 || c.scope.isDecided {
		return false, nil
	}
	var outcomes []outcome
	for digests := range slices.Chunk(c.listCandidateDigests(), supplyBatchSize) {
		var copies []*sealer.CertificateCopy
		if err := c.completeCall(func(deadline time.Duration) (err error) {
			copies, err = sealer.ReadCertificateCopies(c.task, c.transactions, digests, deadline)
			return err
		}); err != nil {
			return false, err
		}
		for _, copied := range copies {
			commit := newCommit(copied.Evidence, copied.Certificate.ComputeDigest())
			if isLost, err := c.isLostCertificate(&commit); err != nil {
				return false, err
			} else if isLost {
				outcomes = append(outcomes, commit)
			}
		}
	}
	_, err := (&outcomeSupplier{c.rangeClient, c.scope.journal, c.scope.certainTimestamp, c.scope.bound}).supplyOutcomes(outcomes)
	return len(outcomes) > 0, err
}

// listCandidateDigests returns the digests of the certificates of listUnrecordedKeys, and of the unsealed commits without a record.
// Only its request row names the certificate of a key that has signed nothing, and that no gateway has any longer.
func (c *factCollector) listCandidateDigests() (digests []txn.Digest) {
	for _, keyID := range c.listUnrecordedKeys() {
		digests = append(digests, evidence.ComputeKeyChangeDigest(evidence.ActionCertify, keyID))
	}
	keyCount := len(digests)
	for _, attempt := range c.listAttempts() {
		isUnsealedCommit := func(row mvcc.Request) bool {
			return row.State == mvcc.RequestCommitted && row.StartTimestamp == attempt.StartTimestamp && row.Timestamp > c.scope.journal.sealedTimestamp
		}
		if attempt.Record == nil && (isUnsealedCommit(attempt.Row) || isUnsealedCommit(attempt.SeenOutcome)) && !slices.Contains(digests[:keyCount], attempt.Digest) {
			digests = append(digests, attempt.Digest)
		}
	}
	return digests
}

// listUnrecordedKeys returns the keys in use that neither a head nor a recent record has.
func (c *factCollector) listUnrecordedKeys() []evidence.KeyID {
	keyIDs := maps.Clone(c.signingKeyIDs)
	for _, attempt := range c.attempts {
		if attempt.Record != nil {
			keyIDs[attempt.Record.KeyID] = true
		}
	}
	for _, keyID := range c.sources.listKeyIDs() {
		keyIDs[keyID] = true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(keyIDs)), func(keyID evidence.KeyID) bool {
		change := c.recentKeyChanges[keyID]
		return change != nil && change.Action == evidence.ActionCertify ||
			slices.ContainsFunc(c.scope.journal.heads, func(head *sealer.Head) bool { return head.ActiveKeys[keyID] != nil })
	})
}

// isLostCertificate also rejects a commit that an earlier recovery has given up, as a head, a later attempt or a complete request range shows.
func (c *factCollector) isLostCertificate(commit *outcome) (bool, error) {
	start := commit.StartTimestamp
	if !c.lacksEvidence(start) || c.ranges.findRange(c.transactions.GetEvidenceKey(start)).Recovery.Stage != protocol.StageMeasured ||
		commit.Timestamp <= c.scope.journal.sealedTimestamp || commit.Timestamp > c.scope.bound {
		return false, nil
	}
	for _, other := range c.attempts {
		if other.Digest == commit.Digest && other.StartTimestamp > commit.Timestamp && (other.HasOwnRow() || other.SeenOutcome.State.IsFinal()) {
			return false, nil
		}
	}
	result, err := c.lookUpRequest(commit.Digest)
	if result.Outcome == txn.OutcomeCommitted {
		return result.StartTimestamp == start, err
	}
	return c.isRowDoubtful(commit.Digest, start), err
}

// listCopiedCertificates returns those of missing that are unsealed certificates, and have a readable copy.
func (v *replayPreview) listCopiedCertificates(missing missingRecords) (transferIDs []uint64) {
	var candidates []txn.Digest
	for _, transferID := range slices.Sorted(maps.Keys(missing)) {
		if record := missing[transferID]; len(record.RequestDigest) == keyspace.DigestSize && record.CommitTimestamp > v.journal.sealedTimestamp {
			candidates = append(candidates, txn.Digest(record.RequestDigest))
		}
	}
	for digests := range slices.Chunk(candidates, supplyBatchSize) {
		copies, err := sealer.ReadCertificateCopies(v.client.task, v.client.gateway.Transactions, digests, v.client.getDeadline(operationTimeout))
		if err != nil {
			break
		}
		for _, copied := range copies {
			if copied.CommitTimestamp > v.journal.sealedTimestamp {
				transferIDs = append(transferIDs, copied.StartTimestamp)
			}
		}
	}
	return transferIDs
}

// listKeyIDs returns the signing keys and the checkpoint keys of the gateways.
func (s *sources) listKeyIDs() (keyIDs []evidence.KeyID) {
	for _, state := range s.Gateways {
		keyIDs = append(keyIDs, state.RecordKeyID, state.CheckpointKeyID)
	}
	return keyIDs
}
