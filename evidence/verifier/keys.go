package verifier

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
)

// keyHistory holds the first certificate and the first revocation of one key, and its widest endorsement. Each may be nil.
type keyHistory struct {
	certificate         *evidence.KeyChange
	certificateIndex    uint64
	revocation          *evidence.KeyChange
	revocationIndex     uint64
	revocationTimestamp uint64
	// isImmediate is evidence.Record.IsImmediate of the revocation.
	isImmediate bool
	endorsement *evidence.KeyChange
}

// keySet is immutable, so that workers can share it.
type keySet map[evidence.KeyID]keyHistory

// addKeyChanges returns the set with the key changes among leaves added. It skips a malformed change and
// checks no issuer, because checkBundle fails on such a record before any record that depends on it.
func (s keySet) addKeyChanges(startIndex uint64, leaves [][]byte) keySet {
	isCopied := false
	for offset, data := range leaves {
		if _, stored, err := evidence.CutLeaf(data); err != nil || !evidence.IsKeyChange(stored) {
			continue
		}
		if !isCopied {
			copied := make(keySet, len(s)+1)
			maps.Copy(copied, s)
			s, isCopied = copied, true
		}
		s.addKeyChange(startIndex+uint64(offset), data)
	}
	return s
}

// addKeyChange may be called only before s is shared.
func (s keySet) addKeyChange(index uint64, data []byte) {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil || leaf.KeyChange == nil {
		return
	}
	key := s[leaf.KeyID]
	if leaf.KeyChange.Action == evidence.ActionCertify && key.certificate == nil {
		key.certificate, key.certificateIndex = leaf.KeyChange, index
	}
	if leaf.KeyChange.Action == evidence.ActionRevoke && key.revocation == nil {
		key.revocation, key.revocationIndex, key.revocationTimestamp = leaf.KeyChange, index, leaf.CommitTimestamp
		key.isImmediate = leaf.IsImmediate
	}
	if leaf.KeyChange.Action == evidence.ActionEndorse && !key.isEndorsed(leaf.KeyChange.EndorsedTimestamp) {
		key.endorsement = leaf.KeyChange
	}
	s[leaf.KeyID] = key
}

func (k *keyHistory) isEndorsed(commitTimestamp uint64) bool {
	return k.endorsement != nil && commitTimestamp <= k.endorsement.EndorsedTimestamp
}

// lateRecords describes the records of one key that exceed only evidence.RevocationCommitDelay.
type lateRecords struct {
	Count, FirstIndex                              uint64
	LastIndex, LastTransferID, LastCommitTimestamp uint64
}

// lateRecordSet holds what a later endorsement must cover.
type lateRecordSet map[evidence.KeyID]lateRecords

// addRecords must be called in log order.
func (s *lateRecordSet) addRecords(keyID evidence.KeyID, added lateRecords) {
	if *s == nil {
		*s = lateRecordSet{}
	}
	if earlier, exists := (*s)[keyID]; exists {
		added.Count, added.FirstIndex = earlier.Count+added.Count, earlier.FirstIndex
	}
	(*s)[keyID] = added
}

// checkEndorsements requires that s has all key changes of the log.
func (s keySet) checkEndorsements(late lateRecordSet) error {
	for _, keyID := range slices.Sorted(maps.Keys(late)) {
		if key, records := s[keyID], late[keyID]; !key.isEndorsed(records.LastCommitTimestamp) {
			return &RecordError{Index: records.LastIndex, TransferID: records.LastTransferID, Reason: fmt.Sprintf(
				"it was signed by key %s, which record %d revoked over 25 hours before; it is the last of %d such records from record %d on, "+
					"and no endorsement covers its commit_timestamp=%d", keyID, key.revocationIndex, records.Count, records.FirstIndex, records.LastCommitTimestamp)}
		}
	}
	return nil
}

// checkCheckpointKey returns an error if the checkpoint's tree holds the revocation of its own key.
func (s keySet) checkCheckpointKey(checkpoint *evidence.Checkpoint) error {
	keyID := checkpoint.Certificate.GetKeyID()
	if key := s[keyID]; key.revocation != nil && key.revocationIndex < checkpoint.TreeSize {
		return fmt.Errorf("the checkpoint of %d records was signed by key %s, which record %d revoked", checkpoint.TreeSize, keyID, key.revocationIndex)
	}
	return nil
}

func (s keySet) summarizeKeys() []KeySummary {
	summaries := make([]KeySummary, 0, len(s))
	for _, keyID := range slices.Sorted(maps.Keys(s)) {
		key := s[keyID]
		change := cmp.Or(key.certificate, key.revocation, key.endorsement)
		summaries = append(summaries, KeySummary{
			KeyID: keyID, Name: change.Name, Purpose: change.Purpose.String(), RevocationTimestamp: key.revocationTimestamp,
		})
	}
	return summaries
}
