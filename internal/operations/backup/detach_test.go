package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// unattachedCluster has no attached backup.
type unattachedCluster struct{ backuptest.IdentifiedCluster }

func (c unattachedCluster) GetBackupAttachment(context.Context, *kaldenv1.GetBackupAttachmentRequest, ...grpc.CallOption) (*kaldenv1.BackupAttachment, error) {
	return &kaldenv1.BackupAttachment{Epoch: 1, ClusterId: c.ClusterID}, nil
}

func TestDetachThroughAnotherClusterLeavesTheBackupAttached(t *testing.T) {
	owner := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "cluster"}
	store := owner.WriteBackup(t)
	require.NoError(t, owner.RunRound(t.Context(), store))
	rehearsal := backuptest.IdentifiedCluster{Cluster: backuptest.NewCluster(3), ClusterID: "rehearsal"}
	require.ErrorIs(t, backup.Detach(t.Context(), store, unattachedCluster{rehearsal}), backup.ErrOtherCluster)
	status, err := backupformat.ReadStatus(store)
	require.NoError(t, err)
	require.True(t, status.IsAttached)
	require.NoError(t, backup.Detach(t.Context(), store, unattachedCluster{owner}))
}
