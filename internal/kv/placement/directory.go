package placement

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The second byte of a row key gives the type of the row.
const (
	// rowCopyset maps a copysetID to its range count, weight and template.
	rowCopyset byte = 'c'
	// rowDescriptor maps an end key to a descriptor.
	rowDescriptor byte = 'd'
	// rowHotSet is the hotSet.
	rowHotSet byte = 'h'
	// rowRangeID maps a range ID to a start key.
	rowRangeID byte = 'i'
	// rowCopysetRange maps a copysetID and a hash of a range ID to a start key.
	rowCopysetRange byte = 'm'
	// rowOutages is the outageTable.
	rowOutages byte = 'o'
	// rowProcess maps a name to a processEntry.
	rowProcess byte = 'p'
	// rowRackPreference is the rackPreference.
	rowRackPreference byte = 'r'
	// rowStore maps a store ID to a registration.
	rowStore byte = 's'
	// rowVersion is the header of the processTable.
	rowVersion byte = 'v'
)

func makeRowKey(rowType byte, suffix ...byte) []byte {
	return append([]byte{byte(keyspace.TablePlacement), rowType}, suffix...)
}

// assertRowDecoded panics if a row, which storage has checksummed, could not be decoded.
func assertRowDecoded(rowKey []byte, err error) {
	if err != nil {
		invariant.Failf("decode placement row %x: %v", rowKey, err)
	}
}

type copysetID uint64

// copyset stands for all ranges of one class that have the same members in the same roles. Status and
// scheduling work on copysets, so their cost does not depend on the number of ranges.
type copyset struct {
	id copysetID
	// template holds the members, in store order. Its start key is the class.
	template   *protocol.Descriptor
	class      rangeClass
	rangeCount int
	// weight is the sum of getRangeWeight.
	weight int64
}

func isSystemKey(key []byte) bool { return keyspace.GetTable(key).IsSystem() }

// newCopyset returns the copyset of descriptor, without ranges.
func newCopyset(descriptor *protocol.Descriptor) *copyset {
	template := &protocol.Descriptor{StartKey: []byte{byte(getRangeClass(descriptor))}, Replicas: slices.Clone(descriptor.Replicas)}
	for index := range template.Replicas {
		template.Replicas[index].ID = 0
	}
	slices.SortFunc(template.Replicas, func(a, b protocol.Replica) int { return cmp.Compare(a.Store, b.Store) })
	return newCopysetOfTemplate(template)
}

func newCopysetOfTemplate(template *protocol.Descriptor) *copyset {
	return &copyset{id: copysetID(hashBytes(template.AppendTo(nil))), template: template, class: rangeClass(template.StartKey[0])}
}

func hashBytes(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:])
}

// directory is the replicated set of non-overlapping descriptors. They stay in rows, and only the
// copysets are decoded.
type directory struct {
	rows     *storage.Range
	copysets btree.Map[copysetID, *copyset]
	// boundaryHash is the XOR of the hashes of all start and end keys, in which a boundary that two
	// ranges share cancels out.
	boundaryHash uint64
}

func openDirectory(rows *storage.Range, boundaryHash uint64) *directory {
	d := &directory{rows: rows, boundaryHash: boundaryHash}
	rows.Scan(storage.ColumnData, makeRowKey(rowCopyset), makeRowKey(rowCopyset+1), func(key, value []byte) bool {
		reader := codec.NewReader(value)
		rangeCount, weight, template := int(reader.ReadUvarint()), int64(reader.ReadUvarint()), protocol.ReadDescriptor(&reader)
		assertRowDecoded(key, reader.Finish())
		set := newCopysetOfTemplate(template)
		set.rangeCount, set.weight = rangeCount, weight
		d.copysets.Set(set.id, set)
		return true
	})
	return d
}

// rebuildCopysetRows derives the rows of the copysets from the descriptors, for a state that was saved
// before ranges had classes. Those rows depend on nothing else, so replicas that do this at different log
// indexes still agree. They are flushed atomically with the state, so a crash only repeats it.
func rebuildCopysetRows(rows *storage.Range) {
	var obsoleteKeys [][]byte
	for _, rowType := range []byte{rowCopyset, rowCopysetRange} {
		rows.Scan(storage.ColumnData, makeRowKey(rowType), makeRowKey(rowType+1), func(key, _ []byte) bool {
			obsoleteKeys = append(obsoleteKeys, bytes.Clone(key))
			return true
		})
	}
	for _, key := range obsoleteKeys {
		rows.Delete(storage.ColumnData, key)
	}
	var descriptors []*protocol.Descriptor
	rebuilt := &directory{rows: rows}
	rebuilt.scanDescriptors(nil, func(descriptor *protocol.Descriptor) bool {
		descriptors = append(descriptors, descriptor)
		return true
	})
	for _, descriptor := range descriptors {
		rebuilt.updateRows(descriptor, 1)
	}
}

// isComplete reports whether the descriptors cover the whole key space.
func (d *directory) isComplete() bool {
	return d.boundaryHash == hashBytes(keyspace.TablePlacement.GetStartKey())^hashBytes(keyspace.TableJournal.GetEndKey())
}

// scanDescriptors visits the descriptors that end after key, in key order, until visit returns false.
func (d *directory) scanDescriptors(key []byte, visit func(*protocol.Descriptor) bool) {
	d.rows.Scan(storage.ColumnData, append(makeRowKey(rowDescriptor, key...), 0), makeRowKey(rowDescriptor+1), func(rowKey, value []byte) bool {
		reader := codec.NewReader(value)
		descriptor := protocol.ReadDescriptor(&reader)
		assertRowDecoded(rowKey, reader.Finish())
		return visit(descriptor)
	})
}

// findRange returns the descriptor that contains key, or nil.
func (d *directory) findRange(key []byte) (found *protocol.Descriptor) {
	d.scanDescriptors(key, func(descriptor *protocol.Descriptor) bool {
		if descriptor.ContainsKey(key) {
			found = descriptor
		}
		return false
	})
	return found
}

// findRangeByID returns the descriptor of rangeID, or nil.
func (d *directory) findRangeByID(rangeID protocol.RangeID) *protocol.Descriptor {
	startKey, found := d.rows.Get(storage.ColumnData, codec.AppendUint64(makeRowKey(rowRangeID), rangeID))
	if !found {
		return nil
	}
	return d.findRange(bytes.Clone(startKey))
}

// listRanges returns up to limit ranges of a copyset, in an order that is unrelated to their keys.
func (d *directory) listRanges(id copysetID, limit int) []*protocol.Descriptor {
	prefix := codec.AppendUint64(makeRowKey(rowCopysetRange), id)
	var startKeys [][]byte
	d.rows.Scan(storage.ColumnData, prefix, makeRowKey(rowCopysetRange+1), func(key, value []byte) bool {
		if len(startKeys) >= limit || !bytes.HasPrefix(key, prefix) {
			return false
		}
		startKeys = append(startKeys, bytes.Clone(value))
		return true
	})
	descriptors := make([]*protocol.Descriptor, len(startKeys))
	for index, startKey := range startKeys {
		descriptors[index] = d.findRange(startKey)
	}
	return descriptors
}

// findOverlaps returns the entries that descriptor would replace. If an overlapping entry is at
// least as new, it returns only that one and isNewest is false.
func (d *directory) findOverlaps(descriptor *protocol.Descriptor) (overlaps []*protocol.Descriptor, isNewest bool) {
	isNewest = true
	d.scanDescriptors(descriptor.StartKey, func(entry *protocol.Descriptor) bool {
		if !entry.Overlaps(descriptor) {
			return false
		}
		if entry.Generation >= descriptor.Generation {
			overlaps, isNewest = nil, false
		}
		overlaps = append(overlaps, entry)
		return isNewest && bytes.Compare(entry.EndKey, descriptor.EndKey) < 0
	})
	return overlaps, isNewest
}

// recordDescriptor enters descriptor unless an overlapping entry is at least as new.
func (d *directory) recordDescriptor(descriptor *protocol.Descriptor) {
	overlaps, isNewest := d.findOverlaps(descriptor)
	if !isNewest {
		return
	}
	for _, entry := range overlaps {
		d.updateRows(entry, -1)
	}
	d.updateRows(descriptor, 1)
}

// updateRows adds (countChange 1) or removes (countChange -1) the rows of descriptor.
func (d *directory) updateRows(descriptor *protocol.Descriptor, countChange int) {
	set := newCopyset(descriptor)
	if existing, found := d.copysets.Get(set.id); found {
		set = existing
	}
	set.rangeCount += countChange
	set.weight += int64(countChange) * getRangeWeight(descriptor)
	if set.rangeCount > 0 {
		d.copysets.Set(set.id, set)
	} else {
		d.copysets.Delete(set.id)
	}
	d.boundaryHash ^= hashBytes(descriptor.StartKey) ^ hashBytes(descriptor.EndKey)

	writeRow := func(isPresent bool, key, value []byte) {
		if isPresent {
			d.rows.Set(storage.ColumnData, key, value)
		} else {
			d.rows.Delete(storage.ColumnData, key)
		}
	}
	// Multiplication by an odd number permutes the IDs, which mixes the tables of bootstrap ranges.
	const rangeIDMultiplier = 0x9e3779b97f4a7c15
	indexKey := codec.AppendUint64(codec.AppendUint64(makeRowKey(rowCopysetRange), set.id), descriptor.ID*rangeIDMultiplier)
	totals := codec.AppendUvarint(codec.AppendUvarint(nil, set.rangeCount), uint64(set.weight))
	writeRow(set.rangeCount > 0, codec.AppendUint64(makeRowKey(rowCopyset), set.id), set.template.AppendTo(totals))
	writeRow(countChange > 0, makeRowKey(rowDescriptor, descriptor.EndKey...), descriptor.AppendTo(nil))
	writeRow(countChange > 0, codec.AppendUint64(makeRowKey(rowRangeID), descriptor.ID), descriptor.StartKey)
	writeRow(countChange > 0, indexKey, descriptor.StartKey)
}
