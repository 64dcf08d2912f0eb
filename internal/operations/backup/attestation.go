package backup

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/domain/attestation"
)

var errUnattested = errors.New("refusals, cancellations or unsealed records may have been removed or changed; --allow-unattested accepts that")

func newAttestationError(format string, values ...any) error {
	return fmt.Errorf("NOT VERIFIED: "+format+", so %w", append(values, errUnattested)...)
}

// computeDigest returns the digest of all segments up to the last of l.
func (l *segmentList) computeDigest() attestation.Digest {
	digest := l.PreviousDigest
	for index, hash := range l.Segments {
		var scanned interval
		if index < len(l.Intervals) {
			scanned = l.Intervals[index]
		}
		digest = digest.AddSegment(hash, scanned.Min, scanned.Max)
	}
	return digest
}

// checkPreviousLists checks the lists before l against its PreviousDigest, up to the first with a segment that ends before minTimestamp.
func (l segmentList) checkPreviousLists(store tiles.Store, minTimestamp uint64) (err error) {
	for len(l.Intervals) == 0 || l.Intervals[0].Max >= minTimestamp {
		expected, hash := l.PreviousDigest, l.Previous
		if l = (segmentList{}); hash != "" {
			if l, err = readSegmentList(store, hash); err != nil {
				return fmt.Errorf("list of segments: %w", err)
			}
		}
		if l.computeDigest() != expected {
			return newAttestationError("the list with hash=%q does not have the attested segments", hash)
		}
		if hash == "" {
			break
		}
	}
	return nil
}

func (u *unsealedOutcomes) computeAttested() attestation.Unsealed {
	return attestation.Unsealed{Timestamp: u.Timestamp, Segments: u.computeDigest(), Undecided: attestation.Digest("").AddTimestamps(u.UndecidedTimestamps)}
}

// openAttestation checks the manifest, but not its previous lists, against its attestation.
func (m *manifest) openAttestation(rootKey ed25519.PublicKey, isSealedOnly bool) (attestation.State, error) {
	state, err := attestation.Open(m.Attestation, rootKey)
	switch {
	case err != nil:
		return state, newAttestationError("the manifest has an %w", err)
	case !state.IsComplete() || state.Timestamp != m.Timestamp || state.Segments != m.computeDigest():
		return state, newAttestationError("the manifest does not have the attested segments up to timestamp=%d", state.Timestamp)
	case !isSealedOnly && state.Unsealed != m.Unsealed.computeAttested():
		return state, newAttestationError("the manifest does not have the attested unsealed outcomes up to timestamp=%d", state.Unsealed.Timestamp)
	}
	return state, nil
}

// isBeforeFirstSeal reports whether the manifest covers nothing, and a signed checkpoint confirms that.
func (m *manifest) isBeforeFirstSeal(rootKey ed25519.PublicKey, stored evidence.Checkpoint) bool {
	checkpoint, err := evidence.OpenCheckpoint([]byte(m.SignedCheckpoint), rootKey)
	return m.getRecoveryPoint() == 0 && (stored.Timestamp == 0 || err == nil && checkpoint.Timestamp == 0)
}

// checkAttestation returns the zero State for a backup that needs none: one of a cluster whose key predates attestations, or
// with options.AllowsUnattested. It checks the lists of refusals and cancellations back to minTimestamp.
func (m *manifest) checkAttestation(options *VerifyOptions, stored evidence.Checkpoint, minTimestamp uint64) (attestation.State, error) {
	if options.AllowsUnattested || m.isBeforeFirstSeal(options.RootKey, stored) {
		return attestation.State{}, nil
	}
	if len(m.Attestation) == 0 {
		released, err := evidence.OpenCheckpoint(options.ReleasedCheckpoint, options.RootKey)
		if stored.Certificate.Name == evidence.AttestingKeyName || err == nil && released.Certificate.Name == evidence.AttestingKeyName {
			return attestation.State{}, newAttestationError("the cluster attests its backups, but the manifest has no attestation: a writer of an earlier release " +
				"has dropped it, a later one has not yet replaced it, or someone has removed it")
		}
		return attestation.State{}, nil
	}
	state, err := m.openAttestation(options.RootKey, options.IsSealedOnly)
	if err == nil {
		err = m.checkPreviousLists(options.Store, minTimestamp)
	}
	if err == nil && !options.IsSealedOnly {
		err = m.Unsealed.checkPreviousLists(options.Store, 0)
	}
	if err == nil && stored.Timestamp == m.Timestamp {
		err = checkAttestedRoot(&state, stored.RootHash)
	}
	return state, err
}

// errAttestationMissing is reported by a writer, which stores its rounds nevertheless.
var errAttestationMissing = errors.New("the backup lacks the attestation that its checkpoint key requires, so a restore needs --allow-unattested; " +
	"a new one needs a running sealer, and a gateway in the cluster file whose checkpoint key is not revoked")

func (m *manifest) checkHasAttestation(rootKey ed25519.PublicKey) error {
	if len(m.Attestation) > 0 || m.getRecoveryPoint() == 0 {
		return nil
	}
	checkpoint, err := evidence.OpenCheckpoint([]byte(m.SignedCheckpoint), rootKey)
	if err == nil && checkpoint.Certificate.Name == evidence.AttestingKeyName {
		return errAttestationMissing
	}
	return err
}

// noOlderList is the minTimestamp at which checkPreviousLists reads none.
const noOlderList = math.MaxUint64

// checkAttestedRoot refuses the attestation of a fork. rootHash is that of the log at the manifest's checkpoint.
func checkAttestedRoot(state *attestation.State, rootHash tlog.Hash) error {
	if state.Timestamp != 0 && state.RootHash != rootHash {
		return newAttestationError("the attestation of cluster_id=%q belongs to another log", state.ClusterID)
	}
	return nil
}

// checkAttestingKey refuses an attestation by the key keyID, if that was revoked by its timestamp. revocationTimestamp is zero for an unrevoked key.
func checkAttestingKey(state *attestation.State, keyID evidence.KeyID, revocationTimestamp uint64) error {
	if keyID == state.KeyID && revocationTimestamp != 0 && revocationTimestamp <= state.Timestamp {
		return newAttestationError("the attestation was signed by the revoked key %s", keyID)
	}
	return nil
}
