package sharding

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// recordingSender keeps the operations of SendQueued.
type recordingSender struct {
	protocol.QueueingSender
	operations []protocol.QueuedOperation
}

func (s *recordingSender) SendQueued(_ time.Duration, _ uint64, operation protocol.QueuedOperation) {
	s.operations = append(s.operations, operation)
}

// loggingOperation appends each call that it receives to events.
type loggingOperation struct {
	name   string
	events *[]string
}

func (o loggingOperation) GetKey() []byte                { return []byte(o.name) }
func (o loggingOperation) AppendTo(buffer []byte) []byte { return append(buffer, o.name...) }

func (o loggingOperation) HandleQueued(position protocol.QueuePosition) {
	*o.events = append(*o.events, fmt.Sprintf("%s queued at %d", o.name, position.Sequence))
}

func (o loggingOperation) CompleteQueued(result []byte, position protocol.QueuePosition) {
	*o.events = append(*o.events, fmt.Sprintf("%s has %s at %d", o.name, result, position.Sequence))
}

func (o loggingOperation) Complete(_ []byte, err error) {
	*o.events = append(*o.events, fmt.Sprintf("%s failed: %v", o.name, err))
}

// sendInSteps sends each of names in a step of its own, calls afterStep with its proxy, and returns all proxies.
func sendInSteps(t *testing.T, names []string, events *[]string, afterStep func(protocol.QueuedOperation)) (*simworld.World, []protocol.QueuedOperation) {
	world, target := simworld.New(1), &recordingSender{}
	t.Cleanup(world.Close)
	shard := NewGroup(Options{Loop: world.NewProcess("gateway"), Sender: target, Trace: &slowtrace.Trace{}}).newShard()
	for index, name := range names {
		shard.EnqueueCallback(func() { shard.sender.SendQueued(time.Hour, 1, loggingOperation{name, events}) })
		world.RunFor(time.Millisecond)
		afterStep(target.operations[index])
	}
	return world, target.operations
}

func TestEncodingsSurviveTheReuseOfBuffers(t *testing.T) {
	names := []string{"sent", "delayed", "sent later", "delayed later"}
	_, proxies := sendInSteps(t, names, nil, func(proxy protocol.QueuedOperation) {
		if name := string(proxy.GetKey()); name[0] == 's' {
			require.Equal(t, name, string(proxy.AppendTo(nil)))
		}
	})
	for index, proxy := range proxies {
		require.Equal(t, names[index], string(proxy.AppendTo(nil)))
	}
}

func TestResultsKeepTheirOrderAndPositions(t *testing.T) {
	var events []string
	world, proxies := sendInSteps(t, []string{"a", "b", "c"}, &events, func(protocol.QueuedOperation) {})
	proxies[0].HandleQueued(protocol.QueuePosition{Sequence: 1})
	proxies[1].HandleQueued(protocol.QueuePosition{Sequence: 1})
	proxies[2].HandleQueued(protocol.QueuePosition{Sequence: 2})
	proxies[2].CompleteQueued([]byte("x"), protocol.QueuePosition{Sequence: 2})
	proxies[0].CompleteQueued([]byte("y"), protocol.QueuePosition{})
	proxies[1].Complete(nil, protocol.ErrNoReplica)
	require.Empty(t, events)
	world.RunFor(time.Millisecond)
	require.Equal(t, []string{"a queued at 1", "b queued at 1", "c queued at 2", "c has x at 2", "a has y at 0", "b failed: " + protocol.ErrNoReplica.Error()}, events)
}
