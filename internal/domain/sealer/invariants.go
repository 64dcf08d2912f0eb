package sealer

import (
	"fmt"

	"github.com/kalden/kalden/internal/kv/txn"
)

// checkOrder returns an error if sealing records, which are sorted by commit timestamp, up to bound
// would break the timestamp rules of a valid log. A signed checkpoint cannot be corrected.
func checkOrder(head *Head, records []txn.Leaf, bound uint64) error {
	if bound < head.Timestamp {
		return fmt.Errorf("invariant violated: bound=%d is below sealed timestamp=%d", bound, head.Timestamp)
	}
	previousTimestamp := head.Timestamp
	for index := range records {
		record := &records[index]
		if record.CommitTimestamp <= max(previousTimestamp, record.StartTimestamp) {
			return fmt.Errorf("invariant violated: commit_timestamp=%d is not above transfer_id=%d and the previous timestamp=%d",
				record.CommitTimestamp, record.StartTimestamp, previousTimestamp)
		}
		previousTimestamp = record.CommitTimestamp
	}
	return nil
}
