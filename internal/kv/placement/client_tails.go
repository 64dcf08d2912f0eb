package placement

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// PrepareTails gives each evidence tail with an index in [oldCount, newCount) a range of its own, and waits
// tailLeadTime for the scheduler to move the new ranges while they are empty. No safety property needs it.
func (c Client) PrepareTails(oldCount, newCount int) error {
	announcement := request{Action: actionAnnounceTails}
	// In descending order, no new range is split again.
	for tailIndex := newCount - 1; tailIndex >= oldCount; tailIndex-- {
		startKey := append(keyspace.TableEvidence.GetStartKey(), byte(tailIndex))
		status, err := c.DescribeRange(startKey)
		if err != nil {
			return err
		}
		if bytes.Equal(status.Descriptor.StartKey, startKey) {
			continue
		}
		if _, err = c.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: startKey}); err != nil {
			return err
		}
		if status, err = c.DescribeRange(startKey); err != nil {
			return err
		}
		leader, _ := status.Descriptor.FindReplica(status.Leader)
		announcement.Tails = append(announcement.Tails, announcedTail{Descriptor: status.Descriptor, Leader: leader.Store})
	}
	if len(announcement.Tails) == 0 {
		return nil
	}
	// While placement is down, the tails stay on their nodes until they split.
	if _, err := c.WithTimeout(requestTimeout).executeRequest(protocol.KindRead, announcement); err == nil {
		c.Task.Sleep(min(c.Timing.Apply(tailLeadTime), max(0, c.Deadline-c.Loop.Now())/2))
	}
	return nil
}

// announcedTail is the range of an added tail.
type announcedTail struct {
	Descriptor *protocol.Descriptor `json:"descriptor"`
	Leader     protocol.StoreID     `json:"leader"`
}
