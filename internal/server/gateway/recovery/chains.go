package recovery

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The transfers of an import commit as a prefix, with ascending timestamps (docs/transactions.md#chains). The digests
// of one segment share txn.ChainPrefixSize bytes, which the offset of the transfer follows.

// chainSegmentSize exceeds every offset.
const chainSegmentSize = 1 << 12

type chainPrefix [txn.ChainPrefixSize]byte

func cutChainDigest(digest mvcc.Digest) (prefix chainPrefix, offset int) {
	return chainPrefix(digest[:]), int(binary.BigEndian.Uint16(digest[txn.ChainPrefixSize:]))
}

// mayBeChained is also true for some single transfers with an original time. Those share no prefix.
func mayBeChained(record *evidence.Record) bool {
	_, offset := cutChainDigest(record.RequestDigest)
	return record.Transfer.Force && record.Transfer.OriginalTime != "" && offset < chainSegmentSize
}

// decideChains changes the decisions of the undecided attempts such that a prefix of each chain has committed.
func (r *replay) decideChains(attempts []*attempt) error {
	for _, next := range attempts {
		if next.record != nil && next.record.IsImmediate && next.decision.State == mvcc.RequestCommitted {
			r.revocationTimestamps[next.record.KeyID] = next.decision.Timestamp
		}
	}
	links := slices.DeleteFunc(slices.Clone(attempts), func(link *attempt) bool { return link.record == nil || link.isDisproved || !mayBeChained(link.record) })
	slices.SortStableFunc(links, func(first, second *attempt) int { return bytes.Compare(first.digest[:], second.digest[:]) })
	for len(links) > 0 {
		prefix, _ := cutChainDigest(links[0].digest)
		count := slices.IndexFunc(links, func(link *attempt) bool { return !bytes.HasPrefix(link.digest[:], prefix[:]) })
		if count < 0 {
			count = len(links)
		}
		if err := r.decideSegment(prefix, links[:count]); err != nil {
			return err
		}
		links = links[count:]
	}
	return nil
}

// decideSegment takes the links in the order of their offsets.
func (r *replay) decideSegment(prefix chainPrefix, links []*attempt) error {
	commits, err := r.readConfirmedCommits(prefix)
	if err != nil {
		return err
	}
	candidates := map[int]*attempt{}
	for _, link := range links {
		if _, offset := cutChainDigest(link.digest); !link.isUndecided {
			commits[offset] = link.decision.Timestamp
		} else if previous := candidates[offset]; previous == nil || previous.getSentCommit() == 0 {
			candidates[offset] = link
		}
	}
	for offset := chainSegmentSize - 2; offset >= 0; offset-- {
		link, successorCommit := candidates[offset], commits[offset+1]
		switch {
		case link == nil || successorCommit == 0 || commits[offset] != 0:
			continue
		case link.getSentCommit() != 0 && link.getSentCommit() < successorCommit:
			link.commitAt(link.getSentCommit())
			link.isUndecided = false
		default:
			// The lost timestamp also precedes any revocation of the key.
			high := min(successorCommit, cmp.Or(r.revocationTimestamps[link.record.KeyID], successorCommit))
			timestamp, err := r.findUnusedTimestamp(max(link.start, r.journal.sealedTimestamp), high)
			if link.commitAt(timestamp); err != nil {
				return err
			}
		}
		commits[offset] = link.decision.Timestamp
	}
	for _, link := range links {
		if _, offset := cutChainDigest(link.digest); commits[offset] == 0 && (offset == 0 || commits[offset-1] != 0 && commits[offset-1] < link.decision.Timestamp) {
			commits[offset] = link.decision.Timestamp
		} else if commits[offset] != link.decision.Timestamp {
			link.decision = mvcc.Request{}
		}
	}
	return nil
}

// readConfirmedCommits returns, by offset, the commit timestamps of a segment that the evidence table has.
func (r *replay) readConfirmedCommits(prefix chainPrefix) (map[int]uint64, error) {
	commits, startKey := map[int]uint64{}, append(keyspace.TableRequest.GetStartKey(), prefix[:]...)
	scan := txn.Scan{StartKey: startKey, EndKey: binary.BigEndian.AppendUint16(slices.Clone(startKey), chainSegmentSize), Timestamp: r.bound}
	return commits, scanPages(r.step, r.client.ScanStoredRequests, scan, func(rows []txn.UncommittedRequest) error {
		for _, row := range rows {
			if _, offset := cutChainDigest(row.Digest); row.State == mvcc.RequestCommitted && r.attempts[row.StartTimestamp] == nil {
				commits[offset] = row.Timestamp
			}
		}
		return nil
	})
}

// findUnusedTimestamp returns the highest timestamp in (low, high) at which nothing has committed. It replaces a commit
// timestamp in that interval whose every copy is lost. No checkpoint covers it, because its attempt still holds its evidence lock.
func (r *replay) findUnusedTimestamp(low, high uint64) (uint64, error) {
	const searchedCount = 1 << 20
	if high > r.searchedTimestamp || high+searchedCount < r.searchedTimestamp {
		r.searchedTimestamp, r.isCommitUsed = high, map[uint64]bool{}
		for _, other := range r.attempts {
			r.isCommitUsed[cmp.Or(other.decision.Timestamp, other.row.Timestamp)] = true
		}
		err := scanPages(r.step, r.client.ScanAttempts, txn.Scan{MinTimestamp: r.minTimestamp, Timestamp: min(high, r.bound)}, func(rows []mvcc.AttemptRow) error {
			for _, row := range rows {
				if row.Committed != nil && row.Committed.CommitTimestamp+2*searchedCount >= high {
					r.isCommitUsed[row.Committed.CommitTimestamp] = true
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	for timestamp := high - 1; timestamp > low && timestamp+searchedCount > high; timestamp-- {
		if !r.isCommitUsed[timestamp] {
			r.isCommitUsed[timestamp] = true
			return timestamp, nil
		}
	}
	return 0, fmt.Errorf("%w: an imported transfer has committed between timestamp=%d and timestamp=%d, but none of those is unused; restore a backup", ErrRefused, low, high)
}
