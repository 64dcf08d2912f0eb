package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"strings"
)

// keyKind is what two transfers with an equal rowKey have in common. It is the key's last byte, and a line reports its lowest.
type keyKind byte

const (
	// keyContent covers the content of a transfer, and its normalized id, which may be empty.
	keyContent keyKind = iota
	keyID
)

func computeRowKey(kind keyKind, data []byte) rowKey {
	hash := sha256.Sum256(data)
	hash[rowKeyBytes-1] = byte(kind)
	return rowKey(hash[:])
}

func (k rowKey) getKind() keyKind { return keyKind(k[rowKeyBytes-1]) }

// normalizeID removes what differs between two exports of one id: letter case, leading zeros, and the fraction of a whole number.
func normalizeID(id string) string {
	if id == "" {
		return ""
	}
	return "0" + strings.TrimLeft(strings.TrimSuffix(strings.ToLower(id), ".0"), "0")
}

// indexTransfer adds the keys that no other transfer of the file may have.
func (i *importer) indexTransfer(index *duplicateIndex, next record) error {
	if next.id != "" && !i.AllowRepeatedIDs {
		if err := index.addKey(computeRowKey(keyID, []byte(next.id)), next.line, next.line); err != nil {
			return err
		}
	}
	if i.AllowEqualRows {
		return nil
	}
	group := next.line
	if next.id == "" {
		group = next.partLine // One export can have equal transfers, but in two they may be an overlap.
	}
	content := append(convertTransfer(next.transfer).AppendBody(make([]byte, 0, 256)), normalizeID(next.id)...)
	return index.addKey(computeRowKey(keyContent, content), next.line, group)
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

func newDuplicateError(found duplicate, repeated record) *LineError {
	switch {
	case found.key.getKind() == keyID:
		return newLineError(found.line, "line %d also has id=%.60q; set --join-rows if consecutive rows with one id are the postings of one transfer, "+
			"or --allow-repeated-ids if separate transfers share an id", found.firstLine, repeated.id)
	case repeated.id == "":
		return newLineError(found.line, "it equals line %d, so the export that starts at line %d may overlap an earlier one; remove it or, if it is not a copy, set --allow-equal-rows",
			found.firstLine, repeated.partLine)
	}
	return newLineError(found.line, "it repeats the transfer id=%.60q of line %d; remove it or, if it is not a copy, set --allow-repeated-ids and --allow-equal-rows", repeated.id, found.firstLine)
}
