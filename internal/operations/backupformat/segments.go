package backupformat

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// maxListSegmentCount bounds the manifest, which every round rewrites.
	maxListSegmentCount    = 256
	segmentReadWorkerCount = 8
)

// Interval holds the inclusive bounds of the scan that yielded a segment.
type Interval struct {
	Min uint64 `json:"min,string"`
	Max uint64 `json:"max,string"`
}

// SegmentList names objects by their hashes, so the manifest's hash covers all of them.
type SegmentList struct {
	Segments []string `json:"segments"`
	// Intervals has one element per segment, or none in a list of format 1.
	Intervals []Interval `json:"intervals,omitempty"`
	// Previous, if not empty, holds the SegmentList of the older segments.
	Previous string `json:"previous,omitempty"`
	// PreviousDigest is that of the older segments. Earlier writers set none.
	PreviousDigest attestation.Digest `json:"previous_digest,omitempty"`
}

// ComputeHash returns the hexadecimal SHA-256 hash of content.
func ComputeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// GetObjectPath returns the path of the segment or list with hash.
func GetObjectPath(hash string) string { return fmt.Sprintf("requests/%.2s/%s", hash, hash) }

func writeObject(store tiles.Store, content []byte) (hash string, err error) {
	hash = ComputeHash(content)
	return hash, store.WriteFile(GetObjectPath(hash), content)
}

// ReadObject is ReadHashedFile for a segment or a list.
func ReadObject(store tiles.Store, hash string) ([]byte, error) {
	return ReadHashedFile(store, GetObjectPath(hash), hash)
}

// ReadHashedFile fails with ErrDamaged unless the content of path has hash.
func ReadHashedFile(store tiles.Store, path, hash string) ([]byte, error) {
	if !fs.ValidPath(path) {
		return nil, fmt.Errorf("object name=%q is not a hash", hash)
	}
	content, err := store.ReadFile(path)
	if err == nil && ComputeHash(content) != hash {
		err = fmt.Errorf("file %s %w: its SHA-256 hash is not its name", path, ErrDamaged)
	}
	return content, err
}

// ReadSegmentList reads the list that a SegmentList.Previous names.
func ReadSegmentList(store tiles.Store, hash string) (list SegmentList, err error) {
	content, err := ReadObject(store, hash)
	if err == nil {
		err = json.Unmarshal(content, &list)
	}
	return list, err
}

// AddSegment stores content as a segment and lists it. It changes no slice that a copy of l shares.
func (l *SegmentList) AddSegment(store tiles.Store, content []byte, scanned Interval) error {
	if len(l.Segments) == maxListSegmentCount || len(l.Segments) != len(l.Intervals) {
		hash, err := writeObject(store, protocol.EncodeJSON(l))
		if err != nil {
			return err
		}
		*l = SegmentList{Previous: hash, PreviousDigest: l.computeDigest()}
	}
	hash, err := writeObject(store, content)
	l.Segments, l.Intervals = append(slices.Clip(l.Segments), hash), append(slices.Clip(l.Intervals), scanned)
	return err
}

// VisitSegments checks each segment and passes its content to visit.
func (l SegmentList) VisitSegments(ctx context.Context, store tiles.Store, visit func(content []byte) error) error {
	for {
		err := tiles.RunPipeline(ctx, 0, uint64(len(l.Segments)), segmentReadWorkerCount, func(index uint64) func() ([]byte, error) {
			return func() ([]byte, error) { return ReadObject(store, l.Segments[index]) }
		}, visit)
		if err != nil || l.Previous == "" {
			return err
		}
		if l, err = ReadSegmentList(store, l.Previous); err != nil {
			return err
		}
	}
}
