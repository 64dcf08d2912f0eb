package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	maxFeedWait   = 2 * time.Second
	feedChunkSize = 512
	// maxFeedPageCost is the largest at which admission control runs several pages of one identity beside transfers.
	maxFeedPageCost = 256
)

var feedRoles = map[string]config.Role{
	kaldenv1.Feed_ReadFeed_FullMethodName:   config.RoleAudit,
	kaldenv1.Feed_StreamFeed_FullMethodName: config.RoleAudit,
}

type feedService struct {
	kaldenv1.UnimplementedFeedServer
	*Server
}

// newFeedService lets the generated handler of StreamFeed exchange decoded messages.
func (s *Server) newFeedService() service {
	descriptor := kaldenv1.Feed_ServiceDesc
	descriptor.Streams = slices.Clone(descriptor.Streams)
	stream := &descriptor.Streams[0]
	stream.ClientStreams, stream.Handler = true, s.adaptStandardHandler(stream.Handler, true)
	return newService(&descriptor, &feedService{Server: s}, feedRoles, kaldenv1.NewFeedClient, kaldenv1.RegisterFeedHandlerClient)
}

func (f *feedService) ReadFeed(ctx context.Context, request *kaldenv1.FeedRequest) (*kaldenv1.FeedPage, error) {
	if request.PageSize > maxRecordPageSize {
		return nil, status.Errorf(codes.InvalidArgument, "page_size=%d exceeds %d", request.PageSize, maxRecordPageSize)
	}
	cursor, err := f.findStartCursor(ctx, request)
	if err != nil {
		return nil, err
	}
	page, err := f.readPage(ctx, request, cursor)
	if err == nil && request.Wait && len(page.Records) == 0 {
		var hasGrown bool
		if hasGrown, err = f.waitForGrowth(ctx, page.release); hasGrown {
			page, err = f.readPage(ctx, request, cursor)
		}
	}
	if err == nil {
		// The records may be newer than a revocation or limitation of the caller's credential.
		var credential *config.Credential
		if credential, err = f.authorizeCaller(ctx, kaldenv1.Feed_ReadFeed_FullMethodName); err == nil {
			err = authorizeScope(credential, config.RoleAudit, request)
		}
	}
	if err != nil {
		return nil, err
	}
	getUnaryCall(ctx).encodedResponse = page.encoding
	return page.FeedPage, nil
}

type releasedFeedPage struct {
	*kaldenv1.FeedPage
	release sealer.Release
	// encoding is nil unless the call is over HTTP.
	encoding json.RawMessage
}

// readPage charges capacity and memory only for the records that exist, so a consumer that waits for one holds almost none.
// The conversion and the JSON encoding take most of the CPU time, and so are part of the admitted work.
func (f *feedService) readPage(ctx context.Context, request *kaldenv1.FeedRequest, cursor sealer.Cursor) (releasedFeedPage, error) {
	release, err := runLogTask(ctx, f.Server, lookupCost, func(task *eventloop.Task, deadline time.Duration) (sealer.Release, error) {
		return f.core.Sealer.WaitForRelease(task, 0, deadline)
	})
	if err != nil {
		return releasedFeedPage{}, err
	}
	call, startIndex := getUnaryCall(ctx), request.StartIndex
	count := int(min(cmp.Or(uint64(request.PageSize), evidence.BundleSize), max(release.TreeSize-min(max(startIndex, cursor.TreeSize), release.TreeSize), 1)))
	cost := pageCost + count/rowsPerCost
	if !call.isJSON { // Concurrent encodings of large JSON pages would take the processors from transfers.
		cost = min(cost, maxFeedPageCost)
	}
	return runLogTask(ctx, f.Server, cost, func(task *eventloop.Task, deadline time.Duration) (result releasedFeedPage, err error) {
		if err := call.reservation.ReserveBytes(min(count*evidenceBytes, scanPageBytes)); err != nil {
			return result, err
		}
		var page sealer.ReleasedPage
		if startIndex != 0 {
			page, err = f.core.Sealer.ReadReleasedLeaves(task, startIndex, count, deadline)
		} else {
			page, err = f.core.Sealer.ReadAfterCursor(task, cursor, count, deadline)
		}
		if result.release = page.Release; err == nil {
			task.RunBlocking(func() { result.FeedPage, err = ConvertFeedPage(page) })
		}
		if err != nil || !call.isJSON {
			return result, err
		}
		if err = call.reserveResult(result.FeedPage, 0); err == nil {
			task.RunBlocking(func() { result.encoding = encodeJSONMessage(result.FeedPage) })
		}
		return result, err
	})
}

func (f *feedService) findStartCursor(ctx context.Context, request *kaldenv1.FeedRequest) (sealer.Cursor, error) {
	switch {
	case request.FromEnd && request.Cursor != "", request.StartIndex != 0 && (request.FromEnd || request.Cursor != ""):
		return sealer.Cursor{}, status.Errorf(codes.InvalidArgument, "give only one of cursor=%.80q, from_end=%t and start_index=%d", request.Cursor, request.FromEnd, request.StartIndex)
	case request.FromEnd:
		return runLogTask(ctx, f.Server, pageCost, f.core.Sealer.ReadEndCursor)
	case request.Cursor == "":
		return sealer.NewCursor(evidence.Tree{}, nil), nil
	}
	cursor, err := sealer.ParseCursor(request.Cursor)
	if err != nil {
		return sealer.Cursor{}, status.Error(codes.InvalidArgument, err.Error())
	}
	return *cursor, nil
}

// waitForGrowth waits for a release with more records than known, outside admission control. It leaves half of the
// call's time for the page.
func (f *feedService) waitForGrowth(ctx context.Context, known sealer.Release) (bool, error) {
	return runEvidenceTask(ctx, f.Server, func(task *eventloop.Task, deadline time.Duration) (hasGrown bool, err error) {
		now := f.core.Loop.Now()
		deadline = now + min(maxFeedWait, (deadline-now)/2)
		for release := known; err == nil && !hasGrown && f.core.Loop.Now() < deadline; hasGrown = release.TreeSize > known.TreeSize {
			release, err = f.core.Sealer.WaitForRelease(task, release.Timestamp+1, deadline)
		}
		if errors.Is(err, protocol.ErrDeadlineExceeded) || errors.Is(err, sealer.ErrBackupBehind) {
			return false, nil
		}
		return hasGrown, err
	})
}

// ConvertFeedPage returns the records of page. A cursor takes about 20 hashes, and the next page
// waits for the last one, so chunks are converted concurrently.
func ConvertFeedPage(page sealer.ReleasedPage) (*kaldenv1.FeedPage, error) {
	cursor := sealer.NewCursor(page.Prefix, nil).String()
	response := &kaldenv1.FeedPage{StartCursor: cursor, NextCursor: cursor, Records: make([]*kaldenv1.SealedRecord, len(page.Leaves))}
	var converters errgroup.Group
	tree := page.Prefix.Clone()
	for leaves := range slices.Chunk(page.Leaves, feedChunkSize) {
		prefix, hashes := tree.Clone(), evidence.HashLeaves(leaves)
		converters.Go(func() error {
			return convertFeedRecords(response.Records[prefix.Size-page.Prefix.Size:], prefix, leaves, hashes)
		})
		for _, hash := range hashes {
			tree.AppendSubtree(0, hash, nil)
		}
	}
	if err := converters.Wait(); err != nil {
		return nil, err
	}
	if response.RemainingCount = page.Release.TreeSize - tree.Size; len(page.Leaves) > 0 {
		// Commit timestamps are unique, and ascend in the log.
		last := response.Records[len(page.Leaves)-1]
		response.NextCursor, response.CompleteTimestamp = last.Cursor, last.CommitTimestamp
	}
	if response.RemainingCount == 0 {
		response.CompleteTimestamp = page.Release.Timestamp
	}
	return response, nil
}

// convertFeedRecords fills records with the leaves that follow tree.
func convertFeedRecords(records []*kaldenv1.SealedRecord, tree evidence.Tree, leaves [][]byte, hashes []tlog.Hash) error {
	for index, leaf := range leaves {
		record := &kaldenv1.SealedRecord{Index: tree.Size, Leaf: leaf}
		if err := decodeSealedRecord(record); err != nil {
			return status.Errorf(codes.DataLoss, "record %d: %v", record.Index, err)
		}
		tree.AppendSubtree(0, hashes[index], nil)
		record.Leaf, record.Cursor, record.CommitTime = nil, sealer.NewCursor(tree, nil).String(), ledger.FormatTimestamp(record.CommitTimestamp)
		records[index] = record
	}
	return nil
}

// StreamFeed runs each page as a call of ReadFeed, so that it ends when its credential is revoked.
func (f *feedService) StreamFeed(request *kaldenv1.FeedRequest, stream grpc.ServerStreamingServer[kaldenv1.FeedPage]) error {
	for request.Wait = true; !f.isDraining.Load(); request.FromEnd, request.StartIndex = false, 0 {
		call := &unaryCall{Server: f.Server, reservation: f.newReservation(stream.Context()), deadline: time.Now().Add(core.DefaultTimeout)}
		response, err := call.executeCall(stream.Context(), request, kaldenv1.Feed_StreamFeed_FullMethodName, func(ctx context.Context, _ any) (any, error) {
			return f.ReadFeed(ctx, request)
		})
		if call.reservation.Release(); err != nil {
			f.reportDenial(stream.Context(), kaldenv1.Feed_StreamFeed_FullMethodName, err)
			return err
		}
		if request.Cursor, err = sendFeedPage(stream, response.(*kaldenv1.FeedPage)); err != nil {
			return err
		}
	}
	return errShuttingDown
}

// sendFeedPage does not use page after Send, which reserves only the encoding while it waits for the client.
func sendFeedPage(stream grpc.ServerStreamingServer[kaldenv1.FeedPage], page *kaldenv1.FeedPage) (nextCursor string, err error) {
	getConnection(stream.Context()).socket.RecordUse(authentication.GetIdentity(stream.Context()))
	nextCursor = page.NextCursor
	return nextCursor, stream.Send(page)
}
