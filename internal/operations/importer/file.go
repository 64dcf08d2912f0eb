package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const readBufferBytes = 64 << 10

// roundedNumberSyntax is that of a long number that a spreadsheet has saved in scientific notation.
const roundedNumberSyntax = `\d([.,]\d+)?e\+\d+|\d[.,]\d+e\d+`

var roundedNumberPattern = regexp.MustCompile(`(?i)^(` + roundedNumberSyntax + `)$`)

// ambiguousIDPattern matches an id that distinct transfers can share: a number that a spreadsheet has rounded, or a placeholder for no value.
// It cannot be complete, so it only adds refusals for the usual cases.
var ambiguousIDPattern = regexp.MustCompile(`(?i)^(` + roundedNumberSyntax + `|#+|#\pL+(/0)?[!?]|#n/?[dv]|<na>|[(<\[]null[)>\]]|undefined|null|none|nan|#?n/?a|\\n|false|-)$`)

// checkRounding refuses an ID that would be stored without its last digits.
func checkRounding(field column, id string) error {
	if roundedNumberPattern.MatchString(id) {
		return fmt.Errorf("%s=%.60q is a number that a spreadsheet has rounded; export the file again, with that column as text", columnNames[field], id)
	}
	return nil
}

// record is an opening, a transfer or a fault, and the line at which it starts.
type record struct {
	line     int
	opening  *kaldenv1.OpenAccountRequest
	transfer *kaldenv1.ImportedTransfer
	time     time.Time
	fault    error
	// id, timeText and valueDateText are those of a transfer as the file has them.
	id, timeText, valueDateText string
	// partLine is that of the transfer's first row.
	partLine int
	// repeatedLine is the first joined line that repeats a posting of the transfer, or 0.
	repeatedLine int
}

// source is the file, which each pass reads from its start.
type source struct {
	file   *os.File
	info   os.FileInfo
	format Format
	// onRead gets the number of bytes that the current pass has read.
	onRead func(byteCount int64)
	offset int64
}

// Read implements io.Reader. A pass must not import what an earlier one has not checked.
func (s *source) Read(buffer []byte) (int, error) {
	byteCount, err := s.file.ReadAt(buffer, s.offset)
	if info, statErr := s.file.Stat(); statErr != nil || info.Size() != s.info.Size() || !info.ModTime().Equal(s.info.ModTime()) {
		return 0, cmp.Or(statErr, errors.New("the file changed during the import"))
	}
	s.offset += int64(byteCount)
	s.onRead(s.offset)
	return byteCount, err
}

// readRecords calls visit for each record, in order, until it returns false.
func (s *source) readRecords(onRead func(byteCount int64), visit func(record) bool) error {
	s.offset, s.onRead = 0, onRead
	input := bufio.NewReaderSize(textfile.NewReader(s), readBufferBytes)
	start, err := input.Peek(readBufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.Contains(start, []byte("\n")) && bytes.Contains(start, []byte("\r")) {
		input = bufio.NewReaderSize(transform.NewReader(input, runes.Map(replaceCarriageReturn)), readBufferBytes)
	}
	readRows := readCSV
	switch start = bytes.TrimSpace(start); {
	case bytes.IndexByte(start, 0) >= 0 && bytes.IndexByte(start, 0) < 32:
		return errors.New("it is not text in UTF-8, or in UTF-16 with a byte order mark; save it as CSV in UTF-8")
	case bytes.HasPrefix(start, []byte("{")), bytes.HasPrefix(start, []byte("[")):
		readRows = readJSONLines
	}
	var pending record
	needsMore := true
	flushPending := func() {
		if pending.transfer != nil && pending.fault == nil {
			pending.fault = ledger.ValidateImportedTransfer(pending.transfer)
		}
		needsMore = pending.line == 0 || visit(pending)
	}
	err = readRows(input, newColumnTable(s.format.IgnoredColumns), func(current *row, fault *LineError) bool {
		var next record
		if fault != nil {
			next = record{line: fault.Line, fault: fault.Err}
		} else {
			next = s.format.convertRow(current)
		}
		// Only identical IDs join: normalizeText would shift the positions of an interrupted import.
		if pending.transfer != nil && next.transfer != nil && (current.continuesTransfer || s.format.JoinRows && next.id != "" && next.id == pending.id) {
			pending.addPosting(next)
			return true
		}
		flushPending()
		pending = next
		return needsMore
	})
	if err == nil && needsMore {
		flushPending()
	}
	return err
}

// replaceCarriageReturn converts the line ends that Excel writes for "CSV (Macintosh)".
func replaceCarriageReturn(character rune) rune {
	if character == '\r' {
		return '\n'
	}
	return character
}

// addPosting adds the posting of next, which belongs to the same transfer.
func (r *record) addPosting(next record) {
	transfer, id := r.transfer, r.id
	switch {
	case r.fault != nil:
	case next.partLine != r.partLine:
		r.fault = fmt.Errorf("line %d also has id=%.60q, but is in the export that starts at line %d; remove it if it is a copy, change its id if it is another transfer, "+
			"or move it before that line", next.line, id, next.partLine)
	case next.line != r.line && ambiguousIDPattern.MatchString(id):
		r.fault = fmt.Errorf("line %d also has id=%.60q, which is a rounded number or a placeholder, so it may be another transfer; restore the IDs, or leave them empty", next.line, id)
	case !next.time.Equal(r.time) || next.transfer.ValueDate != transfer.ValueDate || next.transfer.Reference != transfer.Reference:
		r.fault = fmt.Errorf("line %d continues the transfer id=%.60q, but has another original_time, value_date or reference", next.line, id)
	case next.transfer.ExternalId != transfer.ExternalId:
		r.fault = fmt.Errorf("line %d continues the transfer id=%.60q, but has external_id=%.60q instead of %.60q", next.line, id, next.transfer.ExternalId, transfer.ExternalId)
	case len(transfer.Postings) == ledger.MaxPostingCount:
		r.fault = fmt.Errorf("the transfer has more than %d postings", ledger.MaxPostingCount)
	default:
		added := next.transfer.Postings[0]
		if next.line != r.line && slices.ContainsFunc(transfer.Postings, func(posting *kaldenv1.Posting) bool { return proto.Equal(posting, added) }) {
			r.repeatedLine = cmp.Or(r.repeatedLine, next.line)
		}
		transfer.Postings = append(transfer.Postings, added)
	}
}

func (f *Format) convertRow(current *row) (converted record) {
	values := &current.values
	for index, value := range values[:columnCount] {
		if strings.ContainsRune(value, utf8.RuneError) { // That also finds invalid bytes.
			return record{line: current.line, fault: fmt.Errorf("%s=%.60q is not UTF-8, or has U+FFFD from an earlier conversion; save the file in UTF-8", columnNames[index], value)}
		}
		values[index] = strings.TrimSpace(value)
	}
	values[columnCurrency] = strings.ToUpper(values[columnCurrency])
	convert, foreignColumns, kind := f.convertOpening, []column{columnDebitAccountID, columnCreditAccountID, columnAmount, columnValueDate, columnReference, columnExternalID}, "an account"
	switch rowType := strings.ToLower(values[columnType]); {
	case rowType == "account" && current.isPosting:
		return record{line: current.line, fault: errors.New("postings must be absent for an account")}
	case rowType == "transfer", rowType == "" && (current.isPosting || values[columnDebitAccountID]+values[columnCreditAccountID]+values[columnAmount] != ""):
		convert, foreignColumns, kind = f.convertPosting, []column{columnAllowNegative, columnOverdraftLimit, columnAccountID, columnOwnerID}, "a transfer"
	case rowType != "account" && rowType != "":
		return record{line: current.line, fault: fmt.Errorf("type=%.40q must be account or transfer", values[columnType])}
	}
	for _, foreign := range foreignColumns {
		if values[foreign] != "" {
			return record{line: current.line, fault: fmt.Errorf("%s=%.60q must be empty for %s", columnNames[foreign], values[foreign], kind)}
		}
	}
	converted, err := convert(current)
	if err != nil {
		converted = record{fault: err}
	}
	converted.line = current.line
	return converted
}

func (f *Format) convertOpening(current *row) (converted record, err error) {
	values := &current.values
	if values[columnID] != "" && values[columnAccountID] != "" {
		return record{}, fmt.Errorf("id=%.60q and account_id=%.60q both name the account; skip one with --ignore-columns", values[columnID], values[columnAccountID])
	}
	opening := &kaldenv1.OpenAccountRequest{Id: cmp.Or(values[columnID], values[columnAccountID]), Currency: values[columnCurrency], OwnerId: values[columnOwnerID]}
	if opening.AllowNegative, err = parseBool(columnAllowNegative, values[columnAllowNegative]); err != nil {
		return record{}, err
	}
	if text := values[columnOverdraftLimit]; text != "" {
		if opening.OverdraftLimit, err = f.parseAmount(columnOverdraftLimit, text, opening.Currency); err != nil {
			return record{}, err
		}
	}
	if text := values[columnOriginalTime]; text != "" {
		if converted.time, err = f.parseTime(text); err != nil {
			return record{}, err
		}
		opening.OriginalTime = ledger.FormatTime(converted.time)
	}
	converted.opening = opening
	return converted, ledger.ValidateOpening(opening)
}

func (f *Format) convertPosting(current *row) (converted record, err error) {
	values := &current.values
	posting := &kaldenv1.Posting{DebitAccountId: values[columnDebitAccountID], CreditAccountId: values[columnCreditAccountID], Currency: values[columnCurrency]}
	if posting.Amount, err = f.parseAmount(columnAmount, values[columnAmount], posting.Currency); err != nil {
		return record{}, err
	}
	converted.transfer = &kaldenv1.ImportedTransfer{Postings: []*kaldenv1.Posting{posting}, Reference: values[columnReference], ExternalId: values[columnExternalID]}
	converted.timeText, converted.valueDateText = values[columnOriginalTime], values[columnValueDate]
	converted.id, converted.partLine = values[columnID], current.partLine
	err = f.parseDates(&converted)
	return converted, err
}

// parseDates sets the original time and the value date of a transfer from their texts.
func (f *Format) parseDates(converted *record) (err error) {
	if converted.time, err = f.parseTime(converted.timeText); err != nil {
		return err
	}
	valueDate, err := f.normalizeDate(columnValueDate, converted.valueDateText)
	converted.transfer.OriginalTime = ledger.FormatTime(converted.time)
	// Databases and spreadsheets give a date the time midnight.
	converted.transfer.ValueDate = strings.TrimSuffix(strings.TrimSuffix(valueDate, " 00:00:00"), "T00:00:00")
	return err
}
