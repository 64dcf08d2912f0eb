package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
)

func TestCursorResumesOnlyItsOwnHistory(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.runLoad(4 * time.Second)
	h.World.RunFor(time.Second)
	head, err := runTask(h, h.Gateways[0], h.Gateways[0].Sealer.WaitForCurrentHead)
	require.NoError(t, err)
	require.Greater(t, head.Tree.Size, uint64(2*evidence.BundleSize))
	readPage := func(cursor sealer.Cursor, count int) (sealer.ReleasedPage, error) {
		parsed, err := sealer.ParseCursor(cursor.String())
		require.NoError(t, err)
		gateway := h.Gateways[count%len(h.Gateways)]
		return runTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.ReleasedPage, error) {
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
