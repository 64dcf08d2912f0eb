package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A history can fork only where a replica has given up on an absent voter. Such a replica skips a random
// number of terms. Should it be an old copy, no leader then repeats a forgotten term, whose entries would
// have the positions of the lost ones. The gap also marks the possible fork: gaps are a part of the
// replicated state, so they outlast compaction, restarts and the replacement of every replica.

const (
	// A replica skips from minSkippedTermCount terms, which ordinary elections rarely do, to maxSkippedTermCount.
	minSkippedTermCount = 1 << 6
	maxSkippedTermCount = 1 << 12
	// maxTermGapCount is the number of latest gaps that a range keeps.
	maxTermGapCount = 256
)

// termGap states that the committed entry after previous has nextTerm.
type termGap struct {
	previous position
	nextTerm uint64
}

// termGaps is ascending. Its elements never change, so copies of the slice may share them.
type termGaps []termGap

// recordEntry returns the gaps after the entry with term has been applied, which follows previous.
func (gaps termGaps) recordEntry(previous position, term uint64) termGaps {
	if term < previous.Term+minSkippedTermCount {
		return gaps
	}
	return slices.Concat(gaps[max(len(gaps)+1-maxTermGapCount, 0):], termGaps{{previous, term}})
}

// excludesPosition reports whether p cannot be in the history that has gaps.
func (gaps termGaps) excludesPosition(p position) bool {
	return p.Term != 0 && slices.ContainsFunc(gaps, func(gap termGap) bool {
		if p.Index > gap.previous.Index {
			return p.Term < gap.nextTerm
		}
		return p.Term > gap.previous.Term
	})
}

func (gaps termGaps) appendTo(buffer []byte) []byte {
	for _, gap := range gaps {
		buffer = appendUvarints(buffer, gap.previous.Index, gap.previous.Term, gap.nextTerm)
	}
	return buffer
}

// readTermGaps consumes the rest of reader.
func readTermGaps(reader *codec.Reader) (gaps termGaps) {
	for reader.Len() > 0 && reader.Err() == nil {
		gaps = append(gaps, termGap{position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}, reader.ReadUvarint()})
	}
	return gaps
}

// scheduleTermSkip is called for a replica that enters Raft without the answer of some voter.
func (r *replica) scheduleTermSkip() {
	r.log.pendingSkipCount = minSkippedTermCount + r.store.options.Loop.GetRandom().Uint64N(maxSkippedTermCount-minSkippedTermCount)
}

// skipTerms precedes the first Raft message after scheduleTermSkip, because the sender's term can be far
// above that of an old copy. A leader that has a quorum without this replica lacks no committed entry, and stays.
func (r *replica) skipTerms(message *raftpb.Message) {
	l := r.log
	skipCount := l.pendingSkipCount
	l.pendingSkipCount, l.forgottenTermLimit = 0, max(l.term, message.GetTerm())
	hasQuorum := r.descriptor.HasQuorum(func(listed protocol.Replica) bool { return listed.ID != r.id && r.membership.isUp(listed) })
	if hasQuorum && isFromLeader(message) {
		return
	}
	r.castOwnVote(l.forgottenTermLimit + skipCount)
	if message.GetType() == raftpb.MsgPreVoteResp {
		r.election.restartCampaign(0)
	}
}

// mayHaveForgotten reports whether the replica, were it an old copy, could have applied an entry of term before.
func (l *rangeLog) mayHaveForgotten(term uint64) bool {
	return l.pendingSkipCount > 0 || term <= l.forgottenTermLimit
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUvarint(buffer, value)
	}
	return buffer
}
