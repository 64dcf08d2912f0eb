package txn

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/mvcc"
	"github.com/kalden/kalden/internal/protocol"
)

// sharesPrimary is off to measure the per-range operations alone: each member then keeps its own
// primary and commits by itself. With it, peak takes 7% less CPU than with neither (journal/shared-primary.md).
const sharesPrimary = false

const (
	// minGroupSize is the fewest members for which a primary row of its own is worth writing.
	minGroupSize = 2
	// maxGroupSpan bounds the offsets of the members, and maxMemberAddCount the size of one.
	maxGroupSpan      = 512
	maxMemberAddCount = 16
	// stragglerTimeout is the time after which members with unanswered prewrites leave a group in
	// which others are ready.
	stragglerTimeout = 250 * time.Millisecond
)

// group commits the first attempts that got their start timestamps from one oracle batch under one
// primary. It is the protocol.Operation for that primary and the oracle.Waiter for its commit
// timestamps. A member that aborts leaves the group, is absent from its bitmap, and continues as an
// ordinary attempt.
type group struct {
	client   *Client
	identity mvcc.Attempt
	key      []byte
	members  []*attempt
	deadline time.Duration
	// pendingCount counts the members that are neither ready nor aborted, and the primary prewrite.
	pendingCount, readyCount int
	phase                    phase
	isAborted                bool
	commitTimestamp          uint64
	bitmap                   []byte
	// batches holds all prewrite batches. Those from sentCount on are unsent.
	batches   []*rangeBatch
	sentCount int
}

// rangeBatch is the protocol.Operation for the rows that a group has in one range: first their
// prewrite, then their commit.
type rangeBatch struct {
	group   *group
	rangeID uint64
	items   []batchItem
	// bitmap is set for the commit.
	bitmap      []byte
	inlineItems [4]batchItem
}

// batchItem is a secondary, or the member's request row if row is nil.
type batchItem struct {
	member *attempt
	row    *secondary
}

var resultOK = []byte{byte(mvcc.StatusOK)}

func (a *attempt) canJoinGroup() bool {
	transaction, options := a.transaction, a.getOptions()
	return options.FindRangeID != nil && !a.isOrdered() && transaction.Put == nil && !transaction.IsPresigned &&
		len(transaction.Adds) <= maxMemberAddCount && a.deadline < transaction.Deadline
}

// startGroups runs at the end of the loop's batch.
func (c *Client) startGroups() {
	attempts := c.ungrouped
	c.ungrouped = make([]*attempt, 0, len(attempts))
	for len(attempts) > 0 {
		count := 1
		for count < len(attempts) && attempts[count].identity.StartTimestamp-attempts[0].identity.StartTimestamp < maxGroupSpan {
			count++
		}
		if count >= minGroupSize {
			c.startGroup(attempts[:count:count])
		} else {
			for _, single := range attempts[:count] {
				single.sendPrewrites()
			}
		}
		attempts = attempts[count:]
	}
}

func (c *Client) startGroup(members []*attempt) {
	g := &group{client: c, identity: members[0].identity, members: members, deadline: members[0].deadline, pendingCount: 1 + len(members), phase: phasePrewriting}
	g.identity.GroupStart = g.identity.StartTimestamp
	g.key = g.identity.AppendPrimaryKey(make([]byte, 0, 32))
	for _, member := range members {
		member.group = g
		member.sendPrewrites()
	}
	if sharesPrimary {
		c.options.Sender.Send(protocol.KindWrite, g.deadline, g)
		c.options.Loop.After(c.options.Timing.Apply(stragglerTimeout), g.dropStragglers)
	}
	g.sendBatches()
}

func (g *group) getOffset(member *attempt) uint64 {
	return member.identity.StartTimestamp - g.identity.StartTimestamp
}

func (i batchItem) getKey() []byte {
	if i.row == nil {
		return i.member.primaryKey
	}
	return i.row.key
}

// enqueuePrewrite adds item to the unsent batch of its range.
func (g *group) enqueuePrewrite(item batchItem) {
	rangeID := g.client.options.FindRangeID(item.getKey())
	if item.row != nil {
		item.row.rangeID = rangeID
	}
	if rangeID != 0 {
		for _, batch := range g.batches[g.sentCount:] {
			if batch.rangeID == rangeID {
				batch.items = append(batch.items, item)
				return
			}
		}
	}
	batch := &rangeBatch{group: g, rangeID: rangeID}
	batch.items = append(batch.inlineItems[:0], item)
	g.batches = append(g.batches, batch)
}

func (g *group) sendBatches() {
	for ; g.sentCount < len(g.batches); g.sentCount++ {
		g.client.options.Sender.Send(protocol.KindWrite, g.deadline, g.batches[g.sentCount])
	}
}

func (g *group) dropStragglers() {
	if g.phase != phasePrewriting || g.isAborted || g.pendingCount == 0 {
		return
	}
	if g.readyCount == 0 {
		g.client.options.Loop.After(g.client.options.Timing.Apply(stragglerTimeout), g.dropStragglers)
		return
	}
	for _, member := range slices.Clone(g.members) {
		if !member.isAborted && member.pendingCount > 0 {
			member.abortAttempt(nil)
		}
	}
}

// finishStep accounts for a member that is ready or has aborted, or for the primary prewrite.
func (g *group) finishStep() {
	if g.pendingCount--; g.pendingCount > 0 || g.isAborted {
		return
	}
	g.members = slices.DeleteFunc(g.members, func(member *attempt) bool { return member.isAborted })
	if len(g.members) == 0 {
		g.abortGroup(nil)
		return
	}
	g.phase = phaseCommitting
	g.client.options.Oracle.GetTimestamps(g.getSpan(), g.deadline, g)
}

func (g *group) getSpan() int {
	var highestOffset uint64
	for _, member := range g.members {
		highestOffset = max(highestOffset, g.getOffset(member))
	}
	return int(highestOffset) + 1
}

// abortGroup ends a group that can never commit. Its members retry or fail as ordinary attempts.
func (g *group) abortGroup(cause error) {
	g.isAborted = true
	checkPrimary(g.client.options.Sender, g.getCleanupDeadline(), &g.identity, func(uint64, error) {})
	for _, member := range g.members {
		if !member.isAborted {
			if member.abortAttempt(cause); member.pendingCount == 0 {
				member.finishAbort()
			}
		}
	}
}

func (g *group) getCleanupDeadline() time.Duration {
	return g.client.options.Loop.Now() + g.client.options.Timing.Apply(cleanupTimeout)
}

// HandleTimestamp implements oracle.Waiter.
func (g *group) HandleTimestamp(first uint64, err error) {
	options := &g.client.options
	if err == nil && (options.Loop.Now() >= g.deadline || options.Sender.IsUnavailable(g.key)) {
		err = protocol.ErrDeadlineExceeded
	}
	if err != nil {
		g.abortGroup(err)
		return
	}
	span := g.getSpan()
	g.client.highestTimestamp = max(g.client.highestTimestamp, first+uint64(span)-1)
	g.commitTimestamp, g.bitmap = first, make([]byte, (span+7)/8)
	for _, member := range g.members {
		offset := g.getOffset(member)
		g.bitmap[offset/8] |= 1 << (offset % 8)
		member.commitTimestamp = first + offset
	}
	g.sendCommit()
}

// sendCommit sends the commit until the earliest deadline of an unanswered member, and reports
// whether there is such a member.
func (g *group) sendCommit() bool {
	var deadline time.Duration
	for _, member := range g.members {
		if transaction := member.transaction; !transaction.isFinished && (deadline == 0 || transaction.Deadline < deadline) {
			deadline = transaction.Deadline
		}
	}
	if deadline != 0 {
		g.client.options.Sender.Send(protocol.KindWrite, deadline, g)
	}
	return deadline != 0
}

// GetKey implements protocol.Operation.
func (g *group) GetKey() []byte { return g.key }

// AppendTo implements protocol.Operation.
func (g *group) AppendTo(buffer []byte) []byte {
	if g.phase == phaseCommitting {
		return append(mvcc.AppendCommitRequest(buffer, g.key, g.identity.StartTimestamp, g.commitTimestamp), g.bitmap...)
	}
	return mvcc.AppendPrewriteRequest(buffer, g.key, &g.identity, nil)
}

// Complete implements protocol.Operation.
func (g *group) Complete(result []byte, err error) {
	switch answer := decodeReply(result, err); {
	case g.phase == phasePrewriting && answer.status == mvcc.StatusOK:
		g.finishStep()
	case g.phase == phasePrewriting:
		g.abortGroup(answer.err)
	case answer.err != nil:
		g.handleUnansweredCommit(answer.err)
	case answer.status == mvcc.StatusRolledBack:
		g.abortGroup(nil)
	default: // StatusOK, or StatusFinal for a duplicate: nothing but this commit makes the row final.
		g.commitMembers()
	}
}

func (g *group) handleUnansweredCommit(err error) {
	for _, member := range g.members {
		if transaction := member.transaction; !transaction.isFinished && transaction.Deadline <= g.client.options.Loop.Now() {
			transaction.finishTransaction(Result{Outcome: OutcomeUnknown, Err: err})
		}
	}
	if g.sendCommit() {
		return
	}
	checked := g.identity
	checked.StartTimestamp = g.members[0].identity.StartTimestamp
	checkPrimary(g.client.options.Sender, g.getCleanupDeadline(), &checked, func(commitTimestamp uint64, err error) {
		switch {
		case err != nil:
		case commitTimestamp != 0:
			g.commitMembers()
		default:
			g.abortGroup(nil)
		}
	})
}

func (g *group) commitMembers() {
	deadline := g.getCleanupDeadline()
	for _, prewritten := range g.batches {
		// A batch with an aborted member may still be in flight, so the commit is another operation.
		batch := &rangeBatch{group: g, items: prewritten.items, bitmap: g.bitmap}
		if slices.ContainsFunc(batch.items, isAbortedItem) {
			batch.items = slices.DeleteFunc(slices.Clone(batch.items), isAbortedItem)
		}
		if len(batch.items) > 0 {
			g.client.options.Sender.SendLazily(deadline, batch)
		}
	}
	for _, member := range g.members {
		if transaction := member.transaction; !transaction.isFinished {
			transaction.finishTransaction(Result{Outcome: OutcomeCommitted, StartTimestamp: member.identity.StartTimestamp, Timestamp: member.commitTimestamp})
		}
	}
}

func isAbortedItem(item batchItem) bool { return item.member.isAborted }

// GetKey implements protocol.Operation.
func (b *rangeBatch) GetKey() []byte { return b.items[0].getKey() }

// AppendTo implements protocol.Operation.
func (b *rangeBatch) AppendTo(buffer []byte) []byte {
	g := b.group
	if b.bitmap != nil {
		return mvcc.AppendCommitMembers(buffer, g.identity.StartTimestamp, g.commitTimestamp, b.bitmap)
	}
	if sharesPrimary {
		buffer = mvcc.BeginPrewriteGroup(buffer, &g.identity)
	} else {
		buffer = mvcc.BeginPrewriteBatch(buffer, &g.identity)
	}
	for _, item := range b.items {
		switch member, row := item.member, item.row; {
		case row == nil:
			buffer = mvcc.AppendRequestItem(buffer, member.primaryKey, g.getOffset(member), member.transaction.Fingerprint)
		case row.add != nil:
			buffer = mvcc.AppendAddItem(buffer, row.key, g.getOffset(member), row.add.Amount, row.add.Guard)
		default:
			buffer = mvcc.AppendEvidenceItem(buffer, row.key, g.getOffset(member), member.evidence)
		}
		if !sharesPrimary && item.row != nil {
			buffer = append(buffer, item.member.identity.Primary[:]...)
		}
	}
	return buffer
}

// Complete implements protocol.Operation.
func (b *rangeBatch) Complete(result []byte, err error) {
	answer := decodeReply(result, err)
	payload := codec.NewReader(answer.payload)
	if b.bitmap != nil {
		if answer.err == nil && payload.ReadUvarint() != uint64(len(b.items)) {
			b.commitItems()
		}
		return
	}
	if answer.status != mvcc.StatusPartial {
		for _, item := range b.items {
			item.completePrewrite(result, err)
		}
		return
	}
	items, failedIndex := b.items, payload.ReadUvarint()
	b.items = nil
	for index, item := range items {
		itemResult := resultOK
		if payload.Len() > 0 && uint64(index) == failedIndex {
			if itemResult = payload.ReadBytes(); payload.Len() > 0 {
				failedIndex = payload.ReadUvarint()
			}
		}
		if mvcc.Status(itemResult[0]) == mvcc.StatusOutsideRange {
			b.group.enqueuePrewrite(item)
			continue
		}
		b.items = append(b.items, item)
		item.completePrewrite(itemResult, nil)
	}
	b.group.sendBatches()
}

func (i batchItem) completePrewrite(result []byte, err error) {
	if i.row == nil {
		i.member.Complete(result, err)
	} else {
		i.row.Complete(result, err)
	}
}

// commitItems commits each lock by its key, because a split may have moved some to another range.
func (b *rangeBatch) commitItems() {
	for _, item := range b.items {
		sendResolveLock(b.group.client.options.Sender, b.group.getCleanupDeadline(), item.getKey(), item.member.identity.StartTimestamp, item.member.commitTimestamp)
	}
}

// lookUpMember yields the outcome of a request whose row a member has locked. The member may have
// been acknowledged, so only its group's primary can tell.
func (c *Client) lookUpMember(payload []byte, deadline time.Duration, done func(Result, error)) {
	member, err := mvcc.DecodeMember(payload)
	if err != nil {
		done(Result{}, err)
		return
	}
	key := member.AppendPrimaryKey(nil)
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadRequest(nil, key, false), func(answer reply) {
		row, err := decodeRequest(answer)
		switch commitTimestamp := row.GetMemberCommit(member.StartTimestamp); {
		case err != nil:
			done(Result{}, err)
		case commitTimestamp != 0:
			done(Result{Outcome: OutcomeCommitted, StartTimestamp: member.StartTimestamp, Timestamp: commitTimestamp}, nil)
		default:
			done(Result{Outcome: OutcomePending}, nil)
		}
	})
}
