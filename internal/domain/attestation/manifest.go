package attestation

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// Manifest describes the fields of a backup's manifest that no scan yields. Its digests are hexadecimal SHA-256 hashes.
type Manifest struct {
	// FieldsDigest covers the fields that only the writer knows.
	FieldsDigest string `json:"fields"`
	// ClockDigest covers the clock sample, which a writer of an earlier release replaces without a new attestation.
	ClockDigest string `json:"clock,omitempty"`
	// IdentitiesDigest covers the signer's own client identities. It is empty if the signer could not read them.
	IdentitiesDigest string `json:"identities,omitempty"`
	// IsAttached reports that both the writer and the signer took the backup for the attached one.
	IsAttached bool `json:"is_attached,omitempty"`
}

// AttestManifest implements the call of that name. attachedBackupID and identities are the cluster's, and may be zero.
func (a *Attester) AttestManifest(request *kaldenv1.AttestManifestRequest, attachedBackupID uint64, identities []byte) (_ *kaldenv1.AttestManifestResponse, err error) {
	response := &kaldenv1.AttestManifestResponse{}
	state, isValid := a.openState(request.Attestation)
	if !isValid {
		return response, nil
	}
	state.Manifest = Manifest{FieldsDigest: hex.EncodeToString(request.FieldsDigest), IsAttached: attachedBackupID != 0 && attachedBackupID == request.AttachedBackupId}
	state.Manifest.ClockDigest = hex.EncodeToString(request.ClockDigest)
	if len(identities) > 0 {
		digest := sha256.Sum256(identities)
		if state.Manifest.IdentitiesDigest = hex.EncodeToString(digest[:]); !bytes.Equal(digest[:], request.IdentitiesDigest) {
			response.Identities = identities
		}
	}
	response.Attestation, err = a.signState(&state)
	return response, err
}
