package sealer

import (
	"errors"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A range recovery can lose a certificate, also a sealed one. It first excludes stores, which the nodes tell every gateway. What
// shows that a certificate has committed therefore holds only until the number of excluded stores changes.

// certification is what the gateway knows of its certificates.
type certification struct {
	// commitTimestamp is that of the signing key's certificate, or zero if that was sealed.
	commitTimestamp uint64
	// exclusionCount is the highest number of excluded stores at which the log is known to have both certificates.
	exclusionCount int
	// head is nil, or the newest that the journal has stored or returned in a call that started at headExclusionCount.
	head               *Head
	headExclusionCount int
}

func (s *Sealer) countExclusions() int {
	if s.options.CountExclusions == nil {
		return 0
	}
	return s.options.CountExclusions()
}

// HandleExclusion reads the head without waiting for the next poll, because the gateway signs nothing until then.
func (s *Sealer) HandleExclusion() {
	s.options.Loop.Post(func() {
		eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
			_, _ = s.ReadHead(task, s.getDeadline()) // After an error, the polls repeat the read.
		})
	})
}

func (s *Sealer) mayHaveLostCertificate() bool {
	return s.certification.exclusionCount != s.countExclusions()
}

// isKeySealed reports whether a head has shown the key of signer as active since the last exclusion.
func (s *Sealer) isKeySealed(signer *evidence.Signer) bool {
	c := &s.certification
	return c.head != nil && c.headExclusionCount == s.countExclusions() && c.head.hasActiveKey(signer)
}

// confirmHead takes a stored head from a call that started at exclusionCount. No recovery of those stores can give up its records.
func (s *Sealer) confirmHead(head *Head, exclusionCount int) {
	c := &s.certification
	if exclusionCount != s.countExclusions() {
		return
	}
	if c.head == nil || c.headExclusionCount != exclusionCount || head.isNewerThan(c.head) {
		c.head, c.headExclusionCount = head, exclusionCount
	}
	if checkpointSigner := s.options.CheckpointSigner; s.mayHaveLostCertificate() && s.isKeySealed(s.options.RecordSigner) &&
		(s.isKeySealed(checkpointSigner) || slices.Contains(c.head.RevokedKeys, checkpointSigner.GetKeyID())) {
		c.exclusionCount = exclusionCount
	}
}

// certifyKeys returns once the log has both certificates of the gateway.
func (s *Sealer) certifyKeys(task *eventloop.Task) {
	exclusionCount, commitTimestamp := s.countExclusions(), uint64(0)
	for _, signer := range []*evidence.Signer{s.options.CheckpointSigner, s.options.RecordSigner} {
		s.completeStartupStep(task, "record a key certificate", func() (err error) {
			commitTimestamp, err = s.certifyKey(task, signer)
			return err
		})
	}
	s.certification.commitTimestamp, s.certification.exclusionCount = commitTimestamp, max(s.certification.exclusionCount, exclusionCount)
}

// certifyKey returns the commit timestamp of the certificate of signer, which it commits if necessary, or zero if that is sealed.
// It succeeds only after reading the record, from its tail or from its copy. No recovery could keep what the key signs without it.
func (s *Sealer) certifyKey(task *eventloop.Task, signer *evidence.Signer) (commitTimestamp uint64, _ error) {
	if s.isKeySealed(signer) {
		return 0, nil
	}
	exclusionCount := s.countExclusions()
	record, err := s.commitCertificate(task, signer.GetCertificate())
	if errors.Is(err, txn.ErrNotFound) {
		return 0, err
	} else if err != nil {
		copies, readErr := ReadCertificateCopies(task, s.options.Transactions, []txn.Digest{signer.GetCertificate().ComputeDigest()}, s.getDeadline())
		if readErr != nil || len(copies) == 0 {
			return 0, err
		}
		copied := copies[0]
		// If the head has passed the copy, it decides: the key may be revoked.
		if !copied.hasCertificate(signer.GetCertificate()) || copied.exclusionCount != exclusionCount || copied.CommitTimestamp <= s.head.Timestamp {
			return 0, err
		}
		return copied.CommitTimestamp, nil
	}
	// A sealed record needs no copy, whose write would wait for a lost journal.
	if record.CommitTimestamp > s.head.Timestamp {
		if err := s.writeCertificateCopy(task, signer.GetCertificate().ComputeDigest(), record, exclusionCount); err != nil {
			s.options.Logger.Warn("until its certificate is sealed, a restart of the gateway or a range recovery needs that record's ranges", "key_id", signer.GetKeyID(), "error", err)
		}
	}
	return record.CommitTimestamp, nil
}

// commitCertificate returns the record of certificate, as read from its tail.
func (s *Sealer) commitCertificate(task *eventloop.Task, certificate *evidence.KeyChange) (txn.Evidence, error) {
	// The lookup fails without leaving locks if the request range is unavailable.
	if _, err := s.lookUpKeyChange(task, evidence.ActionCertify, certificate.GetKeyID(), s.getDeadline()); err != nil {
		return txn.Evidence{}, err
	}
	result, err := s.commitKeyChange(task, certificate, certificate.Name, s.getDeadline())
	if err != nil {
		return txn.Evidence{}, err
	}
	row, _, err := s.readRecord(task, result.StartTimestamp, s.getDeadline())
	return txn.Evidence{StartTimestamp: result.StartTimestamp, CommitTimestamp: result.Timestamp, Value: row.Value}, err
}
