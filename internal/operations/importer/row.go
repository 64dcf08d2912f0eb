package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// column identifies a field of a row.
type column int

const (
	columnType column = iota
	columnID
	columnCurrency
	columnOriginalTime
	columnAllowNegative
	columnOverdraftLimit
	columnDebitAccountID
	columnCreditAccountID
	columnAmount
	columnValueDate
	columnReference
	columnCount
	// columnIgnored is a field that Format.IgnoredColumns names.
	columnIgnored = columnCount
)

var columnNames = [columnCount]string{
	"type", "id", "currency", "original_time", "allow_negative", "overdraft_limit", "debit_account_id", "credit_account_id", "amount", "value_date", "reference",
}

// row is one account or one posting, as text.
type row struct {
	line   int
	values [columnCount + 1]string
	// continuesTransfer marks a posting after the first in a JSON object.
	continuesTransfer bool
}

// LineError is a fault of one line of the file.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func newLineError(line int, format string, arguments ...any) *LineError {
	return &LineError{line, fmt.Errorf(format, arguments...)}
}

// normalizeName makes "Debit Account ID" and "debitAccountId" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// columnTable maps normalized names, and the names of columnNames, to columns.
type columnTable map[string]column

func newColumnTable(ignoredNames []string) columnTable {
	table := columnTable{"accountid": columnID}
	for index, name := range columnNames {
		table[name], table[normalizeName(name)] = column(index), column(index)
	}
	for _, name := range ignoredNames {
		normalized := normalizeName(name)
		for _, known := range slices.Collect(maps.Keys(table)) {
			if normalizeName(known) == normalized {
				delete(table, known)
			}
		}
		table[normalized] = columnIgnored
	}
	return table
}

func (t columnTable) findColumn(name string) (column, error) {
	found, isKnown := t[name]
	if !isKnown {
		found, isKnown = t[normalizeName(name)]
	}
	if !isKnown {
		return 0, fmt.Errorf("column %.60q is not one of %s; rename it, or skip it with --ignore-columns", name, strings.Join(columnNames[:], ", "))
	}
	return found, nil
}
