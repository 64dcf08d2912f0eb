package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// This file has the two summaries by which a read skips a run: Bloom filters, and the bounds of commit timestamps.

// Both policies have one name and format. A lookup tests the filters of dozens of account runs, and each false
// positive reads a block, so the many small ones have largeFilterPolicy: 0.05% of false positives instead of 1%.
const filterPolicy, largeFilterPolicy = bloom.FilterPolicy(10), bloom.FilterPolicy(18)

func getHotKey(key []byte) []byte {
	if keyspace.IsArchiveKey(key) {
		return keyspace.GetHotKey(key)
	}
	return key
}

// measureAccountKey returns the length of the account key, hot or archived, with which key starts, or 0.
func measureAccountKey(key []byte) int {
	if hotKey := getHotKey(key); len(hotKey) > 0 && keyspace.GetTable(hotKey) == keyspace.TableAccount {
		if _, suffix, isComplete := keyspace.CutAccountKey(hotKey); isComplete {
			return len(key) - len(suffix)
		}
	}
	return 0
}

// isInOneAccount reports whether all keys in [startKey, endKey) start with one account key.
func isInOneAccount(startKey, endKey []byte) bool {
	length := measureAccountKey(startKey)
	return length > 0 && bytes.HasPrefix(endKey, startKey[:length])
}

// getFilterKey returns the part of key that the filters of runs hold: its account, if it has one.
func getFilterKey(key []byte) []byte { return key[:cmp.Or(measureAccountKey(key), len(key))] }

// filterHash stands for a filter key in the filters of packed runs, so that a lookup hashes its key once for all of them.
type filterHash [8]byte

func computeFilterHash(filterKey []byte) (hash filterHash) {
	binary.LittleEndian.PutUint64(hash[:], xxhash.Sum64(filterKey))
	return hash
}

// filterProbe tests filters for one filter key.
type filterProbe struct {
	key, pebbleKey []byte
	hash           filterHash
}

// setKey copies the filter key of key.
func (p *filterProbe) setKey(key []byte) {
	p.key = append(p.key[:0], getFilterKey(key)...)
	p.hash = computeFilterHash(p.key)
}

// isAbsent is false for a nil probe, and for a filter that is not resident, which would cost more to read than a page.
func (p *filterProbe) isAbsent(runID uint64, table *residentTable) bool {
	if p == nil || table == nil || table.filter == nil {
		return false
	}
	if isPackedRun(runID) {
		return !filterPolicy.MayContain(pebble.TableFilter, table.filter, p.hash[:])
	}
	p.pebbleKey = appendRunKey(p.pebbleKey[:0], runID, p.key)
	return !filterPolicy.MayContain(pebble.TableFilter, table.filter, p.pebbleKey)
}

// pageFilter stores a filter of the rows in an sstable's pages, whose keys Pebble does not see. It implements
// pebble.FilterPolicy and pebble.FilterWriter. It has a name of its own, because a compaction would build a filter of the pages' keys.
type pageFilter struct{ rows pebble.FilterWriter }

func (pageFilter) Name() string { return "kalden.PageFilter" }

func (pageFilter) MayContain(pebble.FilterType, []byte, []byte) bool { return true }

func (f pageFilter) NewWriter(pebble.FilterType) pebble.FilterWriter { return f }

func (pageFilter) AddKey([]byte) {}

func (f pageFilter) Finish(buffer []byte) []byte { return f.rows.Finish(buffer) }

func getFilterBlockName(runID uint64) string {
	if isPackedRun(runID) {
		return "fullfilter." + pageFilter{}.Name()
	}
	return "fullfilter." + filterPolicy.Name()
}

// suffixBounds bounds the suffixes that follow the account keys in a set of rows, cells excepted. The suffix of an
// entry is the complement of its commit timestamp. The zero value stands for no such rows.
type suffixBounds struct{ highestSuffix, highestTimestamp uint64 }

var unknownSuffixBounds = suffixBounds{math.MaxUint64, math.MaxUint64}

func (b *suffixBounds) addBounds(other suffixBounds) {
	b.highestSuffix, b.highestTimestamp = max(b.highestSuffix, other.highestSuffix), max(b.highestTimestamp, other.highestTimestamp)
}

// measureSpan returns the difference between the highest and the lowest commit timestamp.
func (b suffixBounds) measureSpan() uint64 { return b.highestTimestamp - ^b.highestSuffix }

func (b suffixBounds) appendTo(buffer []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, b.highestSuffix), b.highestTimestamp)
}

func readSuffixBounds(reader *codec.Reader) suffixBounds {
	return suffixBounds{reader.ReadUint64(), reader.ReadUint64()}
}

// addKey takes the result of measureAccountKey as accountLength.
func (b *suffixBounds) addKey(key []byte, accountLength int) {
	switch {
	case accountLength == 0 || keyspace.IsInCellShard(getHotKey(key)):
	case len(key)-accountLength == 8:
		suffix := binary.BigEndian.Uint64(key[accountLength:])
		b.addBounds(suffixBounds{suffix, ^suffix})
	default:
		*b = unknownSuffixBounds
	}
}

func (b suffixBounds) boundsAccount(accountKey []byte) bool {
	return b != unknownSuffixBounds && !keyspace.IsInCellShard(getHotKey(accountKey))
}

// appendBoundKeys appends the lowest and then the highest possible key of the account. It requires boundsAccount.
func (b suffixBounds) appendBoundKeys(buffer, accountKey []byte) []byte {
	buffer = keyspace.AppendDescending(append(buffer, accountKey...), b.highestTimestamp)
	return binary.BigEndian.AppendUint64(append(buffer, accountKey...), b.highestSuffix)
}
