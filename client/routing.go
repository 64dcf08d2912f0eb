package client

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// A gateway that shares its machine with a leader names the hashes of that leader's keys in a hint. The first attempt of an
// online call goes to such a gateway, unless that is overloaded or silent (journal/decisions/routing-hints.md).
const (
	// A stream takes routed calls while it has fewer unanswered ones than maxRoutedTickCount ticks of the preferred stream.
	maxRoutedTickCount = 2
	// After an overload refusal, the hint of a stream is ignored for routingPauseTickCount ticks.
	routingPauseTickCount = int64(500 * time.Millisecond / tickInterval)
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// routingState belongs to one stream.
type routingState struct {
	// hint is the latest of the session, or nil.
	hint           atomic.Pointer[kaldenv1.RoutingHint]
	pauseTickCount atomic.Int64
}

// recordHint ignores nil, which a response has while the hint is unchanged.
func (r *routingState) recordHint(hint *kaldenv1.RoutingHint) {
	if hint != nil {
		r.hint.Store(hint)
	}
}

func (r *routingState) recordRefusals(refusalCount int) {
	if refusalCount > 0 {
		r.pauseTickCount.Store(routingPauseTickCount)
	}
}

type route[Request, Result any] struct {
	stream *stream[Request, Result]
	hint   *kaldenv1.RoutingHint
}

// updateRoutes runs at each tick. The order is random, so each of two gateways that name one hash gets calls, from which it learns of a new leader.
func (d *dispatcher[Request, Result]) updateRoutes() {
	var routes []route[Request, Result]
	for _, s := range d.streams {
		addWithinLimit(&s.routing.pauseTickCount, -1, routingPauseTickCount)
		if hint := s.routing.hint.Load(); len(hint.GetHashBounds()) > 0 && s.silentTickCount.Load() <= int64(d.silenceTimeout/tickInterval)/2 {
			routes = append(routes, route[Request, Result]{s, hint})
		}
	}
	if len(routes) == 0 {
		d.routes.Store(nil)
		return
	}
	rand.Shuffle(len(routes), func(left, right int) { routes[left], routes[right] = routes[right], routes[left] })
	d.routes.Store(&routes)
}

// findRoutedStream returns nil unless a stream that can take request has its hash in a hint.
func (d *dispatcher[Request, Result]) findRoutedStream(request any) *stream[Request, Result] {
	routes := d.routes.Load()
	if routes == nil {
		return nil
	}
	hash, hasHash := computeRoutingHash(request, (*routes)[0].hint.Identity)
	if !hasHash {
		return nil
	}
	for _, candidate := range *routes {
		if s := candidate.stream; containsHash(candidate.hint.HashBounds, hash) && s.takesNewCalls() &&
			s.routing.pauseTickCount.Load() == 0 && s.unansweredCount.Load() < maxRoutedTickCount*d.maxPreferringCallCount {
			return s
		}
	}
	return nil
}

func containsHash(bounds []uint32, hash uint32) bool {
	index, isBound := slices.BinarySearch(bounds, hash)
	return isBound || index%2 == 1
}

// computeRoutingHash takes an operation, a request of a read or its item. Only operations and online reads of accounts have a hash.
func computeRoutingHash(request any, identity string) (hash uint32, hasHash bool) {
	var accountID string
	switch request := request.(type) {
	case kaldenv1.Operation:
		digest := evidence.ComputeRequestDigest(identity, request.GetRequestKey())
		return binary.BigEndian.Uint32(digest[:]), true
	case *kaldenv1.ReadItem:
		switch variant := request.GetRequest().(type) {
		case *kaldenv1.ReadItem_GetAccount:
			return computeRoutingHash(variant.GetAccount, identity)
		case *kaldenv1.ReadItem_ReadBalances:
			return computeRoutingHash(variant.ReadBalances, identity)
		case *kaldenv1.ReadItem_ListEntries:
			return computeRoutingHash(variant.ListEntries, identity)
		}
	case *kaldenv1.GetAccountRequest:
		accountID = request.GetId()
	case *kaldenv1.ListEntriesRequest:
		accountID = request.GetId()
	case *kaldenv1.ReadBalancesRequest:
		if accountIDs := request.GetAccountIds(); len(accountIDs) > 0 {
			accountID = accountIDs[0]
		}
	}
	return crc32.Checksum([]byte(accountID), castagnoliTable), accountID != "" && isOnlineRead(request)
}
