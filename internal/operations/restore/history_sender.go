package restore

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/logapply"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	// historyPageBytes bounds the rate of an interval under load, where each page waits for the pacers. A page shares the Raft
	// log of its nodes with transfers.
	historyPageBytes = 512 << 10
	minRetryDelay    = 50 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
)

// historyTables have all rows of the history. The journal table includes the archive.
var historyTables = []keyspace.Table{keyspace.TableEvidence, keyspace.TableJournal}

// historySender sends the rows of intervals to the ranges that lack them. It is safe for concurrent use.
type historySender struct {
	options *HistoryOptions
	limiter *rate.Limiter
	// historyKey is nil if the cluster has none.
	historyKey ed25519.PrivateKey
}

func newHistorySender(options *HistoryOptions) *historySender {
	return &historySender{options: options, limiter: rate.NewLimiter(rate.Limit(options.BytesPerSecond), historyPageBytes)}
}

// loadHistoryKey takes kaldenv1.GetHistoryResponse.HistoryKey.
func (s *historySender) loadHistoryKey(publicKey ed25519.PublicKey) (err error) {
	if len(publicKey) == 0 {
		return nil
	}
	if s.historyKey, err = s.options.ReadHistoryKey(); err == nil && !publicKey.Equal(s.historyKey.Public()) {
		err = errors.New("the key belongs to another restore")
	}
	if err != nil {
		return fmt.Errorf("give --history-key the file operator/history.key that `kalden restore` has written for this cluster: %w", err)
	}
	return nil
}

// callWithRetries repeats call while the cluster is unavailable or overloaded.
func callWithRetries[Request, Response any](
	ctx context.Context, s *historySender, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = minRetryDelay, maxRetryDelay
	return backoff.Retry(ctx, func() (Response, error) {
		response, err := call(ctx, request)
		if code := status.Code(err); code != codes.Unavailable && code != codes.ResourceExhausted && code != codes.DeadlineExceeded {
			return response, backoff.Permanent(err)
		}
		return response, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(s.options.RetryTimeout), backoff.WithNotify(func(err error, _ time.Duration) {
		s.options.Logger.Warn("a call has failed, and is repeated", "error", err)
	}))
}

func newHistoryRequest(interval mvcc.HistoryInterval, startKey []byte) *kaldenv1.AttachHistoryRequest {
	return &kaldenv1.AttachHistoryRequest{LowTimestamp: interval.Low, HighTimestamp: interval.High, StartKey: startKey, EndKey: keyspace.GetTable(startKey).GetEndKey()}
}

// sweepTables sends the request of each key that the cluster asks for, until the end of the tables or until a probe finds a range that lacks rows.
func (s *historySender) sweepTables(ctx context.Context, buildRequest func(startKey []byte) *kaldenv1.AttachHistoryRequest) (isLacking bool, _ error) {
	for _, table := range historyTables {
		for key := table.GetStartKey(); bytes.Compare(key, table.GetEndKey()) < 0; {
			request := buildRequest(key)
			if err := s.limiter.WaitN(ctx, min(len(request.Rows), historyPageBytes)); err != nil {
				return false, err
			}
			response, err := callWithRetries(ctx, s, s.options.Service.AttachHistory, request)
			if err != nil || request.IsProbe && response.IsLacking {
				return err == nil, err
			}
			key = response.NextKey
		}
	}
	return false, nil
}

// isLacking reports whether any range lacks a part of interval.
func (s *historySender) isLacking(ctx context.Context, interval mvcc.HistoryInterval) (bool, error) {
	return s.sweepTables(ctx, func(startKey []byte) *kaldenv1.AttachHistoryRequest {
		request := newHistoryRequest(interval, startKey)
		request.IsProbe = true
		return request
	})
}

// sendRows omits the rows that staged has from its snapshot, and the head of the journal.
func (s *historySender) sendRows(ctx context.Context, interval mvcc.HistoryInterval, staged *logapply.Staging) error {
	headKey := sealer.GetJournalKey()
	_, err := s.sweepTables(ctx, func(startKey []byte) *kaldenv1.AttachHistoryRequest {
		request := newHistoryRequest(interval, startKey)
		staged.ScanRows(startKey, request.EndKey, func(key, row []byte) bool {
			if len(request.Rows) >= historyPageBytes {
				request.EndKey = bytes.Clone(key)
				return false
			}
			if !interval.FollowsRow(key, row) && !bytes.Equal(key, headKey) {
				request.Rows = codec.AppendBytes(codec.AppendBytes(request.Rows, key), row)
			}
			return true
		})
		if s.historyKey != nil {
			request.Signature = history.SignHistoryPage(s.historyKey, request)
		}
		return request
	})
	return err
}
