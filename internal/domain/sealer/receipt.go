package sealer

import (
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// ReleasedRecord is a record, and a release that covers it.
type ReleasedRecord struct {
	row         txn.Evidence
	certificate *evidence.KeyChange
	release     Release
}

// CommittedRecord is a ReleasedRecord whose release may not cover it yet.
type CommittedRecord struct {
	record            ReleasedRecord
	needsCosignatures bool
}

// BuildReceipt waits until the record of transferID is under a released checkpoint and returns its receipt. It fails
// with txn.ErrNotFound if no such record has committed.
func (s *Sealer) BuildReceipt(task *eventloop.Task, transferID uint64, deadline time.Duration) ([]byte, error) {
	record, err := s.WaitForRecord(task, transferID, deadline)
	if err != nil {
		return nil, err
	}
	return s.ProveRecord(task, record, deadline)
}

// WaitForRecord is LookUpRecord followed by WatchRecord.
func (s *Sealer) WaitForRecord(task *eventloop.Task, transferID uint64, deadline time.Duration) (ReleasedRecord, error) {
	return s.waitForRecord(task, transferID, false, deadline)
}

func (s *Sealer) waitForRecord(task *eventloop.Task, transferID uint64, needsCosignatures bool, deadline time.Duration) (ReleasedRecord, error) {
	committed, err := s.LookUpRecord(task, transferID, needsCosignatures, deadline)
	if err != nil {
		return ReleasedRecord{}, err
	}
	return eventloop.Await(task, func(done func(ReleasedRecord, error)) { s.WatchRecord(committed, deadline, done) })
}

// LookUpRecord is the part of BuildReceipt that reads the record and the current release.
func (s *Sealer) LookUpRecord(task *eventloop.Task, transferID uint64, needsCosignatures bool, deadline time.Duration) (CommittedRecord, error) {
	row, record, err := s.readRecord(task, transferID, deadline)
	if err != nil {
		return CommittedRecord{}, err
	}
	if record.Type == evidence.TypeStateSecret {
		return CommittedRecord{}, fmt.Errorf("%w: transfer_id=%d is the secret of statement proofs, which has no receipt", ErrInvalidArgument, transferID)
	}
	var certificate *evidence.KeyChange
	if record.Type != evidence.TypeKeyChange {
		certificate = s.certificates[record.KeyID].certificate // No recovery keeps a record without its certificate.
	}
	if record.Type != evidence.TypeKeyChange && certificate == nil {
		if certificate, err = s.ReadCertificate(task, record.KeyID, deadline); err != nil {
			return CommittedRecord{}, err
		}
	}
	var observed observedRelease
	if needsCosignatures {
		err = s.readCosignedRelease(task, deadline)
	}
	if err == nil {
		observed, err = s.readRelease(task, deadline)
	}
	return CommittedRecord{ReleasedRecord{row: row, certificate: certificate, release: observed.Release}, needsCosignatures}, err
}

// WatchRecord is the part of BuildReceipt that waits. It causes little work, however long it takes, and may be repeated after a failure.
func (s *Sealer) WatchRecord(committed CommittedRecord, deadline time.Duration, done func(ReleasedRecord, error)) {
	timestamp := committed.record.row.CommitTimestamp
	setRelease := func(release Release, err error) {
		if committed.record.release = release; err != nil {
			done(ReleasedRecord{}, err)
		} else {
			s.WatchRecord(committed, deadline, done)
		}
	}
	switch {
	case committed.record.release.Timestamp < timestamp:
		s.watchRelease(timestamp, deadline, setRelease)
	case committed.needsCosignatures:
		committed.needsCosignatures = false
		s.watchCosigned(timestamp, deadline, setRelease)
	default:
		done(committed.record, nil)
	}
}

// IsBundleCached reports whether ProveRecord would now find the hashes of the record's bundle in memory.
func (s *Sealer) IsBundleCached(record ReleasedRecord) bool {
	if s.proofReader == nil || len(s.proofReader.bundles) >= maxSharedBundleCount {
		return false
	}
	reader := *s.proofReader
	reader.task = nil
	index, err := reader.findLeafIndex(record.row)
	return err == nil && reader.leafHashes[index/evidence.BundleSize] != nil
}

// ProveRecord is the part of BuildReceipt that reads and hashes the record's bundle.
func (s *Sealer) ProveRecord(task *eventloop.Task, record ReleasedRecord, deadline time.Duration) ([]byte, error) {
	row, certificate, release := record.row, record.certificate, record.release
	reader, err := s.getProofReader(task, release.TreeSize, deadline)
	if err != nil {
		return nil, err
	}
	index, err := reader.findLeafIndex(row)
	if err != nil {
		return nil, err
	}
	proof, err := tlog.ProveRecord(int64(release.TreeSize), int64(index), reader)
	if err != nil {
		return nil, err
	}
	return evidence.EncodeReceipt(evidence.AppendLeaf(nil, row.CommitTimestamp, row.Value), certificate, index, proof, release.SignedCheckpoint), nil
}
