package keyspace

import "bytes"

// derivedPrefix precedes the name of each derived row. Such a row can be recomputed from the ledger, and is in no backup.
var derivedPrefix = []byte{byte(TableJournal), 0xfe}

// AppendDerivedKey appends the key of the derived row with name.
func AppendDerivedKey(buffer, name []byte) []byte {
	return append(append(buffer, derivedPrefix...), name...)
}

// IsDerivedKey reports whether key is a result of AppendDerivedKey.
func IsDerivedKey(key []byte) bool { return bytes.HasPrefix(key, derivedPrefix) }
