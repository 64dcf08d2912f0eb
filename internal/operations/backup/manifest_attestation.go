package backup

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// attestManifest follows the last change of a field of next in a round. It adopts the gateway's identities and its view of the attachment.
func (w *Writer) attestManifest(ctx context.Context, next *backupformat.Manifest) error {
	if len(next.Attestation) == 0 {
		return nil
	}
	identitiesDigest := sha256.Sum256(next.Identities)
	request := &kaldenv1.AttestManifestRequest{Attestation: next.Attestation, FieldsDigest: next.ComputeFieldsDigest(), IdentitiesDigest: identitiesDigest[:]}
	if request.ClockDigest = next.Clock.ComputeDigest(); next.IsAttached {
		request.AttachedBackupId = next.BackupID
	}
	switch response, err := w.Service.AttestManifest(ctx, request); {
	case status.Code(err) == codes.Unimplemented:
		// The gateway is of an earlier release. Its next scan removes what an upgraded one has attested of the previous manifest.
	case err != nil:
		return fmt.Errorf("attest the manifest: %w", err)
	case len(response.Attestation) == 0:
		next.Attestation = nil
		return nil
	default:
		if next.Attestation = response.Attestation; len(response.Identities) > 0 {
			next.Identities = response.Identities
		}
	}
	state, err := attestation.Open(next.Attestation, w.RootKey)
	if err != nil || state.Manifest == (attestation.Manifest{}) {
		return err
	}
	if next.IsAttached = next.IsAttached && state.Manifest.IsAttached; next.CheckAttestedFields(state.Manifest) != nil {
		return fmt.Errorf("the gateway cannot attest the manifest before the checkpoint after timestamp=%d", next.Timestamp)
	}
	return nil
}
