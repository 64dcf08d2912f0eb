package statement

import (
	"context"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// FindCommitPeriod returns the period in which exactly the entries committed that are booked in period.
// It moves only a bound that an imported entry crosses.
func FindCommitPeriod(ctx context.Context, api kaldenv1.LedgerClient, accountID string, period ledger.Period) (ledger.Period, error) {
	if period.First.IsZero() && period.Last.IsZero() {
		return period, nil
	}
	account, err := api.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: accountID})
	if err != nil {
		return period, err
	}
	r := &reader{ctx: ctx, api: api, accountID: accountID, snapshot: account.Timestamp, location: period.Location}
	if !period.First.IsZero() {
		if period.First, err = r.findCommitBound(period.First); err != nil {
			return period, err
		}
	}
	if period.Last.IsZero() {
		return period, nil
	}
	end, err := r.findCommitBound(period.Last.Add(time.Nanosecond))
	if period.Last = end.Add(-time.Nanosecond); err == nil && period.Last.Before(period.First) {
		err = fmt.Errorf("account %q has no entry in this period of its imported history, so no commit times bound it; extend the period to an entry", accountID)
	}
	return period, err
}

// findCommitBound returns the earliest time from instant on before which all entries committed that are booked before instant.
func (r *reader) findCommitBound(instant time.Time) (time.Time, error) {
	found, err := r.findBoundary(instant)
	if found.timestamp > max(ledger.ConvertTime(instant), ledger.MinTimestamp) {
		return r.convertTimestamp(found.timestamp), nil
	}
	return instant, err
}
