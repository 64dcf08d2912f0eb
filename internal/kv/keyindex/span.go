package keyindex

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/keyspace"
)

// A prefix is the first prefixBitCount bits of a request digest. Among 1.1e12 of them, 0.1% of new keys match.
const (
	prefixBitCount = 50
	prefixLimit    = 1 << prefixBitCount
)

// span is the prefixes in [start, end).
type span struct{ start, end uint64 }

func (s span) isEmpty() bool { return s.start >= s.end }

func (s span) containsPrefix(prefix uint64) bool { return s.start <= prefix && prefix < s.end }

func (s span) containsSpan(other span) bool { return s.start <= other.start && other.end <= s.end }

func (s span) intersectSpan(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

func (s span) overlapsSpan(other span) bool { return !s.intersectSpan(other).isEmpty() }

// GetPrefix returns the prefix of a key of the request table, or prefixLimit for the table's end key.
func GetPrefix(key []byte) uint64 {
	if keyspace.GetTable(key) > keyspace.TableRequest {
		return prefixLimit
	}
	return keyspace.GetKeyPrefix(key[1:]) >> (64 - prefixBitCount)
}

// GetLowestKey returns the lowest request key whose prefix is at least prefix.
func GetLowestKey(prefix uint64) []byte {
	if prefix == prefixLimit {
		return keyspace.TableRequest.GetEndKey()
	}
	var digest [keyspace.DigestSize]byte
	binary.BigEndian.PutUint64(digest[:], prefix<<(64-prefixBitCount))
	return keyspace.AppendRequestKey(nil, digest)
}

// newSpan returns the prefixes of which all keys are in [startKey, endKey). No range indexes a prefix
// that a boundary divides.
func newSpan(startKey, endKey []byte) span {
	inner := span{GetPrefix(startKey), GetPrefix(endKey)}
	if bytes.Compare(GetLowestKey(inner.start), startKey) < 0 {
		inner.start++
	}
	return inner
}
