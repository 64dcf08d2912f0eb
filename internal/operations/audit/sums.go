package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// segmentCount is the API's highest segment_count. The segment of a row is then the top byte of its position.
const segmentCount = 256

// A sumTable is a group of facts that one scan yields.
type sumTable int

const (
	// sumAccounts is compared in each audit, and the others in turns.
	sumAccounts sumTable = iota
	sumEntries
	sumRequests
	// sumCells has the cells that can no longer change.
	sumCells
	sumOpenHolds
	sumTableCount
)

// segmentSum is the sum of the weighted hashes of a segment's facts.
type segmentSum struct {
	Plain uint64 `json:"plain,string"`
	// Positional multiplies each term by its position. If only one position differs, the two differences yield it.
	Positional uint64 `json:"positional,string"`
}

// factSums stands for all facts of a ledger in constant space, so a later audit compares old rows without their records.
type factSums struct {
	// HashKey is secret, so the cluster cannot choose rows whose errors cancel.
	HashKey  string                                  `json:"hash_key"`
	Segments [sumTableCount][segmentCount]segmentSum `json:"segments"`
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeAccountPosition(accountID string) uint32 {
	return crc32.Checksum([]byte(accountID), castagnoliTable)
}

func computeCellPosition(recordID uint64) uint32 {
	const shardCount = 32
	return uint32(recordID*0x9e3779b97f4a7c15>>32%shardCount) * (1 << 32 / shardCount)
}

// locateFact follows the order of the stored keys, independently of the code that writes them.
func locateFact(f *fact) (_ sumTable, position uint32) {
	switch f.kind {
	case factRequest:
		return sumRequests, binary.BigEndian.Uint32([]byte(f.requestDigest + "\x00\x00\x00\x00"))
	case factCellContent:
		return sumCells, computeCellPosition(f.cell.recordID)
	case factOpenHold:
		return sumOpenHolds, computeCellPosition(f.cell.recordID)
	case factEntry, factDetails:
		return sumEntries, computeAccountPosition(f.accountID)
	default:
		return sumAccounts, computeAccountPosition(f.accountID)
	}
}

// isPermanent reports whether the fact is about a row that never changes.
func (f *fact) isPermanent() bool {
	return f.kind == factEntry || f.kind == factDetails || f.kind == factRequest || f.kind == factCellContent && f.cell.state != kaldenv1.Hold_PENDING
}

// computeTerm returns the weighted and keyed hash of a fact.
func computeTerm(hashKey string, hashed *fact, weight int) uint64 {
	hash := sha256.Sum256(appendFields(append(make([]byte, 0, 256), hashKey...), reflect.ValueOf(hashed).Elem(), factFields))
	return uint64(weight) * (binary.BigEndian.Uint64(hash[:]) | 1) // An odd value has no zero multiple.
}

// addFact is safe for concurrent use.
func (s *factSums) addFact(added fact, weight int) {
	table, position := locateFact(&added)
	sum, term := &s.Segments[table][position>>24], computeTerm(s.HashKey, &added, weight)
	atomic.AddUint64(&sum.Plain, term)
	atomic.AddUint64(&sum.Positional, term*uint64(position))
}

// field describes a field of a struct.
type field struct {
	name   string
	nested []field
}

var factFields = listFields(reflect.TypeFor[fact]())

func listFields(structType reflect.Type) (fields []field) {
	for described := range structType.Fields() {
		if fields = append(fields, field{name: described.Name}); described.Type.Kind() == reflect.Struct {
			fields[len(fields)-1].nested = listFields(described.Type)
		}
	}
	return fields
}

// appendFields encodes the names and values of the fields that are not zero, so a new field leaves stored sums valid.
func appendFields(buffer []byte, value reflect.Value, fields []field) []byte {
	for index, described := range fields {
		switch member := value.Field(index); {
		case member.IsZero():
		case described.nested != nil:
			buffer = append(appendFields(append(append(buffer, described.name...), '{'), member, described.nested), '}')
		case member.Kind() == reflect.Bool:
			buffer = append(append(buffer, described.name...), ';')
		case member.CanInt():
			buffer = binary.AppendVarint(append(append(buffer, described.name...), '='), member.Int())
		case member.CanUint():
			buffer = binary.AppendUvarint(append(append(buffer, described.name...), '='), member.Uint())
		default:
			buffer = append(binary.AppendUvarint(append(append(buffer, described.name...), '='), uint64(member.Len())), member.String()...)
		}
	}
	return buffer
}

// findPosition returns the position in the segment that alone explains why two of its sums differ.
func findPosition(segmentIndex int, expected, stored segmentSum) (_ uint32, isFound bool) {
	plain, positional := expected.Plain-stored.Plain, expected.Positional-stored.Positional
	for position := uint64(segmentIndex) << 24; position < uint64(segmentIndex+1)<<24; position++ {
		if plain*position == positional {
			return uint32(position), true
		}
	}
	return 0, false
}
