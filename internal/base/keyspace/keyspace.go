// Package keyspace defines the ordered key space that ranges partition. The first byte of a key
// selects its table, and no range spans two tables.
package keyspace

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// Table is the first byte of a key.
type Table byte

// Tables, in key order.
const (
	// TablePlacement and TableOracle each hold one range, which never splits.
	TablePlacement Table = 1
	TableOracle    Table = 2
	// TableAccount keys are a 4-byte hash of the account ID, the ID and a zero byte. The entries
	// of the account follow, suffixed with the complement of their commit timestamp.
	TableAccount Table = 3
	// TableEvidence keys are a tail index byte and the start timestamp.
	TableEvidence Table = 4
	// TableRequest keys are a request digest.
	TableRequest Table = 5
	// TableJournal holds append-only sequences, such as the sealed log. A key is a journal ID
	// byte, which is the head row; items follow, suffixed with the complement of their index. The
	// two highest journal IDs are the prefixes of the derived rows and of the archive.
	TableJournal Table = 6
)

var tableNames = map[Table]string{
	TablePlacement: "placement", TableOracle: "oracle", TableAccount: "account",
	TableEvidence: "evidence", TableRequest: "request", TableJournal: "journal",
}

func (t Table) String() string { return tableNames[t] }

// DigestSize is the length of a request digest.
const DigestSize = 16

// GetTable returns the table of a non-empty key.
func GetTable(key []byte) Table { return Table(key[0]) }

// GetStartKey returns the lowest key of the table.
func (t Table) GetStartKey() []byte { return []byte{byte(t)} }

// GetEndKey returns the exclusive upper bound of the table's keys.
func (t Table) GetEndKey() []byte { return []byte{byte(t) + 1} }

// IsSystem reports whether the table belongs to placement or to the oracle.
func (t Table) IsSystem() bool { return t == TablePlacement || t == TableOracle }

// accountPrefixSize is the length of the table byte and the hash that precede an account ID.
const accountPrefixSize = 5

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// AppendAccountKey appends the key of an account row. The hash spreads sequential account IDs
// evenly over ranges, and lets the first bytes of two keys decide their order. accountID must not contain a zero byte.
func AppendAccountKey[T ~string | ~[]byte](buffer []byte, accountID T) []byte {
	return EndAccountKey(append(BeginAccountKey(buffer), accountID...), len(buffer))
}

// BeginAccountKey starts the key of an account whose ID the caller appends in place.
func BeginAccountKey(buffer []byte) []byte { return append(buffer, byte(TableAccount), 0, 0, 0, 0) }

// EndAccountKey completes the key that BeginAccountKey has started at offset.
func EndAccountKey(buffer []byte, offset int) []byte {
	binary.BigEndian.PutUint32(buffer[offset+1:], crc32.Checksum(buffer[offset+accountPrefixSize:], castagnoliTable))
	return append(buffer, 0)
}

// GetAccountHash returns the hash of the ID in an account key.
func GetAccountHash(accountKey []byte) uint32 { return binary.BigEndian.Uint32(accountKey[1:]) }

// CutAccountKey splits a key of TableAccount into the key of the account row and the rest. It
// returns false if key is shorter than a complete account key.
func CutAccountKey(key []byte) (accountKey, suffix []byte, ok bool) {
	if len(key) <= accountPrefixSize {
		return nil, nil, false
	}
	index := bytes.IndexByte(key[accountPrefixSize:], 0)
	if index < 0 {
		return nil, nil, false
	}
	return key[:accountPrefixSize+index+1], key[accountPrefixSize+index+1:], true
}

// GetAccountID returns the account ID in the key of an account row.
func GetAccountID(accountKey []byte) string { return string(GetAccountIDBytes(accountKey)) }

// GetAccountIDBytes is GetAccountID with a result that aliases accountKey.
func GetAccountIDBytes(accountKey []byte) []byte {
	return accountKey[accountPrefixSize : len(accountKey)-1]
}

// IsAccountKey reports whether key, which is in TableAccount, is a result of AppendAccountKey.
func IsAccountKey(key []byte) bool {
	_, suffix, ok := CutAccountKey(key)
	return ok && len(suffix) == 0 && GetAccountHash(key) == crc32.Checksum(GetAccountIDBytes(key), castagnoliTable)
}

// AppendDescending appends position so that higher positions sort first. After an account key it
// forms an entry key from a commit timestamp, and after a journal key an item key from an index.
func AppendDescending(buffer []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, ^position)
}

// GetTailIndex returns the evidence tail, among tailCount, that holds startTimestamp.
func GetTailIndex(startTimestamp uint64, tailCount int) byte {
	return byte(startTimestamp % uint64(tailCount))
}

// AppendEvidenceKey appends the key of the evidence row with startTimestamp in tail tailIndex.
func AppendEvidenceKey(buffer []byte, tailIndex byte, startTimestamp uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(TableEvidence), tailIndex), startTimestamp)
}

// EvidenceWindowSize is the number of timestamps in a window. Windows start at its multiples. Evidence keys
// share a stored row only within one, and the table splits only between them.
const EvidenceWindowSize = 1 << 14

// AlignEvidenceKey returns the start of the window of key, which is in the evidence table.
func AlignEvidenceKey(key []byte) []byte {
	var padded [10]byte
	size := copy(padded[:], key)
	if timestamp := binary.BigEndian.Uint64(padded[2:]); timestamp%EvidenceWindowSize != 0 {
		return AppendEvidenceKey(nil, key[1], timestamp-timestamp%EvidenceWindowSize)
	}
	return key[:size]
}

// AppendRequestKey appends the key of the request row with digest.
func AppendRequestKey(buffer []byte, digest [DigestSize]byte) []byte {
	return append(append(buffer, byte(TableRequest)), digest[:]...)
}

// AppendJournalKey appends the key of the head row of journal journalID.
func AppendJournalKey(buffer []byte, journalID byte) []byte {
	return append(buffer, byte(TableJournal), journalID)
}

// GetKeyPrefix returns the first 8 bytes of key, padded with zeros. Keys with different prefixes
// compare as their prefixes do.
func GetKeyPrefix(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}
