package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Table is an sstable. After an excision it is only an interval of its file, whose other blocks
// may be damaged.
type Table struct {
	SizeBytes uint64
	path      string
	// bounds includes appendRunKey of each row in its pages.
	bounds keyInterval
}

// ListTables returns the current sstables.
func (e *Engine) ListTables() []Table {
	levels, _ := e.database.SSTables() // Without options it reads no file and cannot fail.
	var tables []Table
	for _, info := range slices.Concat(levels...) {
		bounds := keyInterval{getPageStart(info.Smallest.UserKey), info.Largest.UserKey}
		if !info.Largest.IsExclusiveSentinel() {
			bounds.end = getSuccessor(bounds.end)
		}
		tables = append(tables, Table{info.Size, e.options.FS.PathJoin(e.options.Directory, info.BackingSSTNum.String()+".sst"), bounds})
	}
	return tables
}

// readTable passes read a reader that bypasses the block cache, which would hide damage on the disk.
func (e *Engine) readTable(path string, read func(*sstable.Reader) error) error {
	reader, err := e.openTable(path)
	if err != nil {
		return err
	}
	return errors.Join(read(reader), reader.Close())
}

func (e *Engine) openTable(path string) (*sstable.Reader, error) {
	file, err := e.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return e.newTableReader(file)
}

// newTableReader takes ownership of file.
func (e *Engine) newTableReader(file vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.readerOptions)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

// iterateTable passes iterate an iterator over the rows of table, and returns the iterator's error.
func (e *Engine) iterateTable(table Table, iterate func(sstable.Iterator)) error {
	return e.readTable(table.path, func(reader *sstable.Reader) error {
		iterator, err := reader.NewPointIter(context.Background(), sstable.IterOptions{
			Lower: table.bounds.start, Upper: table.bounds.end, FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock,
		})
		if err != nil {
			return err
		}
		iterate(iterator)
		return errors.Join(iterator.Error(), iterator.Close())
	})
}

// checkSharedBlocks reads the blocks on which all rows of table depend.
func (e *Engine) checkSharedBlocks(table Table) error {
	return errors.Join(
		e.iterateTable(table, func(rows sstable.Iterator) { rows.SeekPrefixGE(table.bounds.start, table.bounds.start, 0) }),
		e.readTable(table.path, func(reader *sstable.Reader) error {
			deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
			if deletions != nil {
				deletions.Close()
			}
			return err
		}))
}

// isDamage reports whether an error of readTable is caused by the file's content, by its absence or by an unreadable sector.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

// findDamagedInterval reads all of table. If it finds damage, it returns that error and an interval
// that includes the nearest intact row or page on each side. An iterator that is bounded outside the interval
// stops at one of those, and so never loads a damaged block.
func (e *Engine) findDamagedInterval(table Table) (damaged keyInterval, err error) {
	damaged = keyInterval{bytes.Clone(table.bounds.start), bytes.Clone(table.bounds.end)}
	yield := newYieldingVisitor(func(_, _ []byte) bool { return true })
	err = e.iterateTable(table, func(rows sstable.Iterator) {
		for row := rows.SeekGE(table.bounds.start, 0); row != nil && yield(row.K.UserKey, row.InPlaceValue()); row = rows.Next() {
			damaged.start = append(damaged.start[:0], row.K.UserKey...)
		}
	})
	if err == nil {
		return table.bounds, e.checkSharedBlocks(table)
	}
	reverseErr := e.iterateTable(table, func(rows sstable.Iterator) {
		for row := rows.SeekLT(table.bounds.end, 0); row != nil && yield(row.K.UserKey, row.InPlaceValue()); row = rows.Prev() {
			damaged.end = append(append(damaged.end[:0], row.K.UserKey...), 0)
		}
	})
	if reverseErr == nil || bytes.Compare(damaged.start, damaged.end) >= 0 {
		damaged = table.bounds // The two reads disagree.
	}
	damaged.start = getPageStart(damaged.start)
	return damaged, fmt.Errorf("read path=%q: %w", table.path, err)
}

// checkBoundary makes the reads by which Pebble finds the new bounds of a table that is cut at key.
func (e *Engine) checkBoundary(table Table, key []byte, isStart bool) error {
	if bytes.Compare(key, table.bounds.start) <= 0 || bytes.Compare(key, table.bounds.end) >= 0 {
		return nil
	}
	return e.iterateTable(table, func(rows sstable.Iterator) {
		if isStart {
			rows.SeekLT(key, 0)
		} else {
			rows.SeekGE(key, 0)
		}
	})
}
