package evidence

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// recordDomain precedes a record in the signed message.
const recordDomain = "kalden record v1\n"

// MaxLeafSize is the largest entry that a C2SP entry bundle can hold.
const MaxLeafSize = 1<<16 - 1

// Scheme is the first byte of a signed record. It determines the length and meaning of the
// signature that follows. Other values are reserved, for example for one signature over a batch.
type Scheme byte

// Signature schemes.
const (
	// SchemeRoot has no signature bytes: the record is a key change, which holds the root key's signature.
	SchemeRoot Scheme = 0
	// SchemeEd25519 is one Ed25519 signature of the record.
	SchemeEd25519 Scheme = 1
)

// Signed is the stored form of a record, split into its parts, which alias the input.
type Signed struct {
	Scheme    Scheme
	Signature []byte
	Record    []byte
}

// ParseSigned splits the stored form of a record: scheme, signature, record. It does not allocate.
func ParseSigned(stored []byte) (Signed, error) {
	if len(stored) == 0 {
		return Signed{}, errors.New("signed record is empty")
	}
	scheme, offset := Scheme(stored[0]), 1
	switch scheme {
	case SchemeRoot:
	case SchemeEd25519:
		offset += ed25519.SignatureSize
	default:
		return Signed{}, fmt.Errorf("signature scheme=%d is not supported", scheme)
	}
	if len(stored) <= offset {
		return Signed{}, fmt.Errorf("signed record of %d bytes is truncated", len(stored))
	}
	return Signed{Scheme: scheme, Signature: stored[1:offset], Record: stored[offset:]}, nil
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
	message := append(append(make([]byte, 0, 512), recordDomain...), s.Record...)
	return s.Scheme == SchemeEd25519 && ed25519.Verify(publicKey, message, s.Signature)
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

// SignRecords returns the stored form of each record, in order. The results share one allocation
// and do not alias records. Callers must not assume the length of a signature.
func (s *Signer) SignRecords(records [][]byte) [][]byte {
	totalSize := 0
	for _, record := range records {
		totalSize += 1 + ed25519.SignatureSize + len(record)
	}
	buffer := make([]byte, 0, totalSize)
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
