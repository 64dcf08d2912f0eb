package importer

import (
	"crypto/sha256"
	"fmt"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const externalIDRemedy = "remove this row or, if it is not a copy, set --allow-repeated-external-ids"

// normalizeExternalID returns "" for an ID that identifies no payment. NOTPROVIDED is the placeholder of ISO 20022.
func normalizeExternalID(externalID string) string {
	if externalID == "" || strings.EqualFold(externalID, "NOTPROVIDED") || ambiguousIDPattern.MatchString(externalID) {
		return ""
	}
	return normalizeText(externalID)
}

// listExternalIDHashes covers each of listAccountPairs and the external ID, if transfer has one. It omits the amount,
// because another export may split or sum a payment in another way.
func listExternalIDHashes(transfer *kaldenv1.ImportedTransfer) (hashes []idHash) {
	if externalID := normalizeExternalID(transfer.ExternalId); externalID != "" {
		for _, posting := range listAccountPairs(transfer) {
			hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", posting.DebitAccountId, posting.CreditAccountId, externalID))
			hashes = append(hashes, idHash(hash[:]))
		}
	}
	return hashes
}

// indexExternalID adds the keys of next, if it has an external ID. Within one export, different IDs or amounts tell two of postings apart.
func (i *importer) indexExternalID(index *duplicateIndex, next record, postings []*kaldenv1.Posting) error {
	externalID := normalizeExternalID(next.transfer.ExternalId)
	if externalID == "" || i.AllowRepeatedExternalIDs {
		return nil
	}
	for _, hash := range listExternalIDHashes(next.transfer) {
		if err := index.addKey(computeRowKey(keyExternalID, hash[:]), next.line, next.computeExportGroup()); err != nil {
			return err
		}
	}
	if next.hasUsableID() && !i.AllowRepeatedIDs {
		return nil
	}
	for _, posting := range postings {
		content := convertTransfer(&kaldenv1.ImportedTransfer{Postings: []*kaldenv1.Posting{posting}, Reference: externalID}).AppendBody(make([]byte, 0, 256))
		if err := index.addKey(computeRowKey(keyExternalID, content), next.line, next.line); err != nil {
			return err
		}
	}
	return nil
}
