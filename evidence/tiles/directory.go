// Package tiles reads and writes an exported log, a directory in the C2SP tlog-tiles layout.
package tiles

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/durable"
)

// CheckpointPath is the path of the checkpoint within an export.
const CheckpointPath = "checkpoint"

// EntriesPrefix begins the path of every entry bundle.
const EntriesPrefix = "tile/entries/"

// MaxFileSize is the size of a bundle of the largest leaves.
const MaxFileSize = evidence.BundleSize * (2 + evidence.MaxLeafSize)

// EntriesLevel is the Level of an entry bundle.
const EntriesLevel = -1

// Tile identifies one file: an entry bundle, or Width tree hashes of height 8*Level.
type Tile struct {
	Level int
	Index uint64
	Width int
}

// GetBundle returns entry bundle bundleIndex of a tree of treeSize leaves.
func GetBundle(bundleIndex, treeSize uint64) Tile {
	return Tile{Level: EntriesLevel, Index: bundleIndex, Width: int(min(treeSize-bundleIndex*evidence.BundleSize, evidence.BundleSize))}
}

// CountBundles returns the number of entry bundles, full or partial, of a tree of treeSize leaves.
func CountBundles(treeSize uint64) uint64 {
	return (treeSize + evidence.BundleSize - 1) / evidence.BundleSize
}

// GetLeafTile returns the tile that holds the leaf hashes of an entry bundle.
func (t Tile) GetLeafTile() Tile { return Tile{Level: 0, Index: t.Index, Width: t.Width} }

// ListPartialTiles returns the partial hash tiles of a tree of treeSize leaves, lowest level first.
func ListPartialTiles(treeSize uint64) []Tile {
	var partialTiles []Tile
	for level, count := 0, treeSize; count > 0; level, count = level+1, count/evidence.BundleSize {
		if width := int(count % evidence.BundleSize); width > 0 {
			partialTiles = append(partialTiles, Tile{Level: level, Index: count / evidence.BundleSize, Width: width})
		}
	}
	return partialTiles
}

// GetPath returns the path of the tile within an export.
func (t Tile) GetPath() string {
	path := fmt.Sprintf("%03d", t.Index%1000)
	for rest := t.Index / 1000; rest > 0; rest /= 1000 {
		path = fmt.Sprintf("x%03d/%s", rest%1000, path)
	}
	if t.Width < evidence.BundleSize {
		path = fmt.Sprintf("%s.p/%d", path, t.Width)
	}
	if t.Level == EntriesLevel {
		return EntriesPrefix + path
	}
	return fmt.Sprintf("tile/%d/%s", t.Level, path)
}

// Store holds the files of an export. Paths are relative and separated by slashes. Its methods are
// called concurrently.
type Store interface {
	// ReadFile fails with fs.ErrNotExist if path is absent. It may truncate a file to more than MaxFileSize.
	ReadFile(path string) ([]byte, error)
	// WriteFile creates or replaces path atomically and durably.
	WriteFile(path string, content []byte) error
	// RemoveAll removes the file path, or the files below it. There may be none. A write-once store does nothing.
	RemoveAll(path string) error
}

// Directory is the path of an export. It implements Store.
type Directory string

func (d Directory) joinPath(path string) string { return filepath.Join(string(d), path) }

// ReadFile returns the content of path, or a prefix of it that is longer than any valid file.
func (d Directory) ReadFile(path string) ([]byte, error) {
	file, err := os.Open(d.joinPath(path))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(info.Size(), MaxFileSize+1))
	_, err = io.ReadFull(file, content)
	return content, err
}

// WriteFile implements Store.
func (d Directory) WriteFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(d.joinPath(path)), 0o750); err != nil {
		return err
	}
	if err := durable.WriteFile(d.joinPath(path), content, 0o640); err != nil {
		return err
	}
	return d.SyncPath(filepath.Dir(path))
}

// SyncPath syncs every ancestor of path: a concurrent call or a killed export may have changed it without a sync.
func (d Directory) SyncPath(path string) error {
	for path != "." {
		path = filepath.Dir(path)
		if err := durable.SyncDirectory(d.joinPath(path)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveAll implements Store.
func (d Directory) RemoveAll(path string) error { return os.RemoveAll(d.joinPath(path)) }

// ReadLeaves returns the leaves in an entry bundle.
func ReadLeaves(store Store, bundle Tile) ([][]byte, error) {
	content, err := store.ReadFile(bundle.GetPath())
	if err != nil {
		return nil, err
	}
	leaves, err := DecodeBundle(content)
	if err == nil && len(leaves) != bundle.Width {
		err = fmt.Errorf("holds %d records, expected %d", len(leaves), bundle.Width)
	}
	if err != nil {
		return nil, fmt.Errorf("file %s %w", bundle.GetPath(), err)
	}
	return leaves, nil
}

// ReadHashes returns the hashes in a tile.
func ReadHashes(store Store, tile Tile) ([]tlog.Hash, error) {
	content, err := store.ReadFile(tile.GetPath())
	if err != nil {
		return nil, err
	}
	if len(content) != tile.Width*tlog.HashSize {
		return nil, fmt.Errorf("file %s has %d bytes, expected %d", tile.GetPath(), len(content), tile.Width*tlog.HashSize)
	}
	hashes := make([]tlog.Hash, tile.Width)
	for index := range hashes {
		hashes[index] = tlog.Hash(content[index*tlog.HashSize:])
	}
	return hashes, nil
}

// DecodeBundle splits the content of an entry bundle into leaves, which alias it.
func DecodeBundle(content []byte) ([][]byte, error) {
	leaves := make([][]byte, 0, evidence.BundleSize)
	for len(content) > 0 {
		if len(content) < 2 || len(content)-2 < int(binary.BigEndian.Uint16(content)) {
			return nil, fmt.Errorf("is truncated after %d records", len(leaves))
		}
		end := 2 + int(binary.BigEndian.Uint16(content))
		leaves, content = append(leaves, content[2:end:end]), content[end:]
	}
	return leaves, nil
}

// EncodeBundle returns the content of an entry bundle. No leaf may exceed evidence.MaxLeafSize.
func EncodeBundle(leaves [][]byte) []byte {
	byteCount := 0
	for _, leaf := range leaves {
		byteCount += 2 + len(leaf)
	}
	content := make([]byte, 0, byteCount)
	for _, leaf := range leaves {
		content = append(binary.BigEndian.AppendUint16(content, uint16(len(leaf))), leaf...)
	}
	return content
}

// EncodeHashes returns the content of a hash tile.
func EncodeHashes(hashes []tlog.Hash) []byte {
	var content bytes.Buffer
	for _, hash := range hashes {
		content.Write(hash[:])
	}
	return content.Bytes()
}
