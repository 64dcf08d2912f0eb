package sealer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/txn"
)

// revocationPollInterval is how often a gateway checks that its signing key is not revoked.
const revocationPollInterval = time.Second

// ErrInvalidArgument reports a request that the log can never satisfy.
var ErrInvalidArgument = errors.New("invalid argument")

// Oracle distributes revocations with its timestamps. *oracle.Client implements it.
type Oracle interface {
	AnnounceRevocation(task *eventloop.Task, keyID uint64, deadline time.Duration) error
	GetRevocations() oracle.Revocations
}

// CanSign reports whether the gateway may sign a record that starts or commits at timestamp, which it has received.
// Such a record passes verification however long the gateway is paused or cut off:
//
//   - A revocation that commits between checkedTimestamp and timestamp was announced first, so the oracle has sent
//     it with timestamp, or else a floor above checkedTimestamp.
//   - Below Head.AnnouncedFrom, an earlier release may have committed one without that. It allows evidence.RevocationDelay.
func (s *Sealer) CanSign(timestamp uint64) bool {
	isAnnounced := s.head.AnnouncedFrom != 0 && s.checkedTimestamp >= s.head.AnnouncedFrom
	return s.IsReady() && s.checkedTimestamp >= s.options.Oracle.GetRevocations().FloorTimestamp &&
		(isAnnounced || timestamp <= s.checkedTimestamp+evidence.RevocationDelay)
}

// IsReady reports whether the gateway's certificate has committed and no revocation has been seen.
func (s *Sealer) IsReady() bool {
	return s.checkedTimestamp > 0 && !s.hasAnnouncedKey() && !s.mayHaveLostCertificate()
}

func (s *Sealer) hasAnnouncedKey() bool {
	return s.options.Oracle.GetRevocations().HasKey(uint64(s.options.RecordSigner.GetKeyID()))
}

// HasRevokedCheckpointKey reports whether the gateway has seen the revocation that stops it from sealing.
func (s *Sealer) HasRevokedCheckpointKey() bool {
	return s.isCheckpointKeyRevoked || slices.Contains(s.head.RevokedKeys, s.options.CheckpointSigner.GetKeyID())
}

// maintainKeys records the gateway's certificates, then advances checkedTimestamp until its
// key is revoked. While the request rows of a sealed key are unavailable, the head of the log takes
// their place: it proves that the key was not revoked at the head's timestamp.
func (s *Sealer) maintainKeys(task *eventloop.Task) {
	s.certifyKeys(task)
	keyID := s.options.RecordSigner.GetKeyID()
	logCheckpointRevocation := sync.OnceFunc(func() {
		s.options.Logger.Error("checkpoint key is revoked: restart the gateway with a new one", "key_id", s.options.CheckpointSigner.GetKeyID())
	})
	// sealedExclusionCount is the number of excluded stores at which a head has last had the key, or -1.
	sealedExclusionCount := -1
	for {
		if s.HasRevokedCheckpointKey() {
			logCheckpointRevocation()
		}
		if s.mayHaveLostCertificate() {
			s.certifyKeys(task)
			continue
		}
		var revocation txn.Result
		timestamp, err := s.GetTimestamp(task, s.getDeadline())
		if err == nil {
			revocation, err = s.lookUpKeyChange(task, evidence.ActionRevoke, keyID, s.getDeadline())
		}
		isActive := s.head.hasActiveKey(s.options.RecordSigner)
		// Across an exclusion, a key can also leave the head because its certificate is lost.
		hasLeftHead := sealedExclusionCount == s.countExclusions() && !s.isKeySealed(s.options.RecordSigner)
		switch {
		case err == nil && revocation.Outcome == txn.OutcomeCommitted, hasLeftHead, s.hasAnnouncedKey():
			s.checkedTimestamp = 0
			s.options.Logger.Error("signing key is revoked: restart the gateway with a new one", "key_id", keyID)
			return
		case err == nil && revocation.Outcome == txn.OutcomeNotFound:
			s.checkedTimestamp = timestamp
		case err != nil && isActive:
			s.checkedTimestamp = max(s.checkedTimestamp, s.head.Timestamp)
		case err != nil && s.head.Timestamp < s.certification.commitTimestamp:
			s.checkedTimestamp = max(s.checkedTimestamp, s.certification.commitTimestamp) // A revocation commits only after its certificate.
		case err != nil:
			s.options.Logger.Warn("cannot check for a revocation", "key_id", keyID, "error", err)
		}
		if s.isKeySealed(s.options.RecordSigner) {
			sealedExclusionCount = s.countExclusions()
		}
		s.sleepUntilNextPoll(task, revocationPollInterval)
	}
}

// RevokeKey commits revocation, or finds that it has committed before. It refuses a key of this
// gateway, which must be replaced first, so that the last usable key cannot be revoked by mistake.
// revocation may also be the endorsement of a revoked key's records.
func (s *Sealer) RevokeKey(task *eventloop.Task, revocation *evidence.KeyChange, caller string, deadline time.Duration) (txn.Result, error) {
	keyID := revocation.GetKeyID()
	certificate, err := s.ReadCertificate(task, keyID, deadline)
	if err != nil {
		return txn.Result{}, err
	}
	if err := revocation.CheckIssuer(certificate.RootKey); err != nil {
		return txn.Result{}, fmt.Errorf("%w: revocation of %w", ErrInvalidArgument, err)
	}
	if revocation.Action == evidence.ActionCertify || revocation.Purpose != certificate.Purpose {
		return txn.Result{}, fmt.Errorf("%w: revocation has action=%s purpose=%s, expected action=revoke or endorse, and purpose=%s",
			ErrInvalidArgument, revocation.Action, revocation.Purpose, certificate.Purpose)
	}
	if keyID == s.options.RecordSigner.GetKeyID() || keyID == s.options.CheckpointSigner.GetKeyID() {
		return txn.Result{}, fmt.Errorf("%w: key %s is in use by gateway %q: rotate the key and restart that gateway, or stop it, first",
			ErrInvalidArgument, keyID, s.options.RecordSigner.GetCertificate().Name)
	}
	if revocation.Action == evidence.ActionEndorse {
		if err := s.checkEndorsement(task, revocation, deadline); err != nil {
			return txn.Result{}, err
		}
	}
	return s.commitKeyChange(task, revocation, caller, deadline)
}

// checkEndorsement admits only an endorsement of the past, which is valid in the log and lets the key sign nothing new.
func (s *Sealer) checkEndorsement(task *eventloop.Task, endorsement *evidence.KeyChange, deadline time.Duration) error {
	keyID := endorsement.GetKeyID()
	timestamp, err := s.GetTimestamp(task, deadline)
	if err != nil {
		return err
	}
	if endorsement.EndorsedTimestamp > timestamp {
		return fmt.Errorf("endorsed_timestamp=%d: %w", endorsement.EndorsedTimestamp, txn.ErrFutureTimestamp)
	}
	revocation, err := s.lookUpKeyChange(task, evidence.ActionRevoke, keyID, deadline)
	if err == nil && revocation.Outcome != txn.OutcomeCommitted {
		err = fmt.Errorf("%w: key_id=%s is not revoked, so its records need no endorsement", ErrInvalidArgument, keyID)
	}
	return err
}

// cachedCertificate had committed at exclusionCount excluded stores. A later range recovery can lose it.
type cachedCertificate struct {
	certificate    *evidence.KeyChange
	exclusionCount int
}

// ReadCertificate returns the committed certificate of keyID, or txn.ErrNotFound.
func (s *Sealer) ReadCertificate(task *eventloop.Task, keyID evidence.KeyID, deadline time.Duration) (*evidence.KeyChange, error) {
	exclusionCount := s.countExclusions()
	if cached, isCached := s.certificates[keyID]; isCached && cached.exclusionCount == exclusionCount {
		return cached.certificate, nil
	}
	result, err := s.lookUpKeyChange(task, evidence.ActionCertify, keyID, deadline)
	if err != nil {
		return nil, err
	}
	if result.Outcome != txn.OutcomeCommitted {
		return nil, fmt.Errorf("key_id=%s: %w", keyID, txn.ErrNotFound)
	}
	_, record, err := s.readRecord(task, result.StartTimestamp, deadline)
	if err != nil {
		return nil, err
	}
	s.certificates[keyID] = cachedCertificate{record.KeyChange, exclusionCount}
	return record.KeyChange, nil
}

func (s *Sealer) lookUpKeyChange(task *eventloop.Task, action evidence.KeyAction, keyID evidence.KeyID, deadline time.Duration) (txn.Result, error) {
	return eventloop.Await(task, func(done func(txn.Result, error)) {
		s.options.Transactions.LookUpRequest(evidence.ComputeKeyChangeDigest(action, keyID), deadline, done)
	})
}

// keyTransaction is the txn.Handler of a key change.
type keyTransaction struct {
	txn.Transaction
	change *evidence.KeyChange
	caller string
	done   func(txn.Result, error)
}

func (t *keyTransaction) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	return t.change.AppendStored(buffer, startTimestamp, t.caller)
}

func (t *keyTransaction) Finish(result txn.Result) {
	err := result.Err
	if err == nil && result.Outcome != txn.OutcomeCommitted {
		err = fmt.Errorf("%w: the log already has a different change with action=%s for key %s",
			ErrInvalidArgument, t.change.Action, t.change.GetKeyID())
	}
	t.done(result, err)
}

// ComputeKeyChangeFingerprint returns the fingerprint in the request row of change.
func ComputeKeyChangeFingerprint(change *evidence.KeyChange) []byte {
	fingerprint := sha256.Sum256(change.AppendBody(nil))
	return fingerprint[:]
}

// announceRevocation stops every gateway from committing a record of keyID with a later timestamp.
// canCommit becomes false if the oracle loses the announcement.
func (s *Sealer) announceRevocation(task *eventloop.Task, keyID evidence.KeyID, deadline time.Duration) (canCommit func(uint64) bool, err error) {
	for {
		if err := s.options.Oracle.AnnounceRevocation(task, uint64(keyID), deadline); err != nil {
			return nil, err
		}
		if _, err := s.GetTimestamp(task, deadline); err != nil {
			return nil, err
		}
		if announced := s.options.Oracle.GetRevocations(); announced.HasKey(uint64(keyID)) {
			return func(uint64) bool { return s.options.Oracle.GetRevocations().FloorTimestamp == announced.FloorTimestamp }, nil
		}
	}
}

func (s *Sealer) commitKeyChange(task *eventloop.Task, change *evidence.KeyChange, caller string, deadline time.Duration) (txn.Result, error) {
	var canCommit func(uint64) bool
	if change.RevokesRecordKey() {
		var err error
		if canCommit, err = s.announceRevocation(task, change.GetKeyID(), deadline); err != nil {
			return txn.Result{}, fmt.Errorf("revoke key_id=%s: %w", change.GetKeyID(), err)
		}
	}
	return eventloop.Await(task, func(done func(txn.Result, error)) {
		transaction := &keyTransaction{change: change, caller: caller, done: done}
		transaction.Transaction = txn.Transaction{
			Digest: change.ComputeDigest(), Fingerprint: ComputeKeyChangeFingerprint(change),
			Deadline: deadline, Handler: transaction, IsPresigned: true, CanCommit: canCommit,
		}
		s.options.Transactions.Execute(&transaction.Transaction)
	})
}
