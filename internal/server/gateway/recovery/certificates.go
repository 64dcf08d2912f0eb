package recovery

import (
	"bytes"
	"maps"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// supplyCertificateCopies stores the unsealed certificates that a lost tail lacks, of the keys of the gateways and of the collected records.
// It must follow collectFacts, whose result is out of date if hasSupplied is set.
func (c *factCollector) supplyCertificateCopies() (hasSupplied bool, _ error) {
	if len(c.scope.windows) == 0 || c.scope.isDecided {
		return false, nil
	}
	var outcomes []outcome
	for _, keyID := range c.listUnrecordedKeys() {
		var copied *sealer.CertificateCopy
		if err := c.completeCall(func(deadline time.Duration) (err error) {
			copied, err = sealer.ReadCertificateCopy(c.task, c.transactions, keyID, deadline)
			return err
		}); err != nil {
			return false, err
		} else if copied == nil {
			continue
		}
		commit := newCommit(copied.Evidence, copied.Certificate.ComputeDigest())
		if isLost, err := c.isLostCertificate(&commit); err != nil {
			return false, err
		} else if isLost {
			outcomes = append(outcomes, commit)
		}
	}
	_, err := (&outcomeSupplier{c.rangeClient, c.scope.journal, c.scope.certainTimestamp}).supplyOutcomes(outcomes)
	return len(outcomes) > 0, err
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

// listCopiedCertificates returns those of missing that are unsealed certificates of the gateways, and have a readable copy.
func (v *replayPreview) listCopiedCertificates(missing missingRecords) (transferIDs []uint64) {
	for _, keyID := range v.sources.listKeyIDs() {
		digest := evidence.ComputeKeyChangeDigest(evidence.ActionCertify, keyID)
		if !slices.ContainsFunc(slices.Collect(maps.Values(missing)), func(record *kaldenv1.UnestablishedTransfer) bool { return bytes.Equal(record.RequestDigest, digest[:]) }) {
			continue
		}
		copied, err := sealer.ReadCertificateCopy(v.client.task, v.client.gateway.Transactions, keyID, v.client.getDeadline(operationTimeout))
		if err == nil && copied != nil && copied.CommitTimestamp > v.journal.sealedTimestamp {
			transferIDs = append(transferIDs, copied.StartTimestamp)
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
