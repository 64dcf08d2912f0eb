package importer

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

const maxLineBytes = 1 << 20

// readJSONLines calls visit for each row, or with the fault of its line, until visit returns false.
func readJSONLines(input *bufio.Reader, table columnTable, visit func(*row, *LineError) bool) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	var rows []row
	line, partLine := 1, 0
	for ; scanner.Scan(); line++ {
		text, startsPart := strings.CutPrefix(strings.TrimSpace(scanner.Text()), "\ufeff")
		if startsPart {
			partLine = line
		}
		if text == "" {
			continue
		}
		var err error
		if rows, err = parseJSONLine(rows[:0], text, line, table); err != nil && !visit(nil, &LineError{line, err}) {
			return nil
		}
		for index := range rows {
			if rows[index].partLine = partLine; !visit(&rows[index], nil) {
				return nil
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return newLineError(line, "it has more than %d bytes; expected one JSON object per line", maxLineBytes)
	}
	return scanner.Err()
}

// parseJSONLine appends one row, or one for each element of postings.
func parseJSONLine(rows []row, text string, line int, table columnTable) ([]row, error) {
	if text[0] != '{' || !gjson.Valid(text) {
		return nil, fmt.Errorf("%.60q is not one complete JSON object, as each line of JSON Lines must be", text)
	}
	shared := row{line: line}
	postings, err := shared.setFields(gjson.Parse(text), table)
	if err != nil {
		return nil, err
	}
	if postings.Type == gjson.Null {
		return append(rows, shared), nil
	}
	for index, posting := range postings.Array() {
		if index > 0 && shared.values[columnAmount] != "" {
			return nil, errors.New("an amount beside several postings could be their sum, or that of each; give each posting its amount, or remove the list")
		}
		rows = append(rows, shared)
		rows[index].continuesTransfer, rows[index].isPosting = index > 0, true
		if nested, err := rows[index].setFields(posting, table); err != nil || nested.Exists() || !posting.IsObject() {
			return nil, errors.Join(fmt.Errorf("postings[%d] is not a posting", index), err)
		}
		rows[index].values[columnID] = shared.values[columnID] // The id of a posting does not join its line to the next.
	}
	if len(rows) == 0 {
		return nil, errors.New("postings is empty")
	}
	return rows, nil
}

// setFields copies the members of object, and returns the one named postings.
func (r *row) setFields(object gjson.Result, table columnTable) (postings gjson.Result, err error) {
	object.ForEach(func(name, value gjson.Result) bool {
		if strings.EqualFold(name.Str, "postings") && !postings.Exists() {
			postings = value
			return true
		}
		var position column
		switch position, err = table.findColumn(name.Str); {
		case err != nil, position == columnIgnored, value.Type == gjson.Null:
		case r.values[position] != "":
			err = fmt.Errorf("%s occurs twice", columnNames[position])
		case value.Type == gjson.JSON:
			err = fmt.Errorf("%s=%.60s must be a string, a number or a boolean", columnNames[position], value.Raw)
		case value.Type == gjson.String:
			r.values[position] = value.Str
		default:
			r.values[position] = value.Raw
		}
		return err == nil
	})
	return postings, err
}
