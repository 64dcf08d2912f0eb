package audit

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/scratchdb"
)

// maxInMemoryTreeSize is the longest log whose audit needs no temporary directory.
const maxInMemoryTreeSize = 1 << 20

// scratchTable is a temporary sorted map, for the comparisons that a sum of hashes cannot make. It is safe for concurrent use.
type scratchTable struct {
	*pebble.DB
	directory string
}

func openScratchTable(treeSize uint64) (table scratchTable, err error) {
	options := &pebble.Options{FS: vfs.NewMem()}
	if treeSize > maxInMemoryTreeSize {
		if table.directory, err = os.MkdirTemp("", "kalden-audit-"); err != nil {
			return table, fmt.Errorf("create a temporary directory: %w", err)
		}
		options.FS, options.MemTableSize, options.CacheSize = vfs.Default, 32<<20, 128<<20
	}
	if table.DB, err = scratchdb.Open(table.directory, options); err != nil {
		return table, errors.Join(err, os.RemoveAll(table.directory))
	}
	return table, nil
}

func (t scratchTable) deleteTable() error { return errors.Join(t.Close(), os.RemoveAll(t.directory)) }
