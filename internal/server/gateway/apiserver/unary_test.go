package apiserver

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestHugeTimeoutIsCapped(t *testing.T) {
	const method = kaldenv1.Ledger_GetAccount_FullMethodName
	world := simworld.New(1)
	t.Cleanup(world.Close)
	s, ctx := newTestServer(t, config.RoleRead)
	s.core = &core.Core{Loop: world.NewProcess("gateway")}
	world.RunFor(time.Minute)
	// Both gRPC and the HTTP mapping turn the header value 99999999H into this duration.
	ctx, cancel := context.WithTimeout(ctx, math.MaxInt64)
	defer cancel()
	call := &unaryCall{Server: s, reservation: s.newReservation(ctx)}
	remaining, err := call.executeCall(ctx, &kaldenv1.GetAccountRequest{}, method, func(ctx context.Context, _ any) (any, error) {
		return s.core.GetLoopDeadline(ctx) - s.core.Loop.Now(), nil
	})
	require.NoError(t, err)
	require.InDelta(t, maxTimeout, remaining, float64(time.Hour))
}
