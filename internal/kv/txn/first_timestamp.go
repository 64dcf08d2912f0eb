package txn

import (
	"cmp"
	"math"
)

// GetFirstTimestamp returns RecentOutcomes.FirstTimestamp without copying the outcomes.
func (c *Client) GetFirstTimestamp() uint64 {
	return cmp.Or(c.recentRecords.firstTimestamp, math.MaxUint64)
}
