package sealer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// certificateCopyRowKind starts the name of a derived row, which continues with a key ID. Its version is the commit timestamp of that key's
// certificate, and its value the number of excluded stores and the stored record. Package proofs uses lower kinds, and the search
// index 0xff. Rows of kind 0xf0 may exist, and are unused.
const certificateCopyRowKind = 0xf1

// CertificateCopy is a second copy of a certificate's record, which a gateway stores after the commit and before it signs.
// Until the record is sealed, it takes the place of the request row and the evidence row.
type CertificateCopy struct {
	txn.Evidence
	Certificate *evidence.KeyChange
	// exclusionCount is the number of excluded stores at which the gateway has read the record.
	exclusionCount int
}

func (c *CertificateCopy) hasCertificate(certificate *evidence.KeyChange) bool {
	return bytes.Equal(ComputeKeyChangeFingerprint(c.Certificate), ComputeKeyChangeFingerprint(certificate))
}

func getCertificateCopyName(keyID evidence.KeyID) []byte {
	return binary.BigEndian.AppendUint64([]byte{certificateCopyRowKind}, uint64(keyID))
}

func (s *Sealer) writeCertificateCopy(task *eventloop.Task, keyID evidence.KeyID, record txn.Evidence, exclusionCount int) error {
	row := txn.DerivedRow{Version: record.CommitTimestamp, Value: append(binary.AppendUvarint(nil, uint64(exclusionCount)), record.Value...)}
	_, err := eventloop.Await(task, func(done func([]struct{}, error)) {
		s.options.Transactions.PutDerivedRows([]txn.DerivedWrite{{Name: getCertificateCopyName(keyID), DerivedRow: row}}, s.getDeadline(), done)
	})
	return err
}

// ReadCertificateCopy returns nil if keyID has no copy. An earlier range recovery may have given up the record.
func ReadCertificateCopy(task *eventloop.Task, transactions *txn.Client, keyID evidence.KeyID, deadline time.Duration) (*CertificateCopy, error) {
	rows, err := eventloop.Await(task, func(done func([]txn.DerivedRow, error)) {
		transactions.ReadDerivedRows([][]byte{getCertificateCopyName(keyID)}, deadline, done)
	})
	if err != nil || rows[0].Version == 0 {
		return nil, err
	}
	exclusionCount, length := binary.Uvarint(rows[0].Value)
	stored := bytes.Clone(rows[0].Value[max(length, 0):])
	_, record, err := evidence.ParseStored(stored)
	if length <= 0 || err != nil || record.KeyChange == nil || record.KeyChange.Action != evidence.ActionCertify || record.KeyID != keyID {
		return nil, fmt.Errorf("the copy of the certificate with key_id=%s is damaged: value=%.64x", keyID, rows[0].Value)
	}
	return &CertificateCopy{txn.Evidence{StartTimestamp: record.TransferID, CommitTimestamp: rows[0].Version, Value: stored}, record.KeyChange, int(exclusionCount)}, nil
}
