package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	pageTokenVersion      = 1
	pageTokenChecksumSize = 11
	// pageTokenLength is the length in base64 of the version, three timestamps and the checksum.
	pageTokenLength = (1 + 3*8 + pageTokenChecksumSize) / 3 * 4
)

// NewListEntriesCall prepares the read of one page of a statement.
func NewListEntriesCall(request *kaldenv1.ListEntriesRequest) Call[*kaldenv1.ListEntriesResponse] {
	query, err := newStatementQuery(request)
	if err != nil {
		return &rejectedCall[*kaldenv1.ListEntriesResponse]{err: err}
	}
	call := &statementCall{selection: &query, queryCall: queryCall[txn.StatementPage, *kaldenv1.ListEntriesResponse]{
		query: func(client *txn.Client, deadline time.Duration, done func(txn.StatementPage, error)) {
			if request.AmountsOnly {
				client.ReadStatement(query, deadline, done)
			} else {
				client.ReadStatementWithEvidence(query, deadline, done)
			}
		},
		convert: func(page txn.StatementPage, err error) (*kaldenv1.ListEntriesResponse, error) {
			switch {
			case errors.Is(err, txn.ErrNotFound):
				return nil, newAccountNotFoundError(request.Id, query.Timestamp)
			case errors.Is(err, txn.ErrFutureTimestamp):
				return nil, newPageTokenError(request)
			case err != nil:
				return nil, convertError(err)
			}
			return convertStatementPage(request, page)
		},
	}}
	query.Timeline = &call.timeline
	return call
}

// RecordReader is a Call whose result grows with the size of the records and details that it has read.
type RecordReader interface {
	// CountRecordBytes may be called after done.
	CountRecordBytes() int
	// SetIdentity names the caller, before Start.
	SetIdentity(identity string)
}

type statementCall struct {
	queryCall[txn.StatementPage, *kaldenv1.ListEntriesResponse]
	selection *txn.StatementQuery
	timeline  slowtrace.Timeline
}

// GetTimeline returns the phases of a finished call.
func (c *statementCall) GetTimeline() *slowtrace.Timeline { return &c.timeline }

// SetIdentity implements RecordReader.
func (c *statementCall) SetIdentity(identity string) { c.selection.Identity = identity }

// CountRecordBytes implements RecordReader.
func (c *statementCall) CountRecordBytes() (byteCount int) {
	for _, row := range c.value.Evidence {
		byteCount += len(row.Value)
	}
	return byteCount + c.value.CountDetailsBytes()
}

func newStatementQuery(request *kaldenv1.ListEntriesRequest) (query txn.StatementQuery, err error) {
	if err := ValidateAccountID("id", request.GetId()); err != nil {
		return query, err
	}
	if request.PageSize < 0 || request.PageSize > MaxPageSize {
		return query, newFieldError("page_size=%d must be 1 to %d, or 0 for %d", request.PageSize, MaxPageSize, DefaultPageSize)
	}
	if err := cmp.Or(ValidateTimestamp("min_timestamp", request.MinTimestamp), ValidateTimestamp("max_timestamp", request.MaxTimestamp)); err != nil {
		return query, err
	}
	if request.From != "" && request.MinTimestamp != 0 || request.To != "" && request.MaxTimestamp != 0 {
		return query, newFieldError("from=%s and to=%s replace min_timestamp=%d and max_timestamp=%d: give each bound once",
			quoteValue(request.From), quoteValue(request.To), request.MinTimestamp, request.MaxTimestamp)
	}
	if request.MaxTimestamp != 0 && request.MinTimestamp > request.MaxTimestamp {
		return query, newFieldError("min_timestamp=%d must not exceed max_timestamp=%d", request.MinTimestamp, request.MaxTimestamp)
	}
	period, err := ParsePeriod(request.From, request.To, request.TimeZone)
	if err != nil {
		return query, err
	}
	query = txn.StatementQuery{
		AccountID:       request.Id,
		MinTimestamp:    cmp.Or(request.MinTimestamp, ConvertTime(period.First)),
		MaxTimestamp:    cmp.Or(request.MaxTimestamp, ConvertTime(period.Last)),
		IsDescending:    request.Descending,
		IsRefusable:     true,
		IncludesDetails: !request.AmountsOnly,
		Limit:           cmp.Or(int(request.PageSize), DefaultPageSize),
	}
	if request.PageToken != "" && !decodePageToken(request, &query) {
		return query, newPageTokenError(request)
	}
	return query, nil
}

func convertStatementPage(request *kaldenv1.ListEntriesRequest, page txn.StatementPage) (*kaldenv1.ListEntriesResponse, error) {
	response := &kaldenv1.ListEntriesResponse{Entries: newMessages[kaldenv1.Entry](len(page.Entries)), Timestamp: page.Timestamp}
	for index, entry := range response.Entries {
		source := &page.Entries[index]
		entry.SequenceNumber, entry.TransferId, entry.CommitTimestamp = source.SequenceNumber, source.StartTimestamp, source.CommitTimestamp
		entry.Amount, entry.Balance = source.Amount, source.Balance
	}
	if page.Next != nil {
		response.NextPageToken = encodePageToken(request, page.Next)
	}
	if !request.AmountsOnly {
		if err := setPageDetails(response.Entries, request.Id, &page); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// setPageDetails adds what the holder of accountID may see of each entry's record.
func setPageDetails(entries []*kaldenv1.Entry, accountID string, page *txn.StatementPage) (err error) {
	decoder, rows := detailsDecoder{counterpartyIDs: make([]string, 0, len(entries))}, page.Evidence
	decoder.text.Grow(len(entries)*(formattedTimeLength+len(accountID)) + page.CountDetailsBytes())
	for index, entry := range entries {
		if details := page.Entries[index].Details; len(details) > 0 {
			err = decoder.decodeDetails(entry, accountID, details)
		} else {
			var record evidence.Record
			_, record, err = evidence.ParseStored(rows[0].Value)
			copyDetails(entry, accountID, &record.Transfer)
			rows = rows[1:]
		}
		if entry.CommitTime = decoder.formatTimestamp(entry.CommitTimestamp); err != nil {
			return status.Errorf(codes.Internal, "decode the details of transfer_id=%d: %v", entry.TransferId, err)
		}
	}
	return nil
}

// encodePageToken encodes the snapshot and the remaining bounds of next, with a checksum that
// also covers the account, direction and bounds of request. Any gateway can decode the token. The
// checksum needs no secret: a token selects only entries that its holder could request without it.
func encodePageToken(request *kaldenv1.ListEntriesRequest, next *txn.StatementQuery) string {
	token := append(make([]byte, 0, 128), pageTokenVersion)
	token = codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(token, next.Timestamp), next.MinTimestamp), next.MaxTimestamp)
	input := codec.AppendUint64(codec.AppendUint64(token, request.MinTimestamp), request.MaxTimestamp)
	input = append(codec.AppendBool(input, request.Descending), request.Id...)
	if request.From != "" || request.To != "" {
		input = fmt.Appendf(input, " %q %q %q", request.From, request.To, request.TimeZone)
	}
	checksum := sha256.Sum256(input)
	return base64.RawURLEncoding.EncodeToString(append(token, checksum[:pageTokenChecksumSize]...))
}

// decodePageToken sets the snapshot and the bounds of query from request's token, and reports
// whether encodePageToken yields exactly that token for request.
func decodePageToken(request *kaldenv1.ListEntriesRequest, query *txn.StatementQuery) bool {
	if len(request.PageToken) != pageTokenLength {
		return false
	}
	token, err := base64.RawURLEncoding.DecodeString(request.PageToken)
	reader := codec.NewReader(token)
	reader.ReadUint8()
	query.Timestamp, query.MinTimestamp, query.MaxTimestamp = reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()
	return err == nil && query.Timestamp != 0 && encodePageToken(request, query) == request.PageToken
}

func newPageTokenError(request *kaldenv1.ListEntriesRequest) error {
	return newFieldError("page_token=%s was not issued for id=%q, descending=%t, min_timestamp=%d, max_timestamp=%d, from=%q and to=%q",
		quoteValue(request.PageToken), request.Id, request.Descending, request.MinTimestamp, request.MaxTimestamp, request.From, request.To)
}
