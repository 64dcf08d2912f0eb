package importer

import (
	"fmt"
	"maps"
	"regexp"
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
	// columnAccountID is another name for the id of an account.
	columnAccountID
	columnOwnerID
	columnExternalID
	columnCount
	// columnIgnored is a field that Format.IgnoredColumns names.
	columnIgnored = columnCount
)

var columnNames = [columnCount]string{
	"type", "id", "currency", "original_time", "allow_negative", "overdraft_limit", "debit_account_id", "credit_account_id", "amount", "value_date", "reference", "account_id",
	"owner_id", "external_id",
}

// row is one account or one posting, as text.
type row struct {
	line int
	// partLine is where the row's export starts in a file of several concatenated ones, or 0 in the first.
	partLine int
	values   [columnCount + 1]string
	// continuesTransfer marks a posting after the first in a JSON object.
	continuesTransfer bool
	// isPosting marks an element of the postings of a JSON object.
	isPosting bool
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

// wordSeparator matches what may separate the words of one name.
var wordSeparator = regexp.MustCompile(`([\pL\pN])[ _-]+`)

// joinWords is normalizeName that keeps "_id" apart from "id", and "Reference #" from "Reference".
func joinWords(name string) string {
	return wordSeparator.ReplaceAllString(strings.ToLower(strings.TrimSpace(name)), "$1")
}

// columnTable maps normalized names, the results of joinWords for ignored ones, and the names of columnNames, to columns.
type columnTable map[string]column

func newColumnTable(ignoredNames []string) columnTable {
	table := columnTable{}
	for index, name := range columnNames {
		table[name], table[normalizeName(name)] = column(index), column(index)
	}
	for _, name := range ignoredNames {
		joined := joinWords(name)
		maps.DeleteFunc(table, func(known string, _ column) bool { return joinWords(known) == joined })
		table[joined] = columnIgnored
		if _, isKnown := table[normalizeName(name)]; !isKnown {
			table[normalizeName(name)] = columnIgnored
		}
	}
	return table
}

func (t columnTable) findColumn(name string) (column, error) {
	found, isKnown := t[name]
	if isKnown {
		return found, nil
	}
	if found, isKnown = t[joinWords(name)]; !isKnown {
		found, isKnown = t[normalizeName(name)]
	}
	if !isKnown {
		return 0, fmt.Errorf("column %.60q is not one of %s; rename it, or skip it with --ignore-columns", name, strings.Join(columnNames[:], ", "))
	}
	t[strings.Clone(name)] = found // Each line of JSON repeats the name.
	return found, nil
}
