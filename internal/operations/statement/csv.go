package statement

import (
	"encoding/csv"
	"io"
	"regexp"
	"strings"
	"time"
)

// formulaStart matches where a spreadsheet would start a formula: in a cell, or after a semicolon, which separates cells in many locales.
// A spreadsheet may drop control characters as it reads the file.
var formulaStart = regexp.MustCompile(`(^|;)([\pC\s"]*[=+\-@＝＋－＠])`)

// formulaAfterBreak matches the same after a tab or line break, whose quotes a spreadsheet ignores unless it splits cells at commas.
var formulaAfterBreak = regexp.MustCompile(`([\t\r\n])((?:[^\PC\t\r\n]|[ "])*[=+\-@＝＋－＠])`)

func escapeFormula(text string) string {
	return formulaAfterBreak.ReplaceAllString(formulaStart.ReplaceAllString(text, "$1'$2"), "$1'$2")
}

// WriteCSV writes a header and one row per entry.
func (s *Statement) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	err := writer.Write([]string{
		"sequence_number", "booking_date", "value_date", "amount", "currency", "balance", "counterparty_account_ids", "reference",
		"transfer_id", "reverses", "hold_id", "commit_time", "original_time", "external_id",
	})
	if err != nil {
		return err
	}
	for entry, err := range s.Entries {
		if err == nil {
			err = writer.Write([]string{
				formatID(entry.SequenceNumber), entry.BookingTime.Format(time.DateOnly), entry.ValueDate, s.formatAmount(entry.Amount), s.Currency,
				s.formatAmount(entry.Balance), escapeFormula(strings.Join(entry.CounterpartyAccountIds, " ")), escapeFormula(entry.Reference),
				formatID(entry.TransferId), formatID(entry.Reverses), formatID(entry.HoldId), entry.CommitTime, entry.OriginalTime, escapeFormula(entry.ExternalId),
			})
		}
		if err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}
