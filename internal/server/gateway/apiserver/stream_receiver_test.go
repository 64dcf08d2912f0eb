package apiserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestWaitingPagesDoNotHoldTheSmallReadsOfTheirStream(t *testing.T) {
	server, callerCtx := newTestServer(t, config.RoleRead)
	synctest.Test(t, func(t *testing.T) {
		waitForBacklog := func(stream *itemStream) error {
			stream.server, stream.reservation, stream.backlogBytes = server, server.newReservation(callerCtx), max(stream.backlogBytes, maxBacklogBytes+1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return stream.waitForBacklog(ctx)
		}
		require.Error(t, waitForBacklog(&itemStream{hasBulkItems: true}))
		require.Error(t, waitForBacklog(&itemStream{responses: make([]queuedResponse, 2)}))
		require.Error(t, waitForBacklog(&itemStream{backlogBytes: 2 * maxBacklogBytes}))

		stream := new(itemStream)
		require.NoError(t, waitForBacklog(stream))
		listErrors := func() []error {
			items := make([]item, 3)
			for index, request := range []any{&kaldenv1.ListEntriesRequest{Id: "a"}, &kaldenv1.GetAccountRequest{Id: "a"}, &kaldenv1.ReadBalancesRequest{AccountIds: []string{"a"}}} {
				items[index].setRequest("app", request)
				items[index].resultBytes = estimateResultBytes(request)
			}
			stream.refuseBehindStuckBacklog(items)
			return []error{items[0].err, items[1].err, items[2].err}
		}
		require.Equal(t, []error{errBacklogStuck, nil, nil}, listErrors())
		stream.backlogBytes = maxBacklogBytes
		require.Equal(t, []error{nil, nil, nil}, listErrors())
	})
}
