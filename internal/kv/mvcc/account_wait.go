package mvcc

import (
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
)

// A read of an account or of its entries may end with one of these bytes. Without one, it waits for every
// lock that started at or before its timestamp. docs/internals/reads.md has the reasons why they are safe.
const (
	// waitNever marks a speculative read.
	waitNever byte = iota + 1
	// waitForCommitting is followed by a CommitBound.
	waitForCommitting
)

// LatestTimestamp is the timestamp of a speculative read.
const LatestTimestamp = maxTimestamp

// CommitBound is the oracle's statement of which locks of an account can commit below a read's timestamp:
// those whose prewrite has a queue number of at most HighestSequence, and those that started at or before Floor.
type CommitBound struct{ HighestSequence, Floor uint64 }

// excludesLock is false for the zero bound.
func (b *CommitBound) excludesLock(sequence, startTimestamp uint64) bool {
	return *b != CommitBound{} && sequence > b.HighestSequence && startTimestamp > b.Floor
}

// AppendTo extends a result of AppendReadAccount or AppendReadEntries, so that it waits only for the locks within b.
func (b *CommitBound) AppendTo(read []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(append(read, waitForCommitting), b.HighestSequence), b.Floor)
}

// AppendSpeculation extends a result of AppendReadAccount or AppendReadEntries, so that it never waits. It
// yields StatusRejected if the account has an undecided lock or a queued prewrite, or if its row is in
// another range. Any other payload is one for CutSpeculation.
func AppendSpeculation(read []byte) []byte { return append(read, waitNever) }

// Speculation tells which commits of the account a speculative read has seen.
type Speculation struct {
	// AppliedCommit is the highest applied one, the opening included. The read has seen all lower ones,
	// because their prewrites precede it in the log. It is zero if the account does not exist.
	AppliedCommit uint64
	// HighestCommit also counts queued ones. Those prove nothing about lower commits, because a deposed
	// leader can queue them too.
	HighestCommit uint64
}

// CutSpeculation returns the payload of the ordinary read, and the Speculation that follows it.
func CutSpeculation(payload []byte) (ordinary []byte, seen Speculation, ok bool) {
	size := len(payload) - 2*timestampSize
	if size < 0 {
		return nil, seen, false
	}
	return payload[:size], Speculation{binary.BigEndian.Uint64(payload[size:]), binary.BigEndian.Uint64(payload[size+timestampSize:])}, true
}

// waitPolicy is the decoded end of a read.
type waitPolicy struct {
	isSpeculative bool
	bound         CommitBound
}

func readWaitPolicy(reader *codec.Reader) (policy waitPolicy) {
	if reader.Len() == 0 {
		return policy
	}
	switch reader.ReadUint8() {
	case waitNever:
		policy.isSpeculative = true
	case waitForCommitting:
		policy.bound = CommitBound{HighestSequence: reader.ReadUint64(), Floor: reader.ReadUint64()}
	default:
		reader.Fail()
	}
	return policy
}

// blockOnAccount reports whether a read of target at timestamp must wait. Every lock and
// queued prewrite commits above the newest numbered entry, so a read at or below that entry never waits.
func (t *accountTable) blockOnAccount(wait *lockWait, target *account, timestamp, ignoredStart uint64, bound CommitBound) bool {
	return timestamp > target.head.commitTimestamp && wait != nil && (wait.blockOnQueue(t.queue.findBoundedPrewrite(target.key, bound)) ||
		wait.blockOnList(target.locks, lockFilter{scope: scopeAccount, maxStart: timestamp, ignoredStart: ignoredStart, bound: bound}) &&
			!t.skipSpillLock(wait, target, timestamp))
}

// deferRead ends a read that cannot be answered now: it declines a speculative one, and lets any other wait.
func (p *waitPolicy) deferRead(result []byte, wait *lockWait) []byte {
	if !p.isSpeculative {
		return result
	}
	*wait = lockWait{}
	return appendStatus(result, StatusRejected)
}

// finishResult appends the Speculation if the read asked for one.
func (p *waitPolicy) finishResult(result []byte, target *account) []byte {
	if !p.isSpeculative {
		return result
	}
	appliedCommit := max(target.openTimestamp, target.head.commitTimestamp)
	if target.backlog != nil {
		appliedCommit, _, _ = target.backlog.byCommitTimestamp.Max()
	} else if count := len(target.entries); count > 0 {
		appliedCommit = target.entries[count-1].CommitTimestamp
	}
	highestCommit := appliedCommit
	if count := len(target.decided); count > 0 {
		highestCommit = max(highestCommit, target.decided[count-1].queuedCommit)
	}
	return codec.AppendUint64(codec.AppendUint64(result, appliedCommit), highestCommit)
}
