package apiserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

type absentPeers struct{}

func (absentPeers) ExchangeOnlineMask(uint64) uint64 { return 0 }
func (absentPeers) GetPeerTransferRate() int         { return 0 }
func (absentPeers) GetMaxWriteCost() int             { return admission.MaxInFlightCost }

func TestShutdownAnswersABatchThatCannotFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, ctx := newTestServer(t, config.RolePost)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		world := simworld.New(1)
		defer world.Close()
		loop := world.NewProcess("gateway")
		server.core, server.drainExpired = &core.Core{Loop: loop}, make(chan struct{})
		server.scheduler = admission.NewScheduler[*item](loop, protocol.Timing{}, absentPeers{})
		server.cohorts = core.NewCohortScheduler(loop, server.scheduler.GetOnlineCost)
		items, isAnswered := make([]item, 10_000), false
		for index := range items {
			items[index].cost, items[index].call = 128, &blockedQuery{loop: loop, unlockTime: time.Hour}
		}
		go func() {
			server.executeItems(ctx, items)
			isAnswered = true
		}()
		server.beginDrain()
		for range drainTimeout / admission.TickInterval {
			synctest.Wait()
			world.RunFor(admission.TickInterval)
			time.Sleep(admission.TickInterval)
		}
		synctest.Wait()
		require.True(t, isAnswered)
		_, err := takeResult[any](&items[0])
		require.ErrorIs(t, err, core.ErrUnfinished)
		_, err = takeResult[any](&items[len(items)-1])
		require.ErrorIs(t, err, errShuttingDown)
	})
}
