package statesnapshot

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// currentFormat covers the catalog and all files that it names.
const currentFormat = 1

// ErrInvalid reports a snapshot that its signature or the signed log contradicts.
var ErrInvalid = errors.New("invalid state snapshot")

// Backup is one state of a backup.
type Backup struct {
	// Store holds the files of the snapshots.
	Store tiles.Store
	// Export is the backup's log, which was opened with RootKey.
	Export *tiles.Snapshot
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// WorkerCount is the number of files that are read and decoded at a time. Zero selects the number of processors.
	WorkerCount int
	// TemporaryDirectory receives the accounts and about 300 bytes per new record. Empty selects the system's default.
	TemporaryDirectory string
	// chunkBytes overrides defaultChunkBytes in tests.
	chunkBytes int
}

func (b *Backup) getWorkerCount() int { return cmp.Or(b.WorkerCount, runtime.GOMAXPROCS(0)) }
func (b *Backup) getChunkBytes() int  { return cmp.Or(b.chunkBytes, defaultChunkBytes) }

// Catalog lists the snapshots that a backup keeps.
type Catalog struct {
	Format int `json:"format"`
	// Entries is sorted by cutoff.
	Entries []Entry `json:"snapshots"`
	// Dropped has the snapshots that the previous catalog kept and this one does not. Their files may still exist.
	Dropped []Entry `json:"dropped,omitempty"`
	// KeyID is that of the signer. OpenCatalog sets it.
	KeyID evidence.KeyID `json:"-"`
}

// GetNewestTimestamp returns the cutoff of the last entry, or zero.
func (c Catalog) GetNewestTimestamp() uint64 {
	if len(c.Entries) == 0 {
		return 0
	}
	return c.Entries[len(c.Entries)-1].CutoffTimestamp
}

// Entry identifies a snapshot.
type Entry struct {
	CutoffTimestamp uint64 `json:"cutoff_timestamp,string"`
	TreeSize        uint64 `json:"tree_size,string"`
	AccountCount    uint64 `json:"account_count"`
	// Hash is that of the JSON encoding of its Snapshot.
	Hash string `json:"hash"`
}

// ComputeDigest returns a hash of all fields of the entry.
func (e Entry) ComputeDigest() string { return backupformat.ComputeHash(protocol.EncodeJSON(e)) }

// OpenCatalog reads the catalog of backupformat.Manifest.Snapshots, which has no entries if signed is empty.
// Only Snapshot.VerifyLaterRecords checks that its key is not revoked.
func (b *Backup) OpenCatalog(signed []byte) (catalog Catalog, _ error) {
	if len(signed) == 0 {
		return catalog, nil
	}
	hash, keyID, err := evidence.OpenSnapshotCatalog(signed, b.RootKey)
	if err != nil {
		return catalog, fmt.Errorf("%w: the catalog in the manifest: %w", ErrInvalid, err)
	}
	if err := b.readJSON(hex.EncodeToString(hash), &catalog); err != nil {
		return Catalog{}, fmt.Errorf("catalog of the state snapshots: %w", err)
	}
	if catalog.KeyID = keyID; catalog.Format != currentFormat {
		return Catalog{}, fmt.Errorf("the state snapshots have format=%d, but this binary supports %d", catalog.Format, currentFormat)
	}
	return catalog, nil
}

// WriteCatalog stores catalog, and returns the input of evidence.Signer.SignSnapshotCatalog.
func (b *Backup) WriteCatalog(catalog Catalog) ([]byte, error) {
	catalog.Format = currentFormat
	hash, err := b.writeFile(protocol.EncodeJSON(catalog))
	if err != nil {
		return nil, err
	}
	return hex.DecodeString(hash)
}

func (b *Backup) readJSON(hash string, value any) error {
	content, err := b.readFile(hash)
	if err != nil {
		return err
	}
	return wrapDecodingError(hash, json.Unmarshal(content, value))
}
