package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// ingestMerged ingests the content of staged sstables, which are disjoint, without reading a
// stored block. To choose the level of a new sstable, Pebble reads those whose bounds enclose it,
// and fails if they are damaged. None encloses an sstable with a tombstone at each end of the key space.
func (e *Engine) ingestMerged(paths []string) error {
	writer := e.newTableWriter()
	defer writer.removeFiles()
	firstKeys := map[string][]byte{}
	err := writer.addRow([]byte{byte(ColumnData - 1)}, nil)
	for _, path := range paths {
		err = errors.Join(err, e.readTable(path, func(source *sstable.Reader) (err error) {
			firstKeys[path], err = readFirstKey(source)
			return err
		}))
	}
	for _, path := range slices.SortedFunc(slices.Values(paths), func(a, b string) int { return bytes.Compare(firstKeys[a], firstKeys[b]) }) {
		if err == nil {
			err = e.readTable(path, func(source *sstable.Reader) error {
				return errors.Join(writer.copyRows(source), writer.copyRangeDeletions(source))
			})
		}
	}
	if err := errors.Join(err, writer.addRow([]byte{runColumn + 1}, nil), writer.finishFile()); err != nil {
		return err
	}
	err = e.database.Ingest(context.Background(), writer.paths)
	writer.paths = append(writer.paths, paths...)
	return err
}

// readFirstKey returns a key within the bounds of source.
func readFirstKey(source *sstable.Reader) (key []byte, err error) {
	deletions, err := source.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return nil, err
	}
	if deletions != nil {
		defer deletions.Close()
		span, err := deletions.First()
		if span != nil {
			key = bytes.Clone(span.Start)
		}
		return key, err
	}
	rows, err := source.NewPointIter(context.Background(), sstable.IterOptions{})
	if err != nil {
		return nil, err
	}
	if row := rows.First(); row != nil {
		key = bytes.Clone(row.K.UserKey)
	}
	return key, errors.Join(rows.Error(), rows.Close())
}

func (w *tableWriter) copyRows(source *sstable.Reader) error {
	rows, err := source.NewPointIter(context.Background(), sstable.IterOptions{})
	if err != nil {
		return err
	}
	for row := rows.First(); row != nil && err == nil; row = rows.Next() {
		if row.Kind() == sstable.InternalKeyKindDelete {
			err = w.file.Delete(row.K.UserKey)
		} else {
			err = w.file.Set(row.K.UserKey, row.InPlaceValue())
		}
	}
	return errors.Join(err, rows.Error(), rows.Close())
}

func (w *tableWriter) copyRangeDeletions(source *sstable.Reader) error {
	deletions, err := source.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions == nil {
		return err
	}
	defer deletions.Close()
	span, err := deletions.First()
	for ; span != nil; span, err = deletions.Next() {
		if err := w.file.DeleteRange(span.Start, span.End); err != nil {
			return err
		}
	}
	return err
}
