package verifier

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
)

// bundleResult is what the checks of one bundle contribute to the checks of the whole log.
type bundleResult struct {
	hashes              []tlog.Hash
	rootHash            tlog.Hash
	first               evidence.Leaf
	lastCommitTimestamp uint64
	// events holds those of the current record, and eventGroups those of the earlier ones.
	events           []byte
	eventGroups      *eventGroups
	counts           Counts
	statementEffects []statementEffect
	effectBuffer     []evidence.Effect
	stateRecords     []stateRecord
	lateRecords      lateRecordSet
	// leaves receives the decoded records, unless it is nil.
	leaves []evidence.Leaf
}

// statementEffect is an effect on Options.StatementAccountID. entry has no sequence number or running balance yet.
type statementEffect struct {
	effect evidence.Effect
	entry  StatementEntry
}

// checkBundle makes every check that needs no other bundle. It runs concurrently.
func (v *verification) checkBundle(bundle tiles.Tile, leaves [][]byte, keys keySet) (*bundleResult, error) {
	startIndex := bundle.Index * evidence.BundleSize
	storedHashes, err := tiles.ReadHashes(v.store, bundle.GetLeafTile())
	if err != nil {
		return nil, fmt.Errorf("records %d to %d: %w", startIndex, startIndex+uint64(bundle.Width)-1, err)
	}
	result := &bundleResult{hashes: evidence.HashLeaves(leaves), eventGroups: v.emptyGroups.Get().(*eventGroups)}
	result.rootHash = evidence.ComputeRoot(result.hashes)
	return result, v.checkLeaves(logreader.Page{StartIndex: startIndex, Leaves: leaves}, keys, result, func(offset int) error {
		if result.hashes[offset] != storedHashes[offset] {
			return fmt.Errorf("its hash is not the one in file %s: it was changed, moved or inserted", bundle.GetLeafTile().GetPath())
		}
		return nil
	})
}

// checkLeaves adds the records of page to result. It calls checkHash for each record that is otherwise valid.
func (v *verification) checkLeaves(page logreader.Page, keys keySet, result *bundleResult, checkHash func(offset int) error) error {
	for offset, data := range page.Leaves {
		index := page.StartIndex + uint64(offset)
		leaf, err := evidence.ParseLeaf(data)
		if err == nil {
			err = v.checkRecord(index, &leaf, keys, result)
		}
		if err == nil {
			err = checkHash(offset)
		}
		if err != nil {
			return &RecordError{Index: index, TransferID: leaf.TransferID, Reason: err.Error()}
		}
		v.events.groupEvents(result.eventGroups, result.events)
		if offset == 0 {
			result.first = leaf
		} else if leaf.CommitTimestamp <= result.lastCommitTimestamp {
			return newOrderError(index, &leaf, result.lastCommitTimestamp)
		}
		if result.lastCommitTimestamp = leaf.CommitTimestamp; result.leaves != nil {
			result.leaves = append(result.leaves, leaf)
		}
	}
	return nil
}

func newOrderError(index uint64, leaf *evidence.Leaf, previousTimestamp uint64) error {
	return &RecordError{Index: index, TransferID: leaf.TransferID, Reason: fmt.Sprintf(
		"it is out of order: commit timestamp %d does not follow %d", leaf.CommitTimestamp, previousTimestamp)}
}

func (v *verification) checkRecord(index uint64, leaf *evidence.Leaf, keys keySet, result *bundleResult) error {
	if err := v.checkAuthor(index, leaf, keys, result); err != nil {
		return err
	}
	if err := v.checkTimestamps(index, leaf); err != nil {
		return err
	}
	if leaf.Type == evidence.TypeStateSecret || leaf.Type == evidence.TypeStateRoot {
		if err := leaf.CheckStateRecord(); err != nil {
			return err
		}
		result.stateRecords = append(result.stateRecords, stateRecord{leaf.Record, index, leaf.CommitTimestamp})
	}
	if leaf.Type == evidence.TypeAdminAction {
		if err := leaf.CheckAdminAction(); err != nil {
			return err
		}
	}
	result.counts.addRecord(&leaf.Record)
	result.events = appendRecordEvents(result.events[:0], v.postingSeed, index, leaf)
	return v.addEffects(index, leaf, result)
}

func (v *verification) checkAuthor(index uint64, leaf *evidence.Leaf, keys keySet, result *bundleResult) error {
	if leaf.KeyChange != nil {
		return leaf.CheckKeyChange(v.RootKey)
	}
	key := keys[leaf.KeyID]
	if key.certificate == nil || key.certificateIndex > index || key.certificate.Purpose != evidence.PurposeRecords {
		return fmt.Errorf("no earlier record certifies key %s for signing records", leaf.KeyID)
	}
	if key.revocation != nil && key.revocationIndex < index {
		// The sums cannot overflow in a valid log, whose commit timestamps are below 2^63.
		if key.isImmediate || leaf.TransferID > key.revocationTimestamp+evidence.RevocationDelay {
			return fmt.Errorf("it was signed by key %s, which record %d revoked", leaf.KeyID, key.revocationIndex)
		}
		if leaf.CommitTimestamp > key.revocationTimestamp+evidence.RevocationCommitDelay {
			result.lateRecords.addRecords(leaf.KeyID, lateRecords{
				Count: 1, FirstIndex: index, LastIndex: index, LastTransferID: leaf.TransferID, LastCommitTimestamp: leaf.CommitTimestamp,
			})
		}
		result.counts.AfterRevocationCount++
	}
	return leaf.CheckSignature(key.certificate, &v.signatures)
}

func (v *verification) checkTimestamps(index uint64, leaf *evidence.Leaf) error {
	if err := leaf.CheckTimestamps(v.checkpoint.Timestamp); err != nil {
		return err
	}
	if v.earlier != nil && index >= v.earlier.TreeSize && leaf.CommitTimestamp <= v.earlier.Timestamp {
		return fmt.Errorf("it is backdated: the earlier checkpoint omits it, but covers commit timestamp %d", leaf.CommitTimestamp)
	}
	return nil
}

func (v *verification) addEffects(index uint64, leaf *evidence.Leaf, result *bundleResult) (err error) {
	if result.effectBuffer, err = leaf.ComputeEffects(result.effectBuffer); err != nil {
		return err
	}
	for effectIndex := range result.effectBuffer {
		effect := &result.effectBuffer[effectIndex]
		result.events = appendAccountEvent(result.events, index, leaf.TransferID, effect)
		if v.historySecrets != nil {
			result.events = appendHistoryEvent(result.events, v.historySecrets, index, leaf, effect)
		}
		if effect.AccountID == v.StatementAccountID && v.StatementAccountID != "" {
			result.statementEffects = append(result.statementEffects, statementEffect{*effect, StatementEntry{
				RecordIndex: index, TransferID: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp,
				Amount: effect.Amount, ValueDate: leaf.Transfer.ValueDate, Reference: leaf.Transfer.Reference,
				ExternalID: leaf.Transfer.ExternalID, OriginalTime: leaf.Transfer.OriginalTime,
			}})
		}
	}
	return nil
}
