package backuptest

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// AttestManifest implements kaldenv1.BackupClient like a gateway of an earlier release.
func (c *Cluster) AttestManifest(context.Context, *kaldenv1.AttestManifestRequest, ...grpc.CallOption) (*kaldenv1.AttestManifestResponse, error) {
	return nil, status.Error(codes.Unimplemented, "unknown method AttestManifest")
}

// AttestManifest implements kaldenv1.BackupClient.
func (c *AttestingCluster) AttestManifest(ctx context.Context, request *kaldenv1.AttestManifestRequest, _ ...grpc.CallOption) (*kaldenv1.AttestManifestResponse, error) {
	if c.LacksManifestAttestation {
		return c.Cluster.AttestManifest(ctx, request)
	}
	return c.Attester.AttestManifest(request, c.AttachedID, c.Identities)
}
