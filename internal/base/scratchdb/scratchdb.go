// Package scratchdb creates the temporary directories and Pebble databases of commands.
package scratchdb

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open opens a database without a write-ahead log, whose content can be computed again.
//
// A failed flush or compaction, as on a full disk, deletes directory and ends the process with status 1.
// Pebble would retry it without end, and block all writes in a wait that nothing can cancel.
func Open(directory string, options *pebble.Options) (*pebble.DB, error) {
	options.DisableWAL, options.Logger = true, quietLogger{pebble.DefaultLogger}
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if !errors.Is(err, pebble.ErrCancelledCompaction) {
			pebble.DefaultLogger.Fatalf("write the temporary database in directory=%q: %v", directory, errors.Join(err, os.RemoveAll(directory)))
		}
	}}
	return pebble.Open(directory, options)
}
