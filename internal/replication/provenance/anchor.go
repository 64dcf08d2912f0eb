package provenance

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// sectorSize is the size of an anchor file. A disk writes one sector atomically.
const sectorSize = 512

// ErrOldCopy reports a store whose sync counter is below that of its anchor.
var ErrOldCopy = errors.New("the data directory is an old copy")

// These reasons of CheckStore are inherited from an earlier start. All others suggest that the files have been copied since.
const (
	ReasonNotCaughtUp     = "it had not caught up when it stopped"
	ReasonCopyNotCaughtUp = "it has not caught up since a start that found no valid anchor, or copied files, or ran an earlier release that may have found those"
)

// FileID differs between a file and a copy of it, unless the whole block device was copied.
type FileID struct {
	Inode uint64
	// BirthTime is in nanoseconds, or zero if the file system records none.
	BirthTime int64
}

// Options configures an Anchor.
type Options struct {
	Owner Owner
	// AllowsUnowned is set for a cluster that is older than owner files.
	AllowsUnowned bool
	// AnchorFile is outside the data directory. Without a valid one, a store is untrusted.
	AnchorFile string
	// MirrorFile, if not empty, is a second anchor. It can prove a copy old, but its absence proves
	// nothing, so it may be on storage that does not outlast the process.
	MirrorFile string
	// VolatileFile, in VolatileFS, is that of the VolatileAnchor. It must outlast the process, but not a reboot.
	// If it is empty, the store is untrusted after each restart.
	VolatileFS   vfs.FS
	VolatileFile string
	// CreateVolatileFile, if set, prepares VolatileFile and its directory again after a deletion.
	CreateVolatileFile func() error
	// GetFileID is ReadFileID on a real file system.
	GetFileID func(path string) (FileID, error)
}

// record is the content of an anchor file. It is padded with zeros, and a CRC-32 ends the sector.
type record struct {
	Store protocol.StoreID
	// Counter is a sync counter that was durable in the store's log before the record was written.
	Counter   uint64
	OwnerFile FileID
	IsTrusted bool
	// MayBeCopy keeps the evidence of a copy until the store is trusted.
	MayBeCopy bool
	// HasCopyState is unset in a record of an earlier release, in which an unset MayBeCopy proves nothing:
	// that release has not kept the evidence, or has inherited a record without it.
	HasCopyState bool
	// These describe the catch-ups of a volatile anchor. An earlier release writes zeros, which discards them.
	CatchUpBytes, CatchUpChecksum uint32
}

func (r record) encodeSector() []byte {
	sector := make([]byte, sectorSize-crc32.Size, sectorSize)
	_, _ = binary.Encode(sector, binary.BigEndian, r) // It fails only for a short buffer.
	return binary.BigEndian.AppendUint32(sector, crc32.ChecksumIEEE(sector))
}

// readRecord returns the zero record, which is no store's, if path is missing or damaged.
func readRecord(fs vfs.FS, path string) (stored record) {
	sector, err := ReadFile(fs, path)
	if err != nil || len(sector) != sectorSize {
		return record{}
	}
	body, checksum := sector[:sectorSize-crc32.Size], sector[sectorSize-crc32.Size:]
	if crc32.ChecksumIEEE(body) == binary.BigEndian.Uint32(checksum) {
		_, _ = binary.Decode(body, binary.BigEndian, &stored) // It fails only for a short buffer.
	}
	return stored
}

// Anchor records the progress of a store outside its data directory, where restoring a copy of that
// directory does not undo it. It is not safe for concurrent use.
type Anchor struct {
	fs        vfs.FS
	directory string
	options   Options
	files     map[string]vfs.File
	hasOwner  bool
	// latest has the Store and OwnerFile that Write records.
	latest record
}

// Open fails with ErrForeignDirectory, having changed no file, unless directory can be that of
// options.Owner. hasStore tells whether it holds a store. If not, Open assigns it to the owner.
func Open(fs vfs.FS, directory string, hasStore bool, options Options) (_ *Anchor, err error) {
	a := &Anchor{fs: fs, directory: directory, options: options, files: make(map[string]vfs.File)}
	if a.hasOwner, err = checkOwner(fs, directory, options.Owner); err != nil {
		return nil, err
	}
	switch {
	case a.hasOwner:
		return a, a.identifyOwnerFile()
	case !hasStore:
		return a, a.writeOwnerFile()
	case !options.AllowsUnowned || readRecord(fs, options.AnchorFile).Store != 0:
		// A node writes its owner file before its first anchor.
		return nil, fmt.Errorf("%w: it has no %s, so it belongs to another cluster or node, or is a copy from before the upgrade; "+
			"this node's has the content %s; no file was changed", ErrForeignDirectory, ownerFileName, protocol.EncodeJSON(options.Owner))
	}
	return a, nil
}

func (a *Anchor) writeOwnerFile() error {
	if err := WriteOwner(a.fs, a.directory, a.options.Owner); err != nil {
		return fmt.Errorf("write %s: %w", ownerFileName, err)
	}
	a.hasOwner = true
	return a.identifyOwnerFile()
}

func (a *Anchor) identifyOwnerFile() (err error) {
	a.latest.OwnerFile, err = a.options.GetFileID(a.fs.PathJoin(a.directory, ownerFileName))
	return err
}

// HasOwner is false for a directory of storage format 1 until the first Write. Only the cluster can
// tell whether such a directory belongs to it.
func (a *Anchor) HasOwner() bool { return a.hasOwner }

// CheckStore compares the anchors with the store that the directory holds, whose log ends at counter.
// It fails with ErrOldCopy if they prove the store old. Otherwise it returns why the store may be
// old, or "" if nothing suggests that.
func (a *Anchor) CheckStore(store protocol.StoreID, counter uint64) (distrustReason string, err error) {
	for _, path := range []string{a.options.AnchorFile, cmp.Or(a.options.MirrorFile, a.options.AnchorFile)} {
		if stored := readRecord(a.fs, path); stored.Store == store && stored.Counter > counter {
			return "", fmt.Errorf("%w: anchor %s has sync counter %d, but the log ends at %d", ErrOldCopy, path, stored.Counter, counter)
		}
	}
	a.latest.Store = store
	switch stored := readRecord(a.fs, a.options.AnchorFile); {
	case stored.Store != store:
		return "it has no valid anchor in " + a.options.AnchorFile, nil
	case stored.OwnerFile != a.latest.OwnerFile:
		return "its files have been copied", nil
	case stored.MayBeCopy || !stored.IsTrusted && !stored.HasCopyState:
		return ReasonCopyNotCaughtUp, nil
	case !stored.IsTrusted:
		return ReasonNotCaughtUp, nil
	}
	return "", nil
}

// MarkAsCopy makes CheckStore return ReasonCopyNotCaughtUp after the next Write, until the store is trusted.
func (a *Anchor) MarkAsCopy() { a.latest.MayBeCopy = true }

// Write durably records the store of CheckStore. counter must already be durable in its log, or a
// crash would make an intact store look old.
func (a *Anchor) Write(counter uint64, isTrusted bool) error {
	if !a.hasOwner {
		if err := a.writeOwnerFile(); err != nil {
			return err
		}
	}
	a.latest.Counter, a.latest.IsTrusted, a.latest.MayBeCopy = counter, isTrusted, a.latest.MayBeCopy && !isTrusted
	a.latest.HasCopyState = true
	if a.options.MirrorFile != "" {
		// An outdated mirror proves nothing, so its device cannot stop the node.
		if err := a.writeSector(a.options.MirrorFile); err != nil {
			slog.Warn("the anchor has no mirror until the next start", "error", err)
			a.options.MirrorFile = ""
		}
	}
	if err := a.writeSector(a.options.AnchorFile); err != nil {
		return fmt.Errorf("write %s, whose directory anchor_directory sets: %w", a.options.AnchorFile, err)
	}
	return nil
}

func (a *Anchor) writeSector(path string) error {
	if a.files[path] == nil {
		// The file is overwritten in place: after a truncation, a crash could leave no anchor.
		file, err := createFile(a.fs, path, func(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
			return a.fs.OpenReadWrite(path, category)
		})
		if err != nil {
			return err
		}
		a.files[path] = file
	}
	if _, err := a.files[path].WriteAt(a.latest.encodeSector(), 0); err != nil {
		return err
	}
	return a.files[path].SyncData()
}

// Close releases the files.
func (a *Anchor) Close() (err error) {
	for _, file := range a.files {
		err = errors.Join(err, file.Close())
	}
	clear(a.files)
	return err
}
