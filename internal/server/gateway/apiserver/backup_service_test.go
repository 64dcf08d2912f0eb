package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

func TestHeaderSelectsTheUnpacedBackupReader(t *testing.T) {
	service := &backupService{Server: &Server{core: &core.Core{Backup: backupsource.New(&sealer.Sealer{})}}}
	require.Same(t, service.core.Backup, service.selectReader(t.Context()))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(backupsource.UnpacedHeader, "true"))
	require.Equal(t, service.core.Backup.GetUnpaced(), service.selectReader(ctx))
	require.NotEqual(t, service.core.Backup, service.selectReader(ctx))
}
