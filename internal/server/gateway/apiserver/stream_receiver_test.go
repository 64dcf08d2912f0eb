package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestWaitingPagesDoNotHoldTheSmallReadsOfTheirStream(t *testing.T) {
	server, ctx := newTestServer(t, config.RoleRead)
	world := simworld.New(1)
	defer world.Close()
	server.scheduler = admission.NewScheduler[*item](world.NewProcess("gateway"), protocol.Timing{}, absentPeers{})
	stream := &itemStream{server: server, reservation: server.newReservation(ctx)}
	stream.reservation.MarkAsRead()
	// No started read finishes.
	startRead := func(received *kaldenv1.ReadItem) error {
		items := make([]item, 1)
		stream.prepareRead(&items[0], authentication.GetCaller(ctx).Credential, received)
		started := stream.reserveJob(items, 0)[0]
		stream.backlogBytes += started.getBacklogBytes()
		started.reserveResult(stream.reservation)
		return started.err
	}
	newPage := func(pageSize int32) *kaldenv1.ReadItem {
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_ListEntries{ListEntries: &kaldenv1.ListEntriesRequest{Id: "a", PageSize: pageSize}}}
	}
	for range 1000 {
		require.NoError(t, startRead(newPage(0)))
	}
	for range 2000 {
		_ = startRead(newPage(0))
	}
	require.ErrorIs(t, startRead(newPage(0)), admission.ErrMemoryExhausted)
	require.False(t, stream.isBacklogged())
	for range 1000 {
		require.NoError(t, startRead(&kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetAccount{GetAccount: &kaldenv1.GetAccountRequest{Id: "a"}}}))
		require.NoError(t, startRead(&kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_ReadBalances{ReadBalances: &kaldenv1.ReadBalancesRequest{AccountIds: []string{"a"}}}}))
	}

	stream = &itemStream{server: server, reservation: admission.NewMemoryBudget(memoryBudgetBytes).NewReservation("app")}
	for range 60 {
		require.NoError(t, startRead(newPage(1000)))
	}
	require.True(t, stream.isBacklogged(), "bulk reads pause their stream")
}
