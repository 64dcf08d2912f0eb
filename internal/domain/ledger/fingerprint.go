package ledger

import (
	"crypto/sha256"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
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

// computeFingerprint covers only the fields that the request determines. No transfer has zero postings, so
// a zero byte marks a capture or a reversal.
func computeFingerprint(record *evidence.Record) Fingerprint {
	input := append(append(make([]byte, 0, inputBufferSize), fingerprintDomain...), byte(record.Type))
	switch transfer := &record.Transfer; {
	case record.Release != nil:
		input = codec.AppendUint64(input, record.Release.HoldID)
	case record.HoldUpdate != nil:
		input = codec.AppendUint64(codec.AppendUint64(input, record.HoldUpdate.HoldID), uint64(record.HoldUpdate.UpdatedAmount))
	case transfer.Capture != nil:
		input = codec.AppendBool(codec.AppendUint64(append(input, 0, 'c'), transfer.Capture.HoldID), transfer.Capture.IsFinal)
		if !transfer.Capture.IsRemainder {
			input = codec.AppendUint64(input, uint64(transfer.Postings[0].Amount))
		}
	case transfer.Reverses != 0:
		reversal := transfer.GetReversal()
		if len(reversal.Amounts) > 0 {
			input = codec.AppendBytes(append(input, 0, 'a'), reversal.Amounts.AppendEncoding(nil))
		}
		if reversal.HasValueDate {
			input = codec.AppendBytes(append(input, 0, 'd'), transfer.ValueDate)
		}
		input = append(codec.AppendBool(codec.AppendUint64(append(input, 0, 'r'), transfer.Reverses), transfer.Force), transfer.Reference...)
	default:
		input = record.AppendBody(input)
	}
	return hashFingerprintInput(input)
}

func hashFingerprintInput(input []byte) Fingerprint {
	hash := sha256.Sum256(input)
	fingerprint := Fingerprint{fingerprintVersion}
	copy(fingerprint[1:], hash[:])
	return fingerprint
}
