package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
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
		_, err = (&outcomeSupplier{rangeClient: &rangeClient{gateway: &core.Core{Loop: loop}, task: task, deadline: time.Second, transactions: client}}).supplyOutcomes(make([]outcome, 1))
	})
	world.RunFor(2 * time.Second)
	require.ErrorIs(t, err, txn.ErrUnavailable)
}
