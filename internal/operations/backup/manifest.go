// Package backup copies a ledger continuously to a directory or an S3-compatible store, and builds
// the data directories of a new cluster from such a copy. docs/backup.md describes both.
//
// A backup is an export of the sealed log (package tiles), the refusals and cancellations in
// segments, and a manifest that lists the segments.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Paths within a backup, beside those of the export.
const (
	manifestPath = "manifest"
	// restoredMarkerPath exists once a cluster has been restored from the backup.
	restoredMarkerPath = "restored"
	// probePath exists only while a restore checks its write access.
	probePath = "probe"
)

const (
	// manifestFormat covers the manifest and the segments.
	manifestFormat = 1
	// maxManifestSegmentCount bounds the manifest, which every round rewrites.
	maxManifestSegmentCount = 256
	segmentReadWorkerCount  = 8
)

// ErrRestored reports a backup from which a cluster has been restored.
var ErrRestored = errors.New("a cluster has been restored from this backup")

// manifest is stored as the hash of its JSON encoding, a newline, and that encoding.
type manifest struct {
	Format   int    `json:"format"`
	BackupID uint64 `json:"backup_id,string"`
	// Timestamp is the recovery point: the segments and the export are complete up to it.
	Timestamp uint64 `json:"timestamp,string"`
	// IsAttached reports that the cluster releases only checkpoints that the export has stored.
	IsAttached bool `json:"is_attached"`
	segmentList
}

// segmentList names objects by their hashes, so the manifest's hash covers all of them.
type segmentList struct {
	// Segments each hold a kaldenv1.ScanUncommittedRequestsResponse.
	Segments []string `json:"segments"`
	// Previous, if not empty, holds the segmentList of the older segments.
	Previous string `json:"previous,omitempty"`
}

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func getObjectPath(hash string) string { return fmt.Sprintf("requests/%.2s/%s", hash, hash) }

func writeObject(store tiles.Store, content []byte) (hash string, err error) {
	hash = computeHash(content)
	return hash, store.WriteFile(getObjectPath(hash), content)
}

func readObject(store tiles.Store, hash string) ([]byte, error) {
	if !fs.ValidPath(getObjectPath(hash)) {
		return nil, fmt.Errorf("object name=%q is not a hash", hash)
	}
	content, err := store.ReadFile(getObjectPath(hash))
	if err == nil && computeHash(content) != hash {
		err = fmt.Errorf("file %s is damaged: its SHA-256 hash is not its name", getObjectPath(hash))
	}
	return content, err
}

// readManifest fails with fs.ErrNotExist if store has no manifest.
func readManifest(store tiles.Store) (manifest, error) {
	content, err := store.ReadFile(manifestPath)
	if err != nil {
		return manifest{}, fmt.Errorf("read the manifest of backup %q: %w", store, err)
	}
	hash, encoded, _ := bytes.Cut(content, []byte("\n"))
	var decoded manifest
	if string(hash) != computeHash(encoded) || json.Unmarshal(encoded, &decoded) != nil {
		return manifest{}, fmt.Errorf("file %s of backup %q is damaged: its first line is not the SHA-256 hash of a manifest", manifestPath, store)
	}
	if decoded.Format != manifestFormat {
		return manifest{}, fmt.Errorf("backup %q has format=%d, but this binary supports %d", store, decoded.Format, manifestFormat)
	}
	return decoded, nil
}

func (m *manifest) writeTo(store tiles.Store) error {
	encoded := protocol.EncodeJSON(m)
	return store.WriteFile(manifestPath, append([]byte(computeHash(encoded)+"\n"), encoded...))
}

// addSegment stores requests as a segment and lists it.
func (l *segmentList) addSegment(store tiles.Store, requests []*kaldenv1.UncommittedRequest) error {
	if len(l.Segments) == maxManifestSegmentCount {
		hash, err := writeObject(store, protocol.EncodeJSON(l))
		if err != nil {
			return err
		}
		*l = segmentList{Previous: hash}
	}
	content, err := (&kaldenv1.ScanUncommittedRequestsResponse{Requests: requests}).MarshalVT()
	if err != nil {
		return err
	}
	hash, err := writeObject(store, content)
	l.Segments = append(l.Segments, hash)
	return err
}

// visitSegments checks each segment and passes its requests to visit.
func (l segmentList) visitSegments(ctx context.Context, store tiles.Store, visit func([]*kaldenv1.UncommittedRequest) error) error {
	for {
		err := tiles.RunPipeline(ctx, 0, uint64(len(l.Segments)), segmentReadWorkerCount,
			func(index uint64) func() ([]*kaldenv1.UncommittedRequest, error) {
				return func() ([]*kaldenv1.UncommittedRequest, error) {
					var segment kaldenv1.ScanUncommittedRequestsResponse
					content, err := readObject(store, l.Segments[index])
					if err == nil {
						err = segment.UnmarshalVT(content)
					}
					return segment.Requests, err
				}
			}, visit)
		if err != nil || l.Previous == "" {
			return err
		}
		content, err := readObject(store, l.Previous)
		if err != nil {
			return err
		}
		l = segmentList{}
		if err := json.Unmarshal(content, &l); err != nil {
			return fmt.Errorf("decode a segment list: %w", err)
		}
	}
}

// checkNotRestored fails with ErrRestored if store has the marker of a restore.
func checkNotRestored(store tiles.Store) error {
	marker, err := store.ReadFile(restoredMarkerPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: file %s of %q says %.200q", ErrRestored, restoredMarkerPath, store, marker)
}
