package placement

import (
	"bytes"
	"math"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxUnusedTailBytes is small enough to be copied within tailLeadTime.
const maxUnusedTailBytes = 1 << 20

// PrepareTails gives each evidence tail with an index in [oldCount, newCount) a range of its own, and waits
// for the scheduler to move the new ranges while they are empty. No safety property needs it.
func (c Client) PrepareTails(oldCount, newCount int) error {
	announcement := request{Action: actionAnnounceTails}
	// In descending order, no new range is split again.
	for tailIndex := newCount - 1; tailIndex >= oldCount; tailIndex-- {
		// An earlier count may have split the tail. Appends to an unavailable last range would fail, and stop sealing.
		if _, err := c.DescribeRange(keyspace.AppendEvidenceKey(nil, byte(tailIndex), math.MaxUint64)); err != nil {
			return err
		}
		startKey := append(keyspace.TableEvidence.GetStartKey(), byte(tailIndex))
		status, err := c.DescribeRange(startKey)
		if err != nil {
			return err
		}
		if !bytes.Equal(status.Descriptor.StartKey, startKey) {
			if _, err = c.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: startKey}); err != nil {
				return err
			}
			if status, err = c.DescribeRange(startKey); err != nil {
				return err
			}
		} else if status.SizeBytes > maxUnusedTailBytes || getRangeClass(status.Descriptor) != classTail {
			continue // An earlier count has used it. An unused one is from a call that has timed out.
		}
		leader, _ := status.Descriptor.FindReplica(status.Leader)
		announcement.Tails = append(announcement.Tails, announcedTail{Descriptor: status.Descriptor, Leader: leader.Store})
	}
	if len(announcement.Tails) == 0 {
		return nil
	}
	// While placement is down, the tails stay on their nodes until they split.
	if _, err := c.WithTimeout(requestTimeout).executeRequest(protocol.KindRead, announcement); err == nil {
		c.waitForTailMoves(announcement.Tails)
	}
	return nil
}

// waitForTailMoves waits tailLeadTime for the moves of tails to start, and then for their end. It leaves half of the time until the deadline.
func (c Client) waitForTailMoves(tails []announcedTail) {
	c.Deadline = (c.Loop.Now() + c.Deadline) / 2
	c.Task.Sleep(min(c.Timing.Apply(tailLeadTime), max(0, c.Deadline-c.Loop.Now())))
	for len(tails) > 0 {
		if status, err := c.DescribeRange(tails[0].Descriptor.StartKey); err == nil && hasOnlyVoters(status.Descriptor) {
			tails = tails[1:]
		} else if c.WaitToPoll() != nil {
			return
		}
	}
}

// announcedTail is the range of an added tail.
type announcedTail struct {
	Descriptor *protocol.Descriptor `json:"descriptor"`
	Leader     protocol.StoreID     `json:"leader"`
}
