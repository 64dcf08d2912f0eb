package keyindex

import (
	"errors"
)

// The functions of this file let a gateway ask the index of any replica. They are safe on any goroutine, and may block.

// Verdict is what the index of one replica knows of a request key. Its values are part of the protocol.
type Verdict byte

const (
	// VerdictUnknown means that the index is loading, or that the key's partition is unreadable or behind.
	VerdictUnknown Verdict = iota
	// VerdictUnindexed means that no partition has the key's prefix in its span.
	VerdictUnindexed
	// VerdictMatch means that the index has the key's prefix.
	VerdictMatch
	// VerdictAbsent means that a verified or rebuilt partition covers the periods, and lacks the prefix.
	VerdictAbsent
	// VerdictUnverified is VerdictAbsent of any other partition, which may have been built from an archive that lacked rows.
	VerdictUnverified
)

var errUnavailable = errors.New("the key index is loading or suspended, or has a partition of lost log entries")

// ProbeKeys returns the Verdict of each key for the periods up to purgedID.
func (r *Replica) ProbeKeys(keys [][]byte, purgedID uint64) []Verdict {
	x, lookups, verdicts := r.index, make([]Lookup, len(keys)), make([]Verdict, len(keys))
	if !x.isLoaded.Load() {
		return verdicts
	}
	for index, key := range keys {
		lookups[index] = NewLookup(key)
	}
	// isDiscarding ends after the removal of the partitions, so it is read first.
	isDiscarding, partitions := r.isDiscarding.Load(), x.getPartitions()
	x.searchPartitions(lookups, partitions, true)
	for index, lookup := range lookups {
		switch runs := partitions.findPartition(lookup.prefix); {
		case lookup.isMatch:
			verdicts[index] = VerdictMatch
		case runs == nil || isDiscarding || x.isOutdated(runs):
			verdicts[index] = VerdictUnindexed
		case !r.isCovered(lookup, purgedID):
		case x.isVerified(runs):
			verdicts[index] = VerdictAbsent
		default:
			verdicts[index] = VerdictUnverified
		}
	}
	return verdicts
}

// ReadPrefixes returns, in ascending order, the prefixes that the index has from that of startKey up to that of endKey.
// endKey is nil at the end of the replica's span.
func (r *Replica) ReadPrefixes(startKey []byte) (prefixes []uint64, endKey []byte, err error) {
	x, selected := r.index, span{GetPrefix(startKey), r.span.end}
	if !x.isLoaded.Load() {
		return nil, nil, errUnavailable
	}
	partitions := x.getPartitions()
	for _, runs := range partitions[partitions.seekPrefix(selected.start):] {
		if remaining := selected.intersectSpan(runs.getSpan()); !remaining.isEmpty() && !x.isOutdated(runs) {
			if !x.isUsable(runs) || !r.history.Load().containsID(runs.getPeriodID()) {
				return nil, nil, errUnavailable
			}
			read, err := (&pageReader{runs: runs}).readPage(remaining)
			if read.end < r.span.end {
				endKey = GetLowestKey(read.end)
			}
			return read.prefixes, endKey, err
		}
	}
	return nil, nil, nil
}
