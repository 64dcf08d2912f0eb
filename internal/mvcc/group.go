package mvcc

import (
	"encoding/binary"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/keyspace"
)

// A group is a set of attempts, its members, that one primary decides. The primary is a row of its
// own in the request table. A member's offset is its start timestamp minus the group's, and also its
// commit timestamp minus the group's. The Reason of the committed row is a bitmap of the offsets that
// committed. A member's request row is a secondary.

const groupKeySize = requestKeySize + timestampSize

// AppendPrimaryKey appends the key of the row that decides the attempt.
func (a *Attempt) AppendPrimaryKey(buffer []byte) []byte {
	if buffer = keyspace.AppendRequestKey(buffer, a.Primary); a.GroupStart != 0 {
		buffer = codec.AppendUint64(buffer, a.GroupStart)
	}
	return buffer
}

// GetMemberCommit returns the commit timestamp of the member with startTimestamp, given the row of
// its group, or 0 if the member has not committed.
func (r *Request) GetMemberCommit(startTimestamp uint64) uint64 {
	offset := startTimestamp - r.StartTimestamp
	if r.State != RequestCommitted || offset/8 >= uint64(len(r.Reason)) || r.Reason[offset/8]&(1<<(offset%8)) == 0 {
		return 0
	}
	return r.Timestamp + offset
}

// DecodeMember decodes the payload of StatusLocked, which is empty unless a member holds the lock.
func DecodeMember(payload []byte) (Attempt, error) {
	reader := codec.NewReader(payload)
	member := readAttempt(&reader)
	member.GroupStart = readTimestamp(&reader)
	return member, reader.Finish()
}

func (l *lock) isMemberRequest() bool {
	return l.kind == lockPrimary && l.GroupStart != 0 && len(l.key) == requestKeySize
}

func appendLocked(result []byte, held *lock) []byte {
	if result = appendStatus(result, StatusLocked); held.isMemberRequest() {
		result = codec.AppendUint64(held.appendTo(result), held.GroupStart)
	}
	return result
}

// BeginPrewriteGroup encodes the header of the write that takes the locks of several members in one
// range. Items follow. It yields StatusOK, or StatusPartial followed by the uvarint index and the
// length-prefixed result of each item that did not yield StatusOK.
func BeginPrewriteGroup(buffer []byte, group *Attempt) []byte {
	return group.appendTo(append(buffer, byte(codePrewriteGroup)))
}

// BeginPrewriteBatch is BeginPrewriteGroup for attempts with primaries of their own. The digest of
// the primary follows each account and evidence item.
func BeginPrewriteBatch(buffer []byte, first *Attempt) []byte {
	return first.appendTo(append(buffer, byte(codePrewriteBatch)))
}

// BeginCommitBatch encodes the header of the write that commits all secondary locks that some attempts
// have in one range. It yields what AppendCommitMembers yields.
func BeginCommitBatch(buffer []byte) []byte { return append(buffer, byte(codeCommitBatch)) }

// AppendCommitItem appends an attempt to a commit batch, as differences from the previous one.
func AppendCommitItem(buffer []byte, startDifference, commitDifference uint64) []byte {
	return binary.AppendVarint(binary.AppendVarint(buffer, int64(startDifference)), int64(commitDifference))
}

func (m *Machine) commitBatch(reader *codec.Reader, result []byte) []byte {
	var start, commit uint64
	lockCount := 0
	for reader.Len() > 0 {
		start, commit = start+uint64(reader.ReadVarint()), commit+uint64(reader.ReadVarint())
		if reader.Err() != nil || commit <= start || commit > maxTimestamp || m.table == keyspace.TableRequest {
			return appendStatus(result, StatusMalformed)
		}
		for held := m.index.findAnyLock(start); held != nil; held = m.index.findAnyLock(start) {
			m.resolveHeldLock(held, commit)
			lockCount++
		}
	}
	m.extraRowCount += max(lockCount-1, 0)
	return codec.AppendUvarint(appendStatus(result, StatusOK), lockCount)
}

func beginItem(buffer []byte, itemCode code, key []byte, offset uint64) []byte {
	return codec.AppendUvarint(beginOperation(buffer, itemCode, key), offset)
}

// AppendRequestItem is AppendPrewriteRequest for a member.
func AppendRequestItem(buffer, key []byte, offset uint64, fingerprint []byte) []byte {
	return codec.AppendBytes(beginItem(buffer, codePrewriteRequest, key, offset), fingerprint)
}

// AppendEvidenceItem is AppendPrewriteEvidence for a member.
func AppendEvidenceItem(buffer, key []byte, offset uint64, value []byte) []byte {
	return codec.AppendBytes(beginItem(buffer, codePrewriteEvidence, key, offset), value)
}

// AppendAddItem is AppendPrewriteAdd without a priority, for a member.
func AppendAddItem(buffer, key []byte, offset uint64, amount int64, guard string) []byte {
	buffer, lengthOffset := codec.BeginBytes(beginItem(buffer, codePrewriteAdd, key, offset))
	return codec.EndBytes(append(append(binary.AppendVarint(buffer, amount), 0), guard...), lengthOffset)
}

// AppendCommitMembers encodes the write that commits all locks that the members in bitmap have in
// one range. It yields StatusOK followed by the uvarint number of those locks.
func AppendCommitMembers(buffer []byte, groupStart, groupCommit uint64, bitmap []byte) []byte {
	buffer = codec.AppendUint64(append(buffer, byte(codeCommitMembers)), groupStart)
	return append(codec.AppendUvarint(buffer, groupCommit-groupStart), bitmap...)
}

func (m *Machine) prewriteGroup(sharesPrimary bool, reader *codec.Reader, result []byte) []byte {
	member := readAttempt(reader)
	base := member.StartTimestamp
	if sharesPrimary {
		member.GroupStart = base
	}
	if reader.Err() != nil {
		return appendStatus(result, StatusMalformed)
	}
	statusIndex := len(result)
	result = appendStatus(result, StatusOK)
	for index := 0; reader.Len() > 0; index++ {
		itemCode, key := code(reader.ReadUint8()), reader.ReadBytes()
		member.StartTimestamp = readLaterTimestamp(reader, base)
		arguments, itemResult := codec.NewReader(reader.ReadBytes()), m.itemResult[:0]
		switch {
		case sharesPrimary:
		case itemCode == codePrewriteRequest && len(key) == requestKeySize:
			member.Primary = Digest(key[1:])
		default:
			copy(member.Primary[:], reader.ReadFixed(keyspace.DigestSize))
		}
		if reader.Err() != nil {
			return appendStatus(result[:statusIndex], StatusMalformed)
		}
		switch {
		case !m.span.ContainsKey(key):
			itemResult = appendStatus(itemResult, StatusOutsideRange)
		case !m.isValidKey(itemCode, key):
			itemResult = appendStatus(itemResult, StatusMalformed)
		case itemCode == codePrewriteRequest:
			itemResult = m.lockRequest(key, member, arguments.ReadRest(), itemResult)
		case itemCode == codePrewriteAdd:
			itemResult = appendStatus(itemResult, m.prewriteAdd(key, member, &arguments))
		case itemCode == codePrewriteEvidence:
			itemResult = appendStatus(itemResult, m.prewriteEvidence(key, member, &arguments))
		default:
			itemResult = appendStatus(itemResult, StatusMalformed)
		}
		m.itemResult = itemResult
		m.extraRowCount += min(index, 1)
		if Status(itemResult[0]) != StatusOutsideRange {
			m.load.observeKey(key)
		}
		if Status(itemResult[0]) != StatusOK {
			result[statusIndex] = byte(StatusPartial)
			result = codec.AppendBytes(codec.AppendUvarint(result, index), itemResult)
		}
	}
	return result
}

func (m *Machine) commitMembers(reader *codec.Reader, result []byte) []byte {
	groupStart := readTimestamp(reader)
	groupCommit, bitmap := readLaterTimestamp(reader, groupStart), reader.ReadRest()
	if reader.Err() != nil || groupCommit == groupStart {
		return appendStatus(result, StatusMalformed)
	}
	index := &m.index
	if m.table == keyspace.TableRequest {
		index = &m.memberIndex
	}
	lockCount := 0
	for offset := range uint64(8 * len(bitmap)) {
		if bitmap[offset/8]&(1<<(offset%8)) == 0 {
			continue
		}
		// The order of one member's locks depends on the index, but they are on different rows.
		for held := index.findAnyLock(groupStart + offset); held != nil; held = index.findAnyLock(groupStart + offset) {
			m.resolveHeldLock(held, groupCommit+offset)
			lockCount++
		}
	}
	m.extraRowCount += max(lockCount-1, 0)
	return codec.AppendUvarint(appendStatus(result, StatusOK), lockCount)
}

// TakeExtraRowCount implements multiraft.RowCounter.
func (m *Machine) TakeExtraRowCount() (rowCount int) {
	rowCount, m.extraRowCount = m.extraRowCount, 0
	return rowCount
}

// resolveMemberRequest commits a member's request row, or rolls it back if commit is its start timestamp.
func (m *Machine) resolveMemberRequest(held *lock, commit uint64) {
	if commit == held.StartTimestamp {
		m.itemResult = m.rollBackRequest(held.key, commit, m.itemResult[:0])
		return
	}
	m.storeRequest(held.key, &Request{State: RequestCommitted, StartTimestamp: held.StartTimestamp, Timestamp: commit, Fingerprint: held.value})
	m.removeLock(held)
}
