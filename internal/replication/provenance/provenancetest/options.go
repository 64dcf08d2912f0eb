// Package provenancetest configures package provenance for an in-memory file system.
package provenancetest

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/replication/provenance"
)

const (
	// AnchorFile is the path of the anchor.
	AnchorFile = "/anchors/node.anchor"
	// VolatileFile stands for the machine's memory. Each clone of the file system keeps it, so a test removes it for a reboot.
	VolatileFile = "/node.volatile"
)

// NewOptions returns the options of the node at address, whose files never change their identity.
func NewOptions(address string, files vfs.FS) provenance.Options {
	return provenance.Options{
		Owner: provenance.Owner{Cluster: "simulated", Address: address}, AllowsUnowned: true, AnchorFile: AnchorFile,
		VolatileFS: syncingFS{files}, VolatileFile: VolatileFile,
		GetFileID: func(string) (provenance.FileID, error) { return provenance.FileID{}, nil },
	}
}

// syncingFS syncs each change, which therefore survives a simulated crash.
type syncingFS struct{ vfs.FS }

func (f syncingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return syncingFile{file}, provenance.SyncAncestors(f.FS, name)
}

type syncingFile struct{ vfs.File }

func (f syncingFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(data, offset)
	return byteCount, errors.Join(err, f.Sync())
}
