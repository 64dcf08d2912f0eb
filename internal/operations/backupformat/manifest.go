package backupformat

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
	// CurrentFormat covers the manifest and the segments. Format 1 has only the fields up to SegmentList.
	// Earlier writers of format 2 ignore and drop LocationTimes, MinUnsealedTimestamp, Attestation, ClusterID, WriteTime, Revision and the marks of unsealed outcomes.
	CurrentFormat = 2
	// partialFormat is CurrentFormat with a Base, which earlier releases would ignore.
	partialFormat = 3
	// MaxIdleSpan is the longest span of timestamps in which the writer of an idle ledger stores nothing.
	MaxIdleSpan = time.Minute
)

// ErrDamaged reports a file whose content fails its check.
var ErrDamaged = errors.New("is damaged")

// IsLost tells the loss of a file from a failure to reach the store.
func IsLost(err error) bool {
	return objectstore.IsLost(err) || errors.Is(err, ErrDamaged)
}

// Manifest is stored with EncodeHashedJSON.
type Manifest struct {
	Format   int    `json:"format"`
	BackupID uint64 `json:"backup_id,string"`
	// Timestamp is that of the checkpoint up to which the segments and the export are complete.
	Timestamp uint64 `json:"timestamp,string"`
	// IsAttached reports that the cluster releases no checkpoint after Timestamp, except under ReleaseLimit.
	IsAttached bool `json:"is_attached"`
	// The segments each hold a kaldenv1.ScanUncommittedRequestsResponse.
	SegmentList

	// LocationID is that of the store in which BackupID is valid.
	LocationID string `json:"location_id"`
	// LocationTimes is the end of LocationID, which an earlier writer stored separately. ReadManifest moves it there.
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
	Clock      ClockSample      `json:"clock,omitzero"`
	Scan       ScanProgress     `json:"scan,omitzero"`
	Unsealed   UnsealedOutcomes `json:"unsealed,omitzero"`
	// Base is zero unless the backup is partial.
	Base Base `json:"base,omitzero"`
	// IsFork is that of the newest kaldenv1.PrepareBackupResponse. A restore passes it on.
	IsFork bool `json:"is_fork,omitempty"`
	// Attestation is a gateway's signed attestation.State of the segments, of Unsealed and of the other fields (ComputeFieldsDigest), or empty.
	Attestation []byte `json:"attestation,omitempty"`
	// Snapshots is the input of statesnapshot.Backup.OpenCatalog. Earlier writers drop it.
	Snapshots []byte `json:"snapshots,omitempty"`
	// SnapshotTimestamp repeats the newest cutoff in Snapshots, without a signature.
	SnapshotTimestamp uint64 `json:"snapshot_timestamp,string,omitempty"`
	// ClusterID repeats the content of OwnerPath, which may be lost.
	ClusterID string `json:"cluster_id,omitempty"`
	// GatewayURLs is empty in the manifest of an earlier writer.
	GatewayURLs []string `json:"gateway_urls,omitempty"`
	// WriteTime is the time of the last round's write, by the store's clock.
	WriteTime time.Time `json:"write_time,omitzero"`
	// Revision rises with every write, so no content repeats, and a delayed conditional write finds another ETag.
	Revision uint64 `json:"revision"`
}

// ScanProgress is the position of the scan. A pass checks the files of the manifest with which it began:
// the segments, newest first, and then the full bundles. Rounds check the files that change.
type ScanProgress struct {
	// CompletedTimestamp is the Timestamp of the last complete pass.
	CompletedTimestamp uint64 `json:"completed_timestamp,string"`
	// Timestamp is the recovery point of that manifest, or zero between passes.
	Timestamp        uint64 `json:"timestamp,string"`
	BundleCount      uint64 `json:"bundle_count"`
	NextList         string `json:"next_list"`
	NextUnsealedList string `json:"next_unsealed_list"`
	NextBundle       uint64 `json:"next_bundle"`
	// CopiedBundleCount counts the bundles before Manifest.Base that the backup has.
	CopiedBundleCount uint64 `json:"copied_bundle_count,omitempty"`
	// StepCount counts the steps of all passes.
	StepCount uint64 `json:"step_count,omitempty"`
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
	// SnapshotTimestamp is the cutoff of the newest state snapshot, or zero.
	SnapshotTimestamp uint64 `json:"snapshot_timestamp,string"`
	// IsAttached reports that the backup holds every checkpoint that the cluster has released.
	IsAttached bool `json:"is_attached"`
	// Base is that of the manifest.
	Base Base `json:"base,omitzero"`
}

// ReadStatus reads the manifest of a backup, and verifies no other file.
func ReadStatus(store tiles.Store) (Status, error) {
	current, err := ReadManifest(store)
	return current.GetStatus(), err
}

// GetRecoveryPoint returns the timestamp up to which the backup has sealed or unsealed outcomes.
func (m *Manifest) GetRecoveryPoint() uint64 { return max(m.Timestamp, m.Unsealed.Timestamp) }

// IsWrittenAt reports whether the manifest was written at the location that now has locationID.
func (m *Manifest) IsWrittenAt(locationID string) bool {
	return objectstore.IsSameLocation(m.LocationID, m.Clock.WallTime, locationID)
}

// GetStatus summarizes the manifest.
func (m *Manifest) GetStatus() Status {
	completeTimestamp := m.GetRecoveryPoint()
	for _, startTimestamp := range m.Unsealed.UndecidedTimestamps {
		completeTimestamp = min(completeTimestamp, max(startTimestamp-1, m.Timestamp))
	}
	return Status{
		TreeSize: m.TreeSize, Timestamp: m.GetRecoveryPoint(), SealedTimestamp: m.Timestamp, ReleaseLimit: m.ReleaseLimit,
		UndecidedCount: len(m.Unsealed.UndecidedTimestamps), CompleteTimestamp: completeTimestamp, LossID: m.computeLossID(), IsAttached: m.IsAttached,
		SnapshotTimestamp: m.SnapshotTimestamp, Base: m.Base,
	}
}

func (m *Manifest) computeLossID() string {
	if len(m.Unsealed.UndecidedTimestamps) == 0 {
		return ""
	}
	return ComputeHash(protocol.EncodeJSON(slices.Sorted(slices.Values(m.Unsealed.UndecidedTimestamps))))[:16]
}

// ReadManifest fails with fs.ErrNotExist if store has no manifest, and with ErrDamaged.
func ReadManifest(store tiles.Store) (Manifest, error) {
	content, err := store.ReadFile(objectstore.ManifestPath)
	if err != nil {
		return Manifest{}, fmt.Errorf("read the manifest of backup %q: %w", store, err)
	}
	var decoded Manifest
	if !DecodeHashedJSON(content, &decoded) {
		return Manifest{}, fmt.Errorf("file %s of backup %q %w: its first line is not the SHA-256 hash of a manifest", objectstore.ManifestPath, store, ErrDamaged)
	}
	if decoded.Format < 1 || decoded.Format > partialFormat {
		return Manifest{}, fmt.Errorf("backup %q has format=%d, but this binary supports 1 to %d", store, decoded.Format, partialFormat)
	}
	if err := decoded.checkReleaseLimit(); err != nil {
		return Manifest{}, fmt.Errorf("file %s of backup %q %w: %w", objectstore.ManifestPath, store, ErrDamaged, err)
	}
	decoded.LocationID, decoded.LocationTimes = decoded.LocationID+decoded.LocationTimes, ""
	return decoded, nil
}

// checkReleaseLimit fails for a limit that no writer can have set. The writer chooses the limit, and a restore starts above it.
func (m *Manifest) checkReleaseLimit() error {
	if m.ReleaseLimit > m.Timestamp && m.ReleaseLimit-m.Timestamp > uint64(MaxIdleSpan) {
		return fmt.Errorf("release_limit=%d is more than %s after timestamp=%d", m.ReleaseLimit, MaxIdleSpan, m.Timestamp)
	}
	return nil
}

// UpdateFormat must follow each change of Base.
func (m *Manifest) UpdateFormat() {
	if m.Format = CurrentFormat; m.Base.Timestamp != 0 {
		m.Format = partialFormat
	}
}

// WriteToStore raises the revision, and replaces the stored manifest.
func (m *Manifest) WriteToStore(store tiles.Store) error {
	m.Revision++
	return store.WriteFile(objectstore.ManifestPath, EncodeHashedJSON(m))
}

// EncodeHashedJSON returns the hash of the JSON encoding of value, a newline, and that encoding.
func EncodeHashedJSON(value any) []byte {
	encoded := protocol.EncodeJSON(value)
	return append([]byte(ComputeHash(encoded)+"\n"), encoded...)
}

// DecodeHashedJSON reverses EncodeHashedJSON.
func DecodeHashedJSON(content []byte, value any) (isIntact bool) {
	hash, encoded, _ := bytes.Cut(content, []byte("\n"))
	return string(hash) == ComputeHash(encoded) && json.Unmarshal(encoded, value) == nil
}
