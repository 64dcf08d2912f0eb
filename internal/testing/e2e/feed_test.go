//go:build cluster

package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// testFeed receives a new transfer from the stream, and resumes over HTTP at the cursor of an earlier record.
func (f *fixture) testFeed(t *testing.T) {
	connection, err := grpc.NewClient(f.grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS(t, f.admin))))
	require.NoError(t, err)
	defer connection.Close()
	feed, ctx, prefix := kaldenv1.NewFeedClient(connection), attachToken(t.Context(), f.admin), f.prefix+"feed"
	stream, err := feed.StreamFeed(ctx, &kaldenv1.FeedRequest{FromEnd: true, PageSize: 4096})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	h := newHTTPClient(t, f.admin)
	h.openAccounts(prefix)
	result := h.requireResponse("/v1/transfers", formatDeposit(prefix, "1", 7), http.StatusOK, nil)
	var records []*kaldenv1.SealedRecord
	for len(records) == 0 || records[len(records)-1].CommitTime != result["commit_time"] {
		page, err := stream.Recv()
		require.NoError(t, err)
		records = append(records, page.Records...)
	}
	opening, transfer := records[len(records)-2], records[len(records)-1]
	require.Equal(t, []any{prefix + "-alice", opening.Index + 1, int64(7)}, []any{opening.Account.Id, transfer.Index, transfer.Postings[0].Amount})
	page := h.requireResponse("/v1/feed?cursor="+opening.Cursor, "", http.StatusOK, object{"next_cursor": transfer.Cursor, "remaining_count": "0"})
	require.Equal(t, result["transfer_id"], page["records"].([]any)[0].(object)["transfer_id"])
	h.requireResponse("/v1/feed?cursor="+transfer.Cursor, "", http.StatusOK, object{"next_cursor": transfer.Cursor, "records": []any{}})
	h.requireResponse(fmt.Sprintf("/v1/feed?page_size=1&start_index=%d", opening.Index), "", http.StatusOK, object{"complete_timestamp": fmt.Sprint(opening.CommitTimestamp)})
	readCompleteTimestamp := func() uint64 {
		page, err := feed.ReadFeed(ctx, &kaldenv1.FeedRequest{Cursor: transfer.Cursor})
		require.NoError(t, err)
		return page.CompleteTimestamp
	}
	idleTimestamp := readCompleteTimestamp()
	require.GreaterOrEqual(t, idleTimestamp, transfer.CommitTimestamp)
	waitUntil(t, func() bool { return readCompleteTimestamp() > idleTimestamp })

	foreignCursor := sealer.NewCursor(evidence.Tree{}, [][]byte{[]byte("record of another ledger")}).String()
	for expected, request := range map[codes.Code]*kaldenv1.FeedRequest{
		codes.FailedPrecondition: {Cursor: foreignCursor}, codes.InvalidArgument: {Cursor: transfer.Cursor[1:]}, codes.Unauthenticated: {},
	} {
		callCtx := ctx
		if expected == codes.Unauthenticated {
			callCtx = t.Context()
		}
		if stream, err = feed.StreamFeed(callCtx, request); err == nil {
			_, err = stream.Recv()
		}
		require.Equal(t, expected, status.Code(err), "%v", err)
	}
}

// testWaitingFeedStreams checks that waiting streams reserve no page, and get no record that follows their revocation.
func (f *fixture) testWaitingFeedStreams(t *testing.T) {
	options, h := f.createCredential(t, "consumer", "consumer", config.RoleAudit, false), newHTTPClient(t, f.admin)
	consumer := newHTTPClient(t, options)
	waitForStatus := func(expected int) {
		waitUntil(t, func() bool {
			httpStatus, _ := consumer.sendRequest("/v1/feed?page_size=1", "")
			return httpStatus == expected
		})
	}
	waitForStatus(http.StatusOK)
	feed := kaldenv1.NewFeedClient(f.dialConnection(t, f.grpcAddress))
	var streams []grpc.ServerStreamingClient[kaldenv1.FeedPage]
	h.requireResponse("/v1/checkpoint?wait=true", "", http.StatusOK, nil)
	for range 8 {
		stream, err := feed.StreamFeed(attachToken(t.Context(), options), &kaldenv1.FeedRequest{FromEnd: true})
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		_, err := stream.Recv()
		require.NoError(t, err)
	}
	waitUntil(t, func() bool { return getMetricValues(t, f.scrapeMetrics(t), "kalden_gateway_reserved_bytes")[0] < 4<<20 })

	require.NoError(t, f.layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential("consumer") }))
	waitForStatus(http.StatusUnauthorized)
	h.openAccounts("after-revocation")
	for _, stream := range streams {
		page, err := stream.Recv()
		for ; err == nil; page, err = stream.Recv() {
			require.NotContains(t, page.String(), "after-revocation")
		}
		requireCode(t, codes.Unauthenticated, err)
	}
}
