package sealer

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// A range recovery can lose a certificate that is not sealed. It first excludes stores, which the nodes tell every gateway. What
// shows that such a certificate has committed therefore holds only until the number of excluded stores changes.

// certificationRowKind starts the name of a derived row, which continues with a key ID. Its version is the commit timestamp of that key's
// certificate, and its value the fingerprint, the number of excluded stores and the transfer ID. It takes the place of the request row
// while that is unavailable. Package proofs uses lower kinds, and the search index 0xff.
const certificationRowKind = 0xf0

// certification is what the gateway knows of its certificates. It is the zero value once both are sealed.
type certification struct {
	// commitTimestamp is that of the signing key's certificate, or zero if that was sealed.
	commitTimestamp uint64
	hasUnsealed     bool
	exclusionCount  int
}

func (s *Sealer) countExclusions() int {
	if s.options.CountExclusions == nil {
		return 0
	}
	return s.options.CountExclusions()
}

func (s *Sealer) mayHaveLostCertificate() bool {
	return s.certification.hasUnsealed && s.certification.exclusionCount != s.countExclusions()
}

// certifyKeys returns once the log has both certificates of the gateway.
func (s *Sealer) certifyKeys(task *eventloop.Task) {
	next := certification{exclusionCount: s.countExclusions()}
	for _, signer := range []*evidence.Signer{s.options.CheckpointSigner, s.options.RecordSigner} {
		s.completeStartupStep(task, "record a key certificate", func() (err error) {
			next.commitTimestamp, err = s.certifyKey(task, signer)
			return err
		})
		next.hasUnsealed = next.hasUnsealed || next.commitTimestamp != 0
	}
	s.certification = next
}

// certifyKey returns the commit timestamp of the certificate of signer, which it commits if necessary, or zero if that is sealed.
// It succeeds only after reading the record from its tail. That may be lost, and no recovery could then keep what the key signs.
func (s *Sealer) certifyKey(task *eventloop.Task, signer *evidence.Signer) (commitTimestamp uint64, _ error) {
	if s.head.hasActiveKey(signer) {
		return 0, nil
	}
	certificate, transactions := signer.GetCertificate(), s.options.Transactions
	name := binary.BigEndian.AppendUint64([]byte{certificationRowKind}, uint64(signer.GetKeyID()))
	prefix := binary.AppendUvarint(ComputeKeyChangeFingerprint(certificate), uint64(s.countExclusions()))
	if _, lookupErr := s.lookUpKeyChange(task, evidence.ActionCertify, signer.GetKeyID(), s.getDeadline()); lookupErr != nil {
		rows, err := eventloop.Await(task, func(done func([]txn.DerivedRow, error)) {
			transactions.ReadDerivedRows([][]byte{name}, s.getDeadline(), done)
		})
		// If the head has passed the row, it decides: the key may be revoked.
		if err != nil || !bytes.HasPrefix(rows[0].Value, prefix) || len(rows[0].Value) != len(prefix)+8 || rows[0].Version <= s.head.Timestamp {
			return 0, lookupErr
		}
		_, _, err = s.readRecord(task, binary.BigEndian.Uint64(rows[0].Value[len(prefix):]), s.getDeadline())
		return rows[0].Version, err
	}
	result, err := s.commitKeyChange(task, certificate, certificate.Name, s.getDeadline())
	if err == nil {
		_, _, err = s.readRecord(task, result.StartTimestamp, s.getDeadline())
	}
	if err != nil {
		return 0, err
	}
	row := txn.DerivedRow{Version: result.Timestamp, Value: binary.BigEndian.AppendUint64(prefix, result.StartTimestamp)}
	_, err = eventloop.Await(task, func(done func([]struct{}, error)) {
		transactions.PutDerivedRows([]txn.DerivedWrite{{Name: name, DerivedRow: row}}, s.getDeadline(), done)
	})
	if err != nil {
		s.options.Logger.Warn("until its certificate is sealed, a restart of the gateway needs that request row", "key_id", signer.GetKeyID(), "error", err)
	}
	return result.Timestamp, nil
}
