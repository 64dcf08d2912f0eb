package core

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A gateway asks its clients for the calls whose leader shares its machine. While its loop is too busy, it asks for a part of them
// only, and gives up reads first, which gain less (journal/decisions/routing-hints.md).
const (
	maxHintIntervalCount = 1024
	// The claim is the sum of two percentages: of the local request keys and, beyond fullShare, of the local accounts.
	fullShare, fullClaim = 100, 2 * fullShare
	// A sample with at least sheddingLoadPercent lowers the claim by claimDecrease, and one below claimingLoadPercent raises it by claimIncrease.
	sheddingLoadPercent, claimingLoadPercent = 80, 65
	claimDecrease, claimIncrease             = 10, 2
)

// RoutingHints holds the hash_bounds of the API's routing hints. Its methods are safe for concurrent use.
type RoutingHints struct {
	// Each changes its pointer only if its content changes.
	requestBounds, accountBounds atomic.Pointer[[]uint32]
	claim                        atomic.Int64
}

// ObserveColocations takes an answer of placement to the gateway with name. One that omits the gateway changes nothing.
func (c *Core) ObserveColocations(name string, colocations []placement.Colocation) {
	if index := slices.IndexFunc(colocations, func(listed placement.Colocation) bool { return listed.Gateway == name }); index >= 0 {
		isFirst := c.localNode.Address == ""
		if c.localNode = colocations[index].Node; isFirst {
			eventloop.Spawn(c.Loop, c.maintainOutcomeHolders)
		}
	}
}

// StartRoutingHints keeps its result current. loop is that of c.
func (c *Core) StartRoutingHints(loop *eventloop.Runner) *RoutingHints {
	hints, policy := new(RoutingHints), claimPolicy{claim: fullClaim}
	eventloop.Repeat(loop, loadSampleInterval, func() {
		claim := policy.addSample(c.Coordinators.sampleLoad(loop))
		if c.localNode.Address == "" {
			return
		}
		hints.claim.Store(int64(claim))
		replaceBounds(&hints.requestBounds, computeHashBounds(c.Router.ListLedRanges(keyspace.TableRequest, c.localNode.Address), min(claim, fullShare)))
		replaceBounds(&hints.accountBounds, computeHashBounds(c.Router.ListLedRanges(keyspace.TableAccount, c.localNode.Address), max(claim-fullShare, 0)))
	})
	return hints
}

// GetRequestBounds returns those for operations, or nil before the first.
func (h *RoutingHints) GetRequestBounds() *[]uint32 { return h.requestBounds.Load() }

// GetAccountBounds returns those for reads, or nil before the first.
func (h *RoutingHints) GetAccountBounds() *[]uint32 { return h.accountBounds.Load() }

// GetClaim returns 2 while the gateway asks for all local calls, 1 if only for the operations, and 0 if for none.
func (h *RoutingHints) GetClaim() float64 { return float64(h.claim.Load()) / fullShare }

func replaceBounds(target *atomic.Pointer[[]uint32], bounds []uint32) {
	if previous := target.Load(); previous == nil && len(bounds) > 0 || previous != nil && !slices.Equal(*previous, bounds) {
		target.Store(&bounds)
	}
}

// computeHashBounds returns the first sharePercent of the hashes of each descriptor, which are in key order. The keys of both
// tables have their hash after the table byte. A hash that two ranges share counts for the later one.
func computeHashBounds(descriptors []*protocol.Descriptor, sharePercent int) (bounds []uint32) {
	for _, descriptor := range descriptors {
		firstHash, endHash := getKeyHash(descriptor.StartKey), uint64(math.MaxUint32+1)
		if keyspace.GetTable(descriptor.EndKey) == keyspace.GetTable(descriptor.StartKey) {
			endHash = getKeyHash(descriptor.EndKey)
		}
		endHash = firstHash + (endHash-firstHash)*uint64(sharePercent)/fullShare
		switch count := len(bounds); {
		case endHash == firstHash:
		case count > 0 && uint64(bounds[count-1])+1 == firstHash:
			bounds[count-1] = uint32(endHash - 1)
		case count < 2*maxHintIntervalCount:
			bounds = append(bounds, uint32(firstHash), uint32(endHash-1))
		}
	}
	return bounds
}

func getKeyHash(key []byte) uint64 { return keyspace.GetKeyPrefix(key) >> 24 & math.MaxUint32 }

type claimPolicy struct {
	previous loadSample
	claim    int
}

// addSample returns the claim until the next sample.
func (p *claimPolicy) addSample(sample loadSample) int {
	switch loadPercent := 100 * (sample.workDuration - p.previous.workDuration) / max(sample.elapsed-p.previous.elapsed, 1); {
	case loadPercent >= sheddingLoadPercent:
		p.claim = max(p.claim-claimDecrease, 0)
	case loadPercent < claimingLoadPercent:
		p.claim = min(p.claim+claimIncrease, fullClaim)
	}
	p.previous = sample
	return p.claim
}
