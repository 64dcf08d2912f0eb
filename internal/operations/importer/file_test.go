package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const cleanCSV = `type,id,currency,allow_negative,overdraft_limit,debit_account_id,credit_account_id,amount,original_time,value_date,reference
account,bank,EUR,true,,,,,,,
account,alice,EUR,,500,,,,1969-07-20T20:17:00Z,,
transfer,7,EUR,,,bank,alice,1250,2019-03-01T14:30:00Z,2019-03-01,"März, ""Lohn"""
transfer,7,EUR,,,alice,bank,10,2019-03-01T14:30:00Z,2019-03-01,"März, ""Lohn"""
transfer,,EUR,,,alice,bank,100,2019-03-02T00:00:00Z,,
`

var cleanRecords = []string{
	"bank EUR true 0 ",
	"alice EUR false 500 1969-07-20T20:17:00.000000000Z",
	`2019-03-01T14:30:00.000000000Z 2019-03-01 "März, \"Lohn\"" bank>alice:1250EUR alice>bank:10EUR`,
	`2019-03-02T00:00:00.000000000Z  "" alice>bank:100EUR`,
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "ledger")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func openSource(t *testing.T, content string, format Format) *source {
	file, err := os.Open(writeFile(t, content))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	info, err := file.Stat()
	require.NoError(t, err)
	return &source{file: file, info: info, format: format}
}

// describeRecords returns one text for each record, fault or error of a file with content, whose rows it joins.
func describeRecords(t *testing.T, content string, format Format) (texts []string) {
	format.JoinRows = true
	err := openSource(t, content, format).readRecords(func(int64) {}, func(next record) bool {
		text := fmt.Sprint(&LineError{next.line, next.fault})
		if opening := next.opening; next.fault == nil && opening != nil {
			text = fmt.Sprintf("%s %s %t %d %s", opening.Id, opening.Currency, opening.AllowNegative, opening.OverdraftLimit, opening.OriginalTime)
		} else if next.fault == nil {
			text = fmt.Sprintf("%s %s %q", next.transfer.OriginalTime, next.transfer.ValueDate, next.transfer.Reference)
			for _, posting := range next.transfer.Postings {
				text += fmt.Sprintf(" %s>%s:%d%s", posting.DebitAccountId, posting.CreditAccountId, posting.Amount, posting.Currency)
			}
		}
		texts = append(texts, text)
		return true
	})
	if err != nil {
		texts = append(texts, err.Error())
	}
	return texts
}

func replaceInCSV(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanCSV) }

func TestSavedFormsGiveTheSameRecords(t *testing.T) {
	utf16CSV, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaceInCSV("März,", "März,", ",", "\t", "\n", "\r\n"))
	require.NoError(t, err)
	header, _, _ := strings.Cut(cleanCSV, "\n")
	for name, content := range map[string]string{
		"clean":                 cleanCSV,
		"byte order mark":       "\ufeff" + strings.TrimSpace(cleanCSV),
		"UTF-16 with tabs":      utf16CSV,
		"semicolons":            "sep=;\n" + replaceInCSV("März,", "März,", ",", ";"),
		"title and empty rows":  "Ledger export, 2019\n\n" + replaceInCSV("\n", ",\n,,,\n"),
		"title with a currency": "Currency;EUR\n" + cleanCSV,
		"padded header":         replaceInCSV("reference\n", "reference,\n"),
		"spaces and case":       replaceInCSV("debit_account_id", " Debit Account ID", "original_time", "originalTime", "EUR", " eur ", "true", "YES", "transfer", "Transfer"),
		"database times":        replaceInCSV("T14:30:00Z,2019-03-01", " 15:30:00.000+01,2019-03-01 00:00:00"),
		"carriage returns":      replaceInCSV("\n", "\r"),
		"other dates":           replaceInCSV("2019-03-01T", "1.3.2019 ", "2019-03-01", "2019/03/01"),
		"without types":         replaceInCSV("type,", "", "account,", "", "transfer,", ""),
		"concatenated with BOM": replaceInCSV("transfer,,", "\ufeff"+header+"\ntransfer,,"),
		"JSON Lines": `{"id": "bank", "currency": "EUR", "allow_negative": true}

			{"type": "account", "account_id": "alice", "currency": "EUR", "overdraftLimit": "500", "original_time": "1969-07-20T20:17:00Z", "reference": null}
			{"original_time": "2019-03-01T14:30:00Z", "value_date": "2019-03-01", "reference": "M\u00e4rz, \"Lohn\"", "currency": "EUR", "postings": ` +
			`[{"debit_account_id": "bank", "credit_account_id": "alice", "amount": 1250}, {"debit_account_id": "alice", "credit_account_id": "bank", "amount": "10"}]}
			{"debit_account_id": "alice", "credit_account_id": "bank", "amount": 100, "currency": "EUR", "original_time": "2019-03-02T00:00:00Z"}`,
	} {
		require.Equal(t, cleanRecords, describeRecords(t, content, Format{}), name)
	}
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	content := replaceInCSV("reference\n", "reference,Note\n", "\n", ",x\n", "1250", `"12,5"`, ",10,", `,"0,10",`, ",100,", ",1,", ",500,", ",5,", "2019-03-01T14:30:00Z", "3/1/2019 15:30")
	require.Equal(t, cleanRecords, describeRecords(t, content, Format{DecimalSeparator: ",", Location: berlin, DateOrder: "mdy", IgnoredColumns: []string{"note"}}))

	for text, expected := range map[string]string{"2019-03-31 02:30": "occurs 0 times", "2019-10-27 02:30": "occurs 2 times"} {
		_, err := (&Format{Location: berlin}).parseTime(text)
		require.ErrorContains(t, err, expected)
	}
	for _, text := range []string{"1,234", "1.234,50", "-1,00", ",5", "1e3"} {
		_, err := (&Format{DecimalSeparator: ","}).parseAmount(columnAmount, text, "EUR")
		require.ErrorContains(t, err, "at most 2 after")
	}
}

func TestOnlyTheIDOfATransferJoinsLines(t *testing.T) {
	const posting = `"debit_account_id": "bank", "credit_account_id": "alice", "amount": 1, "currency": "EUR", "original_time": "2019-03-01T00:00:00Z"`
	describeTwoLines := func(line string, ignoredColumns ...string) []string {
		return describeRecords(t, line+"\n"+line, Format{IgnoredColumns: ignoredColumns})
	}
	const transfer = `2019-03-01T00:00:00.000000000Z  "" bank>alice:1EUR`
	require.Equal(t, []string{transfer, transfer}, describeTwoLines(`{"postings": [{"id": 1, `+posting+`}]}`))
	require.Contains(t, describeTwoLines(`{"account_id": "alice", `+posting+`}`), `line 1: account_id="alice" must be empty for a transfer`)
	require.Equal(t, []string{transfer + " bank>alice:1EUR"}, describeTwoLines(`{"_id": {}, "id": 7, `+posting+`}`, "_id"))
	require.Equal(t, []string{transfer, transfer}, describeTwoLines(`{"ID": 7, "Value Date": "2019-03-02", `+posting+`}`, "id", "value_date"))
}

func TestFaultNamesItsLineAndCause(t *testing.T) {
	for expected, content := range map[string]string{
		`line 6: amount="1.00" must be whole minor units`:              replaceInCSV(",100,", ",1.00,"),
		`line 6: amount="9223372036854775808" exceeds`:                 replaceInCSV(",100,", ",9223372036854775808,"),
		`line 6: postings[0].amount=0 must be positive`:                replaceInCSV(",100,", ",0,"),
		`line 8: original_time="43526" must be in RFC 3339`:            "Title\n\n" + replaceInCSV("2019-03-02T00:00:00Z", "43526"),
		`line 6: original_time="2019-03-02" has no time zone`:          replaceInCSV("T00:00:00Z", ""),
		`line 6: it has 9 fields, and the header has 11`:               strings.TrimSuffix(cleanCSV, ",,\n"),
		`line 4: reference="M\xe4rz, \"Lohn\"" is not UTF-8`:           replaceInCSV("ä", "\xe4"),
		`line 4: line 5 continues the transfer id="7", but has`:        replaceInCSV("10,2019-03-01", "10,2019-03-02"),
		`line 4: extraneous or missing " in quoted-field`:              replaceInCSV(`""Lohn"""`, `"Lohn"`),
		`line 6: it has 12 fields, and the header has 11`:              strings.TrimSpace(cleanCSV) + ",",
		`line 6: it has 12 fields, and the first row has 11`:           strings.TrimSpace(replaceInCSV("reference\n", "reference,\n")) + ",",
		`line 4: a quoted field continues in a line that has`:          strings.Replace(replaceInCSV(`"März, ""Lohn"""`, `20"`), `20"`, `"Store`, 1),
		`line 1: it has the fields of a row, but precedes the header`:  "transfer,,EUR,,,alice,bank,100,2019-03-02T00:00:00Z,,\n" + cleanCSV,
		`"two\nlines, one row" alice>bank:100EUR`:                      strings.TrimSpace(cleanCSV) + "\"two\nlines, one row\"",
		`line 1: the rows below it must have a header with`:            "debit_account_id,credit_account_id,amount\nbank,alice,5\n" + cleanCSV,
		`line 2: amount="5" must be empty for an account`:              replaceInCSV("true,,,,", "true,,,,5"),
		`line 2: allow_negative="wahr" must be true or false`:          replaceInCSV("true", "wahr"),
		`line 1: column "memo" is not one of`:                          replaceInCSV("reference", "memo"),
		`line 1: column "amount" occurs twice`:                         replaceInCSV("reference", "Amount"),
		`line 4: value_date="1/3/2019" may have the day or the month`:  replaceInCSV(",2019-03-01,", ",1/3/2019,"),
		`have a header with the column currency`:                       replaceInCSV("currency", "ccy"),
		`it is not text in UTF-8`:                                      "PK\x03\x04\x14\x00",
		`line 1: "[" is not one complete JSON object`:                  "[\n{}\n]",
		`line 2: amount occurs twice`:                                  "\n" + `{"amount": 1, "amount": 2}`,
		`line 1: amount="12.5" must be whole minor units`:              `{"amount": 12.5}`,
		`line 1: an amount beside several postings`:                    `{"amount": 1250, "postings": [{"id": 1}, {"id": 2}]}`,
		`line 1: amount="" must be`:                                    `{"id": "t1", "currency": "EUR", "postings": [{"amount": null}]}`,
		`line 1: postings must be absent for an account`:               `{"type": "account", "id": "t1", "currency": "EUR", "postings": [{}]}`,
		`line 1: postings[0] is not a posting`:                         `{"postings": [1]}`,
		`line 1: it has more than 1048576 bytes; expected one JSON ob`: "{" + strings.Repeat("x", maxLineBytes),
	} {
		require.Contains(t, strings.Join(describeRecords(t, content, Format{}), "\n"), expected)
	}
}

func TestRoundedOrMissingIDJoinsNoRows(t *testing.T) {
	describeWithID := func(id string) []string { return describeRecords(t, replaceInCSV(",7,", `,"`+id+`",`), Format{}) }
	for _, id := range []string{"2.01903E+13", "2,01903E+13", "2e+13", "NULL", `\N`, "#N/A", "NA", "NaN", "None", "false", "-", "2.01903E13", "#REF!", "#NV", "####", "<NA>", "(null)", "undefined",
		"#DIV/0!", "#N/D", "#ÜBERLAUF!", "<null>", "[NULL]"} {
		require.Contains(t, describeWithID(id)[2], fmt.Sprintf("line 4: line 5 also has id=%q", id))
	}
	for _, id := range []string{"0", "20190301000017", "2e13", "#17", "NULL-1"} {
		require.Equal(t, cleanRecords, describeWithID(id), id)
	}
}

func TestMajorUnitsOfAWithdrawnCurrency(t *testing.T) {
	format := Format{DecimalSeparator: "."}
	amount, err := format.parseAmount(columnAmount, "12.5", "LTL")
	require.NoError(t, err)
	require.EqualValues(t, 1250, amount)
	_, err = format.parseAmount(columnAmount, "12", "DDM")
	require.ErrorContains(t, err, `currency="DDM" is a withdrawn code`)
	_, err = format.parseAmount(columnAmount, "12", "XAU")
	require.ErrorContains(t, err, `currency="XAU" has no minor unit`)
}
