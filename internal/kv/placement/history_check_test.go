package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// surveyedReplica answers every operation with survey.
type surveyedReplica struct {
	ReplicaSender
	loop   eventloop.Loop
	survey mvcc.Survey
}

func (r surveyedReplica) SendToReplica(_ string, _ time.Duration, operation protocol.Operation) {
	r.loop.Post(func() { operation.Complete(append([]byte{byte(mvcc.StatusOK)}, protocol.EncodeJSON(r.survey)...), nil) })
}

// checkVoterWithBound checks a voter that lacks the history up to bound.
func checkVoterWithBound(t *testing.T, bound uint64) (err error) {
	world := simworld.New(1)
	defer world.Close()
	process, isDone := world.NewProcess("node"), false
	eventloop.Spawn(process, func(task *eventloop.Task) {
		replica := surveyedReplica{loop: process, survey: mvcc.Survey{Missing: mvcc.MissingHistory{Bound: bound}}}
		checker := historyChecker{newClient: func() Client { return Client{Loop: process, Task: task} }, replicas: replica}
		err, isDone = checker.checkVoter(protocol.Replica{}, 0, []requiredPeriod{{startKey: keyspace.TableEvidence.GetStartKey()}}), true
	})
	require.True(t, world.RunUntil(time.Second, func() bool { return isDone }))
	return err
}

func TestVoterThatMayLackAttachedHistoryIsIncomplete(t *testing.T) {
	require.NoError(t, checkVoterWithBound(t, 0))
	require.ErrorContains(t, checkVoterWithBound(t, 5), "history up to timestamp=5")
}
