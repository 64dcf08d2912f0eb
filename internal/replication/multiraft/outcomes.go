package multiraft

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
)

const (
	// minOutcomeCount is the number of operations from which sending an entry's outcomes reduces CPU time.
	minOutcomeCount = 4
	// maxHeldOutcomeBytes bounds the outcomes that a follower holds for entries it has not applied. Without them
	// it reads from storage, and so falls further behind. An entry counts for entryOutcomesBytes more than their size.
	maxHeldOutcomeBytes = 2 << 20
	entryOutcomesBytes  = 64
	// maxStoreOutcomeBytes bounds those of all replicas together. A replica that holds none still takes the next, so that it can catch up.
	maxStoreOutcomeBytes = 16 << 20
	// A follower repeats its request for outcomes every outcomeRequestInterval. The leader then sends
	// those of every entry for outcomeRequestLifetime.
	outcomeRequestInterval = 250 * time.Millisecond
	outcomeRequestLifetime = 4 * outcomeRequestInterval
	// outcomeTimeout is how long after the latest outcomes a follower waits for the next ones.
	outcomeTimeout = 100 * time.Millisecond
)

// entryOutcomes holds the length-prefixed outcome of each operation of the committed entry at a position. After
// an accepted loss of entries, its index can belong to an entry of another term.
type entryOutcomes struct {
	position
	outcomes []byte
}

// outcomeExchange is a replica's state as a receiver and as a sender of outcomes.
type outcomeExchange struct {
	// outcomes are the leader's, for entries whose round has not begun.
	outcomes         []entryOutcomes
	heldOutcomeBytes int
	// The entries after latestOutcomeIndex wait for their outcomes until outcomeDeadline.
	latestOutcomeIndex     uint64
	outcomeDeadline        time.Duration
	nextOutcomeRequestTime time.Duration
	// outcomeRequestExpiry is the time until which a follower has asked this replica for outcomes.
	outcomeRequestExpiry time.Duration
}

func (a *applier) sendOutcomes() {
	for _, unsent := range a.unsentOutcomes {
		body := append(codec.AppendUvarint(codec.AppendUvarint(nil, unsent.Index), unsent.Term), unsent.outcomes...)
		for _, m := range a.replica.membership.members {
			a.replica.sendMessage(m, messageOutcomes, body)
		}
	}
	a.unsentOutcomes = clearSlice(a.unsentOutcomes)
}

func (a *applier) handleOutcomes(body []byte) {
	reader := codec.NewReader(body)
	received := entryOutcomes{position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}, reader.ReadRest()}
	if received.Index > a.latestOutcomeIndex {
		a.latestOutcomeIndex, a.outcomeDeadline = received.Index, a.replica.store.now+outcomeTimeout
	}
	hasRoom := a.heldOutcomeBytes == 0 || a.heldOutcomeBytes < maxHeldOutcomeBytes && a.replica.store.flusher.heldOutcomeBytes < maxStoreOutcomeBytes
	if received.Index > a.replica.applied.Index && hasRoom {
		received.outcomes = bytes.Clone(received.outcomes) // The body would keep its whole frame in memory.
		a.outcomes, a.heldOutcomeBytes = append(a.outcomes, received), a.heldOutcomeBytes+entryOutcomesBytes+len(received.outcomes)
	}
}

func (a *applier) handleOutcomeRequest() {
	a.outcomeRequestExpiry = a.replica.store.now + outcomeRequestLifetime
}

// takeOutcomes returns the outcomes of the entry at taken, or nil, and drops those of earlier entries.
func (a *applier) takeOutcomes(taken position) (outcomes []byte) {
	for len(a.outcomes) > 0 && a.outcomes[0].Index <= taken.Index {
		held := a.outcomes[0]
		if held.position == taken {
			outcomes = held.outcomes
		}
		a.outcomes[0], a.outcomes = entryOutcomes{}, a.outcomes[1:]
		a.heldOutcomeBytes -= entryOutcomesBytes + len(held.outcomes)
	}
	return outcomes
}

// isMissingCache requires that the replica has no job.
func (a *applier) isMissingCache() bool {
	reader, isReader := a.replica.machine.(StorageReader)
	return isReader && reader.IsMissingCache()
}

// requestOutcomes asks the leader for outcomes, unless this replica leads or has asked recently.
func (a *applier) requestOutcomes() {
	r := a.replica
	if leader := r.membership.findMember(r.election.leaderID); leader != nil && r.store.now >= a.nextOutcomeRequestTime {
		a.nextOutcomeRequestTime = r.store.now + outcomeRequestInterval
		r.sendMessage(leader, messageOutcomeRequest, nil)
	}
}

// isAwaitingOutcomes reports whether a follower should postpone the entry at index, because it would
// read from storage what the leader is about to send.
func (a *applier) isAwaitingOutcomes(index uint64) bool {
	r := a.replica
	return index > a.latestOutcomeIndex && r.store.now < a.outcomeDeadline && !r.isLeader() && a.isMissingCache()
}
