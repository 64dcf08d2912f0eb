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
	if period.First.IsZero() {
		first, err := r.readNearestEntry(1, false)
		if err != nil {
			return nil, err
		}
		if s.Period.First = s.Period.Last; first.Entry != nil && first.BookingTime.Before(s.Period.Last) {
			s.Period.First = first.BookingTime
		}
	}
	s.Period.First, s.Period.Last = s.Period.First.In(r.location), s.Period.Last.In(r.location)
	var before, last Entry
	if !period.First.IsZero() {
		if before, err = r.findLastEntryBefore(period.First); err != nil {
			return nil, err
		}
	}
	if last, err = r.findLastEntryBefore(s.Period.Last.Add(time.Nanosecond)); err != nil {
		return nil, err
	}
	if last.GetCommitTimestamp() < before.GetCommitTimestamp() {
		last = before
	}
	s.OpeningBalance, s.ClosingBalance = before.GetBalance(), last.GetBalance()
	s.Entries = r.iterateEntries(before.GetCommitTimestamp()+1, last.GetCommitTimestamp())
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

// readNearestEntry returns the first entry from timestamp on, or the last one up to it if isDescending, or the zero value.
func (r *reader) readNearestEntry(timestamp uint64, isDescending bool) (Entry, error) {
	request := &kaldenv1.ListEntriesRequest{Id: r.accountID, PageSize: 1, Descending: isDescending, MaxTimestamp: r.snapshot}
	switch {
	case isDescending && timestamp < ledger.MinTimestamp, !isDescending && timestamp > r.snapshot:
		return Entry{}, nil
	case isDescending:
		request.MaxTimestamp = min(timestamp, r.snapshot)
	default:
		request.MinTimestamp = timestamp
	}
	page, err := r.api.ListEntries(r.ctx, request)
	if err != nil || len(page.Entries) == 0 {
		return Entry{}, err
	}
	return r.convertEntry(page.Entries[0]), nil
}

// findLastEntryBefore returns the last entry that was booked before instant, or the zero value. An imported entry
// commits after its booking time, so it bisects the commit timestamps from instant on if one of them follows.
func (r *reader) findLastEntryBefore(instant time.Time) (Entry, error) {
	low, high := max(ledger.ConvertTime(instant), ledger.MinTimestamp), r.snapshot+1
	for probe := low; low < high; probe = low + (high-low)/2 {
		next, err := r.readNearestEntry(probe, false)
		switch {
		case err != nil:
			return Entry{}, err
		case next.Entry != nil && next.BookingTime.Before(instant):
			low = next.CommitTimestamp + 1
		default:
			high = probe
		}
	}
	return r.readNearestEntry(low-1, true)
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
