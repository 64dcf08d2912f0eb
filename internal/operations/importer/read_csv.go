package importer

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const separators = ",;\t|"

// maxTitleLineCount lines may precede the header.
const maxTitleLineCount = 100

// splitLine returns the fields of one line, which need not be valid CSV.
func splitLine(text string, separator rune) []string {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes = separator, true
	fields, _ := reader.Read() // An empty line has none.
	return fields
}

// isCurrencyName is cheap for most fields.
func isCurrencyName(name string) bool {
	return strings.ContainsAny(name, "yY") && normalizeName(name) == columnNames[columnCurrency]
}

// isHeader reports whether names has the column currency and another one of table.
func isHeader(names []string, table columnTable) bool {
	return slices.ContainsFunc(names, isCurrencyName) && slices.ContainsFunc(names, func(name string) bool {
		_, err := table.findColumn(name)
		return err == nil && !isCurrencyName(name)
	})
}

// findHeader consumes input up to the first line that is a header. The lines before it are titles.
func findHeader(input *bufio.Reader, table columnTable) (names []string, separator rune, titles []string, err error) {
	for len(titles) < maxTitleLineCount && err == nil {
		var text []byte
		text, err = input.ReadSlice('\n')
		for _, separator := range separators {
			if names := splitLine(string(text), separator); isHeader(names, table) {
				return names, separator, titles, nil
			} else if slices.ContainsFunc(names, func(name string) bool { return normalizeName(name) == normalizeName(columnNames[columnDebitAccountID]) }) {
				return nil, 0, nil, newLineError(len(titles)+1, "the rows below it must have a header with the column currency")
			}
		}
		titles = append(titles, string(text))
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, 0, nil, err
	}
	return nil, 0, nil, fmt.Errorf("expected JSON Lines, or CSV whose first %d lines have a header with the column currency and more of %s, separated by commas, semicolons, tabs or bars",
		maxTitleLineCount, strings.Join(columnNames[:], ", "))
}

// minTransferFieldCount is the number of required columns of a transfer.
const minTransferFieldCount = 5

// isCurrencyCode reports whether a row could have text as its currency.
func isCurrencyCode(text string) bool {
	return ledger.ValidateOpening(&kaldenv1.OpenAccountRequest{Id: "account", Currency: strings.ToUpper(strings.TrimSpace(text))}) == nil
}

// leadingDatePattern matches a value that starts with a date with separators.
var leadingDatePattern = regexp.MustCompile(`^\s*(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.](\d{4}|\d\d))($|[\sT])`)

// mayBeAmount reports whether text has a digit and is not a date.
func mayBeAmount(text string) bool {
	return strings.ContainsAny(text, "0123456789") && !leadingDatePattern.MatchString(text)
}

// mayBeTransfer reports whether title has enough values for a transfer, with an amount and a currency code among them, in any order and with any separator.
func mayBeTransfer(title string) bool {
	return slices.ContainsFunc([]rune(separators), func(separator rune) bool {
		values := slices.DeleteFunc(splitLine(title, separator), isBlank)
		return len(values) >= minTransferFieldCount && slices.ContainsFunc(values, isCurrencyCode) && slices.ContainsFunc(values, mayBeAmount)
	})
}

// checkTitles refuses a title that names the accounts and the currency of a row, also of an export with fewer or other columns.
func checkTitles(titles []string, separator rune, columns []column) error {
	for titleIndex, title := range titles {
		var hasValue [columnCount + 1]bool
		fields := splitLine(title, separator)
		for index, position := range columns[:min(len(columns), len(fields))] {
			hasValue[position] = !isBlank(fields[index])
		}
		if len(fields) < len(columns) && hasValue[columnCurrency] {
			// A short line may be a label and its value, such as "Currency;EUR".
			hasValue[columnCurrency] = isCurrencyCode(fields[slices.Index(columns, columnCurrency)]) && !slices.ContainsFunc(fields, isCurrencyName)
		}
		if hasValue[columnCurrency] && (hasValue[columnID] || hasValue[columnAccountID] || hasValue[columnDebitAccountID] && hasValue[columnCreditAccountID]) || mayBeTransfer(title) {
			return newLineError(titleIndex+1, "it has the fields of a row, but precedes the header at line %d; move it below the header, or remove it", len(titles)+1)
		}
	}
	return nil
}

// spansRows reports whether several lines of one record have fieldCount fields each, as when two stray quotes enclose a line break.
func spansRows(fields []string, separator rune, fieldCount int) bool {
	if !slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, "\n") }) {
		return false
	}
	rowCount := 0
	for line := range strings.Lines(strings.Join(fields, string(separator))) {
		if strings.Count(line, string(separator))+1 >= fieldCount {
			rowCount++
		}
	}
	return rowCount > 1
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func isSameName(name, otherName string) bool { return normalizeName(name) == normalizeName(otherName) }

// readCSV calls visit for each row, or with the fault of its line, until visit returns false.
func readCSV(input *bufio.Reader, table columnTable, visit func(*row, *LineError) bool) error {
	names, separator, titles, err := findHeader(input, table)
	if err != nil {
		return err
	}
	// Rows may omit the blank fields that end the header, but only all alike: an unquoted separator also adds a field.
	headerLine, headerFieldCount, rowFieldCount := len(titles)+1, len(names), 0
	for isBlank(names[len(names)-1]) {
		names = names[:len(names)-1]
	}
	columns := make([]column, len(names))
	for index, name := range names {
		if columns[index] = columnIgnored; isBlank(name) {
			continue
		}
		if columns[index], err = table.findColumn(name); err != nil {
			return &LineError{headerLine, err}
		}
		if columns[index] != columnIgnored && slices.Contains(columns[:index], columns[index]) {
			return newLineError(headerLine, "column %q occurs twice", columnNames[columns[index]])
		}
	}
	if err := checkTitles(titles, separator, columns); err != nil {
		return err
	}
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = separator, -1, true, separator != '\t'
	for current := new(row); ; {
		fields, err := reader.Read()
		if parseErr, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return newLineError(headerLine+parseErr.StartLine, "%v; a field with a quote must be in quotes, with that quote doubled", parseErr.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		*current = row{line: headerLine + line, partLine: current.partLine}
		valueCount := len(fields)
		for valueCount > 0 && isBlank(fields[valueCount-1]) {
			valueCount--
		}
		var fault *LineError
		switch {
		case valueCount == 0:
			continue
		case slices.EqualFunc(fields[:valueCount], names, isSameName):
			headerFieldCount, rowFieldCount, current.partLine = len(fields), 0, current.line
			continue // Files that were concatenated repeat the header.
		case isHeader(fields, table):
			return newLineError(current.line, "it is a header with other columns than line %d, or another order; import each export as its own file, or use JSON Lines if this is a row", headerLine)
		case len(fields) < len(names) || valueCount > len(names) || len(fields) > headerFieldCount:
			fault = newLineError(current.line, "it has %d fields, and the header has %d; a field with %q must be in quotes", len(fields), len(names), separator)
		case rowFieldCount != 0 && len(fields) != rowFieldCount:
			fault = newLineError(current.line, "it has %d fields, and the first row has %d; a field with %q must be in quotes", len(fields), rowFieldCount, separator)
		case spansRows(fields, separator, len(names)):
			fault = newLineError(current.line, "a quoted field continues in a line that has the fields of another row; double a quote that is text, or use JSON Lines if this is one row")
		default:
			rowFieldCount = len(fields)
			for index, position := range columns {
				current.values[position] = fields[index]
			}
		}
		if !visit(current, fault) {
			return nil
		}
	}
}
