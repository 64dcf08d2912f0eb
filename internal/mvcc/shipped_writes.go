package mvcc

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/codec"
	"github.com/kalden/kalden/internal/storage"
)

// A shipped write is one of these bytes, a length-prefixed key and a length-prefixed value.
const (
	shippedData byte = iota
	shippedLockRow
	shippedLockDeletion
	shippedState
)

// copiedRow is a row of storage.ColumnLock on a follower that copies the leader's writes.
type copiedRow struct {
	value             []byte
	isStored, isSaved bool
}

func (m *Machine) shipWrite(kind byte, key, value []byte) {
	if m.isRecording {
		m.shipped = codec.AppendBytes(codec.AppendBytes(append(m.shipped, kind), key), value)
	}
}

func (m *Machine) setDataRow(key, value []byte) {
	m.rows.Set(storage.ColumnData, key, value)
	m.shipWrite(shippedData, key, value)
}

func (m *Machine) shipLock(held *lock) {
	if m.isRecording {
		m.shipWrite(shippedLockRow, m.buildLockKey(held), m.encodeLock(held))
	}
}

func (m *Machine) shipUnnumbered(key []byte, entry Entry) {
	m.valueBuffer = binary.AppendVarint(codec.AppendUint64(m.valueBuffer[:0], entry.StartTimestamp), entry.Amount)
	m.shipWrite(shippedLockRow, m.buildTaggedKey(key, tagUnnumbered, entry.CommitTimestamp), m.valueBuffer)
}

// BeginRecording implements multiraft.WriteShipper.
func (m *Machine) BeginRecording() {
	m.stopCopying()
	m.isRecording, m.shipped = true, m.shipped[:0]
}

// EndRecording implements multiraft.WriteShipper.
func (m *Machine) EndRecording() []byte {
	m.shipWrite(shippedState, nil, m.encodeCounters())
	m.isRecording = false
	return m.shipped
}

// CopyWrites implements multiraft.WriteShipper.
func (m *Machine) CopyWrites(writes []byte) {
	if m.copiedRows == nil {
		m.Save()
		rows := make(map[string]copiedRow)
		for _, key := range m.listClosedLocks().rowKeys {
			value, _ := m.rows.Get(storage.ColumnLock, key)
			rows[string(key)] = copiedRow{slices.Clone(value), true, true}
		}
		m.rows.RenewLineage() // The cached accounts become outdated.
		*m = Machine{host: m.host, rows: m.rows, span: m.span, table: m.table, cache: m.cache, id: m.rows.GetLineage(), copiedRows: rows}
	}
	for reader := codec.NewReader(writes); reader.Len() > 0; {
		switch kind, key, value := reader.ReadUint8(), reader.ReadBytes(), reader.ReadBytes(); kind {
		case shippedData:
			m.rows.Set(storage.ColumnData, key, value)
		case shippedLockRow:
			m.copiedRows[string(key)] = copiedRow{value: value, isStored: m.copiedRows[string(key)].isStored}
		case shippedLockDeletion:
			if m.copiedRows[string(key)].isStored {
				m.rows.Delete(storage.ColumnLock, key)
			}
			delete(m.copiedRows, string(key))
		default:
			m.copiedCounters = value
		}
	}
}

func (m *Machine) saveCopiedRows() (state []byte) {
	for _, key := range slices.Sorted(maps.Keys(m.copiedRows)) {
		if row := m.copiedRows[key]; !row.isSaved {
			m.rows.Set(storage.ColumnLock, []byte(key), row.value)
			m.copiedRows[key] = copiedRow{row.value, true, true}
		}
	}
	return codec.AppendBool(slices.Clone(m.copiedCounters), len(m.copiedRows) > 0)
}

// stopCopying rebuilds the locks from their rows, so that the machine can evaluate operations.
func (m *Machine) stopCopying() {
	if m.copiedRows != nil {
		state, closed := m.saveCopiedRows(), m.listCopiedRows()
		m.copiedRows = nil
		m.loadState(state, &closed)
	}
}

func (m *Machine) listCopiedRows() closedLocks {
	closed := closedLocks{lineage: m.id}
	for _, key := range slices.Sorted(maps.Keys(m.copiedRows)) {
		closed.rowKeys = append(closed.rowKeys, []byte(key))
	}
	return closed
}
