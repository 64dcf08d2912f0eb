package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// keyKind is what two transfers with an equal rowKey have in common. It is the key's last byte, and a line reports its lowest.
type keyKind byte

const (
	keyIDAndContent keyKind = iota
	// keyContent covers one posting or net amount, because an export may start or end within a transfer.
	keyContent
	keyID
	// keyExternalID covers one posting or net amount, or only its accounts, and the external ID of its transfer.
	keyExternalID
)

func computeRowKey(kind keyKind, data []byte) rowKey {
	hash := sha256.Sum256(data)
	hash[rowKeyBytes-1] = byte(kind)
	return rowKey(hash[:])
}

func (k rowKey) getKind() keyKind { return keyKind(k[rowKeyBytes-1]) }

// normalizeText removes what differs between two exports of one id or reference: letter case, the Unicode form, leading zeros,
// the fraction of a whole number, and the marks around a spreadsheet's text or a GUID. Only an empty text gives an empty result.
func normalizeText(text string) string {
	if text == "" {
		return ""
	}
	text = strings.ToLower(norm.NFC.String(strings.Trim(text, `'="{}`)))
	// Three zeros may be a group of thousands.
	if index := strings.LastIndexAny(text, ".,"); index >= 0 && (text[index+1:] == "0" || text[index+1:] == "00") {
		text = text[:index]
	}
	return "0" + strings.TrimLeft(text, "0")
}

// encodeContent returns all that the row of posting says, except its id.
func (r *record) encodeContent(posting *kaldenv1.Posting) []byte {
	return convertTransfer(&kaldenv1.ImportedTransfer{
		Postings: []*kaldenv1.Posting{posting}, OriginalTime: r.transfer.OriginalTime, ValueDate: r.transfer.ValueDate, Reference: normalizeText(r.transfer.Reference),
	}).AppendBody(make([]byte, 0, 256))
}

func (r *record) hasUsableID() bool { return r.id != "" && !ambiguousIDPattern.MatchString(r.id) }

// getSourceID returns what the ledger stores of the id of r: nothing of a placeholder, and a hash of one that it would refuse.
// The ID is normalized, so that a file resumes after a spreadsheet has saved it in another spelling.
func (r *record) getSourceID() string {
	if !r.hasUsableID() {
		return ""
	}
	sourceID := cmp.Or(strings.TrimPrefix(normalizeText(r.id), "0"), "0")
	if ledger.ValidateSourceID(sourceID) != nil {
		return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(sourceID)))
	}
	return sourceID
}

// computeExportGroup returns a number that the transfers of one export share, unless only some of them have an id.
// Those count as two exports, because JSON Lines, or CSV without its header, concatenate without a visible boundary.
func (r *record) computeExportGroup() int {
	if !r.hasUsableID() {
		return 2 * r.partLine
	}
	return 2*r.partLine + 1
}

// indexTransfer adds the keys that no other transfer of the file may have.
func (i *importer) indexTransfer(index *duplicateIndex, next record) error {
	id := normalizeText(next.id)
	if id != "" && !i.AllowRepeatedIDs {
		if err := index.addKey(computeRowKey(keyID, []byte(id)), next.line, next.line); err != nil {
			return err
		}
	}
	postings := listComparedPostings(next.transfer)
	if err := i.indexExternalID(index, next, postings); err != nil || i.AllowEqualRows {
		return err
	}
	exportGroup := next.computeExportGroup()
	for postingIndex, posting := range postings {
		// One export can have equal transfers. In two, different IDs do not exclude an overlap: each may number or format them in its own way.
		content := next.encodeContent(posting)
		err := index.addKey(computeRowKey(keyContent, content), next.line, exportGroup)
		if err == nil && id != "" && postingIndex < len(next.transfer.Postings) {
			err = index.addKey(computeRowKey(keyIDAndContent, append(content, id...)), next.line, next.line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRepeatedRows adds a fault for each of the first lines that repeat a key of index.
func (i *importer) checkRepeatedRows(ctx context.Context, index *duplicateIndex) error {
	var duplicates []duplicate
	err := index.findDuplicates(ctx, func(found duplicate) {
		position, hasLine := slices.BinarySearchFunc(duplicates, found.line, func(other duplicate, line int) int { return cmp.Compare(other.line, line) })
		if !hasLine {
			duplicates = slices.Insert(duplicates, position, found)
			duplicates = duplicates[:min(len(duplicates), maxFaultCount)]
		} else if found.key.getKind() < duplicates[position].key.getKind() {
			duplicates[position] = found
		}
	})
	if err != nil || len(duplicates) == 0 {
		return err
	}
	// The index has only hashes, so the messages need another pass.
	return i.readRecords(ctx, "listing repeated rows", func(next record) bool {
		found := duplicates[0]
		if next.line != found.line {
			return true
		}
		duplicates = duplicates[1:]
		return i.addFault(newDuplicateError(found, next)) && len(duplicates) > 0
	})
}

// describeRepeatedPart names the posting or net amount that has key, or the whole transfer if it has no other.
func (r *record) describeRepeatedPart(key rowKey) string {
	for _, posting := range r.transfer.Postings {
		content := r.encodeContent(posting)
		if key.getKind() == keyIDAndContent {
			content = append(content, normalizeText(r.id)...)
		}
		if len(r.transfer.Postings) > 1 && computeRowKey(key.getKind(), content) == key {
			return fmt.Sprintf("its posting of amount=%d from %q to %q", posting.Amount, posting.DebitAccountId, posting.CreditAccountId)
		}
	}
	if len(r.transfer.Postings) > 1 {
		return "its net amount for an account"
	}
	return "it"
}

func newDuplicateError(found duplicate, repeated record) *LineError {
	subject := repeated.describeRepeatedPart(found.key)
	switch kind := found.key.getKind(); {
	case kind == keyID:
		return newLineError(found.line, "line %d also has id=%.60q, in this or another spelling; set --join-rows if consecutive rows with an identical id are the postings of one transfer, "+
			"or --allow-repeated-ids if separate transfers share an id", found.firstLine, repeated.id)
	case kind == keyExternalID:
		return newLineError(found.line, "line %d has a posting with the same accounts and external_id=%.60q; "+externalIDRemedy, found.firstLine, repeated.transfer.ExternalId)
	case kind == keyIDAndContent:
		return newLineError(found.line, "%s repeats the transfer id=%.60q of line %d; remove it or, if it is not a copy, set --allow-repeated-ids and --allow-equal-rows",
			subject, repeated.id, found.firstLine)
	case found.firstLine < repeated.partLine:
		return newLineError(found.line, "%s also occurs in the transfer at line %d, so the export that starts at line %d may overlap an earlier one; remove it or, if it is not a copy, set --allow-equal-rows",
			subject, found.firstLine, repeated.partLine)
	}
	return newLineError(found.line, "%s also occurs in the transfer at line %d, and one of the two has no id, a rounded one or a placeholder; remove it or, if it is not a copy, set --allow-equal-rows", subject, found.firstLine)
}
