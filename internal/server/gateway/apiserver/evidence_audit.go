package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// maxAuditTokenSize also covers the split keys of releases that did not limit them. An audit page token is the key to continue from.
const maxAuditTokenSize = 64 << 10

// maxAuditSegmentCount is the number of values of the first hash byte of an account or request key, by which segments are divided.
const maxAuditSegmentCount = 256

// validateAuditToken accepts an empty token, or a key in [startKey, endKey).
func validateAuditToken(token, startKey, endKey []byte) error {
	if len(token) > 0 && (len(token) > maxAuditTokenSize || bytes.Compare(token, startKey) < 0 || bytes.Compare(token, endKey) >= 0) {
		return status.Errorf(codes.InvalidArgument, "page_token=%.32x was not returned by this call", token)
	}
	return nil
}

// getSegmentStartKey returns the end of table for index equal to count.
func getSegmentStartKey(table keyspace.Table, index, count uint32) []byte {
	if index == count {
		return table.GetEndKey()
	}
	return append(table.GetStartKey(), byte(index*maxAuditSegmentCount/count))
}

func validateSegment(request *kaldenv1.AuditScanRequest) error {
	if err := ledger.ValidateTimestamp("timestamp", request.Timestamp); err != nil {
		return err
	}
	index, count := request.SegmentIndex, max(1, request.SegmentCount)
	switch {
	case request.Timestamp == 0:
		return status.Error(codes.InvalidArgument, "timestamp=0: a snapshot is required")
	case count > maxAuditSegmentCount:
		return status.Errorf(codes.InvalidArgument, "segment_count=%d exceeds %d", count, maxAuditSegmentCount)
	case index >= count:
		return status.Errorf(codes.InvalidArgument, "segment_index=%d must be below segment_count=%d", index, count)
	case request.PartIndex >= max(1, request.PartCount) || request.PartCount > maxAuditSegmentCount || request.PartCount > 1 && count < maxAuditSegmentCount:
		return status.Errorf(codes.InvalidArgument, "part_index=%d must be below part_count=%d, which may be up to %d if segment_count is that too",
			request.PartIndex, request.PartCount, maxAuditSegmentCount)
	}
	return nil
}

// newSegmentScan returns the scan of what remains of the requested segment.
func newSegmentScan(table keyspace.Table, request *kaldenv1.AuditScanRequest) (txn.Scan, error) {
	if err := validateSegment(request); err != nil {
		return txn.Scan{}, err
	}
	if request.MinStartTimestamp != 0 {
		return txn.Scan{}, status.Errorf(codes.InvalidArgument, "min_start_timestamp=%d applies only to ScanRequestCopies", request.MinStartTimestamp)
	}
	index, count := request.SegmentIndex, max(1, request.SegmentCount)
	query := txn.Scan{Timestamp: request.Timestamp, StartKey: getSegmentStartKey(table, index, count), EndKey: getSegmentStartKey(table, index+1, count)}
	getPartStartKey := func(partIndex uint32) []byte {
		return append(getSegmentStartKey(table, index, count), byte(partIndex*maxAuditSegmentCount/request.PartCount))
	}
	if request.PartIndex > 0 {
		query.StartKey = getPartStartKey(request.PartIndex)
	}
	if request.PartIndex+1 < request.PartCount {
		query.EndKey = getPartStartKey(request.PartIndex + 1)
	}
	err := validateAuditToken(request.PageToken, query.StartKey, query.EndKey)
	if len(request.PageToken) > 0 {
		query.StartKey = request.PageToken
	}
	return query, err
}

// scanTable reads one page with scan, a method of txn.Client, and returns the next page token.
func scanTable[T any](ctx context.Context, s *evidenceService, table keyspace.Table, request *kaldenv1.AuditScanRequest,
	scan func(*txn.Client, txn.Scan, time.Duration, func(txn.Page[T], error)),
) (items []T, nextPageToken []byte, err error) {
	query, err := newSegmentScan(table, request)
	if err != nil {
		return nil, nil, err
	}
	page, err := runBulkTask(ctx, s.Server, pageCost, func(task *eventloop.Task, deadline time.Duration) (txn.Page[T], error) {
		s.core.Router.ProbeNodes(query.StartKey, core.AuditRangeCount)
		page, err := eventloop.Await(task, func(done func(txn.Page[T], error)) {
			scan(s.core.Transactions.GetBackgroundClient(), query, deadline, done)
		})
		if err == nil {
			s.core.Transactions.RememberScan(query.Timestamp)
		}
		return page, err
	})
	if page.Next != nil {
		nextPageToken = page.Next.StartKey
	}
	return page.Items, nextPageToken, err
}

func (s *evidenceService) ScanAccounts(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.ScanAccountsResponse, error) {
	accounts, nextPageToken, err := scanTable(ctx, s, keyspace.TableAccount, request, (*txn.Client).ScanAccounts)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanAccountsResponse{NextPageToken: nextPageToken}
	for _, account := range accounts {
		response.Accounts = append(response.Accounts, ledger.NewAuditAccount(&account))
	}
	return response, nil
}

func (s *evidenceService) ScanEntries(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.ScanEntriesResponse, error) {
	entries, nextPageToken, err := scanTable(ctx, s, keyspace.TableAccount, request, (*txn.Client).ScanEntries)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanEntriesResponse{NextPageToken: nextPageToken}
	if response.Entries, err = ledger.NewAuditEntries(entries); err != nil {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	fitEntryPage(response)
	return response, nil
}

// fitEntryPage ends page before the first entry that exceeds maxResponseBytes. A range limits only the stored size, in
// which the counterparties are compressed.
func fitEntryPage(page *kaldenv1.ScanEntriesResponse) {
	remainingBytes := maxResponseBytes - maxAuditTokenSize - resultFramingBytes
	for index, entry := range page.Entries {
		if remainingBytes -= proto.Size(entry) + resultFramingBytes; remainingBytes < 0 {
			page.Entries, page.NextPageToken = page.Entries[:index], keyspace.AppendDescending(keyspace.AppendAccountKey(nil, entry.AccountId), entry.CommitTimestamp)
			return
		}
	}
}

// scanCellSegment is txn.Client.ScanCells for the shards that start in the span of scan.
func scanCellSegment(client *txn.Client, scan txn.Scan, deadline time.Duration, done func(txn.Page[txn.CellRow], error)) {
	for shard := range keyspace.CellShardCount {
		startKey := keyspace.AppendCellBound(nil, shard, 0)
		if _, endKey := keyspace.GetCellShard(startKey); bytes.Compare(scan.StartKey, endKey) >= 0 || bytes.Compare(startKey, scan.EndKey) >= 0 {
			continue
		}
		if bytes.Compare(scan.StartKey, startKey) < 0 {
			scan.StartKey = startKey
		}
		client.ScanCells(scan, deadline, func(page txn.Page[txn.CellRow], err error) {
			if page.Next != nil && bytes.Compare(page.Next.StartKey, scan.EndKey) >= 0 {
				page.Next = nil
			}
			done(page, err)
		})
		return
	}
	done(txn.Page[txn.CellRow]{}, nil)
}

func (s *evidenceService) ScanCells(ctx context.Context, request *kaldenv1.AuditScanRequest) (*kaldenv1.ScanCellsResponse, error) {
	cells, nextPageToken, err := scanTable(ctx, s, keyspace.TableAccount, request, scanCellSegment)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanCellsResponse{NextPageToken: nextPageToken}
	for _, cell := range cells {
		if cell.ID.RecordID > request.Timestamp {
			continue
		}
		converted, err := ledger.NewAuditCell(&cell)
		if err != nil {
			return nil, status.Error(codes.DataLoss, err.Error())
		}
		response.Cells = append(response.Cells, converted)
	}
	return response, nil
}

func (s *evidenceService) ComputeChecksums(ctx context.Context, request *kaldenv1.ComputeChecksumsRequest) (*kaldenv1.ComputeChecksumsResponse, error) {
	if err := validateAuditToken(request.PageToken, keyspace.TablePlacement.GetStartKey(), keyspace.TableJournal.GetEndKey()); err != nil {
		return nil, err
	}
	startKey := request.PageToken
	if len(startKey) == 0 {
		startKey = keyspace.TablePlacement.GetStartKey()
	}
	return core.RunPlacementTask(ctx, s.core, func(client placement.Client) (*kaldenv1.ComputeChecksumsResponse, error) {
		return s.core.ComputeChecksums(client, startKey, int(min(cmp.Or(request.PageSize, core.AuditRangeCount), core.AuditRangeCount)))
	})
}
