package ledger

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// maxOriginalTimeLead tolerates clock skew. After a mistyped year, the accounts would admit no further import.
	maxOriginalTimeLead = 24 * time.Hour
	// minOriginalYear is the first year whose times convertOriginalTime keeps in order.
	minOriginalYear = 1426
)

// validateOriginalYear leaves malformed text to NormalizeOriginalTime.
func validateOriginalYear(text string) error {
	if parsed, err := time.Parse(time.RFC3339, text); err == nil && parsed.UTC().Year() < minOriginalYear {
		return newFieldError("original_time=%s must not precede the year %d", quoteValue(text), minOriginalYear)
	}
	return nil
}

// checkOriginalTime yields a fieldError if the well-formed text is out of range by the ledger clock, unless the
// request has a final outcome, which the transaction then replays.
func (c *writeCall) checkOriginalTime(client *txn.Client, text string, deadline time.Duration, done func(error)) {
	rejectUnlessFinal := func(invalid error) {
		client.LookUpRequest(c.transaction.Digest, deadline, func(result txn.Result, err error) {
			if err == nil && result.Outcome > txn.OutcomeCancelled {
				err = invalid
			}
			done(err)
		})
	}
	if err := validateOriginalYear(text); err != nil && len(c.transaction.Adds) > 0 {
		rejectUnlessFinal(err)
		return
	}
	parsed, _ := time.Parse(time.RFC3339, text)
	// Unlike UnixNano, Sub saturates.
	minTimestamp := max(parsed.Add(-maxOriginalTimeLead).Sub(time.Unix(0, 0)), 1)
	client.CheckTimestampReached(uint64(minTimestamp), deadline, func(err error) {
		if errors.Is(err, txn.ErrFutureTimestamp) {
			rejectUnlessFinal(newFieldError("original_time=%s is in the future: it is over a day ahead of the ledger clock", quoteValue(text)))
		} else {
			done(err)
		}
	})
}

// startWithOriginalTime is Start after checkOriginalTime, whose error becomes that of the result. text may be empty.
func (c *writeCall) startWithOriginalTime(ledger *Ledger, text string, deadline time.Duration, done func()) {
	if text == "" {
		c.Start(ledger, deadline, done)
		return
	}
	c.checkOriginalTime(ledger.transactions, text, deadline, func(err error) {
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
