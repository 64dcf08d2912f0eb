package storage

import (
	"slices"

	"github.com/tidwall/btree"
)

// residentRows is a copy in memory of all rows of one column of a Range.
type residentRows struct {
	column Column
	rows   btree.Map[string, []byte]
}

// KeepResident reads all rows of column, so that no later Get or Scan of it reads from the disk.
// It excludes Split and ClearColumn, and applies to one column only.
func (r *Range) KeepResident(column Column) {
	resident := &residentRows{column: column}
	r.Scan(column, r.startKey, r.endKey, func(key, value []byte) bool {
		resident.rows.Load(string(key), slices.Clone(value))
		return true
	})
	r.resident = resident
}

func (r *residentRows) holdsColumn(column Column) bool { return r != nil && r.column == column }

func (r *residentRows) getValue(key []byte) (value []byte, found bool) {
	return r.rows.Get(string(key))
}

func (r *residentRows) putRow(key, value []byte, isTombstone bool) {
	if isTombstone {
		r.rows.Delete(string(key))
	} else {
		r.rows.Set(string(key), slices.Clone(value))
	}
}

func (r *residentRows) scanRows(startKey, endKey []byte, visit func(key, value []byte) bool) {
	var keyBuffer []byte
	r.rows.Ascend(string(startKey), func(key string, value []byte) bool {
		keyBuffer = append(keyBuffer[:0], key...)
		return key < string(endKey) && visit(keyBuffer, value)
	})
}
