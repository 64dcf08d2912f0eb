package placement

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// refusingSender counts the actions that it gets, and refuses each.
type refusingSender struct {
	protocol.Sender
	process      *simworld.Process
	actionCounts map[protocol.AdminAction]int
}

func (s refusingSender) Send(_ protocol.Kind, _ time.Duration, operation protocol.Operation) {
	var request protocol.AdminRequest
	err := json.Unmarshal(operation.AppendTo(nil), &request)
	s.actionCounts[request.Action]++
	s.process.Post(func() { operation.Complete(protocol.EncodeJSON(protocol.AdminResponse{Error: "refused"}), err) })
}

// Balancing and the spreading over racks move no range that awaits its partition.
func TestSizeChecksDoNotStarveAPartition(t *testing.T) {
	world := simworld.New(1)
	defer world.Close()
	sender := refusingSender{process: world.NewProcess("node"), actionCounts: map[protocol.AdminAction]int{}}
	a := NewAgent(AgentOptions{Loop: sender.process, Sender: sender})
	a.feedback.WeightLimits.Hashed = totalWeight / 8
	busy := &localRange{}
	busy.status.IsLeader, busy.status.Descriptor = true, &protocol.Descriptor{ID: 3, StartKey: keyspace.TableAccount.GetStartKey(), EndKey: keyspace.TableAccount.GetEndKey()}
	a.ranges.leaders.Set(3, busy)
	a.ranges.active.Set(3, busy)
	for a.tickCount = range 2 * reservedCheckPeriod {
		busy.uncheckedOperationCount = defaultMaxRangeBytes
		sender.process.Post(a.startSplit)
		world.RunFor(time.Second)
	}
	require.Equal(t, map[protocol.AdminAction]int{protocol.ActionSplit: 2, protocol.ActionDescribe: 2*reservedCheckPeriod - 2}, sender.actionCounts)
}
