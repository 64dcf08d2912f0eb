package keyspace

import "bytes"

// indexPrefix precedes the name of each row of the search index. It follows all other derived rows.
var indexPrefix = AppendDerivedKey(nil, []byte{0xff})

// AppendIndexKey appends the key of the index row with name. The index ends where the archive starts.
func AppendIndexKey(buffer, name []byte) []byte {
	return append(append(buffer, indexPrefix...), name...)
}

// IsIndexKey reports whether key is a result of AppendIndexKey.
func IsIndexKey(key []byte) bool { return bytes.HasPrefix(key, indexPrefix) }

// GetIndexName is the inverse of AppendIndexKey. The result aliases key, and is nil for a key outside the index.
func GetIndexName(key []byte) []byte {
	if !IsIndexKey(key) {
		return nil
	}
	return key[len(indexPrefix):]
}
