package search

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// scanToken continues a ScanIndex. Its position is the highest that a page has shown, so that the undo logs, which
// follow their lists, have every change that those have shown.
type scanToken struct {
	mvcc.IndexPosition
	NextName []byte `json:"next_name"`
}

// NewScanQuery prepares ScanIndex.
func NewScanQuery(request *kaldenv1.ScanIndexRequest) (query Query[*kaldenv1.ScanIndexResponse], _ error) {
	if err := ledger.ValidateTimestamp("timestamp", request.Timestamp); err != nil || request.Timestamp == 0 {
		return query, cmp.Or(err, status.Error(codes.InvalidArgument, "timestamp=0 must be that of a checkpoint"))
	}
	var token scanToken
	if encoded := request.PageToken; len(encoded) > 0 && (json.Unmarshal(encoded, &token) != nil || len(token.NextName) == 0 || token.NextName[0] == 0xff) {
		return query, status.Errorf(codes.InvalidArgument, "page_token=%.160q was not issued for this scan", encoded)
	}
	return Query[*kaldenv1.ScanIndexResponse]{request.Timestamp, false, func(s *Service, task *eventloop.Task, head Head, deadline time.Duration) (*kaldenv1.ScanIndexResponse, error) {
		if token.NextName == nil {
			return s.newStore(task, deadline).beginScan(head, request.Timestamp)
		}
		return s.newStore(task, deadline).continueScan(head, request.Timestamp, token)
	}}, nil
}

// beginScan yields the totals at timestamp. Those of head are in no row, so it compares them with a replay.
func (s *store) beginScan(head Head, timestamp uint64) (*kaldenv1.ScanIndexResponse, error) {
	totals, err := s.computeTotals(head, head.Timestamp)
	if err == nil && !head.Totals.ExceedsLimit && !bytes.Equal(protocol.EncodeJSON(totals), protocol.EncodeJSON(head.Totals)) {
		err = status.Errorf(codes.DataLoss, "the newest totals of the search index, at timestamp=%d, do not continue its stored totals", head.Timestamp)
	}
	if err == nil {
		totals, err = s.computeTotals(head, timestamp)
	}
	if err != nil {
		return nil, err
	}
	if head.Totals.ExceedsLimit { // A replay can still have the totals that a trial balance lacks.
		totals = &Totals{ExceedsLimit: true}
	}
	return &kaldenv1.ScanIndexResponse{
		Rows:          []*kaldenv1.IndexRow{{Kind: kaldenv1.IndexRow_TOTALS, Totals: totals.ConvertRows(), ExceedsLimit: totals.isBeyondLimit()}},
		NextPageToken: protocol.EncodeJSON(scanToken{head.IndexPosition, getTotalsName(timestamp)}),
	}, nil
}

func (s *store) continueScan(head Head, timestamp uint64, token scanToken) (*kaldenv1.ScanIndexResponse, error) {
	if token.Generation != head.Generation {
		return nil, status.Error(codes.FailedPrecondition, "the search index has been rebuilt since the first page; start again without page_token")
	}
	head.RecordCount = max(head.RecordCount, token.RecordCount)
	scan := txn.IndexScan{StartName: token.NextName, EndName: []byte{0xff}, RowLimit: mvcc.MaxScannedRowCount}
	page, err := (&store{s.Service, s.transactions.GetBackgroundClient(), s.task, s.deadline}).scanPage(head, scan)
	if err != nil {
		return nil, err
	}
	response := &kaldenv1.ScanIndexResponse{}
	if len(page.NextName) > 0 {
		response.NextPageToken = protocol.EncodeJSON(scanToken{page.Range.IndexPosition, page.NextName})
	}
	s.task.RunBlocking(func() { response.Rows, err = decodeRows(page.Rows, timestamp) })
	return response, err
}

// decodeRows omits the rows after timestamp, except for those of the undo logs.
func decodeRows(stored []mvcc.Row, timestamp uint64) (rows []*kaldenv1.IndexRow, _ error) {
	for _, encoded := range stored {
		row, err := decodeRow(encoded)
		if err != nil {
			return nil, status.Errorf(codes.DataLoss, "the row of the search index with name=%x is malformed: %v", encoded.Key, err)
		}
		if kind := byte(row.Kind); row.CommitTimestamp <= timestamp || kind == kindStatusChanges || kind == kindHoldChanges {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

func decodeRow(encoded mvcc.Row) (*kaldenv1.IndexRow, error) {
	name, value := codec.NewReader(encoded.Key), codec.NewReader(encoded.Value)
	kind := name.ReadUint8()
	row := &kaldenv1.IndexRow{Kind: kaldenv1.IndexRow_Kind(kind)}
	if kind == kindTotals {
		stored, err := decodeTotals(encoded.Value)
		row.CommitTimestamp, row.RecordCount, row.Totals, row.ExceedsLimit = ^name.ReadUint64(), stored.RecordCount, stored.Totals.ConvertRows(), stored.Totals.isBeyondLimit()
		return row, cmp.Or(err, name.Finish())
	}
	switch row.Subject = string(name.ReadBytes()); kind {
	case kindOwner, kindStatus:
		row.AccountId, row.CommitTimestamp = string(name.ReadRest()), value.ReadUint64()
	case kindExternalID:
		row.CommitTimestamp, row.RecordId = name.ReadUint64(), name.ReadUint64()
	case kindStatusChanges:
		row.CommitTimestamp, row.AccountId = name.ReadUint64(), string(value.ReadBytes())
	case kindHolds:
		row.RecordId, row.VersionId, row.CommitTimestamp = name.ReadUint64(), value.ReadUint64(), value.ReadUint64()
	case kindHoldChanges:
		row.CommitTimestamp, row.RecordId, row.VersionId = name.ReadUint64(), decodeID(value.ReadBytes()), value.ReadUint64()
	default:
		return nil, fmt.Errorf("kind=%d is unknown", kind)
	}
	return row, cmp.Or(name.Finish(), value.Finish())
}
