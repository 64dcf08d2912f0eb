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

// certificateCopyRowKind starts the name of a derived row, which continues with the request digest of a certificate. Its version is the commit timestamp of that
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

func getCertificateCopyName(digest txn.Digest) []byte {
	return append([]byte{certificateCopyRowKind}, digest[:]...)
}

func (s *Sealer) writeCertificateCopy(task *eventloop.Task, digest txn.Digest, record txn.Evidence, exclusionCount int) error {
	row := txn.DerivedRow{Version: record.CommitTimestamp, Value: append(binary.AppendUvarint(nil, uint64(exclusionCount)), record.Value...)}
	_, err := eventloop.Await(task, func(done func([]struct{}, error)) {
		s.options.Transactions.PutDerivedRows([]txn.DerivedWrite{{Name: getCertificateCopyName(digest), DerivedRow: row}}, s.getDeadline(), done)
	})
	return err
}

// ReadCertificateCopies returns the copies that exist of the certificates with digests. An earlier range recovery may have given up their records.
func ReadCertificateCopies(task *eventloop.Task, transactions *txn.Client, digests []txn.Digest, deadline time.Duration) (copies []*CertificateCopy, _ error) {
	var names [][]byte
	for _, digest := range digests {
		names = append(names, getCertificateCopyName(digest))
	}
	rows, err := eventloop.Await(task, func(done func([]txn.DerivedRow, error)) { transactions.ReadDerivedRows(names, deadline, done) })
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if row.Version == 0 {
			continue
		}
		copied, err := decodeCertificateCopy(digests[index], row)
		if err != nil {
			return nil, err
		}
		copies = append(copies, copied)
	}
	return copies, nil
}

func decodeCertificateCopy(digest txn.Digest, row txn.DerivedRow) (*CertificateCopy, error) {
	exclusionCount, length := binary.Uvarint(row.Value)
	stored := bytes.Clone(row.Value[max(length, 0):])
	_, record, err := evidence.ParseStored(stored)
	if length <= 0 || err != nil || record.KeyChange == nil || record.KeyChange.Action != evidence.ActionCertify || evidence.ComputeKeyChangeDigest(evidence.ActionCertify, record.KeyID) != digest {
		return nil, fmt.Errorf("the copy of the certificate with request_digest=%x is damaged: value=%.64x", digest[:], row.Value)
	}
	return &CertificateCopy{txn.Evidence{StartTimestamp: record.TransferID, CommitTimestamp: row.Version, Value: stored}, record.KeyChange, int(exclusionCount)}, nil
}
