package evidence

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// attestationDomain precedes the content of an attestation in the signed message.
const attestationDomain = "kalden backup attestation v1\n"

// AttestingKeyName is the name in the certificate of a checkpoint key whose cluster attests its backups. Through each
// checkpoint of that key, the root key thus states that a backup without an attestation has lost it.
const AttestingKeyName = "checkpoints and backups"

// SignAttestation returns a signature of content, the certificate and content.
func (s *Signer) SignAttestation(content []byte) []byte {
	signature := ed25519.Sign(s.privateKey, slices.Concat([]byte(attestationDomain), content))
	return append(s.certificate.AppendBody(signature), content...)
}

// OpenAttestation checks that a checkpoint key of rootKey has made signed with SignAttestation.
func OpenAttestation(signed []byte, rootKey ed25519.PublicKey) (content []byte, keyID KeyID, err error) {
	input := decoder{rest: string(signed)}
	signature, certificate := input.readFixed("signature", ed25519.SignatureSize), readKeyChange(&input)
	if err = input.err; err == nil {
		err = certificate.CheckCertificate(rootKey, PurposeCheckpoints)
	}
	if err == nil && !ed25519.Verify(certificate.PublicKey, []byte(attestationDomain+input.rest), []byte(signature)) {
		err = errors.New("its signature does not match")
	}
	if err != nil {
		return nil, 0, fmt.Errorf("invalid attestation: %w", err)
	}
	return []byte(input.rest), certificate.GetKeyID(), nil
}
