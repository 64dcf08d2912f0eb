package restore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// VerifyOptions selects a backup and what it is checked against.
type VerifyOptions struct {
	SnapshotOptions
	Store objectstore.Store
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// ReleasedCheckpoint, if not nil, is a signed checkpoint that the backup must extend.
	ReleasedCheckpoint []byte
	// IsSealedOnly ignores the outcomes after the backup's checkpoint.
	IsSealedOnly bool
	// AllowsUnattested ignores the attestation, and its absence.
	AllowsUnattested bool
	// AcceptsRepeatedKeys accepts several outcomes of one request key. A restored key keeps its first commit, or else its first outcome.
	AcceptsRepeatedKeys bool
	// AcceptsBrokenTerms keeps the unsealed records that the terms of their accounts would refuse without an omitted attempt.
	AcceptsBrokenTerms bool
	// OmittedTransferIDs names records after the backup's checkpoint that are ignored.
	OmittedTransferIDs []uint64
	// ReportProgress receives the progress of each stage. It must not be nil.
	ReportProgress func(stage string, doneCount, totalCount int64)
}

// Report describes a verified backup.
type Report struct {
	backupformat.Status
	verifier.Counts
	RefusalCount      uint64 `json:"refusal_count"`
	CancellationCount uint64 `json:"cancellation_count"`
	// IsAttested reports that a gateway's signature covers the refusals, cancellations and unsealed records.
	IsAttested bool `json:"is_attested"`
	// IsManifestAttested reports that it also covers the other fields of the manifest, as that of an earlier release does not.
	IsManifestAttested bool `json:"is_manifest_attested"`
	// StartTimestamp is the timestamp above which a restored cluster starts.
	StartTimestamp uint64 `json:"start_timestamp,string,omitempty"`
	// FromSnapshotTimestamp is the cutoff of the state snapshot at which the reading began, or zero.
	FromSnapshotTimestamp uint64 `json:"from_snapshot_timestamp,string,omitempty"`
	// VerifiedSnapshots has the statesnapshot.Entry.ComputeDigest of each state snapshot that follows from the log.
	VerifiedSnapshots []string `json:"verified_snapshots,omitempty"`
}

// source is one state of a backup.
type source struct {
	VerifyOptions
	manifest backupformat.Manifest
	// attested is zero if the backup is accepted without an attestation.
	attested attestation.State
	// oldCluster is nil unless a restore has the directory of the cluster that has signed the backup's checkpoint.
	oldCluster *provision.Description
	// storedStatus is that of the manifest before IsSealedOnly was applied.
	storedStatus backupformat.Status
	// highestTimestamp is the highest timestamp that has been read from the backup.
	highestTimestamp uint64
	// hasLostRequests is set once a result of mvcc.NewLostRequestRow has been read.
	hasLostRequests bool
	// storedCheckpoint is that of the export in the store.
	storedCheckpoint []byte
	// export is the log. prepareExport replaces it.
	export        *tiles.Snapshot
	workDirectory string
	report        Report
	// keys is set by verifyExport.
	keys []verifier.KeySummary
	// snapshot is nil if the whole log is read. It is the last of catalog.
	snapshot  *statesnapshot.Snapshot
	catalog   statesnapshot.Catalog
	snapshots *statesnapshot.Backup
	// snapshotIdentities is the result of snapshot.ListIdentities.
	snapshotIdentities []string
	// snapshotOwner is the backup that stores them: this one, or its base.
	snapshotOwner *source
	// callers holds the identities of the replayed transfers.
	callers map[string]bool
	// comparesRemoteTiles makes downloadExport check the stored hash tiles, which only a parallel restore needs.
	comparesRemoteTiles bool
	// visitDigest, if not nil, receives the digest of each request of visitRequests.
	visitDigest func([evidence.DigestSize]byte) error
}

// Verify checks everything that a restore reads, and changes nothing. It writes temporary files to workDirectory.
func Verify(ctx context.Context, options VerifyOptions, workDirectory string) (*Report, error) {
	backup, err := openSource(ctx, options, workDirectory)
	if err != nil {
		return nil, err
	}
	catalog, err := backup.checkSnapshotFiles(ctx)
	if err != nil {
		return nil, err
	}
	backup.comparesRemoteTiles, backup.report.VerifiedSnapshots = true, backup.listVerifiedHashes(catalog)
	if err := backup.checkSelectedSnapshots(ctx); err != nil {
		return nil, err
	}
	if err = backup.prepareExport(ctx); err == nil {
		var requestsErr error
		err = backup.verifyWithProgress(ctx, verifier.Options{
			// A restore finds a request with two outcomes in its replay.
			ListUncommittedDigests: func(addDigest func([evidence.DigestSize]byte) error) error {
				backup.visitDigest = addDigest
				requestsErr = backup.visitRequests(ctx, 1, func(*logapply.Batch) error { return nil })
				return requestsErr
			},
		})
		err = cmp.Or(requestsErr, err)
	}
	if err != nil {
		return nil, backup.addSealedOnlyAdvice(err)
	}
	if err := cmp.Or(backup.checkTreeEdge(ctx), backup.recomputeSnapshots(ctx, catalog)); err != nil {
		return nil, err
	}
	return &backup.report, nil
}

func openSource(ctx context.Context, options VerifyOptions, workDirectory string) (_ *source, err error) {
	s := &source{VerifyOptions: options, workDirectory: workDirectory, callers: map[string]bool{}}
	if err := s.readManifest(); err != nil {
		return nil, err
	}
	s.storedCheckpoint = s.export.SignedCheckpoint
	timestamp := s.export.Checkpoint.Timestamp
	if timestamp < s.manifest.Timestamp {
		return nil, fmt.Errorf("file %s has timestamp=%d, which is older than the manifest's %d", tiles.CheckpointPath, timestamp, s.manifest.Timestamp)
	}
	if err := s.selectSnapshot(ctx); err != nil {
		return nil, err
	}
	if s.attested, err = checkAttestation(&s.manifest, &options, s.export.Checkpoint, s.report.FromSnapshotTimestamp); err != nil {
		return nil, s.addSealedOnlyAdvice(err)
	}
	s.report.IsAttested, s.report.IsManifestAttested = s.attested.Timestamp != 0, s.attested.Manifest.FieldsDigest != ""
	s.manifest.IsFork = s.manifest.IsFork || s.attested.IsFork
	if s.storedStatus, s.highestTimestamp = s.manifest.GetStatus(), max(timestamp, s.manifest.Clock.Timestamp); s.IsSealedOnly {
		s.manifest.Unsealed = backupformat.UnsealedOutcomes{}
	}
	return s, nil
}

// addSealedOnlyAdvice names the remedy for unsealed records that are lost, or that depend on a commit that only lost ranges have.
func (s *source) addSealedOnlyAdvice(err error) error {
	if err == nil || s.manifest.Unsealed.Timestamp == 0 {
		return err
	}
	return fmt.Errorf("%w (the records from index %d on were never sealed; --omit-transfers omits single ones, and --sealed-only all)", err, s.manifest.TreeSize)
}

// prepareExport makes s.export a local log that ends at the recovery point.
func (s *source) prepareExport(ctx context.Context) error {
	if err := s.downloadExport(ctx); err != nil {
		return err
	}
	err := s.alignExport(ctx)
	s.report.Status = s.manifest.GetStatus()
	s.report.TreeSize = s.export.Checkpoint.TreeSize
	return err
}

// tileComparingStore accepts only the hash tiles that remote has too.
type tileComparingStore struct {
	tiles.Directory
	remote tiles.Store
}

func (s tileComparingStore) String() string { return string(s.Directory) }

func (s tileComparingStore) WriteFile(path string, content []byte) error {
	if !strings.HasPrefix(path, tiles.EntriesPrefix) {
		if stored, err := s.remote.ReadFile(path); err != nil || !bytes.Equal(stored, content) {
			return fmt.Errorf("NOT VERIFIED: %w", cmp.Or(err, fmt.Errorf("file %s does not have the hashes of its records", path)))
		}
	}
	return s.Directory.WriteFile(path, content)
}

// downloadExport copies a remote log, which would otherwise be read twice and one bundle at a time. It leaves one of which
// only the end is needed.
func (s *source) downloadExport(ctx context.Context) error {
	if !s.Store.IsRemote() || s.snapshot != nil {
		return nil
	}
	local := tiles.Directory(filepath.Join(s.workDirectory, "export"))
	var target tiles.Store = local
	if s.comparesRemoteTiles {
		target = tileComparingStore{local, s.export}
	}
	_, err := tiles.Export(ctx, target, tiles.ExportOptions{
		RootKey: s.RootKey, SignedCheckpoint: s.export.SignedCheckpoint,
		FetchLeaves: func(_ context.Context, startIndex uint64, _ int) ([][]byte, error) {
			return tiles.ReadLeaves(s.export, tiles.GetBundle(startIndex/evidence.BundleSize, s.export.Checkpoint.TreeSize))
		},
		ReportProgress: func(leafCount uint64) {
			s.ReportProgress("downloading", int64(leafCount), int64(s.export.Checkpoint.TreeSize))
		},
	})
	if err == nil {
		s.export, err = tiles.OpenSnapshot(local, s.RootKey)
	}
	return err
}

// verifyWithProgress is verifyExport without a replay beside it, which would report the progress.
func (s *source) verifyWithProgress(ctx context.Context, options verifier.Options) error {
	options.ReportProgress = func(recordCount, treeSize uint64) { s.ReportProgress("verifying", int64(recordCount), int64(treeSize)) }
	return s.verifyExport(ctx, options)
}

func (s *source) verifyRecords(ctx context.Context, options verifier.Options) (*verifier.Report, error) {
	if s.snapshot != nil {
		return s.snapshot.VerifyLaterRecords(ctx, s.export, s.getCatalogKeyID(), s.manifest.Timestamp, options)
	}
	return verifier.VerifySnapshot(ctx, s.export, options)
}

// verifyExport adds the keys and the directory of s to options.
func (s *source) verifyExport(ctx context.Context, options verifier.Options) error {
	options.RootKey, options.TemporaryDirectory, options.AcceptsRepeatedKeys = s.RootKey, s.workDirectory, s.AcceptsRepeatedKeys
	options.EarlierCheckpoint, options.OriginalCheckpoint = s.ReleasedCheckpoint, s.storedCheckpoint
	if s.checksTerms(&s.manifest) {
		options.CheckEffect = newTermsCheck(s.manifest.TreeSize)
	}
	verified, err := s.verifyRecords(ctx, options)
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	s.report.Counts, s.keys = verified.Counts, verified.Keys
	for _, key := range verified.Keys {
		err = cmp.Or(err, checkAttestingKey(&s.attested, key.KeyID, key.RevocationTimestamp))
	}
	return err
}

// visitRequests passes the writes of the refusals and cancellations after the snapshot to visit, one segment at a time.
func (s *source) visitRequests(ctx context.Context, tailCount int, visit func(*logapply.Batch) error) error {
	return s.visitRequestsIn(ctx, backupformat.Interval{Min: s.report.FromSnapshotTimestamp + 1, Max: math.MaxUint64}, tailCount, visit)
}

// visitRequestsIn selects the sealed ones by their start timestamps.
func (s *source) visitRequestsIn(ctx context.Context, selected backupformat.Interval, tailCount int, visit func(*logapply.Batch) error) error {
	visitSegment := func(requests []*kaldenv1.UncommittedRequest) error {
		var writes logapply.Batch
		for _, request := range requests {
			err := writes.AddUncommitted(request, s.manifest.GetRecoveryPoint(), tailCount)
			if err == nil && s.visitDigest != nil {
				err = s.visitDigest([evidence.DigestSize]byte(request.RequestDigest))
			}
			if err != nil {
				return err
			}
			s.hasLostRequests = s.hasLostRequests || mvcc.IsLostRequest(mvcc.Digest(request.RequestDigest), request.Timestamp)
			if s.highestTimestamp = max(s.highestTimestamp, request.Timestamp); request.Cancelled {
				s.report.CancellationCount++
			} else {
				s.report.RefusalCount++
			}
		}
		return visit(&writes)
	}
	err := s.manifest.VisitRequests(ctx, s.Store, selected, visitSegment)
	if err == nil {
		err = s.manifest.Unsealed.VisitSegments(ctx, s.Store, func(content []byte) error {
			var segment kaldenv1.ScanUnsealedResponse
			if err := proto.Unmarshal(content, &segment); err != nil {
				return err
			}
			return visitSegment(slices.DeleteFunc(segment.Requests, func(request *kaldenv1.UncommittedRequest) bool {
				return request.StartTimestamp <= s.manifest.Timestamp
			}))
		})
	}
	if err != nil {
		return fmt.Errorf("refusals and cancellations: %w", err)
	}
	return nil
}
