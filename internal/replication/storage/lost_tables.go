package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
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
		e.suspectPaths.Store(path, nil)
	}
	options.DisableConsistencyCheck = true
	return pebble.Open(directory, options)
}

func createEmptyFile(files vfs.FS, path string) error {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// badSectorFS reports a read of an sstable that fails twice with EIO as corruption. If the whole device
// has failed, no replica is discarded: the log write that precedes that stops the process.
type badSectorFS struct{ vfs.FS }

func (f badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !isTableName(name) {
		return file, err
	}
	return badSectorFile{file}, nil
}

type badSectorFile struct{ vfs.File }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	for range 2 {
		if byteCount, err = f.File.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
			return byteCount, cmp.Or(f.checkVersion(buffer[:byteCount], offset), err)
		}
	}
	return byteCount, fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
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
