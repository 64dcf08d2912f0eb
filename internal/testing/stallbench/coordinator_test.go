package stallbench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// immediateSender acknowledges and completes each write during the call.
type immediateSender struct{ protocol.QueueingSender }

func (immediateSender) Send(_ protocol.Kind, _ time.Duration, operation protocol.Operation) {
	operation.Complete(nil, nil)
}

func (immediateSender) SendQueued(_ time.Duration, minSequence uint64, operation protocol.QueuedOperation) {
	position := protocol.QueuePosition{Sequence: minSequence}
	operation.HandleQueued(position)
	operation.CompleteQueued(nil, position)
}

type recordedPrewrite struct {
	protocol.Operation
	acknowledgementCount int
	resultSequences      []uint64
}

func (*recordedPrewrite) GetKey() []byte { return []byte{byte(keyspace.TableRequest)} }

func (p *recordedPrewrite) HandleQueued(protocol.QueuePosition) { p.acknowledgementCount++ }

func (p *recordedPrewrite) Complete([]byte, error) { p.CompleteQueued(nil, protocol.QueuePosition{}) }

func (p *recordedPrewrite) CompleteQueued(_ []byte, position protocol.QueuePosition) {
	p.resultSequences = append(p.resultSequences, position.Sequence)
}

// Reads skip the lock of a prewrite whose queue position did not reach the oracle.
func TestCommitGateHoldsResultsAndKeepsTheirPositions(t *testing.T) {
	gate, prewrite := commitGate{QueueingSender: immediateSender{}, lockCount: 2}, &recordedPrewrite{}
	gate.SendQueued(0, 7, prewrite)
	require.Empty(t, prewrite.resultSequences)
	gate.SendQueued(0, 9, prewrite)
	require.Equal(t, []uint64{7, 9}, prewrite.resultSequences)
	require.Zero(t, prewrite.acknowledgementCount)
}
