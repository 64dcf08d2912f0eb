package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	manifestPath = objectstore.ManifestPath
	// manifestFormat covers the manifest and the segments. Format 1 has only the fields up to segmentList.
	// Earlier writers of format 2 ignore and drop LocationTimes, MinUnsealedTimestamp, Attestation, ClusterID, WriteTime, Revision and the marks of unsealed outcomes.
	manifestFormat = 2
)

var errDamaged = errors.New("is damaged")

// manifest is stored with encodeHashedJSON.
type manifest struct {
	Format   int    `json:"format"`
	BackupID uint64 `json:"backup_id,string"`
	// Timestamp is that of the checkpoint up to which the segments and the export are complete.
	Timestamp uint64 `json:"timestamp,string"`
	// IsAttached reports that the cluster releases no checkpoint after Timestamp, except under ReleaseLimit.
	IsAttached bool `json:"is_attached"`
	// The segments each hold a kaldenv1.ScanUncommittedRequestsResponse.
	segmentList

	// LocationID is that of the store in which BackupID is valid.
	LocationID string `json:"location_id"`
	// LocationTimes is set only in the encoding. It is the end of LocationID that earlier writers do not compare.
	LocationTimes    string `json:"location_times,omitempty"`
	TreeSize         uint64 `json:"tree_size,string"`
	SignedCheckpoint string `json:"checkpoint"`
	// MinUnsealedTimestamp is that of the kaldenv1.PrepareBackupResponse of the checkpoint, or zero if it is unknown.
	MinUnsealedTimestamp uint64 `json:"min_unsealed,string,omitempty"`
	// ReleaseLimit is the timestamp up to which checkpoints that add nothing are released without being stored.
	// It never falls, and a restored cluster starts above it.
	ReleaseLimit uint64 `json:"release_limit,string,omitempty"`
	// Identities is that of the newest kaldenv1.PrepareBackupResponse.
	Identities []byte           `json:"identities,omitempty"`
	Clock      clockSample      `json:"clock,omitzero"`
	Scan       scanProgress     `json:"scan,omitzero"`
	Unsealed   unsealedOutcomes `json:"unsealed,omitzero"`
	// IsFork is that of the newest kaldenv1.PrepareBackupResponse. A restore passes it on.
	IsFork bool `json:"is_fork,omitempty"`
	// Attestation is a gateway's signed attestation.State of the segments and of Unsealed, or empty.
	Attestation []byte `json:"attestation,omitempty"`
	// ClusterID repeats the content of ownerPath, which may be lost.
	ClusterID string `json:"cluster_id,omitempty"`
	// Gateways is empty in the manifest of an earlier writer.
	Gateways Gateways `json:"gateways,omitzero"`
	// WriteTime is the time of the last round's write, by the store's clock.
	WriteTime time.Time `json:"write_time,omitzero"`
	// Revision rises with every write, so no content repeats, and a delayed conditional write finds another ETag.
	Revision uint64 `json:"revision"`
}

// Status describes the manifest of a backup.
type Status struct {
	TreeSize uint64 `json:"tree_size,string"`
	// Timestamp is the recovery point.
	Timestamp uint64 `json:"timestamp,string"`
	// SealedTimestamp is that of the newest checkpoint. It is below Timestamp only if sealing had stopped.
	SealedTimestamp uint64 `json:"sealed_timestamp,string"`
	// ReleaseLimit, if above SealedTimestamp, bounds the released checkpoints that add nothing to this one.
	ReleaseLimit uint64 `json:"release_limit,string,omitempty"`
	// UndecidedCount counts the attempts between the two whose outcome only an unavailable range has.
	UndecidedCount int `json:"undecided_count"`
	// CompleteTimestamp is Timestamp, or the timestamp before the first of those attempts, which may have been acknowledged.
	CompleteTimestamp uint64 `json:"complete_timestamp,string"`
	// LossID identifies those attempts, and is empty without any.
	LossID string `json:"loss_id,omitempty"`
	// IsAttached reports that the backup holds every checkpoint that the cluster has released.
	IsAttached bool `json:"is_attached"`
}

// ReadStatus reads the manifest of a backup, and verifies no other file.
func ReadStatus(store tiles.Store) (Status, error) {
	current, err := readManifest(store)
	return current.getStatus(), err
}

func (m *manifest) getRecoveryPoint() uint64 { return max(m.Timestamp, m.Unsealed.Timestamp) }

// isWrittenAt reports whether the manifest was written at the location that now has locationID.
func (m *manifest) isWrittenAt(locationID string) bool {
	return objectstore.IsSameLocation(m.LocationID, m.Clock.WallTime, locationID)
}

func (m *manifest) getStatus() Status {
	completeTimestamp := m.getRecoveryPoint()
	for _, startTimestamp := range m.Unsealed.UndecidedTimestamps {
		completeTimestamp = min(completeTimestamp, max(startTimestamp-1, m.Timestamp))
	}
	return Status{
		TreeSize: m.TreeSize, Timestamp: m.getRecoveryPoint(), SealedTimestamp: m.Timestamp, ReleaseLimit: m.ReleaseLimit,
		UndecidedCount: len(m.Unsealed.UndecidedTimestamps), CompleteTimestamp: completeTimestamp, LossID: m.computeLossID(), IsAttached: m.IsAttached,
	}
}

func (m *manifest) computeLossID() string {
	if len(m.Unsealed.UndecidedTimestamps) == 0 {
		return ""
	}
	return computeHash(protocol.EncodeJSON(slices.Sorted(slices.Values(m.Unsealed.UndecidedTimestamps))))[:16]
}

// readManifest fails with fs.ErrNotExist if store has no manifest, and with errDamaged.
func readManifest(store tiles.Store) (manifest, error) {
	content, err := store.ReadFile(manifestPath)
	if err != nil {
		return manifest{}, fmt.Errorf("read the manifest of backup %q: %w", store, err)
	}
	var decoded manifest
	if !decodeHashedJSON(content, &decoded) {
		return manifest{}, fmt.Errorf("file %s of backup %q %w: its first line is not the SHA-256 hash of a manifest", manifestPath, store, errDamaged)
	}
	if decoded.Format < 1 || decoded.Format > manifestFormat {
		return manifest{}, fmt.Errorf("backup %q has format=%d, but this binary supports 1 to %d", store, decoded.Format, manifestFormat)
	}
	if err := decoded.checkReleaseLimit(); err != nil {
		return manifest{}, fmt.Errorf("file %s of backup %q %w: %w", manifestPath, store, errDamaged, err)
	}
	decoded.LocationID, decoded.LocationTimes = decoded.LocationID+decoded.LocationTimes, ""
	return decoded, nil
}

func (m *manifest) writeTo(store tiles.Store) error {
	m.Revision++
	encoded := *m
	encoded.LocationID, encoded.LocationTimes = objectstore.CutLocationTimes(m.LocationID)
	return store.WriteFile(manifestPath, encodeHashedJSON(encoded))
}

// encodeHashedJSON returns the hash of the JSON encoding of value, a newline, and that encoding.
func encodeHashedJSON(value any) []byte {
	encoded := protocol.EncodeJSON(value)
	return append([]byte(computeHash(encoded)+"\n"), encoded...)
}

func decodeHashedJSON(content []byte, value any) (isIntact bool) {
	hash, encoded, _ := bytes.Cut(content, []byte("\n"))
	return string(hash) == computeHash(encoded) && json.Unmarshal(encoded, value) == nil
}
