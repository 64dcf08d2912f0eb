// Package statement reads an account's statement through the API, and writes it as CSV, JSON or camt.053.
package statement

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/currency"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const maxDecimalPlaces = 18

// Statement is the entries of one account in one period. Amounts are minor units.
type Statement struct {
	AccountID, Currency string
	// DecimalPlaces is the currency's exponent in ISO 4217. If that has none, it is the caller's, or 0.
	DecimalPlaces int
	IsISOCurrency bool
	// CreateTime is the snapshot. Period has both bounds, and ends by CreateTime unless it starts later.
	CreateTime                     time.Time
	Period                         ledger.Period
	OpeningBalance, ClosingBalance int64
	// Entries reads the entries a page at a time, oldest first. An error is its last element.
	Entries iter.Seq2[Entry, error]
	// readLastTransferID returns the transfer ID of the last of Entries, or 0.
	readLastTransferID func() (uint64, error)
}

// Entry is an entry of the API.
type Entry struct {
	*kaldenv1.Entry
	// BookingTime is the original time of an imported entry, in the whole seconds by which an account orders them,
	// or the commit time if there is none or it is later. It is in the period's zone.
	BookingTime time.Time
}

// reader reads one account up to one snapshot.
type reader struct {
	ctx       context.Context
	api       kaldenv1.LedgerClient
	accountID string
	snapshot  uint64
	location  *time.Location
}

// Read returns the statement of the entries whose booking time is in period. decimalPlaces is nil, or those of a currency for which ISO 4217 has none.
func Read(ctx context.Context, api kaldenv1.LedgerClient, accountID string, period ledger.Period, decimalPlaces *int) (*Statement, error) {
	account, err := api.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: accountID})
	if err != nil {
		return nil, err
	}
	r := &reader{ctx: ctx, api: api, accountID: accountID, snapshot: account.Timestamp, location: period.Location}
	s := &Statement{AccountID: accountID, Currency: account.Currency, CreateTime: r.convertTimestamp(r.snapshot), Period: period}
	if err := s.setDecimalPlaces(decimalPlaces); err != nil {
		return nil, err
	}
	if period.Last.IsZero() || period.Last.After(s.CreateTime) {
		s.Period.Last = s.CreateTime
	}
	if period.First.After(s.CreateTime) {
		return nil, fmt.Errorf("from=%s is after the ledger's present time, %s", period.First.Format(time.RFC3339), s.CreateTime.Format(time.RFC3339))
	}
	start := boundary{timestamp: 1}
	if period.First.IsZero() {
		start.next, err = r.readNextEntry(start.timestamp)
		if s.Period.First = s.Period.Last; start.next.Entry != nil && start.next.BookingTime.Before(s.Period.Last) {
			s.Period.First = start.next.BookingTime
		}
	} else {
		start, err = r.findBoundary(period.First)
	}
	if err != nil {
		return nil, err
	}
	s.Period.First, s.Period.Last = s.Period.First.In(r.location), s.Period.Last.In(r.location)
	end, err := r.findBoundary(s.Period.Last.Add(time.Nanosecond))
	if err != nil {
		return nil, err
	}
	if end.timestamp < start.timestamp || end.next.GetCommitTimestamp() == start.next.GetCommitTimestamp() {
		end = start
	}
	s.OpeningBalance, s.ClosingBalance = start.getBalance(account), end.getBalance(account)
	s.Entries = r.iterateEntries(start.timestamp, end.timestamp-1)
	s.readLastTransferID = func() (uint64, error) { return r.readLastTransferID(start.timestamp, end.timestamp-1) }
	return s, nil
}

func (s *Statement) setDecimalPlaces(requested *int) (err error) {
	s.DecimalPlaces, err = currency.GetDecimalPlaces(s.Currency)
	s.IsISOCurrency = !errors.Is(err, currency.ErrNotISO)
	switch {
	case requested == nil && errors.Is(err, currency.ErrUnknownDecimalPlaces):
		return fmt.Errorf("currency=%q %w; set --decimal-places", s.Currency, err)
	case requested == nil:
	case *requested < 0 || *requested > maxDecimalPlaces:
		return fmt.Errorf("decimal-places=%d must be 0 to %d", *requested, maxDecimalPlaces)
	case err == nil && *requested != s.DecimalPlaces:
		return fmt.Errorf("decimal-places=%d contradicts ISO 4217, in which currency=%q has %d", *requested, s.Currency, s.DecimalPlaces)
	default:
		s.DecimalPlaces = *requested
	}
	return nil
}

func (r *reader) convertTimestamp(timestamp uint64) time.Time {
	return time.Unix(0, int64(timestamp)).In(r.location)
}

func (r *reader) convertEntry(entry *kaldenv1.Entry) Entry {
	commitTime := r.convertTimestamp(entry.CommitTimestamp)
	if originalTime, err := time.Parse(time.RFC3339Nano, entry.OriginalTime); err == nil && originalTime.Truncate(time.Second).Before(commitTime) {
		return Entry{entry, originalTime.Truncate(time.Second).In(r.location)}
	}
	return Entry{entry, commitTime}
}

// readNextEntry returns the first entry from timestamp on, or the zero value.
func (r *reader) readNextEntry(timestamp uint64) (Entry, error) {
	if timestamp > r.snapshot {
		return Entry{}, nil
	}
	page, err := r.api.ListEntries(r.ctx, &kaldenv1.ListEntriesRequest{Id: r.accountID, PageSize: 1, MinTimestamp: timestamp, MaxTimestamp: r.snapshot})
	if err != nil || len(page.Entries) == 0 {
		return Entry{}, err
	}
	return r.convertEntry(page.Entries[0]), nil
}

func (r *reader) readLastTransferID(minTimestamp, maxTimestamp uint64) (uint64, error) {
	if minTimestamp > maxTimestamp {
		return 0, nil
	}
	page, err := r.api.ListEntries(r.ctx, &kaldenv1.ListEntriesRequest{Id: r.accountID, PageSize: 1, Descending: true, MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp})
	if err != nil || len(page.Entries) == 0 {
		return 0, err
	}
	return page.Entries[0].TransferId, nil
}

// boundary separates the entries that committed before timestamp from the others. It needs none of the former,
// which a cluster lacks after a restore from a snapshot.
type boundary struct {
	timestamp uint64
	// next is the first entry from timestamp on, or the zero value.
	next Entry
}

// getBalance returns the balance before the boundary. account is that of the reader's snapshot.
func (b boundary) getBalance(account *kaldenv1.Account) int64 {
	if b.next.Entry == nil {
		return account.Balance
	}
	return b.next.Balance - b.next.Amount
}

// findBoundary returns the first boundary from instant on that follows all entries booked before instant. An imported entry
// commits after its booking time, so it bisects the commit timestamps from instant on if one of them follows.
func (r *reader) findBoundary(instant time.Time) (boundary, error) {
	found, high := boundary{timestamp: max(ledger.ConvertTime(instant), ledger.MinTimestamp)}, r.snapshot+1
	for probe := found.timestamp; found.timestamp < high; probe = found.timestamp + (high-found.timestamp)/2 {
		next, err := r.readNextEntry(probe)
		switch {
		case err != nil:
			return boundary{}, err
		case next.Entry != nil && next.BookingTime.Before(instant):
			found.timestamp = next.CommitTimestamp + 1
		default:
			high = probe
		}
	}
	var err error
	found.next, err = r.readNextEntry(found.timestamp)
	return found, err
}

// After pageGrowthInterval consecutive pages, a reduced page size doubles. A link that stays slow thus has a timeout at most that often.
const pageGrowthInterval = 16

func (r *reader) iterateEntries(minTimestamp, maxTimestamp uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		request := &kaldenv1.ListEntriesRequest{Id: r.accountID, PageSize: ledger.MaxPageSize, MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp}
		successCount := 0
		for hasPage := minTimestamp <= maxTimestamp; hasPage; hasPage = request.PageToken != "" {
			page, err := r.api.ListEntries(r.ctx, request)
			// On a slow link, a full page can outlast its timeout. The client reports Unavailable if it has reopened its stream meanwhile.
			for (status.Code(err) == codes.DeadlineExceeded || status.Code(err) == codes.Unavailable) && request.PageSize > 1 {
				request.PageSize, successCount = max(request.PageSize/4, 1), 0
				page, err = r.api.ListEntries(r.ctx, request)
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(r.convertEntry(entry), nil) {
					return
				}
			}
			if successCount++; successCount%pageGrowthInterval == 0 {
				request.PageSize = min(2*request.PageSize, ledger.MaxPageSize)
			}
			request.PageToken = page.NextPageToken
		}
	}
}

// formatAmount returns minorUnits in major units, such as -12.50.
func (s *Statement) formatAmount(minorUnits int64) string {
	text := strconv.FormatInt(minorUnits, 10)
	if s.DecimalPlaces == 0 {
		return text
	}
	digits := strings.TrimPrefix(text, "-")
	sign := text[:len(text)-len(digits)]
	digits = strings.Repeat("0", max(s.DecimalPlaces+1-len(digits), 0)) + digits
	pointIndex := len(digits) - s.DecimalPlaces
	return sign + digits[:pointIndex] + "." + digits[pointIndex:]
}

// formatID returns the empty string for 0.
func formatID(id uint64) string {
	if id == 0 {
		return ""
	}
	return strconv.FormatUint(id, 10)
}
