package multiraft

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// Names within a data directory. The last four are inside storeName.
const (
	manifestName      = "bootstrap.json"
	formatPrefix      = "format-"
	retiredPrefix     = "retired-"
	probeName         = "probe"
	storeName         = "store"
	rowsName          = "rows"
	logName           = "log"
	backlogName       = "backlog"
	retiredMarkerName = "RETIRED"
	format4Name       = formatPrefix + "4"
	// One of these empty files precedes the first marker of format 4 or above, unless the release b2df62df has written that.
	directUpgradeName = "origin-upgraded"
	newDirectoryName  = "origin-new"
)

// ErrStoreRetired is passed to Options.Fail when the store's disk is old or damaged. The next Open
// starts a new, empty store.
var ErrStoreRetired = errors.New("store is retired")

// Manifest is the initial content of a store of a new cluster.
type Manifest struct {
	Store protocol.StoreID `json:"store"`
	// Descriptors are the initial ranges that have a replica on Store. The first replica of each
	// starts the first election.
	Descriptors []*protocol.Descriptor `json:"descriptors"`
	// States has the state for OpenStateMachine of each of those ranges that starts with one.
	States map[protocol.RangeID][]byte `json:"states,omitempty"`
}

type manifestFile struct {
	FormatVersion int `json:"format_version"`
	Manifest
}

// WriteManifest makes directory a store of a new cluster. The first Open consumes the manifest, so
// a directory that is emptied later cannot create the initial ranges again.
func WriteManifest(fs vfs.FS, directory string, manifest Manifest) error {
	d := dataDirectory{fs, directory}
	if err := d.createDirectory(); err != nil {
		return err
	}
	return d.writeFile(protocol.EncodeJSON(manifestFile{FormatVersion, manifest}), manifestName)
}

type dataDirectory struct {
	fs   vfs.FS
	path string
}

func (d dataDirectory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d dataDirectory) createDirectory() error {
	_, rowsErr := d.fs.Stat(d.getPath(storeName, rowsName))
	if err := d.fs.MkdirAll(d.getPath(storeName), 0o700); err != nil {
		return err
	}
	markerName := formatPrefix + strconv.Itoa(FormatVersion)
	_, err := d.fs.Stat(d.getPath(markerName))
	if errors.Is(err, os.ErrNotExist) {
		if err = d.writeOrigin(rowsErr == nil); err == nil {
			err = d.writeFile(nil, markerName)
		}
	}
	return errors.Join(err, d.syncDirectory(d.path), provenance.SyncAncestors(d.fs, d.path))
}

// writeOrigin records that b2df62df has never opened the directory, unless that has the marker of format 4.
func (d dataDirectory) writeOrigin(hasRows bool) error {
	if _, err := d.fs.Stat(d.getPath(format4Name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if hasRows {
		return d.writeFile(nil, directUpgradeName)
	}
	return d.writeFile(nil, newDirectoryName)
}

// HasCurrentFormat reports whether directory has the marker of FormatVersion.
func HasCurrentFormat(fs vfs.FS, directory string) bool {
	_, err := fs.Stat(fs.PathJoin(directory, formatPrefix+strconv.Itoa(FormatVersion)))
	return err == nil
}

// ReadOrigin reports whether directory is known to have reached storage format 4 or above under a release after b2df62df,
// as a new one or by an upgrade.
func ReadOrigin(fs vfs.FS, directory string) (isNew, isUpgraded bool) {
	_, newErr := fs.Stat(fs.PathJoin(directory, newDirectoryName))
	_, upgradedErr := fs.Stat(fs.PathJoin(directory, directUpgradeName))
	return newErr == nil, upgradedErr == nil
}

// syncFiles makes the store and the files beside it durable.
func (d dataDirectory) syncFiles() error {
	return errors.Join(provenance.SyncFiles(d.fs, d.getPath(storeName), true), provenance.SyncFiles(d.fs, d.path, false))
}

// checkFormat fails if the directory has the marker of a newer storage format, whose files could
// look damaged. It changes nothing. The version is in the marker's name, which cannot be torn.
func (d dataDirectory) checkFormat() error {
	names, err := d.fs.List(d.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		suffix, isMarker := strings.CutPrefix(name, formatPrefix)
		if version, err := strconv.Atoi(suffix); isMarker && err == nil && version > FormatVersion {
			return fmt.Errorf("storage format=%d is newer than format=%d of this binary: run a newer kalden; no file was changed", version, FormatVersion)
		}
	}
	return nil
}

func (d dataDirectory) syncDirectory(path string) error {
	directory, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d dataDirectory) writeFile(content []byte, names ...string) error {
	path := d.getPath(names...)
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), d.syncDirectory(d.fs.PathDir(path)))
}

// readManifest returns the zero Manifest if there is none.
func (d dataDirectory) readManifest() (Manifest, error) {
	path := d.getPath(manifestName)
	file, err := d.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return Manifest{}, nil
	} else if err != nil {
		return Manifest{}, err
	}
	content, err := io.ReadAll(file)
	var decoded manifestFile
	if err := errors.Join(err, file.Close(), json.Unmarshal(content, &decoded)); err != nil {
		return Manifest{}, fmt.Errorf("read %s: %w", path, err)
	}
	if decoded.FormatVersion < 1 || decoded.FormatVersion > FormatVersion {
		return Manifest{}, fmt.Errorf("%s has format_version %d, but this binary supports %d", path, decoded.FormatVersion, FormatVersion)
	}
	return decoded.Manifest, nil
}

func (d dataDirectory) removeManifest() error {
	if err := d.fs.Remove(d.getPath(manifestName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.syncDirectory(d.path)
}

func (d dataDirectory) markRetired(cause error) error {
	return d.writeFile([]byte(cause.Error()+"\n"), storeName, retiredMarkerName)
}

func (d dataDirectory) hasStore() bool {
	_, err := d.fs.Stat(d.getPath(storeName))
	return !errors.Is(err, os.ErrNotExist)
}

func (d dataDirectory) isRetired() bool {
	_, err := d.fs.Stat(d.getPath(storeName, retiredMarkerName))
	return err == nil
}

// moveStoreAside renames the store, whose files may be the last copy of some range.
func (d dataDirectory) moveStoreAside(suffix uint32) error {
	if err := d.removeManifest(); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(storeName), d.getPath(fmt.Sprintf("%s%08x", retiredPrefix, suffix))); err != nil {
		return err
	}
	return d.syncDirectory(d.path)
}
