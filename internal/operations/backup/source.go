package backup

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
)

// VerifyOptions selects a backup and what it is checked against.
type VerifyOptions struct {
	Store tiles.Store
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// ReleasedCheckpoint, if not nil, is a signed checkpoint that the backup must extend.
	ReleasedCheckpoint []byte
	// ReportProgress receives the progress of each stage. It must not be nil.
	ReportProgress func(stage string, doneCount, totalCount int64)
}

// Report describes a verified backup.
type Report struct {
	Status
	verifier.Counts
	RefusalCount      uint64 `json:"refusal_count"`
	CancellationCount uint64 `json:"cancellation_count"`
}

// source is one state of a backup.
type source struct {
	VerifyOptions
	manifest   manifest
	checkpoint evidence.Checkpoint
	// export is the log. downloadExport moves it to workDirectory unless Store is a directory.
	export        *tiles.Snapshot
	workDirectory string
	report        Report
}

// Verify checks everything that a restore reads, and changes nothing. It writes temporary files to workDirectory.
func Verify(ctx context.Context, options VerifyOptions, workDirectory string) (*Report, error) {
	backup, err := openSource(options, workDirectory)
	if err == nil {
		err = backup.downloadExport(ctx)
	}
	if err == nil {
		err = backup.verifyExport(ctx, func(recordCount, treeSize uint64) {
			options.ReportProgress("verifying", int64(recordCount), int64(treeSize))
		})
	}
	if err == nil {
		err = backup.visitRequests(ctx, func(*batch) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	return &backup.report, nil
}

func openSource(options VerifyOptions, workDirectory string) (_ *source, err error) {
	s := &source{VerifyOptions: options, workDirectory: workDirectory}
	if s.manifest, err = readManifest(s.Store); err != nil {
		return nil, err
	}
	if s.export, err = tiles.OpenSnapshot(s.Store, s.RootKey); err != nil {
		return nil, err
	}
	s.checkpoint = s.export.Checkpoint
	if s.checkpoint.Timestamp < s.manifest.Timestamp {
		return nil, fmt.Errorf("file %s has timestamp=%d, which is older than the manifest's %d", tiles.CheckpointPath, s.checkpoint.Timestamp, s.manifest.Timestamp)
	}
	s.report.Status = Status{TreeSize: s.checkpoint.TreeSize, Timestamp: s.manifest.Timestamp, IsAttached: s.manifest.IsAttached}
	return s, nil
}

// downloadExport copies a remote log, which would otherwise be read twice and one bundle at a time.
func (s *source) downloadExport(ctx context.Context) error {
	if _, isLocal := s.Store.(tiles.Directory); isLocal {
		return nil
	}
	local := tiles.Directory(filepath.Join(s.workDirectory, "export"))
	_, err := local.Export(ctx, tiles.ExportOptions{
		RootKey: s.RootKey, SignedCheckpoint: s.export.SignedCheckpoint,
		FetchLeaves: func(_ context.Context, startIndex uint64, _ int) ([][]byte, error) {
			return tiles.ReadLeaves(s.export, tiles.GetBundle(startIndex/evidence.BundleSize, s.checkpoint.TreeSize))
		},
		ReportProgress: func(leafCount uint64) {
			s.ReportProgress("downloading", int64(leafCount), int64(s.checkpoint.TreeSize))
		},
	})
	if err == nil {
		s.export, err = tiles.OpenSnapshot(local, s.RootKey)
	}
	return err
}

func (s *source) verifyExport(ctx context.Context, reportProgress func(recordCount, treeSize uint64)) error {
	verified, err := verifier.VerifySnapshot(ctx, s.export, verifier.Options{
		RootKey: s.RootKey, EarlierCheckpoint: s.ReleasedCheckpoint, TemporaryDirectory: s.workDirectory, ReportProgress: reportProgress,
	})
	if err != nil {
		return fmt.Errorf("NOT VERIFIED: %w", err)
	}
	s.report.Counts = verified.Counts
	return nil
}

// visitRequests passes the writes of the refusals and cancellations to visit, one segment at a time.
func (s *source) visitRequests(ctx context.Context, visit func(*batch) error) error {
	err := s.manifest.visitSegments(ctx, s.Store, func(requests []*kaldenv1.UncommittedRequest) error {
		var writes batch
		for _, request := range requests {
			if err := writes.addUncommitted(request, s.manifest.Timestamp); err != nil {
				return err
			}
			if request.Cancelled {
				s.report.CancellationCount++
			} else {
				s.report.RefusalCount++
			}
		}
		return visit(&writes)
	})
	if err != nil {
		return fmt.Errorf("refusals and cancellations: %w", err)
	}
	return nil
}
