package keyspace

import "encoding/binary"

// A cell key has the form of an account key, so storage and the archive treat both alike. In place of the
// hash it has its shard and three zero bytes. Its "ID" is two numbers in base 128, whose digits have the
// high bit set, so it is never that of an account.

// CellShardCount is the number of spans of TableAccount that hold cells.
const CellShardCount = 32

const (
	cellDigitCount = 9
	// CellKeySize is the length of a cell key.
	CellKeySize = accountPrefixSize + 2*cellDigitCount + 1
)

// CellID identifies a cell. Both fields are below 2^63.
type CellID struct {
	// DueTimestamp orders the cells of a shard.
	DueTimestamp uint64
	// RecordID selects the shard. The cell's commit timestamps are above it.
	RecordID uint64
}

// AppendCellKey appends the key of a cell.
func AppendCellKey(buffer []byte, id CellID) []byte {
	shard := int(id.RecordID * 0x9e3779b97f4a7c15 >> 32 % CellShardCount)
	return append(appendCellDigits(AppendCellBound(buffer, shard, id.DueTimestamp), id.RecordID), 0)
}

// AppendCellBound appends a key that precedes exactly those cells of shard that are due at or after dueTimestamp.
func AppendCellBound(buffer []byte, shard int, dueTimestamp uint64) []byte {
	return appendCellDigits(append(buffer, byte(TableAccount), byte(shard*(256/CellShardCount)), 0, 0, 0), dueTimestamp)
}

func appendCellDigits(buffer []byte, value uint64) []byte {
	for shift := 7 * (cellDigitCount - 1); shift >= 0; shift -= 7 {
		buffer = append(buffer, 0x80|byte(value>>shift))
	}
	return buffer
}

// GetCellShard returns the shard of a cell key, and the lowest key above that shard.
func GetCellShard(key []byte) (shard int, endKey []byte) {
	return int(key[1]) / (256 / CellShardCount), []byte{byte(TableAccount), key[1], 0, 0, 1}
}

// IsInCellShard reports whether key, which is in TableAccount, lies among the cells.
func IsInCellShard(key []byte) bool {
	return len(key) > accountPrefixSize && key[accountPrefixSize] >= 0x80
}

// GetCellShardPrefix returns the prefix that key, for which IsInCellShard holds, shares with its whole shard.
func GetCellShardPrefix(key []byte) []byte { return key[:accountPrefixSize] }

// ParseCellKey is the inverse of AppendCellKey.
func ParseCellKey(key []byte) (id CellID, isValid bool) {
	if len(key) != CellKeySize {
		return id, false
	}
	for index, digit := range key[accountPrefixSize : accountPrefixSize+cellDigitCount] {
		id.DueTimestamp = id.DueTimestamp<<7 | uint64(digit&0x7f)
		id.RecordID = id.RecordID<<7 | uint64(key[accountPrefixSize+cellDigitCount+index]&0x7f)
	}
	return id, string(key) == string(AppendCellKey(make([]byte, 0, CellKeySize), id))
}

// AppendReplacedVersionKey appends the key of the row that keeps the commit timestamp of a replaced version of the cell with cellKey.
func AppendReplacedVersionKey(buffer, cellKey []byte, startTimestamp uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, cellKey...), startTimestamp)
}

// IsReplacedVersionKey reports whether key is a result of AppendReplacedVersionKey.
func IsReplacedVersionKey(key []byte) bool {
	_, isCell := ParseCellKey(key[:min(len(key), CellKeySize)])
	return isCell && len(key) == CellKeySize+8
}
