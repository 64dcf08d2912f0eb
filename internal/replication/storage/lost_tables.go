package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble treats a missing or resized sstable, and an unreadable sector, as a failure of the whole
// database, and panics on a wrong version in a footer. This file turns each into the corruption of one sstable.

// lostTablePattern finds the file numbers in the error of Pebble's consistency check, which has no type.
var lostTablePattern = regexp.MustCompile(`(?m)^L\d+: (\d+): `)

// openDatabase replaces each missing sstable by an empty file, and makes it and each resized one suspect.
func (e *Engine) openDatabase(options *pebble.Options) (*pebble.DB, error) {
	files, directory := e.options.FS, e.options.Directory
	if err := removeOptionsFiles(files, directory); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, options)
	if err == nil || !isLostFile(err) || !lostTablePattern.MatchString(err.Error()) {
		return database, err
	}
	for _, match := range lostTablePattern.FindAllStringSubmatch(err.Error(), -1) {
		path := files.PathJoin(directory, match[1]+".sst")
		if _, err = files.Stat(path); errors.Is(err, fs.ErrNotExist) {
			err = createEmptyFile(files, path)
		}
		if err != nil {
			return nil, err
		}
		e.tableSizes.Store(path, lostTableSize)
		e.suspectPaths.Store(path, nil)
	}
	options.DisableConsistencyCheck = true
	return pebble.Open(directory, options)
}

const optionsPrefix = "OPTIONS-"

// removeOptionsFiles deletes Pebble's record of the previous options, which has no checksum. Pebble writes a new
// one at each start, and reads the old one only to refuse a database whose options seem to have changed.
func removeOptionsFiles(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, optionsPrefix) {
			err = errors.Join(err, files.Remove(files.PathJoin(directory, name)))
		}
	}
	return err
}

// checkpointFS lets Pebble's Checkpoint link the remaining sstables when a file is lost. That function parses the
// options, which no start needs, and deletes all its links if one sstable is missing.
type checkpointFS struct {
	vfs.FS
	directory string
}

func (f checkpointFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), optionsPrefix) {
		return vfs.NewMemFile(nil), nil
	}
	return f.FS.Open(name, options...)
}

func (f checkpointFS) Link(oldName, newName string) error {
	err := f.FS.Link(oldName, newName)
	// An ingestion links from the staging directory, and must fail without its file.
	if errors.Is(err, fs.ErrNotExist) && f.PathDir(oldName) == f.directory {
		return createEmptyFile(f.FS, newName)
	}
	return err
}

func createEmptyFile(files vfs.FS, path string) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// ErrUnreadable marks an ErrCorrupt that is caused by EIO. Unlike a failed checksum, it says nothing of the stored bytes.
var ErrUnreadable = fmt.Errorf("%w: unreadable sector", pebble.ErrCorruption)

func markUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %s", ErrUnreadable, err.Error())
	}
	return err
}

// lostTableSize is the expected size of an sstable that has failed Pebble's consistency check. No file has it.
const lostTableSize int64 = -1

// badSectorFS reports a read of an sstable as corruption if it fails twice with EIO, or if the size of the file
// has changed. The file may then be another sstable, whose checksums are valid.
type badSectorFS struct {
	vfs.FS
	engine *Engine
}

func (f badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if !isTableName(name) {
		return file, err
	} else if err != nil {
		return nil, markUnreadable(err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := badSectorFile{File: file, engine: f.engine, path: name}
	if expectedSize, _ := f.engine.tableSizes.LoadOrStore(name, info.Size()); expectedSize != info.Size() {
		opened.sizeErr = fmt.Errorf("%w: path=%q has size=%d, which differs from that in the MANIFEST", pebble.ErrCorruption, name, info.Size())
	}
	return opened, nil
}

func (f badSectorFS) Remove(name string) error {
	defer f.engine.tableSizes.Delete(name)
	return f.FS.Remove(name)
}

type badSectorFile struct {
	vfs.File
	engine  *Engine
	path    string
	sizeErr error
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		byteCount, err = f.File.ReadAt(buffer, offset)
	}
	// No reader asks for bytes beyond the size at which it has opened the file.
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: path=%q has shrunk below size=%d", pebble.ErrCorruption, f.path, offset+int64(len(buffer)))
	}
	if err = cmp.Or(f.sizeErr, f.checkVersion(buffer[:byteCount], offset), markUnreadable(err)); err != nil {
		f.engine.abortExcision(err)
	}
	return byteCount, err
}

// tableTrailer ends every sstable: its version, which no checksum covers, and the magic number.
var tableTrailer = func() []byte {
	magic, version := sstable.TableFormatPebblev4.AsTuple()
	return append(binary.LittleEndian.AppendUint32(nil, version), magic...)
}()

// checkVersion returns a corruption error if content, read at offset, is a footer with another version.
func (f badSectorFile) checkVersion(content []byte, offset int64) error {
	if !bytes.HasSuffix(content, tableTrailer[4:]) || bytes.HasSuffix(content, tableTrailer) || len(content) < len(tableTrailer) {
		return nil
	}
	info, err := f.Stat()
	if err != nil || info.Size() != offset+int64(len(content)) {
		return err
	}
	return fmt.Errorf("%w: sstable ends with %x, expected %x", pebble.ErrCorruption, content[len(content)-len(tableTrailer):], tableTrailer)
}
