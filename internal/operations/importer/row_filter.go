package importer

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// bloomFilter has two bits for each key.
type bloomFilter [16 << 20]byte

func (f *bloomFilter) listBitIndexes(key []string) [2]uint32 {
	digest := xxhash.New()
	for _, part := range key {
		_, _ = digest.WriteString(part) // It never fails.
		_, _ = digest.WriteString("\n")
	}
	hash := digest.Sum64()
	return [...]uint32{uint32(hash) % uint32(8*len(f)), uint32(hash>>32) % uint32(8*len(f))}
}

func (f *bloomFilter) addKey(key ...string) {
	for _, index := range f.listBitIndexes(key) {
		f[index/8] |= 1 << (index % 8)
	}
}

func (f *bloomFilter) mayHaveKey(key ...string) bool {
	for _, index := range f.listBitIndexes(key) {
		if f[index/8]&(1<<(index%8)) == 0 {
			return false
		}
	}
	return true
}

// rowFilter summarizes the new rows in constant memory. It passes every entry that one of them may repeat.
// An entry has only a net amount, so details decides whether to read its transfer, and the others which of its hashes to keep.
// labels is exact for a small file, and amounts has far fewer keys.
type rowFilter struct{ details, amounts, labels bloomFilter }

// addDetails adds what the statement of accountID would show of a posting.
func (f *rowFilter) addDetails(accountID, counterpartyID string, details rowDetails) {
	f.details.addKey(accountID, counterpartyID)
	f.details.addKey(accountID, "", details[externalIDIndex])
	for index, value := range details {
		f.details.addKey(accountID, counterpartyID, strconv.Itoa(index), value)
	}
}

// addHashes adds the hashes that a stored transfer must not share with row.
func (f *rowFilter) addHashes(row *kaldenv1.ImportedTransfer) {
	hashes := listEntryHashes(row)
	for _, hash := range hashes {
		f.amounts.addKey(string(hash[:]))
	}
	for _, hash := range append(labelHashes(hashes, listConflictingLabels(row)), listExternalIDHashes(row)...) {
		f.labels.addKey(string(hash[:]))
	}
}

// mayHaveExternalID reports whether a new row may have the account and the external ID of entry.
func (f *rowFilter) mayHaveExternalID(accountID string, entry *kaldenv1.Entry) bool {
	externalID := normalizeExternalID(entry.ExternalId)
	return externalID != "" && f.details.mayHaveKey(accountID, "", externalID)
}

// mayHaveDetails reports whether a new row may have the accounts of entry, and no rowDetails that tell them apart.
func (f *rowFilter) mayHaveDetails(accountID string, entry *kaldenv1.Entry) bool {
	values := newRowDetails(entry.ExternalId, entry.Reference, entry.ValueDate)
	return slices.ContainsFunc(entry.CounterpartyAccountIds, func(counterpartyID string) bool {
		for index, value := range values {
			field := strconv.Itoa(index)
			if value != "" && !f.details.mayHaveKey(accountID, counterpartyID, field, value) && !f.details.mayHaveKey(accountID, counterpartyID, field, "") {
				return false
			}
		}
		return f.details.mayHaveKey(accountID, counterpartyID)
	})
}

// selectHashes returns those of listStoredHashes that a new row may have.
func (f *rowFilter) selectHashes(stored *kaldenv1.ImportedTransfer) []entryHash {
	hashes := slices.DeleteFunc(listEntryHashes(stored), func(hash entryHash) bool { return !f.amounts.mayHaveKey(string(hash[:])) })
	hashes = append(labelHashes(hashes, listStoredLabels(stored)), listExternalIDHashes(stored)...)
	return slices.DeleteFunc(hashes, func(hash entryHash) bool { return !f.labels.mayHaveKey(string(hash[:])) })
}
