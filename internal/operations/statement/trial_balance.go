package statement

import (
	"encoding/csv"
	"io"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// WriteTrialBalanceCSV writes a header and the rows of balance, in minor units.
func WriteTrialBalanceCSV(output io.Writer, balance *kaldenv1.TrialBalance) error {
	rows := [][]string{{"class", "currency", "balance", "debits", "credits"}}
	for _, row := range balance.Rows {
		rows = append(rows, []string{escapeFormula(row.Class), row.Currency, row.Balance, row.Debits, row.Credits})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
