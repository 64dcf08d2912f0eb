package multiraft

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// FormatVersion is the storage format of a data directory. It covers the metadata below, the log
// batches and the entries in them, and also increases with the format of the rows or the log files.
const FormatVersion = 5

// The first byte of a metadata key gives its type. A range ID follows in all but the first.
const (
	metadataStore byte = iota + 1
	metadataReplica
	metadataTombstone
	metadataConflict
	metadataRemoval
)

// storeMetadata is written with every flush. With the header of each log batch, it reveals rows
// and a log that do not belong together.
type storeMetadata struct {
	id            protocol.StoreID
	flushSequence uint64
	counter       uint64
}

func (m storeMetadata) newWrite() storage.MetadataWrite {
	value := codec.AppendUint64(codec.AppendUvarint(nil, FormatVersion), m.id)
	value = codec.AppendUvarint(codec.AppendUvarint(value, m.flushSequence), m.counter)
	return storage.MetadataWrite{Key: []byte{metadataStore}, Value: value}
}

// readStoreMetadata decodes what follows the format version.
func readStoreMetadata(reader *codec.Reader) storeMetadata {
	return storeMetadata{protocol.StoreID(reader.ReadUint64()), reader.ReadUvarint(), reader.ReadUvarint()}
}

// replicaMetadata is stored, and sent in snapshots, atomically with the rows that it describes.
type replicaMetadata struct {
	descriptor *protocol.Descriptor
	applied    position
	// state is the value of StateMachine.Save.
	state    []byte
	termGaps termGaps
}

func (m replicaMetadata) encodeValue() []byte {
	buffer := codec.AppendUvarint(m.descriptor.AppendTo(nil), m.applied.Index)
	return m.termGaps.appendTo(codec.AppendBytes(codec.AppendUvarint(buffer, m.applied.Term), m.state))
}

func (m replicaMetadata) newWrite() storage.MetadataWrite {
	return storage.MetadataWrite{Key: codec.AppendUint64([]byte{metadataReplica}, m.descriptor.ID), Value: m.encodeValue()}
}

func readReplicaMetadata(reader *codec.Reader) replicaMetadata {
	return replicaMetadata{
		descriptor: protocol.ReadDescriptor(reader),
		applied:    position{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()},
		state:      bytes.Clone(reader.ReadBytes()),
		termGaps:   readTermGaps(reader),
	}
}

func newReplicaDeletion(rangeID protocol.RangeID) storage.MetadataWrite {
	return storage.MetadataWrite{Key: codec.AppendUint64([]byte{metadataReplica}, rangeID)}
}

func newTombstoneWrite(rangeID protocol.RangeID, replicaID protocol.ReplicaID) storage.MetadataWrite {
	return storage.MetadataWrite{Key: codec.AppendUint64([]byte{metadataTombstone}, rangeID), Value: codec.AppendUvarint(nil, replicaID)}
}

// storedConflict states that the replica with replicaID has committed other entries than that of peer.
type storedConflict struct {
	replicaID protocol.ReplicaID
	peer      protocol.Location
}

func (c storedConflict) newWrite(rangeID protocol.RangeID) storage.MetadataWrite {
	value := codec.AppendUint64(codec.AppendUvarint(nil, c.replicaID), c.peer.Store)
	return storage.MetadataWrite{Key: codec.AppendUint64([]byte{metadataConflict}, rangeID), Value: append(value, c.peer.Address...)}
}

func readStoredConflict(reader *codec.Reader) storedConflict {
	return storedConflict{protocol.ReplicaID(reader.ReadUvarint()), protocol.Location{Store: protocol.StoreID(reader.ReadUint64()), Address: string(reader.ReadRest())}}
}
