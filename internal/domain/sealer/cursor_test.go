package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestCursorResumesOnlyItsOwnHistory(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(4 * time.Second)
	h.World.RunFor(time.Second)
	head, err := logharness.RunTask(h, h.Gateways[0], h.Gateways[0].Sealer.WaitForCurrentHead)
	require.NoError(t, err)
	require.Greater(t, head.Tree.Size, uint64(2*evidence.BundleSize))
	readPage := func(cursor sealer.Cursor, count int) (sealer.ReleasedPage, error) {
		parsed, err := sealer.ParseCursor(cursor.String())
		require.NoError(t, err)
		gateway := h.Gateways[count%len(h.Gateways)]
		return logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedPage, error) {
			return gateway.Sealer.ReadAfterCursor(task, *parsed, count, deadline)
		})
	}

	cursor := sealer.NewCursor(evidence.Tree{}, nil)
	for _, count := range []int{1, 2, 252, 1, 1, 100, 155, 3, 4096, 1} {
		page, err := readPage(cursor, count)
		require.NoError(t, err)
		require.Len(t, page.Leaves, min(count, int(head.Tree.Size-cursor.TreeSize)))
		_, err = readPage(sealer.NewCursor(page.Prefix, [][]byte{[]byte("a lost record")}), count)
		require.ErrorIs(t, err, sealer.ErrLostHistory)
		cursor = sealer.NewCursor(page.Prefix, page.Leaves)
	}
	require.Equal(t, sealer.NewCursor(head.Tree, nil), cursor)

	text := cursor.String()
	for _, damaged := range []string{"", "17", text[1:], text + "A", text[:3] + "Z" + text[4:]} {
		_, err := sealer.ParseCursor(damaged)
		require.ErrorIs(t, err, sealer.ErrInvalidArgument)
	}
}

func TestEndCursorFailsCleanlyAtEveryDeadline(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	head, err := logharness.RunTask(h, gateway, gateway.Sealer.WaitForCurrentHead)
	require.NoError(t, err)
	for timeout := time.Duration(0); ; timeout += 50 * time.Microsecond {
		require.Less(t, timeout, time.Second)
		cursor, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, _ time.Duration) (sealer.Cursor, error) {
			return gateway.Sealer.ReadEndCursor(task, gateway.Process.Now()+timeout)
		})
		if err == nil {
			require.Equal(t, sealer.NewCursor(head.Tree, nil), cursor)
			return
		}
		require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
	}
}

func TestPageHasTheReleaseThatAnotherGatewayReturned(t *testing.T) {
	h := logharness.New(t, 1, 1)
	for range 5 {
		active, standby := h.FindActiveGateway()
		h.WaitForOutcome(h.StartTransfer(active, "funding", "alice"), kaldenv1.Outcome_COMMITTED)
		release, err := logharness.RunTask(h, active, active.Sealer.WaitForCurrentRelease)
		require.NoError(t, err)
		page, err := logharness.RunTask(h, standby, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedPage, error) {
			return standby.Sealer.ReadReleasedLeaves(task, 0, 1, deadline)
		})
		require.NoError(t, err)
		require.Equal(t, release.TreeSize, page.Release.TreeSize)
		require.GreaterOrEqual(t, page.Release.Timestamp, release.Timestamp)
	}
}
