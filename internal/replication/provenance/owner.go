// Package provenance decides whose data directory a node has been given, and whether that can be an
// old copy. It reads only the owner file and the anchors, never the store.
package provenance

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// ownerFileName is replaced only together with the store, so its FileID also identifies the directory.
const ownerFileName = "owner.json"

// ErrForeignDirectory reports a data directory of another cluster or node.
var ErrForeignDirectory = errors.New("the data directory is not this node's")

// Owner names the node that may use a data directory.
type Owner struct {
	Cluster string `json:"cluster"`
	// Address is the advertised address, which certificates and range descriptors also name.
	Address string `json:"address"`
	// Name, if set, identifies the node after a change of its address.
	Name string `json:"name,omitempty"`
}

// WriteOwner assigns directory to owner.
func WriteOwner(fs vfs.FS, directory string, owner Owner) error {
	path := fs.PathJoin(directory, ownerFileName)
	file, err := createFile(fs, path+".tmp", fs.Create)
	if err != nil {
		return err
	}
	_, err = file.Write(append(protocol.EncodeJSON(owner), '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return syncDirectory(fs, directory)
}

// FindPreviousAddress returns the address in the owner file if only that differs from expected, and otherwise "".
func FindPreviousAddress(fs vfs.FS, directory string, expected Owner) string {
	var actual Owner
	content, err := ReadFile(fs, fs.PathJoin(directory, ownerFileName))
	// Open reports an unreadable file.
	if err != nil || json.Unmarshal(content, &actual) != nil || actual.Cluster != expected.Cluster || actual.Name != expected.Name || actual.Address == expected.Address {
		return ""
	}
	return actual.Address
}

// checkOwner reports whether directory has an owner file, and fails if that does not name expected.
func checkOwner(fs vfs.FS, directory string, expected Owner) (hasOwner bool, err error) {
	path := fs.PathJoin(directory, ownerFileName)
	content, err := ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var actual Owner
	switch err := json.Unmarshal(content, &actual); {
	case err != nil:
		return false, fmt.Errorf("parse %s, whose content for this node is %s: %w", path, protocol.EncodeJSON(expected), err)
	case actual.Cluster != expected.Cluster:
		return false, fmt.Errorf("%w: it belongs to another cluster: %s has cluster=%q, expected cluster=%q; no file was changed",
			ErrForeignDirectory, ownerFileName, actual.Cluster, expected.Cluster)
	case actual.Address != expected.Address:
		return false, fmt.Errorf("%w: it belongs to another node: %s has address=%q, expected address=%q; no file was changed",
			ErrForeignDirectory, ownerFileName, actual.Address, expected.Address)
	}
	return true, nil
}

// ReadFile is os.ReadFile for fs.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// createFile calls open, and makes the names of the file and of its directory durable.
func createFile(fs vfs.FS, path string, open func(string, vfs.DiskWriteCategory) (vfs.File, error)) (vfs.File, error) {
	directory := fs.PathDir(path)
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := open(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(syncDirectory(fs, directory), SyncAncestors(fs, directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
