package evidence

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// These precede the content in a signed message.
const (
	attestationDomain = "kalden backup attestation v1\n"
	snapshotDomain    = "kalden state snapshots v1\n"
)

// AttestingKeyName is the name in the certificate of a checkpoint key whose cluster attests its backups. Through each
// checkpoint of that key, the root key thus states that a backup without an attestation has lost it.
const AttestingKeyName = "checkpoints and backups"

// SignAttestation returns a signature of content, the certificate and content.
func (s *Signer) SignAttestation(content []byte) []byte {
	return s.signContent(attestationDomain, content)
}

// SignSnapshotCatalog is SignAttestation for the hash of the catalog of a backup's state snapshots.
func (s *Signer) SignSnapshotCatalog(hash []byte) []byte { return s.signContent(snapshotDomain, hash) }

func (s *Signer) signContent(domain string, content []byte) []byte {
	signature := ed25519.Sign(s.privateKey, slices.Concat([]byte(domain), content))
	return append(s.certificate.AppendBody(signature), content...)
}

// OpenAttestation checks that a checkpoint key of rootKey has made signed with SignAttestation.
func OpenAttestation(signed []byte, rootKey ed25519.PublicKey) (content []byte, keyID KeyID, err error) {
	if content, keyID, err = openContent(attestationDomain, signed, rootKey); err != nil {
		err = fmt.Errorf("invalid attestation: %w", err)
	}
	return content, keyID, err
}

// OpenSnapshotCatalog checks that a checkpoint key of rootKey has made signed with SignSnapshotCatalog.
func OpenSnapshotCatalog(signed []byte, rootKey ed25519.PublicKey) (hash []byte, keyID KeyID, err error) {
	return openContent(snapshotDomain, signed, rootKey)
}

func openContent(domain string, signed []byte, rootKey ed25519.PublicKey) (content []byte, keyID KeyID, err error) {
	input := decoder{rest: string(signed)}
	signature, certificate := input.readFixed("signature", ed25519.SignatureSize), readKeyChange(&input)
	if err = input.err; err == nil {
		err = certificate.CheckCertificate(rootKey, PurposeCheckpoints)
	}
	if err == nil && !ed25519.Verify(certificate.PublicKey, []byte(domain+input.rest), []byte(signature)) {
		err = errors.New("its signature does not match")
	}
	if err != nil {
		return nil, 0, err
	}
	return []byte(input.rest), certificate.GetKeyID(), nil
}
