package decision

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The transfers of an import commit as a prefix, with ascending timestamps (docs/internals/transactions.md#chains). The digests
// of one segment share txn.ChainPrefixSize bytes, which the offset of the transfer follows.

// ChainSegmentSize exceeds every offset.
const ChainSegmentSize = 1 << 12

// ChainPrefix identifies a segment.
type ChainPrefix [txn.ChainPrefixSize]byte

// CutChainDigest returns the segment of a request digest, and the offset in it.
func CutChainDigest(digest mvcc.Digest) (prefix ChainPrefix, offset int) {
	return ChainPrefix(digest[:]), int(binary.BigEndian.Uint16(digest[txn.ChainPrefixSize:]))
}

// MayBeChained is also true for some single transfers with an original time. Those share no prefix.
func MayBeChained(record *evidence.Record) bool {
	_, offset := CutChainDigest(record.RequestDigest)
	return record.Transfer.Force && record.Transfer.OriginalTime != "" && offset < ChainSegmentSize
}

// segment has the attempts that may have committed in it, in the order of their offsets.
type segment struct {
	prefix ChainPrefix
	links  []*Verdict
}

func (d decider) listSegments() (segments []segment) {
	links := slices.DeleteFunc(slices.Clone(d.plan.Verdicts), func(link *Verdict) bool { return link.Record == nil || link.isDisproved || !MayBeChained(link.Record) })
	slices.SortStableFunc(links, func(first, second *Verdict) int { return bytes.Compare(first.Digest[:], second.Digest[:]) })
	for _, link := range links {
		if prefix, _ := CutChainDigest(link.Digest); len(segments) == 0 || segments[len(segments)-1].prefix != prefix {
			segments = append(segments, segment{prefix: prefix})
		}
		last := &segments[len(segments)-1]
		last.links = append(last.links, link)
	}
	return segments
}

func (d decider) listUnreadPrefixes(segments []segment) (prefixes []ChainPrefix) {
	for _, next := range segments {
		if _, isRead := d.facts.ChainCommits[next.prefix]; !isRead {
			prefixes = append(prefixes, next.prefix)
		}
	}
	return prefixes
}

// chainDecider holds what the segments share.
type chainDecider struct {
	decider
	// revocationTimestamps adds the revocations of the plan to those of the facts.
	revocationTimestamps map[evidence.KeyID]uint64
	// isCommitUsed holds the commit timestamps just below searchedTimestamp.
	isCommitUsed      map[uint64]bool
	searchedTimestamp uint64
}

// decideChains changes the outcomes of the undecided attempts such that a prefix of each chain has committed.
func (d decider) decideChains(segments []segment) (*Query, error) {
	c := &chainDecider{decider: d, revocationTimestamps: map[evidence.KeyID]uint64{}}
	maps.Copy(c.revocationTimestamps, d.facts.RevocationTimestamps)
	for _, verdict := range d.plan.Verdicts {
		if verdict.Record != nil && verdict.Record.IsImmediate && verdict.Outcome.State == mvcc.RequestCommitted {
			c.revocationTimestamps[verdict.Record.KeyID] = verdict.Outcome.Timestamp
		}
	}
	for _, next := range segments {
		if query, err := c.decideSegment(next.prefix, next.links); query != nil || err != nil {
			return query, err
		}
	}
	return nil, nil
}

func (c *chainDecider) decideSegment(prefix ChainPrefix, links []*Verdict) (*Query, error) {
	commits := map[int]uint64{}
	maps.Copy(commits, c.facts.ChainCommits[prefix])
	candidates := map[int]*Verdict{}
	for _, link := range links {
		if _, offset := CutChainDigest(link.Digest); !link.IsUndecided {
			commits[offset] = link.Outcome.Timestamp
		} else if previous := candidates[offset]; previous == nil || previous.GetSentCommit() == 0 {
			candidates[offset] = link
		}
	}
	for offset := ChainSegmentSize - 2; offset >= 0; offset-- {
		link, successorCommit := candidates[offset], commits[offset+1]
		switch {
		case link == nil || successorCommit == 0 || commits[offset] != 0:
			continue
		case link.GetSentCommit() != 0 && link.GetSentCommit() < successorCommit:
			link.commitAt(link.GetSentCommit())
			link.IsUndecided = false
		case c.facts.LacksChainHistory[prefix] && offset < findFirstNewOffset(commits, links):
			return nil, fmt.Errorf("the imported transfer with request_digest=%x has committed, but only the history that `kalden restore-history` attaches shows whether by transfer_id=%d",
				link.Digest, link.StartTimestamp)
		default:
			// The lost timestamp also precedes any revocation of the key.
			high := min(successorCommit, cmp.Or(c.revocationTimestamps[link.Record.KeyID], successorCommit))
			timestamp, query, err := c.findUnusedTimestamp(max(link.StartTimestamp, c.facts.SealedTimestamp), high)
			if link.commitAt(timestamp); query != nil || err != nil {
				return query, err
			}
		}
		commits[offset] = link.Outcome.Timestamp
	}
	for _, link := range links {
		if _, offset := CutChainDigest(link.Digest); commits[offset] == 0 && (offset == 0 || commits[offset-1] != 0 && commits[offset-1] < link.Outcome.Timestamp) {
			commits[offset] = link.Outcome.Timestamp
		} else if commits[offset] != link.Outcome.Timestamp {
			link.Outcome = mvcc.Request{}
		}
	}
	return nil, nil
}

// findFirstNewOffset returns the lowest offset whose key was shown to be new by a commit, or by a gateway that has sent one. No later one can have an earlier commit.
func findFirstNewOffset(commits map[int]uint64, links []*Verdict) int {
	first := ChainSegmentSize
	for offset := range commits {
		first = min(first, offset)
	}
	for _, link := range links {
		if _, offset := CutChainDigest(link.Digest); link.GetSentCommit() != 0 {
			first = min(first, offset)
		}
	}
	return first
}

const (
	// searchedTimestampCount bounds the distance of a replaced commit timestamp from its upper bound.
	searchedTimestampCount = 1 << 20
	// NearbyDistance applies to Facts.NearbyCommits. One such list serves the searches below many bounds.
	NearbyDistance = 2 * searchedTimestampCount
)

// findUnusedTimestamp returns the highest timestamp in (low, high) at which nothing has committed. It replaces a commit
// timestamp in that interval whose every copy is lost. No checkpoint covers it, because its attempt still holds its evidence lock.
func (c *chainDecider) findUnusedTimestamp(low, high uint64) (uint64, *Query, error) {
	if high > c.searchedTimestamp || high+searchedTimestampCount < c.searchedTimestamp {
		commits, isRead := c.facts.NearbyCommits[high]
		if !isRead {
			return 0, &Query{NearbyTimestamp: high}, nil
		}
		c.searchedTimestamp, c.isCommitUsed = high, map[uint64]bool{}
		for _, other := range c.plan.Verdicts {
			c.isCommitUsed[cmp.Or(other.Outcome.Timestamp, other.Row.Timestamp)] = true
		}
		for _, commit := range commits {
			c.isCommitUsed[commit] = true
		}
	}
	for timestamp := high - 1; timestamp > low && timestamp+searchedTimestampCount > high; timestamp-- {
		if !c.isCommitUsed[timestamp] {
			c.isCommitUsed[timestamp] = true
			return timestamp, nil, nil
		}
	}
	return 0, nil, fmt.Errorf("an imported transfer has committed between timestamp=%d and timestamp=%d, but none of those is unused", low, high)
}
