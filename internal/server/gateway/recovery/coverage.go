package recovery

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// findMemoryGaps expects an answer of each gateway that is registered, is in the cluster file, or has an active signing key.
func (c *factCollector) findMemoryGaps() (gaps []decision.MemoryGap, _ error) {
	if !c.scope.mayLackRequests() && len(c.ranges.listRanges(keyspace.TableJournal)) == 0 {
		return nil, nil
	}
	c.sources.Gateways = slices.DeleteFunc(c.sources.Gateways, func(state *gatewayState) bool { return state.FirstTimestamp == 0 })
	names, err := c.listOtherSigners()
	for _, name := range c.sources.listSilentGateways(c.registry, names) {
		gaps = append(gaps, decision.MemoryGap{Name: name, ProcessTimestamp: math.MaxUint64})
	}
	// The holder of a revoked key still answers lookups and reads. It can have done so from another directory, or until its removal.
	mayHaveRevocation := slices.ContainsFunc(c.scope.journal.heads, func(head *sealer.Head) bool { return head.Timestamp > 0 && !head.LacksRevocations })
	for _, state := range c.sources.Gateways {
		gap := decision.MemoryGap{Name: state.Name, LockCoverage: state.LockCoverage}
		if copy(gap.EvictedTimestamps[:], state.EvictedTimestamps); !state.HasRecordedKey || mayHaveRevocation {
			gap.ProcessTimestamp = state.FirstTimestamp
		}
		gaps = append(gaps, gap)
	}
	gaps = append(gaps, decision.MemoryGap{ProcessTimestamp: c.registry.removalTimestamp})
	if mayHaveRevocation {
		// Each AnnouncedFrom follows the activation of cluster version 4, and so each removal that has no timestamp.
		gap := decision.MemoryGap{ProcessTimestamp: math.MaxUint64, IsBeforeUpgrade: true}
		for _, head := range c.scope.journal.heads {
			gap.ProcessTimestamp = min(gap.ProcessTimestamp, cmp.Or(head.AnnouncedFrom, math.MaxUint64))
		}
		gaps = append(gaps, gap)
	}
	return gaps, err
}

// listOtherSigners names the results of listOtherKeyHolders. A holder is a process of its own even if an answering gateway has its name: a replaced server can run again.
func (c *factCollector) listOtherSigners() (names []string, err error) {
	holders, err := c.listOtherKeyHolders()
	for _, holder := range holders {
		if slices.ContainsFunc(c.sources.Gateways, func(state *gatewayState) bool { return state.Name == holder.name }) {
			holder.name += " with its other key " + holder.keyID.String()
		}
		names = append(names, holder.name)
	}
	return names, err
}

type keyHolder struct {
	name  string
	keyID evidence.KeyID
}

// listOtherKeyHolders returns the holders of the signing keys that were active recently, and that no answering gateway has.
func (c *factCollector) listOtherKeyHolders() (holders []keyHolder, err error) {
	keys := maps.Clone(c.recentKeyChanges)
	for _, head := range c.scope.journal.heads {
		for keyID := range head.ActiveKeys {
			keys[keyID] = c.recentKeyChanges[keyID]
		}
	}
	for _, state := range c.sources.Gateways {
		delete(keys, state.RecordKeyID)
		delete(keys, state.CheckpointKeyID)
	}
	for _, keyID := range slices.Sorted(maps.Keys(keys)) {
		change := keys[keyID]
		if change == nil {
			if change, err = c.readCertificate(keyID); err != nil {
				return nil, err
			}
		}
		if change == nil {
			holders = append(holders, keyHolder{"with key " + keyID.String(), keyID})
		} else if change.Purpose == evidence.PurposeRecords {
			holders = append(holders, keyHolder{change.Name, keyID})
		}
	}
	return holders, nil
}

// readCertificate returns nil if the evidence table lacks the record.
func (c *factCollector) readCertificate(keyID evidence.KeyID) (*evidence.KeyChange, error) {
	result, err := c.lookUpRequest(evidence.ComputeKeyChangeDigest(evidence.ActionCertify, keyID))
	if err != nil || result.Outcome != txn.OutcomeCommitted || c.attempts[result.StartTimestamp] != nil {
		return nil, err
	}
	row, err := awaitCall(c.rangeClient, func(deadline time.Duration, done func(txn.Evidence, error)) {
		c.transactions.ReadEvidence(result.StartTimestamp, deadline, done)
	})
	if errors.Is(err, txn.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_, record, err := evidence.ParseStored(row.Value)
	return record.KeyChange, err
}

func (c *factCollector) requireBackupChoice() error {
	if len(c.scope.windows) > 0 && len(c.ranges.listRanges(keyspace.TableRequest)) > 0 && c.sources.Backup == nil && !c.isWithoutBackup && !c.scope.isDecided {
		return errNeedsOutcomeBackup
	}
	return nil
}

// lacksFormat1Source reports whether a survivor may lack a request row that is in neither the evidence table nor the backup.
func (c *factCollector) lacksFormat1Source() bool {
	bound := c.scope.journal.uncommittedFrom - 1
	return c.scope.backup.RecoveryPoint < bound && (c.archiveLoss.lacksFirstRequestPeriod || findLowestTimestamp(c.ranges.listRanges(keyspace.TableRequest)) < bound)
}
