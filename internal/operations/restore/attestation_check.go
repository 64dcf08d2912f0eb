package restore

import (
	"crypto/ed25519"
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// noOlderList is the minTimestamp at which CheckPreviousLists reads none.
const noOlderList = math.MaxUint64

// restoreKeyName is the name in the certificate of the checkpoint key of a restore. Each rehearsal serves such a checkpoint, so it does
// not show that a backup predates attestations.
const restoreKeyName = "restore"

// isBeforeFirstSeal reports whether the manifest covers nothing, and a signed checkpoint confirms that.
func isBeforeFirstSeal(current *backupformat.Manifest, rootKey ed25519.PublicKey, stored evidence.Checkpoint) bool {
	checkpoint, err := evidence.OpenCheckpoint([]byte(current.SignedCheckpoint), rootKey)
	return current.GetRecoveryPoint() == 0 && (stored.Timestamp == 0 || err == nil && checkpoint.Timestamp == 0)
}

// checkAttestation returns the zero State for a backup that needs none: one of a cluster whose key predates attestations, or
// with options.AllowsUnattested. It checks the lists of refusals and cancellations back to minTimestamp.
func checkAttestation(current *backupformat.Manifest, options *VerifyOptions, stored evidence.Checkpoint, minTimestamp uint64) (attestation.State, error) {
	if options.AllowsUnattested || isBeforeFirstSeal(current, options.RootKey, stored) {
		return attestation.State{}, nil
	}
	if len(current.Attestation) == 0 {
		released, err := evidence.OpenCheckpoint(options.ReleasedCheckpoint, options.RootKey)
		if name := stored.Certificate.Name; name == evidence.AttestingKeyName || name == restoreKeyName || err == nil && released.Certificate.Name == evidence.AttestingKeyName {
			return attestation.State{}, backupformat.NewAttestationError("the cluster attests its backups, but the manifest has no attestation: a writer of an earlier release " +
				"has dropped it, a later one has not yet replaced it, or someone has removed it")
		}
		return attestation.State{}, nil
	}
	state, err := current.OpenAttestation(options.RootKey, options.IsSealedOnly)
	if err == nil {
		err = current.CheckAttestedFields(state.Manifest)
	}
	if err == nil {
		err = current.CheckPreviousLists(options.Store, minTimestamp)
	}
	if err == nil && !options.IsSealedOnly {
		err = current.Unsealed.CheckPreviousLists(options.Store, 0)
	}
	if err == nil && stored.Timestamp == current.Timestamp {
		err = checkAttestedRoot(&state, stored.RootHash)
	}
	return state, err
}

// checkAttestedRoot refuses the attestation of a fork. rootHash is that of the log at the manifest's checkpoint.
func checkAttestedRoot(state *attestation.State, rootHash tlog.Hash) error {
	if state.Timestamp != 0 && state.RootHash != rootHash {
		return backupformat.NewAttestationError("the attestation of cluster_id=%q belongs to another log", state.ClusterID)
	}
	return nil
}

// checkAttestingKey refuses an attestation by the key keyID, if that was revoked by its timestamp. revocationTimestamp is zero for an unrevoked key.
func checkAttestingKey(state *attestation.State, keyID evidence.KeyID, revocationTimestamp uint64) error {
	if keyID == state.KeyID && revocationTimestamp != 0 && revocationTimestamp <= state.Timestamp {
		return backupformat.NewAttestationError("the attestation was signed by the revoked key %s", keyID)
	}
	return nil
}
