package tiles

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kalden/kalden/evidence"
)

const maxSnapshotAttemptCount = 10

// Snapshot is one state of an export that may be growing. It holds the checkpoint and the partial
// tiles, which a later export replaces, and reads the other files from its Store.
type Snapshot struct {
	Store
	Checkpoint       evidence.Checkpoint
	SignedCheckpoint []byte
	partialFiles     map[string][]byte
}

// OpenSnapshot reads the current state of store, and checks its checkpoint against rootKey.
func OpenSnapshot(store Store, rootKey ed25519.PublicKey) (*Snapshot, error) {
	var snapshot *Snapshot
	for range maxSnapshotAttemptCount {
		signed, err := store.ReadFile(CheckpointPath)
		if err != nil {
			return nil, fmt.Errorf("file %s: %w", CheckpointPath, err)
		}
		// A partial tile that is missing under an unchanged checkpoint is damage, which its reader reports.
		if snapshot != nil && bytes.Equal(signed, snapshot.SignedCheckpoint) {
			return snapshot, nil
		}
		snapshot = &Snapshot{Store: store, SignedCheckpoint: signed, partialFiles: map[string][]byte{CheckpointPath: signed}}
		if snapshot.Checkpoint, err = evidence.OpenCheckpoint(signed, rootKey); err != nil {
			return nil, fmt.Errorf("file %s: %w", CheckpointPath, err)
		}
		if snapshot.readPartialTiles() {
			return snapshot, nil
		}
	}
	return nil, fmt.Errorf("export %q changed during each of %d attempts to read it", store, maxSnapshotAttemptCount)
}

func (s *Snapshot) readPartialTiles() (isComplete bool) {
	partialTiles := ListPartialTiles(s.Checkpoint.TreeSize)
	if len(partialTiles) > 0 && partialTiles[0].Level == 0 {
		partialTiles = append(partialTiles, GetBundle(partialTiles[0].Index, s.Checkpoint.TreeSize))
	}
	for _, tile := range partialTiles {
		content, err := readPartialTile(s.Store, tile)
		if err != nil {
			return false
		}
		s.partialFiles[tile.GetPath()] = content
	}
	return true
}

// readPartialTile falls back to the full tile, whose existence lets a log delete the partial one.
func readPartialTile(store Store, tile Tile) ([]byte, error) {
	content, err := store.ReadFile(tile.GetPath())
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	full := Tile{Level: tile.Level, Index: tile.Index, Width: evidence.BundleSize}
	if tile.Level == EntriesLevel {
		leaves, err := ReadLeaves(store, full)
		return EncodeBundle(leaves[:min(len(leaves), tile.Width)]), err
	}
	hashes, err := ReadHashes(store, full)
	return EncodeHashes(hashes[:min(len(hashes), tile.Width)]), err
}

// ReadFile implements Store.
func (s *Snapshot) ReadFile(path string) ([]byte, error) {
	if content, isHeld := s.partialFiles[path]; isHeld {
		return content, nil
	}
	return s.Store.ReadFile(path)
}
