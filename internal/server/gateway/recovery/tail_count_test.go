package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestSupplyNeedsAVerifiedTailCount(t *testing.T) {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	loop := world.NewProcess("gateway")
	// The client has neither a sender nor an oracle, so any key or write would panic.
	client := txn.NewClient(txn.Options{Loop: loop, VerifyTailCount: func(_ *txn.Client, _ time.Duration, done func(error)) { done(txn.ErrUnavailable) }})
	var err error
	eventloop.Spawn(loop, func(task *eventloop.Task) {
		_, err = (&step{Core: &core.Core{Loop: loop}, task: task, client: client}).supplyOutcomes(make([]outcome, 1))
	})
	require.ErrorIs(t, err, txn.ErrUnavailable)
}

func TestStoredTailChangesOfReplacedHistoryAreIgnored(t *testing.T) {
	known, later := []keyspace.TailChange{{MinTimestamp: 5, TailCount: 2}}, keyspace.TailChange{MinTimestamp: 9, TailCount: 3}
	continued := []keyspace.TailChange{known[0], later}
	require.Equal(t, continued, extendTailChanges(known, 8, continued))
	require.Equal(t, known, extendTailChanges(known, 9, continued))
	require.Equal(t, known, extendTailChanges(known, 8, []keyspace.TailChange{{MinTimestamp: 6, TailCount: 2}, later}))
	require.Equal(t, known, extendTailChanges(known, 8, nil))
}
