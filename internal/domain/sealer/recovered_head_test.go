package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestHeadThatARecoveryCreatesClaimsNoCopiesOfCancellations(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	emptySurvivor := &modelledGateway{process: gateway.Process, store: mvcctest.NewStore(t, 1<<20)}
	transactions := txn.NewClient(txn.Options{Loop: gateway.Process, Sender: modelledSender{emptySurvivor}, Oracle: emptySurvivor, TailCount: 1})
	state, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.JournalState, error) {
		return gateway.Sealer.ReadJournalState(task, transactions, deadline)
	})
	require.NoError(t, err)
	require.NotEmpty(t, state.Head.SignedCheckpoint)
	require.Zero(t, state.Head.UncommittedFrom)
}
