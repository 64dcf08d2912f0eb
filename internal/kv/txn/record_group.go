package txn

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// recordGroup is the protocol.QueuedOperation that prewrites the evidence rows of up to mvcc.MaxGroupSize attempts.
// It passes each event to all of them. Their commits share operations too, but a rollback is sent by itself.
type recordGroup struct {
	client        *Client
	key, prewrite []byte
	// unanswered holds the attempts that wait for the result of the prewrite.
	unanswered []*attempt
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
	commit, isQueued := g.commit, g.commit != nil
	if !isQueued {
		commit = &groupCommit{group: g}
		commit.members, g.commit = commit.inlineMembers[:0], commit
	}
	if commit.members = append(commit.members, committedMember{member.identity.StartTimestamp, member.commitTimestamp}); !isQueued {
		g.client.options.Sender.SendLazily(g.client.getCleanupDeadline(), commit)
	}
}

type committedMember struct{ startTimestamp, commitTimestamp uint64 }

// groupCommit is the protocol.Operation that commits some evidence locks of a group.
type groupCommit struct {
	group         *recordGroup
	members       []committedMember
	inlineMembers [mvcc.MaxGroupSize]committedMember
}

// GetKey implements protocol.Operation.
func (c *groupCommit) GetKey() []byte { return c.group.key }

// AppendTo implements protocol.Operation. Later members get another operation.
func (c *groupCommit) AppendTo(buffer []byte) []byte {
	if c.group.commit == c {
		c.group.commit = nil
	}
	buffer = mvcc.AppendCommitGroup(buffer, c.group.key)
	for _, member := range c.members {
		buffer = mvcc.AppendCommittedMember(buffer, c.group.key, member.startTimestamp, member.commitTimestamp)
	}
	return buffer
}

// Complete implements protocol.Operation.
func (c *groupCommit) Complete(result []byte, err error) {
	if c.group.commit == c {
		c.group.commit = nil
	}
	answer := decodeReply(result, err)
	for _, member := range c.members {
		c.group.client.recentRecords.finishResolution(member.startTimestamp, answer)
	}
}
