// Package protocol defines what gateways and nodes exchange: range descriptors, batches of
// operations, and the commands that change a range.
package protocol

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/network/quorum"
)

type (
	// RangeID identifies a Raft group. Splits draw it at random, so they do not need placement.
	RangeID uint64
	// ReplicaID is a Raft ID. It is never reused within a range.
	ReplicaID uint64
	// StoreID identifies the contents of one data directory. An empty directory gets a new ID.
	StoreID uint64
	// OwnerID identifies one incarnation of a process that sends operations. Locks name it.
	OwnerID uint64
)

// Location names a store and the address at which its node listens.
type Location struct {
	Store   StoreID `json:"store"`
	Address string  `json:"address"`
}

// Replica is one member of a range.
type Replica struct {
	Location
	ID   ReplicaID   `json:"id"`
	Role quorum.Role `json:"role"`
}

// Descriptor is the replicated definition of a range. It is immutable once shared.
type Descriptor struct {
	ID RangeID `json:"id"`
	// The range holds the keys in [StartKey, EndKey). A split keeps StartKey and ID for the left side.
	StartKey []byte `json:"start_key"`
	EndKey   []byte `json:"end_key"`
	// Epoch increases with each split. A batch is applied only under the epoch it was routed by.
	Epoch uint64 `json:"epoch"`
	// Generation increases with each split and membership change, and both sides of a split
	// inherit it. Of two overlapping descriptors, the one with the higher generation is newer.
	Generation    uint64    `json:"generation"`
	Replicas      []Replica `json:"replicas"`
	NextReplicaID ReplicaID `json:"next_replica_id"`
	// Recovery is the zero value unless the range has continued from one replica, and is not complete yet.
	Recovery RangeRecovery `json:"recovery,omitzero"`
	// IsFinal is set once the rows of the range can no longer change. Both sides of a split inherit it.
	IsFinal bool `json:"is_final,omitempty"`
}

// The tags of a descriptor's optional fields. Replicas must write equal rows, so the
// encoding depends only on the descriptor, and the process that proposes a field checks the cluster version.
const (
	tagRecoveryStage tagged.Tag = iota + 1
	tagWatermark
	tagIsFinal
)

// recoveryFlag, in the encoded role of the last replica, means that a Descriptor.Recovery without IsWatermark follows.
const recoveryFlag = 0x80

// ContainsKey reports whether key is in the range.
func (d *Descriptor) ContainsKey(key []byte) bool {
	return bytes.Compare(d.StartKey, key) <= 0 && bytes.Compare(key, d.EndKey) < 0
}

// Overlaps reports whether the two ranges have a key in common.
func (d *Descriptor) Overlaps(other *Descriptor) bool {
	return bytes.Compare(d.StartKey, other.EndKey) < 0 && bytes.Compare(other.StartKey, d.EndKey) < 0
}

// FindReplica returns the member with replicaID.
func (d *Descriptor) FindReplica(replicaID ReplicaID) (Replica, bool) {
	return d.findMatchingReplica(func(replica Replica) bool { return replica.ID == replicaID })
}

// FindStore returns the member on storeID. A store holds at most one member of a range.
func (d *Descriptor) FindStore(storeID StoreID) (Replica, bool) {
	return d.findMatchingReplica(func(replica Replica) bool { return replica.Store == storeID })
}

func (d *Descriptor) findMatchingReplica(matches func(Replica) bool) (Replica, bool) {
	if index := slices.IndexFunc(d.Replicas, matches); index >= 0 {
		return d.Replicas[index], true
	}
	return Replica{}, false
}

// IsHistory reports whether the range is final or belongs to the archive. One replica can then prove that it has the rows of a read.
func (d *Descriptor) IsHistory() bool { return d.IsFinal || keyspace.IsArchiveKey(d.StartKey) }

// IsJoint reports whether the range is in a joint configuration.
func (d *Descriptor) IsJoint() bool {
	_, isJoint := d.findMatchingReplica(func(replica Replica) bool {
		return replica.Role == quorum.RoleIncoming || replica.Role == quorum.RoleOutgoing
	})
	return isJoint
}

// CountVoters returns the number of voters of the configuration that the range has or is entering.
func (d *Descriptor) CountVoters() (count int) {
	for _, replica := range d.Replicas {
		if replica.Role.IsNewVoter() {
			count++
		}
	}
	return count
}

// HasQuorum reports whether the members for which isAvailable returns true form a Raft quorum.
func (d *Descriptor) HasQuorum(isAvailable func(Replica) bool) bool {
	var tally quorum.Tally
	for _, replica := range d.Replicas {
		tally.AddMember(replica.Role, replica.Role.CanVote() && isAvailable(replica))
	}
	return tally.HasQuorum()
}

// AppendTo appends the binary encoding of the descriptor.
func (d *Descriptor) AppendTo(buffer []byte) []byte {
	fields := tagged.NewWriter(buffer)
	if d.Recovery.IsWatermark {
		fields = fields.AddUint(tagRecoveryStage, uint64(d.Recovery.Stage)).AddUint(tagWatermark, d.Recovery.Timestamp)
	}
	if d.IsFinal {
		fields = fields.AddUint(tagIsFinal, 1)
	}
	buffer = codec.AppendUvarint(fields.FinishBlock(), d.ID)
	buffer = codec.AppendBytes(buffer, d.StartKey)
	buffer = codec.AppendBytes(buffer, d.EndKey)
	buffer = codec.AppendUvarint(buffer, d.Epoch)
	buffer = codec.AppendUvarint(buffer, d.Generation)
	buffer = codec.AppendUvarint(buffer, d.NextReplicaID)
	buffer = codec.AppendUvarint(buffer, len(d.Replicas))
	for _, replica := range d.Replicas {
		buffer = codec.AppendUvarint(buffer, replica.ID)
		buffer = codec.AppendUint64(buffer, replica.Store)
		buffer = codec.AppendBytes(buffer, replica.Address)
		buffer = append(buffer, byte(replica.Role))
	}
	if d.IsIncomplete() && !d.Recovery.IsWatermark {
		buffer[len(buffer)-1] |= recoveryFlag
		buffer = codec.AppendUvarint(append(buffer, byte(d.Recovery.Stage)), d.Recovery.Timestamp)
	}
	return buffer
}

// ReadDescriptor decodes the output of AppendTo. The result does not alias the input.
func ReadDescriptor(reader *codec.Reader) *Descriptor {
	fields := reader.BeginFields()
	recovery := RangeRecovery{Stage: RecoveryStage(fields.ReadUint(tagRecoveryStage)), Timestamp: fields.ReadUint(tagWatermark)}
	recovery.IsWatermark = recovery != RangeRecovery{}
	isFinal := fields.ReadUint(tagIsFinal) != 0
	reader.EndFields(&fields)
	descriptor := &Descriptor{
		Recovery:      recovery,
		IsFinal:       isFinal,
		ID:            RangeID(reader.ReadUvarint()),
		StartKey:      bytes.Clone(reader.ReadBytes()),
		EndKey:        bytes.Clone(reader.ReadBytes()),
		Epoch:         reader.ReadUvarint(),
		Generation:    reader.ReadUvarint(),
		NextReplicaID: ReplicaID(reader.ReadUvarint()),
		Replicas:      make([]Replica, reader.ReadCount()),
	}
	for index := range descriptor.Replicas {
		replica := &descriptor.Replicas[index]
		replica.ID = ReplicaID(reader.ReadUvarint())
		replica.Store = StoreID(reader.ReadUint64())
		replica.Address = string(reader.ReadBytes())
		if replica.Role = quorum.Role(reader.ReadUint8()); replica.Role&recoveryFlag != 0 && index == len(descriptor.Replicas)-1 {
			replica.Role, descriptor.Recovery = replica.Role&^recoveryFlag, RangeRecovery{Stage: RecoveryStage(reader.ReadUint8()), Timestamp: reader.ReadUvarint()}
		}
	}
	if len(descriptor.StartKey) == 0 || len(descriptor.Replicas) == 0 {
		reader.Fail()
	}
	return descriptor
}

// Route is a hint of where a range is served.
type Route struct {
	Descriptor *Descriptor `json:"descriptor"`
	// Leader is zero if it is unknown. Of two hints, the one with the higher Term is newer.
	Leader ReplicaID `json:"leader"`
	Term   uint64    `json:"term"`
}

// AppendTo appends the binary encoding of the route.
func (r Route) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(r.Descriptor.AppendTo(buffer), r.Leader), r.Term)
}

// ReadRoute decodes the output of AppendTo.
func ReadRoute(reader *codec.Reader) Route {
	return Route{Descriptor: ReadDescriptor(reader), Leader: ReplicaID(reader.ReadUvarint()), Term: reader.ReadUvarint()}
}
