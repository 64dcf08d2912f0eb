package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// storedTimestamp sorts an account's stored terms after all its records.
const storedTimestamp = math.MaxUint64

// termsTable compares the status, limit and blocked amount of accounts with the log. They depend on the order of the records, which
// are read concurrently, so it sorts them by account and commit timestamp. It omits openings and rows with defaultTerms.
// Its add methods are safe for concurrent use.
type termsTable struct{ scratchTable }

var defaultTerms = evidence.Terms{Status: evidence.StatusOpen}

// termsRow is the value of a row.
type termsRow struct {
	Status                   evidence.AccountStatus
	SetsLimit, AllowNegative bool
	OverdraftLimit           int64
	SetsBlocked              bool
	Blocked                  int64
}

func (t *termsTable) addRow(accountID string, timestamp uint64, row termsRow) error {
	value, err := binary.Append(nil, binary.BigEndian, row)
	return errors.Join(err, t.Set(binary.BigEndian.AppendUint64([]byte(accountID+"\x00"), timestamp), value, pebble.NoSync))
}

func (t *termsTable) addEffect(effect *evidence.Effect, commitTimestamp uint64) error {
	if effect.Type != evidence.TypeAccountUpdate && !effect.AllowNegative && effect.OverdraftLimit == 0 {
		return nil
	}
	return t.addRow(effect.AccountID, commitTimestamp, termsRow{effect.Status, effect.SetsLimit, effect.AllowNegative, effect.OverdraftLimit, effect.SetsBlocked, effect.Blocked})
}

func (t *termsTable) addAccount(account *kaldenv1.AuditAccount) error {
	row := termsRow{evidence.AccountStatus(account.Status), true, account.AllowNegative, account.OverdraftLimit, true, account.BlockedAmount}
	if row == (termsRow{Status: evidence.StatusOpen, SetsLimit: true, SetsBlocked: true}) {
		return nil
	}
	return t.addRow(account.Id, storedTimestamp, row)
}

// reportDifferences must follow all additions.
func (t *termsTable) reportDifferences(report *Report) error {
	rows, err := t.NewIter(nil)
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; {
		prefix, expected, stored := string(rows.Key()[:len(rows.Key())-8]), defaultTerms, defaultTerms
		for ; rows.Valid() && err == nil && string(rows.Key()[:len(rows.Key())-8]) == prefix; rows.Next() {
			var row termsRow
			_, err = binary.Decode(rows.Value(), binary.BigEndian, &row)
			terms := &expected
			if binary.BigEndian.Uint64(rows.Key()[len(prefix):]) == storedTimestamp {
				terms = &stored
			}
			terms.ApplyEffect(&evidence.Effect{
				Status: row.Status, SetsLimit: row.SetsLimit, AllowNegative: row.AllowNegative, OverdraftLimit: row.OverdraftLimit, SetsBlocked: row.SetsBlocked, Blocked: row.Blocked,
			})
		}
		if expected != stored {
			report.addProblem("account %q has %s, but the log gives %s", strings.TrimSuffix(prefix, "\x00"), formatTerms(stored), formatTerms(expected))
		}
	}
	return errors.Join(err, rows.Close())
}

func convertTerms(account *kaldenv1.AuditAccount) evidence.Terms {
	return evidence.Terms{Status: evidence.AccountStatus(account.Status), AllowNegative: account.AllowNegative, OverdraftLimit: account.OverdraftLimit, Blocked: account.BlockedAmount}
}

func formatTerms(terms evidence.Terms) string {
	text := fmt.Sprintf("status=%s allow_negative=%t overdraft_limit=%d", terms.Status, terms.AllowNegative, terms.OverdraftLimit)
	if terms.Blocked != 0 {
		text += fmt.Sprintf(" blocked_amount=%d", terms.Blocked)
	}
	return text
}
