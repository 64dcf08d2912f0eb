package importer

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxTitleLineCount lines may precede the header.
const maxTitleLineCount = 100

// findHeader consumes input up to the first line that has the column currency and another one.
func findHeader(input *bufio.Reader) (names []string, separator rune, line int, err error) {
	for line = 1; line <= maxTitleLineCount && err == nil; line++ {
		var text []byte
		text, err = input.ReadSlice('\n')
		for _, separator := range ",;\t|" {
			reader := csv.NewReader(strings.NewReader(string(text)))
			reader.Comma, reader.LazyQuotes = separator, true
			names, _ := reader.Read() // Any other line is a title.
			if len(names) > 1 && slices.ContainsFunc(names, func(name string) bool { return normalizeName(name) == columnNames[columnCurrency] }) {
				return names, separator, line, nil
			}
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, 0, 0, err
	}
	return nil, 0, 0, fmt.Errorf("expected JSON Lines, or CSV whose first %d lines have a header with the column currency, separated by commas, semicolons, tabs or bars", maxTitleLineCount)
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// readCSV calls visit for each row, or with the fault of its line, until visit returns false.
func readCSV(input *bufio.Reader, table columnTable, visit func(*row, *LineError) bool) error {
	names, separator, headerLine, err := findHeader(input)
	if err != nil {
		return err
	}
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
		*current = row{line: headerLine + line}
		valueCount := len(fields)
		for valueCount > 0 && isBlank(fields[valueCount-1]) {
			valueCount--
		}
		var fault *LineError
		switch {
		case valueCount == 0, valueCount == len(names) && slices.Equal(fields[1:valueCount], names[1:]):
			continue // Files that were concatenated repeat the header.
		case len(fields) < len(names) || valueCount > len(names):
			fault = newLineError(current.line, "it has %d fields, and the header has %d; a field with %q must be in quotes", len(fields), len(names), separator)
		default:
			for index, position := range columns {
				current.values[position] = fields[index]
			}
		}
		if !visit(current, fault) {
			return nil
		}
	}
}
