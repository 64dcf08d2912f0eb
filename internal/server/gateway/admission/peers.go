package admission

import "github.com/cespare/xxhash/v2"

// Peers connects a gateway to the others that use the same nodes.
type Peers interface {
	// ExchangeOnlineMask publishes ownMask, and returns the union of the masks that the others have recently published.
	ExchangeOnlineMask(ownMask uint64) uint64
	// GetMaxWriteCost returns this gateway's share of the writes in flight whose locks fit the nodes' memory.
	GetMaxWriteCost() int
	// GetPeerTransferRate returns the recent transfers per second of the busiest other gateway.
	GetPeerTransferRate() int
}

// onlineBit is set in the mask of a gateway with any protected flow. The other bits are a Bloom filter of
// the identities that have no excessive demand on it.
const onlineBit = 1 << 63

func getIdentityMask(identity string) uint64 {
	hash := xxhash.Sum64String(identity)
	return 1<<(hash%63) | 1<<(hash>>32%63)
}
