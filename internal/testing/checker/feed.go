package checker

import (
	"fmt"
	"hash/fnv"
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// maxFeedReadCount bounds the reads of the feed in flight, which a gateway treats as bulk work.
const maxFeedReadCount = 2

// FeedCall is a ReadFeed call.
type FeedCall struct {
	Call
	// StartIndex is the index of the record that the request asks for. If IsFromEnd, that is unknown, and the request has
	// from_end or a cursor from such a call, which began at FromEndTime. StartIndex is then that of the first record, if any.
	StartIndex  uint64
	IsFromEnd   bool
	FromEndTime time.Duration
	// Digest is the result of addFeedRecord over the records of the page.
	Digest, RemainingCount uint64
	CompleteTimestamp      uint64
	PageSize, RecordCount  uint32
}

// feedCursor is the position of a consumer. The response fields of its FeedCall are unused.
type feedCursor struct {
	FeedCall
	text string
}

// feedState holds the cursor of a consumer that follows the feed, and a sample of its earlier ones.
type feedState struct {
	newest    feedCursor
	earlier   []feedCursor
	readCount int
}

// computeFeedFingerprint hashes what the feed shows of every record, and of a transfer.
func computeFeedFingerprint(recordType string, commitTimestamp uint64, header evidence.Header, transfer evidence.Transfer) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintln(hash, recordType, commitTimestamp, header.TransferID, header.Caller, header.RequestDigest)
	_, _ = fmt.Fprintln(hash, transfer.Postings, transfer.ValueDate, transfer.Reference, transfer.Force, transfer.OriginalTime, transfer.Reverses)
	return hash.Sum64()
}

func addFeedRecord(digest, index, fingerprint uint64) uint64 {
	return addEntry(digest, &kaldenv1.Entry{SequenceNumber: index, TransferId: fingerprint})
}

func (t *Traffic) startFeedRead() {
	feed := &t.feed
	cursor, request := feed.newest, &kaldenv1.FeedRequest{PageSize: 1 << t.random.IntN(9), Wait: t.drawChance(0.1)}
	choice := t.random.IntN(10)
	isFollower := choice > 2 || len(feed.earlier) == 0
	if !isFollower {
		cursor = feed.earlier[t.random.IntN(len(feed.earlier))]
	}
	switch choice {
	case 0:
		request.StartIndex, cursor = cursor.StartIndex, feedCursor{FeedCall: FeedCall{StartIndex: cursor.StartIndex}}
	case 9:
		request.FromEnd, cursor = true, feedCursor{FeedCall: FeedCall{IsFromEnd: true, FromEndTime: t.environment.Now()}}
	default:
		request.Cursor = cursor.text
	}
	feed.readCount++
	t.readFeed(request, cursor.FeedCall, func(call FeedCall, page *kaldenv1.FeedPage) {
		if feed.readCount--; call.Code != codes.OK || !isFollower {
			return
		}
		if feed.newest = (feedCursor{call, page.NextCursor}); call.RecordCount == 0 {
			return
		}
		feed.newest.FeedCall = FeedCall{StartIndex: call.StartIndex + uint64(call.RecordCount)}
		offset := t.random.Uint32N(call.RecordCount)
		sample := feedCursor{FeedCall{StartIndex: call.StartIndex + uint64(offset) + 1}, page.Records[offset].Cursor}
		if len(feed.earlier) < recentCount {
			feed.earlier = append(feed.earlier, sample)
		} else {
			feed.earlier[t.random.IntN(recentCount)] = sample
		}
	})
}

// readFeed takes the position of request in start.
func (r *recorder) readFeed(request *kaldenv1.FeedRequest, start FeedCall, done func(FeedCall, *kaldenv1.FeedPage)) {
	sendRequest(r, 0, request, func(call Call, page *kaldenv1.FeedPage) {
		row := FeedCall{
			Call: call, StartIndex: start.StartIndex, IsFromEnd: start.IsFromEnd, FromEndTime: start.FromEndTime,
			PageSize: request.PageSize, RecordCount: uint32(len(page.GetRecords())), RemainingCount: page.GetRemainingCount(), CompleteTimestamp: page.GetCompleteTimestamp(),
		}
		if row.IsFromEnd && row.RecordCount > 0 {
			row.StartIndex = page.Records[0].Index
		}
		lastCursor := page.GetStartCursor()
		for _, record := range page.GetRecords() {
			header, transfer := evidence.Header{TransferID: record.TransferId, Caller: record.Caller}, convertTransfer(record.Postings, record.ValueDate, record.Reference)
			copy(header.RequestDigest[:], record.RequestDigest)
			transfer.Force, transfer.OriginalTime, transfer.Reverses = record.Force, record.OriginalTime, record.Reverses
			row.Digest, lastCursor = addFeedRecord(row.Digest, record.Index, computeFeedFingerprint(record.Type, record.CommitTimestamp, header, transfer)), record.Cursor
		}
		if page != nil && (page.NextCursor == "" || page.NextCursor != lastCursor || request.Cursor != "" && page.StartCursor != request.Cursor) {
			r.addMalformed("the feed request {%v} returned start_cursor=%q, next_cursor=%q and a last cursor=%q", request, page.StartCursor, page.NextCursor, lastCursor)
		}
		r.history.FeedCalls.Append(row)
		done(row, page)
	})
}
