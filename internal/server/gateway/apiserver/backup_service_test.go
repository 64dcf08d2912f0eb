package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

func TestHeaderSelectsTheUnpacedBackupReader(t *testing.T) {
	service := &backupService{Server: &Server{core: &core.Core{Backup: &backupsource.Service{}}}}
	require.Same(t, service.core.Backup, service.selectReader(t.Context()))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(backupsource.UnpacedHeader, "true"))
	require.Equal(t, backupsource.UnpacedReader{Service: service.core.Backup}, service.selectReader(ctx))
}
