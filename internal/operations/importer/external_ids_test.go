package importer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/versions"
)

// versionedAdmin reports a cluster version.
type versionedAdmin struct {
	kaldenv1.AdminClient
	version versions.Version
}

func (a versionedAdmin) GetStatus(context.Context, *kaldenv1.GetStatusRequest, ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	return &kaldenv1.ClusterStatus{ClusterVersion: uint32(a.version)}, nil
}

func TestExternalIDIsNotSentWhileAGatewayMayDropIt(t *testing.T) {
	path := writeFile(t, transferHeader+",external_id\n1,bank,alice,1,EUR,1999-03-01T00:00:00Z,\n2,bank,alice,2,EUR,1999-03-01T00:00:00Z,E2E-2\n")
	synctest.Test(t, func(t *testing.T) {
		runImport := func(version versions.Version) error {
			api := &contestedLedger{}
			_, err := Run(t.Context(), path, Options{Ledger: api, Import: api, Admin: versionedAdmin{version: version}, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {}})
			return err
		}
		require.ErrorContains(t, runImport(versions.Extensions-1), "line 3 has an external_id, which needs cluster_version=5, but the cluster has 4")
		require.NoError(t, runImport(versions.Extensions))
	})
}
