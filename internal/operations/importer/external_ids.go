package importer

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/versions"
)

// checkClusterVersion waits until every gateway stores external IDs. An older gateway would commit the transfers without them.
func (i *importer) checkClusterVersion(ctx context.Context) error {
	if i.externalIDLine == 0 {
		return nil
	}
	return i.retryCall(ctx, func(ctx context.Context) error {
		i.OnProgress("checking the cluster version", 0, 1)
		cluster, err := i.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		if err == nil && cluster.ClusterVersion < uint32(versions.Extensions) {
			return status.Errorf(codes.Unavailable, "line %d has an external_id, which needs cluster_version=%d, but the cluster has %d; finish the upgrade, and run the command again",
				i.externalIDLine, versions.Extensions, cluster.ClusterVersion)
		}
		return err
	})
}
