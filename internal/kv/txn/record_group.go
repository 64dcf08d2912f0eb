package txn

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// recordGroup is the protocol.QueuedOperation that prewrites the evidence rows of up to mvcc.MaxGroupSize attempts.
// It passes each event to all of them. Their commits share operations too, but a rollback is sent by itself.
type recordGroup struct {
	client        *Coordinator
	key, prewrite []byte
	// unanswered holds the attempts that wait for the result of the prewrite.
	unanswered []*attempt
	// The member at an index has the start timestamp of key plus index times stride, and that element of the next two.
	stride           uint64
	records          [][]byte
	commitTimestamps [mvcc.MaxGroupSize]uint64
	// commit is nil unless the sender has an operation that it has not encoded yet.
	commit *groupCommit
}

// sendPrewrite uses the earliest deadline of the attempts.
func (g *recordGroup) sendPrewrite() {
	deadline := time.Duration(math.MaxInt64)
	for _, member := range g.unanswered {
		member.evidence.group, member.getEvidenceRow().state, deadline = g, secondaryPrewriting, min(deadline, member.deadline)
	}
	g.client.options.Sender.SendQueued(deadline, g.unanswered[len(g.unanswered)-1].identity.StartTimestamp, g)
}

// CountLocks returns the number of rows that the prewrite locks, for a sender that intercepts it.
func (g *recordGroup) CountLocks() int { return len(g.unanswered) }

// GetKey implements protocol.Operation.
func (g *recordGroup) GetKey() []byte { return g.key }

// AppendTo implements protocol.Operation.
func (g *recordGroup) AppendTo(buffer []byte) []byte { return append(buffer, g.prewrite...) }

// HandleQueued implements protocol.QueuedOperation.
func (g *recordGroup) HandleQueued(position protocol.QueuePosition) {
	for _, member := range prefetchEvidenceRows(g.unanswered) {
		member.getEvidenceRow().HandleQueued(position)
	}
}

// CompleteQueued implements protocol.QueuedOperation.
func (g *recordGroup) CompleteQueued(result []byte, position protocol.QueuePosition) {
	for _, member := range prefetchEvidenceRows(g.unanswered) {
		member.getEvidenceRow().CompleteQueued(result, position)
	}
	g.unanswered, g.prewrite = nil, nil
}

// Complete implements protocol.Operation. A deadline ends only the attempts that have it. The prewrite is
// repeated for the others, ahead of the rollbacks of the former.
func (g *recordGroup) Complete(result []byte, err error) {
	now, members := g.client.options.Loop.Now(), g.unanswered
	isAnswered := func(member *attempt) bool {
		return member.deadline <= now || !errors.Is(err, protocol.ErrDeadlineExceeded)
	}
	if g.unanswered = slices.DeleteFunc(slices.Clone(members), isAnswered); len(g.unanswered) > 0 {
		g.sendPrewrite()
	}
	for _, member := range members {
		if isAnswered(member) {
			member.getEvidenceRow().Complete(result, err)
		}
	}
}

// commitMember commits the evidence lock of member in the background.
func (g *recordGroup) commitMember(member *attempt) {
	start, recent := member.identity.StartTimestamp, &g.client.outcomes.recentRecords
	index := (start - mvcc.GetEvidenceTimestamp(g.key)) / g.stride
	recent.stored.addOutcome(int(g.key[1]), recentCommit, start, member.commitTimestamp, member.evidence.record)
	if g.commitTimestamps[index] = member.commitTimestamp; g.commit != nil {
		g.commit.memberBits |= 1 << index
		return
	}
	g.commit = &groupCommit{group: g, memberBits: 1 << index, firstStart: start}
	recent.groupCommits[start] = g.commit
	g.client.options.Sender.SendLazily(g.client.getCleanupDeadline(), g.commit)
}

// groupCommit is the protocol.Operation that commits some evidence locks of a group.
type groupCommit struct {
	group      *recordGroup
	memberBits uint64
	// firstStart is its key in recentRecords.groupCommits.
	firstStart uint64
}

// iterateMembers yields the start timestamp and the outcome of each member.
func (c *groupCommit) iterateMembers(yield func(uint64, pendingResolution) bool) {
	g, first := c.group, mvcc.GetEvidenceTimestamp(c.group.key)
	for remaining := c.memberBits; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros64(remaining)
		if !yield(first+uint64(index)*g.stride, pendingResolution{g.key[1], recentCommit, g.commitTimestamps[index], g.records[index]}) {
			return
		}
	}
}

// closeMembers makes later members start another operation.
func (c *groupCommit) closeMembers() {
	if c.group.commit == c {
		c.group.commit = nil
	}
}

// GetKey implements protocol.Operation.
func (c *groupCommit) GetKey() []byte { return c.group.key }

// AppendTo implements protocol.Operation.
func (c *groupCommit) AppendTo(buffer []byte) []byte {
	c.closeMembers()
	buffer = mvcc.AppendCommitGroup(buffer, c.group.key)
	for start, outcome := range c.iterateMembers {
		buffer = mvcc.AppendCommittedMember(buffer, c.group.key, start, outcome.timestamp)
	}
	return buffer
}

// Complete implements protocol.Operation.
func (c *groupCommit) Complete(result []byte, err error) {
	c.closeMembers()
	recent := &c.group.client.outcomes.recentRecords
	if delete(recent.groupCommits, c.firstStart); decodeReply(result, err).status != mvcc.StatusOK {
		for start, outcome := range c.iterateMembers {
			recent.keepUnresolved(start, outcome)
		}
	}
}
