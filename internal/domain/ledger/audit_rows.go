package ledger

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// maxAuditRowCount bounds the rows that one kaldenv1.ReadAuditRowsRequest selects.
const maxAuditRowCount = 1024

var outcomesByState = map[mvcc.RequestState]kaldenv1.Outcome{
	mvcc.RequestCommitted: kaldenv1.Outcome_COMMITTED, mvcc.RequestRefused: kaldenv1.Outcome_REFUSED, mvcc.RequestCancelled: kaldenv1.Outcome_CANCELLED,
}

// NewAuditRequest converts a final request row.
func NewAuditRequest(row *txn.UncommittedRequest) *kaldenv1.AuditRequest {
	return &kaldenv1.AuditRequest{
		RequestDigest: row.Digest[:], TransferId: row.StartTimestamp, CommitTimestamp: row.Timestamp,
		Fingerprint: row.Fingerprint, Outcome: outcomesByState[row.State], Reason: row.Reason,
	}
}

// ValidateAuditRows checks the request of ReadAuditRows.
func ValidateAuditRows(request *kaldenv1.ReadAuditRowsRequest) error {
	err := ValidateTimestamp("timestamp", request.Timestamp)
	if request.Timestamp < max(request.MinTimestamp, 1) {
		err = status.Errorf(codes.InvalidArgument, "timestamp=%d is zero or below min_timestamp=%d", request.Timestamp, request.MinTimestamp)
	}
	rowCount := len(request.AccountIds) + len(request.RequestDigests) + len(request.Cells)
	for _, accountID := range request.AccountIds {
		err = cmp.Or(err, ValidateAccountID("account_ids", accountID))
	}
	for _, entries := range request.Entries {
		if rowCount, err = rowCount+int(entries.Count), cmp.Or(err, ValidateAccountID("entries.account_id", entries.AccountId)); entries.Count == 0 {
			err = status.Error(codes.InvalidArgument, "entries.count=0 must be positive")
		}
	}
	for _, digest := range request.RequestDigests {
		if len(digest) != keyspace.DigestSize {
			err = status.Errorf(codes.InvalidArgument, "request_digests has one of %d bytes, expected %d", len(digest), keyspace.DigestSize)
		}
	}
	for _, cell := range request.Cells {
		err = cmp.Or(err, ValidateTimestamp("cells.record_id", cell.RecordId))
	}
	if rowCount > maxAuditRowCount {
		return status.Errorf(codes.InvalidArgument, "the request selects %d rows, expected at most %d", rowCount, maxAuditRowCount)
	}
	return err
}

// ReadAuditRows implements the call of that name in evidence.proto, for a valid request.
func ReadAuditRows(task *eventloop.Task, client *txn.Client, request *kaldenv1.ReadAuditRowsRequest, deadline time.Duration) (*kaldenv1.ReadAuditRowsResponse, error) {
	r := auditRowReader{task: task, client: client, request: request, deadline: deadline, response: &kaldenv1.ReadAuditRowsResponse{}}
	for _, readTable := range []func() error{r.readAccounts, r.readEntries, r.readRequests, r.readCells} {
		if err := readTable(); err != nil {
			return nil, err
		}
	}
	return r.response, nil
}

type auditRowReader struct {
	task     *eventloop.Task
	client   *txn.Client
	request  *kaldenv1.ReadAuditRowsRequest
	deadline time.Duration
	response *kaldenv1.ReadAuditRowsResponse
}

func (r *auditRowReader) readAccounts() error {
	if len(r.request.AccountIds) == 0 {
		return nil
	}
	snapshot, err := eventloop.Await(r.task, func(done func(txn.Snapshot, error)) {
		r.client.ReadAccounts(r.request.AccountIds, r.request.Timestamp, r.deadline, done)
	})
	for _, account := range snapshot.Accounts {
		if account.Exists {
			r.response.Accounts = append(r.response.Accounts, NewAuditAccount(&account))
		}
	}
	return err
}

func (r *auditRowReader) readEntries() error {
	queries := make([]txn.StatementQuery, len(r.request.Entries))
	for index, selected := range r.request.Entries {
		queries[index] = txn.StatementQuery{
			AccountID: selected.AccountId, Timestamp: r.request.Timestamp, MinTimestamp: r.request.MinTimestamp, IncludesDetails: true, Limit: int(selected.Count),
		}
	}
	pages, err := eventloop.Await(r.task, func(done func([]txn.StatementPage, error)) { r.client.ReadStatements(queries, r.deadline, done) })
	if err != nil {
		return err
	}
	var rows []txn.AccountEntry
	for index, page := range pages {
		for _, entry := range page.Entries {
			rows = append(rows, txn.AccountEntry{AccountID: queries[index].AccountID, Entry: entry})
		}
	}
	if r.response.Entries, err = NewAuditEntries(rows); err != nil {
		return status.Error(codes.DataLoss, err.Error())
	}
	return nil
}

func (r *auditRowReader) readRequests() error {
	digests := make([]txn.Digest, len(r.request.RequestDigests))
	for index, digest := range r.request.RequestDigests {
		digests[index] = txn.Digest(digest)
	}
	rows, err := eventloop.Await(r.task, func(done func([]txn.UncommittedRequest, error)) {
		r.client.ReadStoredRequests(digests, r.deadline, done)
	})
	for index := range rows {
		if rows[index].State.IsFinal() && rows[index].Timestamp <= r.request.Timestamp {
			r.response.Requests = append(r.response.Requests, NewAuditRequest(&rows[index]))
		}
	}
	return err
}

func (r *auditRowReader) readCells() error {
	ids := make([]keyspace.CellID, len(r.request.Cells))
	for index, key := range r.request.Cells {
		ids[index] = keyspace.CellID{DueTimestamp: key.Position, RecordID: key.RecordId}
	}
	rows, err := eventloop.Await(r.task, func(done func([]txn.CellRow, error)) { r.client.ReadCells(ids, r.deadline, done) })
	for _, row := range rows {
		if row.StartTimestamp == 0 {
			continue
		}
		cell, err := NewAuditCell(&row)
		if err != nil {
			return status.Error(codes.DataLoss, err.Error())
		}
		r.response.Cells = append(r.response.Cells, cell)
	}
	return err
}
