package ledger

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// maxOriginalTimeLead tolerates clock skew. After a mistyped year, the accounts would admit no further import.
	maxOriginalTimeLead = 24 * time.Hour
	// minOriginalYear is the first year whose times ConvertOriginalTime keeps in order.
	minOriginalYear = 1426
)

// validateOriginalYear leaves malformed text to NormalizeOriginalTime.
func validateOriginalYear(text string) error {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil && parsed.UTC().Year() < minOriginalYear {
		return newFieldError("original_time=%s must not precede the year %d", quoteValue(text), minOriginalYear)
	}
	return nil
}

// ValidateValueYear refuses a well-formed value date in the year 0, which neither XML Schema nor SQL has.
func ValidateValueYear(valueDate string) error {
	if strings.HasPrefix(valueDate, "0000") {
		return newFieldError("value_date=%s must not precede the year 1", quoteValue(valueDate))
	}
	return nil
}

// checkDates yields a fieldError if originalTime is out of range by the ledger clock, or valueDate by the calendar, unless the
// request has a final outcome, which the transaction then replays. Each is well-formed or empty.
func (c *writeCall) checkDates(client *txn.Client, originalTime, valueDate string, deadline time.Duration, done func(error)) {
	rejectUnlessFinal := func(invalid error) {
		client.LookUpRequest(c.transaction.Digest, deadline, func(result txn.Result, err error) {
			if err == nil && result.Outcome > txn.OutcomeCancelled {
				err = invalid
			}
			done(err)
		})
	}
	if err := cmp.Or(validateOriginalYear(originalTime), ValidateValueYear(valueDate)); err != nil && len(c.transaction.Adds) > 0 {
		rejectUnlessFinal(err)
		return
	}
	parsed, _ := time.Parse(time.RFC3339, originalTime)
	// Unlike UnixNano, Sub saturates.
	minTimestamp := max(parsed.Add(-maxOriginalTimeLead).Sub(time.Unix(0, 0)), 1)
	client.CheckTimestampReached(uint64(minTimestamp), deadline, func(err error) {
		if errors.Is(err, txn.ErrFutureTimestamp) {
			rejectUnlessFinal(newFieldError("original_time=%s is in the future: it is over a day ahead of the ledger clock", quoteValue(originalTime)))
		} else {
			done(err)
		}
	})
}

// startWithDates is Start after checkDates, whose error becomes that of the result.
func (c *writeCall) startWithDates(ledger *Ledger, originalTime, valueDate string, deadline time.Duration, done func()) {
	if originalTime == "" && ValidateValueYear(valueDate) == nil {
		c.Start(ledger, deadline, done)
		return
	}
	c.checkDates(ledger.transactions, originalTime, valueDate, deadline, func(err error) {
		if err == nil {
			c.Start(ledger, deadline, done)
			return
		}
		c.result = txn.Result{Outcome: txn.OutcomeNotAttempted, Err: err}
		done()
	})
}

func isFieldError(err error) bool {
	_, isField := errors.AsType[fieldError](err)
	return isField
}
