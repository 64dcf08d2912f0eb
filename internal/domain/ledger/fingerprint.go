package ledger

import (
	"crypto/sha256"

	"github.com/kalden/kalden/evidence"
)

const (
	fingerprintVersion = 1
	fingerprintSize    = 16
	fingerprintDomain  = "kalden fingerprint v1\n"
	// inputBufferSize keeps the hash input of a typical transfer on the stack.
	inputBufferSize = 512
)

// Fingerprint identifies the body of a request: a version byte and 15 bytes of the SHA-256 hash of
// a domain string, the record type and the record body. The request row stores it forever, so its
// definition for a version must never change. It depends only on fields of the evidence record.
type Fingerprint [fingerprintSize]byte

// ComputeTransferFingerprint returns the fingerprint of the request that posted transfer.
func ComputeTransferFingerprint(transfer *evidence.Transfer) Fingerprint {
	input := append(make([]byte, 0, inputBufferSize), fingerprintDomain...)
	return hashFingerprintInput(transfer.AppendBody(append(input, byte(evidence.TypeTransfer))))
}

// ComputeOpeningFingerprint returns the fingerprint of the request that opened an account.
func ComputeOpeningFingerprint(opening *evidence.Opening) Fingerprint {
	return hashFingerprintInput(opening.AppendBody(append([]byte(fingerprintDomain), byte(evidence.TypeOpening))))
}

func hashFingerprintInput(input []byte) Fingerprint {
	hash := sha256.Sum256(input)
	fingerprint := Fingerprint{fingerprintVersion}
	copy(fingerprint[1:], hash[:])
	return fingerprint
}
