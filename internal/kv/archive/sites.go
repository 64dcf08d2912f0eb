package archive

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// sitePollInterval is unscaled.
const sitePollInterval = 100 * time.Millisecond

// waitForTwoSites returns once voters in two sites have synced all pages of the period. A commit does not imply that:
// with only two sites left, one of them has two of the three voters of each cold range.
func (p *pass) waitForTwoSites() error {
	if p.SpansSites == nil || !p.SpansSites() {
		return nil
	}
	for key, endKey := keyspace.AppendArchiveKey(nil, p.span.StartKey), keyspace.AppendArchiveKey(nil, p.span.EndKey); bytes.Compare(key, endKey) < 0; {
		cold, err := p.waitForColdRange(key)
		if err != nil {
			return fmt.Errorf("wait until two sites have the cold range of key=%x: %w", key, err)
		}
		key = cold.EndKey
	}
	return nil
}

// waitForColdRange returns the descriptor of the range of key, once two sites have what that had applied at the first answer.
func (p *pass) waitForColdRange(key []byte) (*protocol.Descriptor, error) {
	requiredIndexes := make(map[protocol.RangeID]uint64) // A split can move key to another log.
	for deadline := p.getDeadline(); ; p.task.Sleep(p.Timing.Apply(sitePollInterval)) {
		response, err := eventloop.Await(p.task, func(done func(protocol.AdminResponse, error)) {
			protocol.SendAdmin(p.Sender, deadline, protocol.AdminRequest{Action: protocol.ActionDescribeSites, Key: key}, done)
		})
		if err != nil {
			return nil, err
		}
		cold := response.Status.Descriptor
		if _, isKnown := requiredIndexes[cold.ID]; !isKnown {
			requiredIndexes[cold.ID] = response.AppliedIndex
		}
		if response.TwoSiteIndex >= requiredIndexes[cold.ID] {
			return cold, nil
		}
	}
}
