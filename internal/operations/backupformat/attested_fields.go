package backupformat

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ComputeFieldsDigest returns the hash of the manifest without the fields that are named here, so a new field is attested by default.
// A new field must be omitted from the JSON encoding while it is zero, or it changes the digest of every stored manifest.
func (m Manifest) ComputeFieldsDigest() []byte {
	// attestation.State has these by themselves.
	m.Attestation, m.Identities, m.IsAttached, m.Clock = nil, nil, false, ClockSample{}
	m.Unsealed = UnsealedOutcomes{UndecidedImports: m.Unsealed.UndecidedImports}
	// The catalog has its own signature, and a restore checks the snapshots against the log.
	m.Snapshots, m.SnapshotTimestamp = nil, 0
	// These reveal an accidental copy. Whoever can forge them can also put an earlier state into the original location.
	m.LocationID, m.LocationTimes, m.WriteTime = "", "", time.Time{}
	// Only a writer reads these.
	m.Scan, m.Revision = ScanProgress{}, 0
	digest := sha256.Sum256(protocol.EncodeJSON(&m))
	return digest[:]
}

// ComputeDigest returns the hash for attestation.Manifest.ClockDigest.
func (c ClockSample) ComputeDigest() []byte {
	digest := sha256.Sum256(protocol.EncodeJSON(c))
	return digest[:]
}

// IsAttestedBy reports whether attested covers the sample.
func (c ClockSample) IsAttestedBy(attested attestation.Manifest) bool {
	return attested.ClockDigest == hex.EncodeToString(c.ComputeDigest())
}

// CheckAttestedFields compares the manifest with attested, which is zero in the attestation of an earlier release.
// A detach clears IsAttached without a new attestation.
func (m *Manifest) CheckAttestedFields(attested attestation.Manifest) error {
	switch {
	case attested == attestation.Manifest{}:
	case attested.FieldsDigest != hex.EncodeToString(m.ComputeFieldsDigest()):
		return NewAttestationError("the fields of the manifest do not have the attested digest=%s", attested.FieldsDigest)
	case attested.IdentitiesDigest != "" && attested.IdentitiesDigest != ComputeHash(m.Identities):
		return NewAttestationError("the identities of the manifest do not have the attested digest=%s", attested.IdentitiesDigest)
	case m.IsAttached && !attested.IsAttached:
		return NewAttestationError("the manifest has is_attached=true, but its attestation does not")
	}
	return nil
}
