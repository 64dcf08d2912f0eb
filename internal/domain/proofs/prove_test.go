package proofs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/proofs"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestBacklogOfProofPagesRefusesNoOtherIdentity(t *testing.T) {
	h := newHarness(t, 1)
	h.postPayments(64)
	query := proofs.Query{AccountID: "merchant", MaxTimestamp: h.publishState(proofs.Request{}).CutoffTimestamp, IsRotated: true}
	readLines := func(task *eventloop.Task, identity string, deadline time.Duration) error {
		own := query
		own.Identity = identity
		_, err := h.gateway.Proofs.ReadLines(task, own, deadline)
		return err
	}
	var backlogErr error
	_, err := runTask(h, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		for range 3000 {
			eventloop.Spawn(h.gateway.Process, func(task *eventloop.Task) {
				if err := readLines(task, "reports", deadline); err != nil {
					backlogErr = err
				}
			})
		}
		task.Sleep(0)
		return nil, readLines(task, "app", deadline)
	})
	require.NoError(t, err)
	require.ErrorIs(t, backlogErr, txn.ErrUnavailable)
}
