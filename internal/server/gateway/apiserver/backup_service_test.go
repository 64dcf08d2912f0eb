package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

func TestHeaderSelectsTheUnpacedBackupReader(t *testing.T) {
	service := &backupService{Server: &Server{core: &core.Core{Sealer: &sealer.Sealer{}}}}
	require.Same(t, service.core.Sealer, service.selectReader(t.Context()))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(sealer.UnpacedBackupHeader, "true"))
	require.Equal(t, sealer.UnpacedBackupReader{Sealer: service.core.Sealer}, service.selectReader(ctx))
}
