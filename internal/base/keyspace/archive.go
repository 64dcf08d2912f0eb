package keyspace

import "bytes"

// archivePrefix precedes the hot key of each archived row. It lies within TableJournal, so an ordinary
// split creates the first cold range, also in a cluster that predates the archive.
var archivePrefix = []byte{byte(TableJournal), 0xff}

// GetArchiveStartKey returns the lowest key of the archive, which ends with TableJournal.
func GetArchiveStartKey() []byte { return bytes.Clone(archivePrefix) }

// IsArchiveKey reports whether key belongs to a cold range.
func IsArchiveKey(key []byte) bool { return bytes.HasPrefix(key, archivePrefix) }

// AppendArchiveKey appends the key under which the row of hotKey is archived.
func AppendArchiveKey(buffer, hotKey []byte) []byte {
	return append(append(buffer, archivePrefix...), hotKey...)
}

// GetHotKey is the inverse of AppendArchiveKey. The result aliases archiveKey.
func GetHotKey(archiveKey []byte) []byte { return archiveKey[len(archivePrefix):] }
