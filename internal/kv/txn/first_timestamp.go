package txn

import (
	"cmp"
	"math"
)

// GetFirstTimestamp returns RecentOutcomes.FirstTimestamp without copying the outcomes.
func (c *Session) GetFirstTimestamp() uint64 {
	return cmp.Or(c.firstTimestamp, math.MaxUint64)
}
