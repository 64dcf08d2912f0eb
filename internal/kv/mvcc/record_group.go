package mvcc

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A record group is one subtree of a signed batch: records with ascending start timestamps that share a prewrite
// and a stored row. It has the signature and the path above the subtree once, and a read computes the rest of each
// proof. Every record keeps its own lock and its own outcome (journal/decisions/record-groups.md).

const (
	// MaxGroupSize is a power of two. A read of one record hashes its whole group.
	MaxGroupSize = 16
	// maxGroupBytes bounds the records of a group. Larger ones gain little from sharing a row.
	maxGroupBytes = 16 << 10

	// groupMarker starts the row of a group. It is no canonical uvarint, with which all other rows start.
	groupMarker = "\x80\x00"

	// A group's header is the stored form of its first record without the record and the path within the group.
	// The batch size and the index are the last two of its minGroupHeaderSize fixed bytes.
	minGroupHeaderSize = 1 + ed25519.SignatureSize + 2
)

// A record has its transfer ID at transferIDOffset, and then its request digest, up to recordCallerOffset.
const (
	transferIDOffset   = 10
	recordDigestOffset = transferIDOffset + timestampSize
	recordCallerOffset = recordDigestOffset + keyspace.DigestSize
)

// isRecordOf reports whether record names the attempt with startTimestamp and primary.
func isRecordOf(record []byte, startTimestamp uint64, primary []byte) bool {
	return len(record) >= recordCallerOffset && binary.BigEndian.Uint64(record[transferIDOffset:]) == startTimestamp &&
		bytes.Equal(record[recordDigestOffset:recordCallerOffset], primary)
}

// memberState is stored in the row of a group.
type memberState uint8

const (
	memberLocked memberState = iota
	memberCommitted
	// memberReplaced has the hash of its record, which the other proofs need, and its row unless it was rolled back.
	memberReplaced
	// memberInserted is the row of another attempt, whose key is between those of two members.
	memberInserted
)

type groupMember struct {
	state memberState
	// commitDistance is the commit timestamp less startTimestamp.
	startTimestamp, commitDistance uint64
	// content is the record, or its hash in memberReplaced.
	content, row []byte
}

type recordGroup struct {
	header []byte
	// members is in the order of their start timestamps.
	members []groupMember
	// key is that of the last member, and so a forward seek from any member finds the row.
	key [evidenceKeySize]byte
	// lockCount counts the members in memberLocked. isSaved means that the stored row is current.
	lockCount int
	isSaved   bool
	// buffer backs header and the members.
	buffer []byte
	// tree is valid if hasTree is set.
	tree    evidence.BatchTree
	hasTree bool
}

var recordGroups = sync.Pool{New: func() any { return new(recordGroup) }}

// newRecordGroup returns an empty group, and a reader of its own copy of encoded.
func newRecordGroup(encoded []byte) (*recordGroup, codec.Reader) {
	g := recordGroups.Get().(*recordGroup)
	*g = recordGroup{members: g.members[:0], buffer: append(g.buffer[:0], encoded...), tree: g.tree}
	return g, codec.NewReader(g.buffer)
}

// AppendPrewriteGroup encodes the write that locks the evidence keys of the first count of signed, which are the stored forms
// of the records of one owner's attempts. key is that of the first. count is zero, and nothing is appended, unless they start with a group.
// The write yields StatusOK, or StatusRejected if key is closed or the range ends within the group.
func AppendPrewriteGroup(buffer, key []byte, signed [][]byte, getAttempt func(index int) *Attempt) (extended []byte, count int) {
	first, err := evidence.ParseSigned(signed[0])
	if err != nil || first.Scheme != evidence.SchemeBatch || first.BatchProof[1]%MaxGroupSize != 0 {
		return buffer, 0
	}
	if count = min(int(first.BatchProof[0]-first.BatchProof[1]), MaxGroupSize); count < 2 || count > len(signed) {
		return buffer, 0
	}
	extended = codec.AppendUint64(codec.AppendUint64(beginOperation(buffer, codePrewriteGroup, key), GetEvidenceTimestamp(key)), getAttempt(0).Owner)
	upperPath := first.BatchProof[evidence.MeasureBatchProof(count, 0):]
	extended = append(append(codec.AppendUvarint(extended, minGroupHeaderSize+len(upperPath)), signed[0][:minGroupHeaderSize]...), upperPath...)
	for index, stored := range signed[:count] {
		member, err := evidence.ParseSigned(stored)
		if err != nil || member.Scheme != evidence.SchemeBatch || !bytes.Equal(member.Signature, first.Signature) ||
			member.BatchProof[1] != first.BatchProof[1]+byte(index) || len(extended)-len(buffer)+len(member.Record) > maxGroupBytes ||
			!isRecordOf(member.Record, getAttempt(index).StartTimestamp, getAttempt(index).Primary[:]) {
			return buffer, 0
		}
		extended = codec.AppendBytes(extended, member.Record)
	}
	return extended, count
}

// decodePrewriteGroup returns nil if the arguments of the prewrite of key are malformed.
func decodePrewriteGroup(key, arguments []byte) (_ *recordGroup, owner protocol.OwnerID) {
	g, reader := newRecordGroup(arguments)
	start, owner := readTimestamp(&reader), protocol.OwnerID(reader.ReadUint64())
	for g.header = reader.ReadBytes(); reader.Len() > 0; g.lockCount++ {
		g.members = append(g.members, readRecordMember(&reader, memberLocked, 0))
	}
	if reader.Err() != nil || !g.isValid() || len(g.members) > MaxGroupSize || g.getFirstTimestamp() != start || start != GetEvidenceTimestamp(key) {
		return nil, 0
	}
	keyspace.AppendEvidenceKey(g.key[:0], key[1], g.getLastTimestamp())
	return g, owner
}

func readRecordMember(reader *codec.Reader, state memberState, commitDistance uint64) groupMember {
	record := reader.ReadBytes()
	if len(record) < recordCallerOffset {
		reader.Fail()
		return groupMember{}
	}
	return groupMember{state: state, startTimestamp: binary.BigEndian.Uint64(record[transferIDOffset:]), commitDistance: commitDistance, content: record}
}

func (g *recordGroup) isValid() bool {
	for index := 1; index < len(g.members); index++ {
		if g.members[index-1].startTimestamp >= g.members[index].startTimestamp {
			return false
		}
	}
	return len(g.members) > 0 && len(g.header) >= minGroupHeaderSize && g.getFirstTimestamp()/keyspace.EvidenceWindowSize == g.getLastTimestamp()/keyspace.EvidenceWindowSize
}

func (g *recordGroup) getFirstTimestamp() uint64 { return g.members[0].startTimestamp }
func (g *recordGroup) getLastTimestamp() uint64  { return g.members[len(g.members)-1].startTimestamp }

// overlapsKeys reports whether the interval of g overlaps that from the evidence key firstKey to lastTimestamp, inclusively.
func (g *recordGroup) overlapsKeys(firstKey []byte, lastTimestamp uint64) bool {
	return firstKey[1] == g.key[1] && GetEvidenceTimestamp(firstKey) <= g.getLastTimestamp() && g.getFirstTimestamp() <= lastTimestamp
}

func (g *recordGroup) findMember(startTimestamp uint64) (index int, isPresent bool) {
	return slices.BinarySearchFunc(g.members, startTimestamp, func(member groupMember, start uint64) int { return cmp.Compare(member.startTimestamp, start) })
}

// replaceMember gives startTimestamp, which is within the interval of g, a copy of row, which may be empty.
func (g *recordGroup) replaceMember(startTimestamp uint64, row []byte) {
	index, isPresent := g.findMember(startTimestamp)
	if !isPresent {
		g.members = slices.Insert(g.members, index, groupMember{state: memberInserted, startTimestamp: startTimestamp})
	}
	member := &g.members[index]
	if member.state == memberLocked {
		g.lockCount--
	}
	if member.state <= memberCommitted {
		hash := evidence.HashRecord(member.content)
		member.state, member.content = memberReplaced, append(member.content[:0], hash[:]...)
	}
	member.row, g.isSaved = bytes.Clone(row), false
}

// commitMember requires that the member is locked.
func (g *recordGroup) commitMember(startTimestamp, commitTimestamp uint64) {
	index, _ := g.findMember(startTimestamp)
	g.members[index].state, g.members[index].commitDistance = memberCommitted, commitTimestamp-startTimestamp
	g.lockCount, g.isSaved = g.lockCount-1, false
}

// appendSigned appends the stored form of the locked or committed member at index, as its gateway has signed it.
func (g *recordGroup) appendSigned(buffer []byte, index int) []byte {
	var leaves [MaxGroupSize]*groupMember
	leafCount, leafIndex := 0, 0
	for memberIndex := range g.members {
		if memberIndex == index {
			leafIndex = leafCount
		}
		if member := &g.members[memberIndex]; member.state != memberInserted {
			leaves[leafCount], leafCount = member, leafCount+1
		}
	}
	if !g.hasTree {
		g.hasTree = true
		g.tree.SetHashes(leafCount, func(index int) tlog.Hash { return leaves[index].computeHash() })
	}
	const proofOffset = minGroupHeaderSize - 2
	offset := len(buffer) + proofOffset
	buffer = g.tree.AppendProof(append(buffer, g.header[:proofOffset]...), leafIndex)
	buffer[offset], buffer[offset+1] = g.header[proofOffset], g.header[proofOffset+1]+byte(leafIndex)
	return append(append(buffer, g.header[minGroupHeaderSize:]...), g.members[index].content...)
}

func (m *groupMember) computeHash() tlog.Hash {
	if m.state == memberReplaced {
		return tlog.Hash(m.content)
	}
	return evidence.HashRecord(m.content)
}

// appendMemberRow appends the row that the member at index would have without its group, if it would have one.
func (g *recordGroup) appendMemberRow(buffer []byte, index int, omitsRecord bool) []byte {
	member := &g.members[index]
	if member.state != memberCommitted {
		return append(buffer, member.row...)
	}
	if buffer = codec.AppendUvarint(buffer, member.commitDistance); omitsRecord {
		return buffer
	}
	return g.appendSigned(buffer, index)
}

func isGroupRow(row []byte) bool { return bytes.HasPrefix(row, []byte(groupMarker)) }

func (g *recordGroup) appendRow(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, groupMarker...), g.header)
	previousDistance := uint64(0)
	for index := range g.members {
		member := &g.members[index]
		switch buffer = append(buffer, byte(member.state)); member.state {
		case memberLocked:
		case memberCommitted:
			buffer, previousDistance = binary.AppendVarint(buffer, int64(member.commitDistance-previousDistance)), member.commitDistance
		default:
			buffer = codec.AppendBytes(codec.AppendUint64(buffer, member.startTimestamp), member.row)
		}
		buffer = codec.AppendBytes(buffer, member.content)
	}
	return buffer
}

func decodeGroupRow(key, row []byte) *recordGroup {
	g, reader := newRecordGroup(row[len(groupMarker):])
	g.key, g.header, g.isSaved = [evidenceKeySize]byte(key), reader.ReadBytes(), true
	for distance := uint64(0); reader.Len() > 0; {
		switch state := memberState(reader.ReadUint8()); state {
		case memberLocked:
			g.members, g.lockCount = append(g.members, readRecordMember(&reader, state, 0)), g.lockCount+1
		case memberCommitted:
			distance += uint64(reader.ReadVarint())
			g.members = append(g.members, readRecordMember(&reader, state, distance))
		default:
			g.members = append(g.members, groupMember{state: state, startTimestamp: reader.ReadUint64(), row: reader.ReadBytes(), content: reader.ReadBytes()})
		}
	}
	if !g.isValid() {
		reader.Fail()
	}
	assertRowDecoded(reader.Err(), key)
	return g
}

// AppendCommitGroup starts the write that commits members of the group whose prewrite had key. AppendCommittedMember
// adds each. It yields StatusOK, also if locks are absent.
func AppendCommitGroup(buffer, key []byte) []byte {
	return beginOperation(buffer, codeCommitGroup, key)
}

// AppendCommittedMember adds a member to the result of AppendCommitGroup for key.
func AppendCommittedMember(buffer, key []byte, startTimestamp, commitTimestamp uint64) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, startTimestamp-GetEvidenceTimestamp(key)), commitTimestamp-startTimestamp)
}
