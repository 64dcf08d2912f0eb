//go:build clients

package conformance

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const (
	routingIdentity = "bänk"
	// routedCallCount exceeds the calls that any client sends to one gateway by chance.
	routedCallCount = 150
)

// answerReads answers each item with an empty account.
func (g *mockGateway) answerReads(stream kaldenv1.Ledger_StreamReadsServer) error {
	responses := make(chan *kaldenv1.StreamReadsResponse, maxPendingCalls)
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			response := new(kaldenv1.StreamReadsResponse)
			for _, item := range message.Items {
				g.itemCount.Add(1)
				response.Results = append(response.Results, &kaldenv1.ReadItemResult{ItemId: item.ItemId, Response: &kaldenv1.ReadItemResult_Account{Account: &kaldenv1.Account{}}})
			}
			responses <- response
		}
	}()
	for response := (&kaldenv1.StreamReadsResponse{RoutingHint: g.routingHint}); ; {
		if err := stream.Send(response); err != nil {
			return err
		}
		select {
		case response = <-responses:
		case <-time.After(50 * time.Millisecond):
			response = new(kaldenv1.StreamReadsResponse)
		}
	}
}

// buildExactHint returns routedCallCount keys, some of them long or not ASCII, and the hint that has only their hashes.
func buildExactHint(computeHash func(key string) uint32) (keys []string, _ *kaldenv1.RoutingHint) {
	hint := &kaldenv1.RoutingHint{Identity: routingIdentity}
	for index := range routedCallCount {
		keys = append(keys, fmt.Sprint(index, strings.Repeat("é", index)))
		hash := computeHash(keys[index])
		// Half of the hashes are bounds.
		hint.HashBounds = append(hint.HashBounds, hash-uint32(index%2), hash+uint32(index%2))
	}
	slices.Sort(hint.HashBounds)
	return keys, hint
}

// requireRouting repeats the calls of all keys until the client has had the hint, and each of them has gone to local.
func requireRouting(t *testing.T, local *mockGateway, keys []string, call func(key string)) {
	for deadline := time.Now().Add(recoveryTimeout); local.itemCount.Swap(0) != int64(len(keys)); {
		require.True(t, time.Now().Before(deadline), "some calls go to another gateway")
		for _, key := range keys {
			call(key)
		}
	}
}

func postWithKey(t *testing.T, ledger kaldenv1.LedgerClient, requestKey string) {
	ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
	defer cancel()
	expectOutcome(t, kaldenv1.Outcome_COMMITTED)(ledger.PostTransfer(ctx, buildTransfer(requestKey, "a", "b", 1)))
}

// waitForAllGateways keeps a client that has connected to only one gateway from looking as if it routed.
func waitForAllGateways(t *testing.T, gateways []*mockGateway, call func(key string)) {
	for deadline := time.Now().Add(recoveryTimeout); slices.ContainsFunc(gateways, func(g *mockGateway) bool { return g.itemCount.Load() == 0 }); {
		require.True(t, time.Now().Before(deadline), "calls that no hint names do not reach every gateway")
		call("unnamed")
	}
	for _, gateway := range gateways {
		gateway.itemCount.Store(0)
	}
}

func TestOperationsFollowTheRoutingHint(t *testing.T) {
	t.Parallel()
	keys, hint := buildExactHint(func(key string) uint32 {
		digest := evidence.ComputeRequestDigest(routingIdentity, key)
		return binary.BigEndian.Uint32(digest[:])
	})
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateways := []*mockGateway{{reactions: []any{committed}}, {reactions: []any{committed}, routingHint: hint}}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateways...)))
		post := func(key string) { postWithKey(t, ledger, key) }
		waitForAllGateways(t, gateways, post)
		requireRouting(t, gateways[1], keys, post)
	})
}

func TestReadsFollowTheRoutingHint(t *testing.T) {
	t.Parallel()
	keys, hint := buildExactHint(func(key string) uint32 { return crc32.Checksum([]byte(key), crc32.MakeTable(crc32.Castagnoli)) })
	runForEachClient(t, func(t *testing.T, open openFunc) {
		gateways := []*mockGateway{{answersReads: true}, {answersReads: true, routingHint: hint}}
		ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateways...)))
		read := func(key string) {
			_, err := ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: key})
			require.NoError(t, err)
		}
		waitForAllGateways(t, gateways, read)
		requireRouting(t, gateways[1], keys, read)
	})
}

func TestHintedGatewayIsLeftWhenItFails(t *testing.T) {
	t.Parallel()
	keys, _ := buildExactHint(func(string) uint32 { return 1 })
	for name, isSilent := range map[string]bool{"silent": true, "overloaded": false} {
		t.Run(name, func(t *testing.T) {
			runForEachClient(t, func(t *testing.T, open openFunc) {
				local := &mockGateway{reactions: []any{overloaded}, routingHint: &kaldenv1.RoutingHint{HashBounds: []uint32{0, math.MaxUint32}}}
				// With one other gateway, a client whose gateways take turns would send each first attempt to local anyway.
				gateways := []*mockGateway{local, {reactions: []any{committed}}, {reactions: []any{committed}}}
				ledger := kaldenv1.NewLedgerClient(open(startMockGateways(t, gateways...)))
				waitForAllGateways(t, gateways, func(key string) { postWithKey(t, ledger, key) })
				local.isSilent.Store(isSilent)
				for _, key := range keys {
					postWithKey(t, ledger, key)
				}
				require.Less(t, int(local.itemCount.Load()), routedCallCount, "each call has tried the failed gateway first")
			})
		})
	}
}
