package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestCallsGoToTheReadyGatewaysOfTheLowestRank(t *testing.T) {
	var gateways []*mockGateway
	for _, rank := range []uint32{2, 0, 1, 0} {
		gateway := &mockGateway{answerTransfer: commitTransfer}
		gateway.rank.Store(rank)
		gateways = append(gateways, gateway.startServer(t))
	}
	c := connectClient(t, Options{SilenceTimeout: testTimeout}, gateways...)
	bulk := c.selectDispatcher(buildTransfers(32 * runLength))
	requireUsedGateways := func(lowestRank uint32, expected ...bool) {
		t.Helper()
		waitUntil(t, func() bool { return bulk.lowestRank.Load() == lowestRank })
		requireOutcomes(t, c, 32*runLength, kaldenv1.Outcome_COMMITTED)
		for index, gateway := range gateways {
			require.Equal(t, expected[index], gateway.itemCount.Swap(0) > 0, "gateway %d", index)
		}
	}
	requireUsedGateways(0, false, true, false, true)
	gateways[1].server.Stop()
	gateways[3].isUnready.Store(true)
	requireUsedGateways(1, false, false, true, false)
	gateways[0].rank.Store(0)
	requireUsedGateways(0, true, false, false, false)
}

func TestOverloadSpillsToAHigherRank(t *testing.T) {
	overloaded := &mockGateway{answerTransfer: answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_OVERLOADED)}
	distant := &mockGateway{answerTransfer: commitTransfer}
	distant.rank.Store(1)
	requireOutcomes(t, connectClient(t, Options{}, overloaded.startServer(t), distant.startServer(t)), 4*runLength, kaldenv1.Outcome_COMMITTED)
}

func TestGatewaysOfOneRankTakeTurns(t *testing.T) {
	schedule := newGatewaySchedule(6)
	for index := 2; index < 6; index++ {
		schedule.setOutranked(index, true)
	}
	require.Equal(t, []int{46, 46, 1, 1, 1, 1}, runPeriods(schedule, 3, []int64{20, 20, 0, 0, 0, 0}))
}
