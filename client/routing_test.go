package client

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const routedCallCount = 200

func startHintingGateway(t *testing.T, gateway *mockGateway, bounds ...uint32) *mockGateway {
	gateway.hint.Store(&kaldenv1.RoutingHint{Identity: "bank", HashBounds: bounds})
	return gateway.startServer(t)
}

func waitForRoutes[Request, Result any](t *testing.T, d *dispatcher[Request, Result], expectedCount int) {
	t.Helper()
	waitUntil(t, func() bool {
		routes := d.routes.Load()
		return routes == nil && expectedCount == 0 || routes != nil && len(*routes) == expectedCount
	})
}

func postSingleTransfers(t *testing.T, c *Client) {
	t.Helper()
	for _, transfer := range buildTransfers(routedCallCount) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), transfer).Outcome)
	}
}

func TestHashBoundsAreInclusive(t *testing.T) {
	for hash, expected := range map[uint32]bool{0: false, 1: true, 2: true, 3: true, 4: false, 5: true, 6: false, math.MaxUint32: true} {
		require.Equal(t, expected, containsHash([]uint32{1, 3, 5, 5, 7, math.MaxUint32}, hash), "hash=%d", hash)
	}
}

func TestTransfersGoToTheGatewayThatNamesTheirDigest(t *testing.T) {
	var gateways []*mockGateway
	for half := range uint32(2) {
		gateways = append(gateways, startHintingGateway(t, &mockGateway{answerTransfer: func(transfer *kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) {
			if evidence.ComputeRequestDigest("bank", transfer.RequestKey)[0]>>7 != byte(half) {
				return &kaldenv1.TransferResult{Outcome: kaldenv1.Outcome_REFUSED}, nil
			}
			return commitTransfer(transfer)
		}}, half<<31, half<<31|math.MaxInt32))
	}
	separate := (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
	c := connectClient(t, Options{SilenceTimeout: testTimeout}, append(gateways, separate)...)
	waitForRoutes(t, c.transfers, 2)
	postSingleTransfers(t, c)
	require.Zero(t, separate.itemCount.Load())

	for _, gateway := range gateways {
		gateway.hint.Store(&kaldenv1.RoutingHint{})
	}
	waitForRoutes(t, c.transfers, 0)
}

func TestOnlineReadsGoToTheGatewayThatNamesTheirAccount(t *testing.T) {
	const checkValue = 0xe3069283 // The CRC-32C of "123456789".
	var readCount atomic.Int64
	local := startHintingGateway(t, &mockGateway{answerReads: func(request *kaldenv1.StreamReadsRequest) *kaldenv1.StreamReadsResponse {
		response := &kaldenv1.StreamReadsResponse{}
		for _, item := range request.Items {
			readCount.Add(1)
			response.Results = append(response.Results, &kaldenv1.ReadItemResult{ItemId: item.ItemId, Response: &kaldenv1.ReadItemResult_Account{Account: &kaldenv1.Account{}}})
		}
		return response
	}}, checkValue, checkValue)
	c := connectClient(t, Options{SilenceTimeout: testTimeout}, new(mockGateway).startServer(t), local)
	waitForRoutes(t, c.reads, 1)
	for range routedCallCount {
		_, err := c.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "123456789"})
		require.NoError(t, err)
	}
	require.EqualValues(t, routedCallCount, readCount.Load())
	for request, isRouted := range map[any]bool{
		&kaldenv1.ListEntriesRequest{Id: "123456789"}:                                  true,
		&kaldenv1.ListEntriesRequest{Id: "123456789", PageSize: maxOnlineRowCount + 1}: false,
		&kaldenv1.ReadBalancesRequest{AccountIds: []string{"123456789", "other"}}:      true,
		&kaldenv1.ReadBalancesRequest{}:                                                false,
		&kaldenv1.GetAccountRequest{Id: "other"}:                                       false,
		&kaldenv1.GetRequestRequest{RequestKey: "123456789"}:                           false,
	} {
		require.Equal(t, isRouted, c.reads.findRoutedStream(request) != nil, "request=%v", request)
		require.Equal(t, isRouted, c.reads.findRoutedStream(newReadItem(request)) != nil, "item of request=%v", request)
	}
}

func TestHintOfAFailingGatewayIsIgnored(t *testing.T) {
	for name, fail := range map[string]func(*mockGateway){
		"silent":    func(g *mockGateway) { g.isSilent.Store(true) },
		"unready":   func(g *mockGateway) { g.isUnready.Store(true) },
		"outranked": func(g *mockGateway) { g.rank.Store(1) },
		"stopped":   func(g *mockGateway) { g.server.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			local := startHintingGateway(t, &mockGateway{answerTransfer: commitTransfer}, 0, math.MaxUint32)
			c := connectClient(t, Options{}, local, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
			isRouted := func() bool { return c.transfers.findRoutedStream(&kaldenv1.TransferRequest{}) != nil }
			waitUntil(t, isRouted)
			fail(local)
			waitUntil(t, func() bool { return !isRouted() })
			postSingleTransfers(t, c)
		})
	}
}

func TestOverloadRefusalPausesRouting(t *testing.T) {
	local := startHintingGateway(t, &mockGateway{answerTransfer: answerWith(kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Reason_OVERLOADED)}, 0, math.MaxUint32)
	c := connectClient(t, Options{SilenceTimeout: testTimeout}, local, (&mockGateway{answerTransfer: commitTransfer}).startServer(t))
	waitForRoutes(t, c.transfers, 1)
	transfer := buildTransfers(1)[0]
	require.Equal(t, kaldenv1.Outcome_COMMITTED, c.PostTransfer(t.Context(), transfer).Outcome)
	require.EqualValues(t, 1, local.itemCount.Load())
	require.Nil(t, c.transfers.findRoutedStream(transfer))
	waitUntil(t, func() bool { return c.transfers.findRoutedStream(transfer) != nil })
}

func TestBacklogOfTheRoutedGatewaySpills(t *testing.T) {
	const limit = maxRoutedTickCount * maxPreferringTransferCount
	local := startHintingGateway(t, &mockGateway{answerTransfer: func(*kaldenv1.TransferRequest) (*kaldenv1.TransferResult, error) { return nil, nil }}, 0, math.MaxUint32)
	other := (&mockGateway{answerTransfer: commitTransfer}).startServer(t)
	c := connectClient(t, Options{SilenceTimeout: testTimeout}, local, other)
	waitForRoutes(t, c.transfers, 1)
	for index := range 2 * limit {
		require.NoError(t, c.PostTransferAsync(&kaldenv1.TransferRequest{RequestKey: fmt.Sprint(index)}, func(*kaldenv1.TransferResult) {}))
	}
	waitUntil(t, func() bool { return local.itemCount.Load()+other.itemCount.Load() == 2*limit })
	require.GreaterOrEqual(t, local.itemCount.Load(), int64(limit))
	require.Greater(t, other.itemCount.Load(), int64(limit/4))
}
