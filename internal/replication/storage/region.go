package storage

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// regions are the key intervals whose rows arrive in random order, and are flushed to runs.
var regions = [...]keyInterval{
	accountRegion:         {keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey()},
	requestRegion:         {keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey()},
	archivedAccountRegion: {keyspace.GetArchiveStartKey(), keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())},
	archivedRequestRegion: {keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey()), keyspace.TableJournal.GetEndKey()},
}

const (
	noRegion = iota - 1
	accountRegion
	requestRegion
	archivedAccountRegion
	archivedRequestRegion
)

func isArchiveRegion(region int) bool { return region >= archivedAccountRegion }

// findRegion returns the region of key in column, and the key at which that result ends, or nil if it does not.
func findRegion(column Column, key []byte) (region int, endKey []byte) {
	if column == ColumnLock {
		return noRegion, nil
	}
	for region := range regions {
		if bytes.Compare(key, regions[region].start) < 0 {
			return noRegion, regions[region].start
		}
		if bytes.Compare(key, regions[region].end) < 0 {
			return region, regions[region].end
		}
	}
	return noRegion, nil
}

// limitKey returns the lower of endKey and limit. A nil limit is unbounded.
func limitKey(endKey, limit []byte) []byte {
	if limit != nil && bytes.Compare(limit, endKey) < 0 {
		return limit
	}
	return endKey
}

// keyInterval is the keys in [start, end), either of rows or of Pebble.
type keyInterval struct{ start, end []byte }

func (i keyInterval) containsKey(key []byte) bool {
	return bytes.Compare(i.start, key) <= 0 && bytes.Compare(key, i.end) < 0
}

func (i keyInterval) overlapsInterval(other keyInterval) bool {
	return bytes.Compare(i.start, other.end) < 0 && bytes.Compare(other.start, i.end) < 0
}

func (i keyInterval) clipTo(other keyInterval) keyInterval {
	if bytes.Compare(i.start, other.start) < 0 {
		i.start = other.start
	}
	return keyInterval{i.start, limitKey(i.end, other.end)}
}

func getSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }
