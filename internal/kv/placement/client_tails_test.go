package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// outageSender lets the operations of one range time out.
type outageSender struct {
	protocol.Sender
	unavailable *protocol.Descriptor
}

func (s outageSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if s.unavailable.ContainsKey(operation.GetKey()) {
		deadline = 0
	}
	s.Sender.Send(kind, deadline, operation)
}

func TestTailWhoseLastRangeIsUnavailableIsNotAdded(t *testing.T) {
	c := startCluster(t, 3, placement.Settings{})
	last := callAdmin(c, func(client placement.Client) (protocol.RangeStatus, error) {
		return client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.AppendEvidenceKey(nil, 1, keyspace.EvidenceWindowSize)})
	})
	err := callAdmin(c, func(client placement.Client) (prepareErr, _ error) {
		client.Sender = outageSender{client.Sender, last.Descriptor}
		return client.PrepareTails(1, 2), nil
	})
	require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
}
