package sealer

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// certificationRowKind starts the name of a derived row, which continues with a key ID. Its version is the commit timestamp
// of that key's certificate, and its value the fingerprint. Package proofs uses lower kinds, and the search index 0xff.
const certificationRowKind = 0xf0

// certifyKey returns the commit timestamp of the certificate of signer, which it commits if necessary, or zero if that is sealed.
// Until then, a derived row takes the place of the request row while that is unavailable.
func (s *Sealer) certifyKey(task *eventloop.Task, signer *evidence.Signer) (commitTimestamp uint64, _ error) {
	if s.head.hasActiveKey(signer) {
		return 0, nil
	}
	certificate, transactions := signer.GetCertificate(), s.options.Transactions
	name, fingerprint := binary.BigEndian.AppendUint64([]byte{certificationRowKind}, uint64(signer.GetKeyID())), ComputeKeyChangeFingerprint(certificate)
	if _, lookupErr := s.lookUpKeyChange(task, evidence.ActionCertify, signer.GetKeyID(), s.getDeadline()); lookupErr != nil {
		rows, err := eventloop.Await(task, func(done func([]txn.DerivedRow, error)) {
			transactions.ReadDerivedRows([][]byte{name}, s.getDeadline(), done)
		})
		// If the head has passed the row, it decides: the key may be revoked, or a range recovery may have lost the certificate.
		if err != nil || !bytes.Equal(rows[0].Value, fingerprint) || rows[0].Version <= s.head.Timestamp {
			return 0, lookupErr
		}
		return rows[0].Version, nil
	}
	result, err := s.commitKeyChange(task, certificate, certificate.Name, s.getDeadline())
	if err != nil {
		return 0, err
	}
	_, err = eventloop.Await(task, func(done func([]struct{}, error)) {
		transactions.PutDerivedRows([]txn.DerivedWrite{{Name: name, DerivedRow: txn.DerivedRow{Version: result.Timestamp, Value: fingerprint}}}, s.getDeadline(), done)
	})
	if err != nil {
		s.options.Logger.Warn("until its certificate is sealed, a restart of the gateway needs that request row", "key_id", signer.GetKeyID(), "error", err)
	}
	return result.Timestamp, nil
}
