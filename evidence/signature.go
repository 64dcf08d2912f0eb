package evidence

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// recordDomain precedes a record in the signed message.
const recordDomain = "kalden record v1\n"

// MaxLeafSize is the largest entry that a C2SP entry bundle can hold.
const MaxLeafSize = 1<<16 - 1

// Scheme is the first byte of a signed record. It determines the length and meaning of the
// signature that follows. Other values are reserved.
type Scheme byte

// Signature schemes.
const (
	// SchemeRoot has no signature bytes: the record is a key change, which holds the root key's signature.
	SchemeRoot Scheme = 0
	// SchemeEd25519 is one Ed25519 signature of the record.
	SchemeEd25519 Scheme = 1
	// SchemeBatch is one Ed25519 signature of the Merkle tree of several records, and a batch proof.
	SchemeBatch Scheme = 2
)

// Signed is the stored form of a record, split into its parts, which alias the input.
type Signed struct {
	Scheme    Scheme
	Signature []byte
	// BatchProof shows that the record is in the signed batch. Only SchemeBatch has one.
	BatchProof []byte
	Record     []byte
}

// JoinSigned returns the Signed of a transfer or an opening from the parts that the API gives.
func JoinSigned(signature, batchProof, record []byte) Signed {
	signed := Signed{Scheme: SchemeEd25519, Signature: signature, BatchProof: batchProof, Record: record}
	if len(batchProof) > 0 {
		signed.Scheme = SchemeBatch
	}
	return signed
}

// Encode returns the stored form.
func (s Signed) Encode() []byte {
	return slices.Concat([]byte{byte(s.Scheme)}, s.Signature, s.BatchProof, s.Record)
}

// ParseSigned splits the stored form of a record: scheme, signature, batch proof, record. It does not allocate.
func ParseSigned(stored []byte) (Signed, error) {
	if len(stored) == 0 {
		return Signed{}, errors.New("signed record is empty")
	}
	scheme, offset := Scheme(stored[0]), 1
	switch scheme {
	case SchemeRoot:
	case SchemeEd25519, SchemeBatch:
		offset += ed25519.SignatureSize
	default:
		return Signed{}, fmt.Errorf("signature scheme=%d is not supported", scheme)
	}
	proofOffset := offset
	if scheme == SchemeBatch && len(stored) > offset {
		proofSize, err := measureBatchProof(stored[offset:])
		if err != nil {
			return Signed{}, err
		}
		offset += proofSize
	}
	if len(stored) <= offset {
		return Signed{}, fmt.Errorf("signed record of %d bytes is truncated", len(stored))
	}
	return Signed{Scheme: scheme, Signature: stored[1:proofOffset], BatchProof: stored[proofOffset:offset], Record: stored[offset:]}, nil
}

// ParseStored decodes the stored form of a record. It checks no signature.
func ParseStored(stored []byte) (Signed, Record, error) {
	signed, err := ParseSigned(stored)
	if err != nil {
		return Signed{}, Record{}, err
	}
	record, err := ParseRecord(signed.Record)
	if err == nil && (signed.Scheme == SchemeRoot) != (record.Type == TypeKeyChange) {
		err = fmt.Errorf("signature scheme=%d is not valid for record type=%s", signed.Scheme, record.Type)
	}
	return signed, record, err
}

// IsKeyChange reports, without decoding it, whether the stored form is that of a key change.
func IsKeyChange(stored []byte) bool { return len(stored) > 0 && Scheme(stored[0]) == SchemeRoot }

// VerifySignature reports whether publicKey signed the record.
func (s Signed) VerifySignature(publicKey ed25519.PublicKey) bool {
	return s.verifyWithCache(publicKey, nil)
}

func (s Signed) verifyWithCache(publicKey ed25519.PublicKey, cache *SignatureCache) bool {
	message := make([]byte, 0, 512)
	if s.Scheme == SchemeEd25519 {
		return ed25519.Verify(publicKey, append(append(message, recordDomain...), s.Record...), s.Signature)
	}
	proofSize, err := measureBatchProof(s.BatchProof)
	if s.Scheme != SchemeBatch || err != nil || proofSize != len(s.BatchProof) || len(s.Signature) != ed25519.SignatureSize {
		return false
	}
	message = appendBatchMessage(message, s.BatchProof[0], computeBatchRoot(s.BatchProof, s.Record))
	if cache == nil {
		return ed25519.Verify(publicKey, message, s.Signature)
	}
	return cache.verifySignature(publicKey, message, s.Signature)
}

// Signer signs with a certified key: records if its purpose is PurposeRecords, and checkpoints if
// it is PurposeCheckpoints. It is deterministic and safe for concurrent use.
type Signer struct {
	privateKey  ed25519.PrivateKey
	certificate *KeyChange
	keyID       KeyID
}

// GetKeyID returns the value for Header.KeyID.
func (s *Signer) GetKeyID() KeyID { return s.keyID }

// GetCertificate returns the root key's certificate for the signer's key.
func (s *Signer) GetCertificate() *KeyChange { return s.certificate }

// measureStored returns the size of the stored forms of records, without batch proofs.
func measureStored(records [][]byte) (totalSize int) {
	for _, record := range records {
		totalSize += 1 + ed25519.SignatureSize + len(record)
	}
	return totalSize
}

// SignRecords signs each record, and returns the stored forms in order. The results share one
// allocation and do not alias records.
func (s *Signer) SignRecords(records [][]byte) [][]byte {
	buffer := make([]byte, 0, measureStored(records))
	results := make([][]byte, len(records))
	message := append(make([]byte, 0, 512), recordDomain...)
	for index, record := range records {
		message = append(message[:len(recordDomain)], record...)
		offset := len(buffer)
		buffer = append(buffer, byte(SchemeEd25519))
		buffer = append(append(buffer, ed25519.Sign(s.privateKey, message)...), record...)
		results[index] = buffer[offset:len(buffer):len(buffer)]
	}
	return results
}
