package backupformat

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/attestation"
)

var errUnattested = errors.New("the manifest, refusals, cancellations or unsealed records may have been changed; --allow-unattested accepts that")

// NewAttestationError describes a mismatch of a backup and its attestation, and names the flag that accepts it.
func NewAttestationError(format string, values ...any) error {
	return fmt.Errorf("NOT VERIFIED: "+format+", so %w", append(values, errUnattested)...)
}

// computeDigest returns the digest of all segments up to the last of l.
func (l *SegmentList) computeDigest() attestation.Digest {
	digest := l.PreviousDigest
	for index, hash := range l.Segments {
		var scanned Interval
		if index < len(l.Intervals) {
			scanned = l.Intervals[index]
		}
		digest = digest.AddSegment(hash, scanned.Min, scanned.Max)
	}
	return digest
}

// CheckPreviousLists checks the lists before l against its PreviousDigest, up to the first with a segment that ends before minTimestamp.
func (l SegmentList) CheckPreviousLists(store tiles.Store, minTimestamp uint64) (err error) {
	for len(l.Intervals) == 0 || l.Intervals[0].Max >= minTimestamp {
		expected, hash := l.PreviousDigest, l.Previous
		if l = (SegmentList{}); hash != "" {
			if l, err = ReadSegmentList(store, hash); err != nil {
				return fmt.Errorf("list of segments: %w", err)
			}
		}
		if l.computeDigest() != expected {
			return NewAttestationError("the list with hash=%q does not have the attested segments", hash)
		}
		if hash == "" {
			break
		}
	}
	return nil
}

func (u *UnsealedOutcomes) computeAttested() attestation.Unsealed {
	return attestation.Unsealed{Timestamp: u.Timestamp, Segments: u.computeDigest(), Undecided: attestation.Digest("").AddTimestamps(u.UndecidedTimestamps)}
}

// OpenAttestation checks the manifest, but not its previous lists, against its attestation.
func (m *Manifest) OpenAttestation(rootKey ed25519.PublicKey, isSealedOnly bool) (attestation.State, error) {
	state, err := attestation.Open(m.Attestation, rootKey)
	switch {
	case err != nil:
		return state, NewAttestationError("the manifest has an %w", err)
	case !state.IsComplete() || state.Timestamp != m.Timestamp || state.BaseTimestamp != m.Base.Timestamp || state.Segments != m.computeDigest():
		return state, NewAttestationError("the manifest does not have the attested segments up to timestamp=%d", state.Timestamp)
	case !isSealedOnly && state.Unsealed != m.Unsealed.computeAttested():
		return state, NewAttestationError("the manifest does not have the attested unsealed outcomes up to timestamp=%d", state.Unsealed.Timestamp)
	}
	return state, nil
}
