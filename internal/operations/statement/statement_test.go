package statement

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/moov-io/iso20022/pkg/camt_v08"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const longAccountID = "customers:retail:DE89370400440532013000:savings"

// mockLedger has one account, and returns at most two entries per page.
type mockLedger struct {
	kaldenv1.LedgerClient
	currency string
	entries  []*kaldenv1.Entry
	// cutoffTimestamp is that of a snapshot from which the ledger was restored. The entries up to it are unavailable.
	cutoffTimestamp uint64
}

func parseTimestamp(text string) uint64 {
	parsed, _ := time.Parse(time.RFC3339, text)
	return ledger.ConvertTime(parsed)
}

func newMockLedger(currency string) *mockLedger {
	m := &mockLedger{currency: currency}
	m.addEntry("2027-01-05T10:00:00Z", &kaldenv1.Entry{Amount: 100_000, OriginalTime: "1998-06-30T12:00:00Z", CounterpartyAccountIds: []string{"bank"}})
	m.addEntry("2027-01-05T10:00:01Z", &kaldenv1.Entry{Amount: -5, OriginalTime: "2019-03-01T00:00:00Z", CounterpartyAccountIds: []string{"-fees"}})
	m.addEntry("2027-01-31T22:59:59Z", &kaldenv1.Entry{Amount: -1250, Reference: "=1+1", ValueDate: "2027-02-01", CounterpartyAccountIds: []string{longAccountID}, HoldId: 7})
	m.addEntry("2027-01-31T23:00:00Z", &kaldenv1.Entry{Amount: 1250, Reference: "Miete <März> & \"Strom\"\x00;@x", CounterpartyAccountIds: []string{"shop"}, Reverses: 3, ExternalId: "=E2E<1>"})
	m.addEntry("2027-02-02T08:00:00Z", &kaldenv1.Entry{Amount: -200_000, Reference: strings.Repeat("💶", 140), CounterpartyAccountIds: []string{"bob", "carol"}})
	return m
}

func (m *mockLedger) addEntry(commitTime string, entry *kaldenv1.Entry) {
	entry.SequenceNumber, entry.CommitTimestamp, entry.CommitTime, entry.Balance = uint64(len(m.entries)+1), parseTimestamp(commitTime), commitTime, entry.Amount
	if entry.TransferId = entry.SequenceNumber; len(m.entries) > 0 {
		entry.Balance += m.entries[len(m.entries)-1].Balance
	}
	m.entries = append(m.entries, entry)
}

func (m *mockLedger) GetAccount(context.Context, *kaldenv1.GetAccountRequest, ...grpc.CallOption) (*kaldenv1.Account, error) {
	account := &kaldenv1.Account{Currency: m.currency, Timestamp: parseTimestamp("2027-03-01T00:00:00Z")}
	for _, entry := range m.entries {
		account.Balance += entry.Amount
	}
	return account, nil
}

func (m *mockLedger) ListEntries(_ context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	entries := slices.DeleteFunc(slices.Clone(m.entries), func(entry *kaldenv1.Entry) bool {
		return entry.CommitTimestamp < request.MinTimestamp || entry.CommitTimestamp > request.MaxTimestamp
	})[len(request.PageToken):]
	if slices.ContainsFunc(entries, func(entry *kaldenv1.Entry) bool { return entry.CommitTimestamp <= m.cutoffTimestamp }) {
		return nil, status.Error(codes.Unavailable, "the history is not attached")
	}
	if request.Descending {
		slices.Reverse(entries)
	}
	if len(entries) > 2 {
		return &kaldenv1.ListEntriesResponse{Entries: entries[:2], NextPageToken: request.PageToken + "xx"}, nil
	}
	return &kaldenv1.ListEntriesResponse{Entries: entries}, nil
}

func readStatement(t *testing.T, api *mockLedger, from, to, timeZone string) *Statement {
	period, err := ledger.ParsePeriod(from, to, timeZone)
	require.NoError(t, err)
	s, err := Read(t.Context(), api, "alice", period, nil)
	require.NoError(t, err)
	return s
}

func captureOutput(t *testing.T, write func(io.Writer) error) []byte {
	var output bytes.Buffer
	require.NoError(t, write(&output))
	return output.Bytes()
}

func TestPeriodAfterTheCutoffNeedsNoHistory(t *testing.T) {
	api := newMockLedger("EUR")
	api.cutoffTimestamp = parseTimestamp("2027-01-10T00:00:00Z")
	for _, bounds := range [][2]string{{"2027-01-11", ""}, {"2027-01-11", "2027-01-12"}, {"2027-01-11", "2027-01-31"}, {"2027-02-10", ""}} {
		expected, actual := readStatement(t, newMockLedger("EUR"), bounds[0], bounds[1], ""), readStatement(t, api, bounds[0], bounds[1], "")
		require.Equal(t, string(captureOutput(t, expected.WriteJSON)), string(captureOutput(t, actual.WriteJSON)), "bounds=%q", bounds)
		_, err := FindCommitPeriod(t.Context(), api, "alice", actual.Period)
		require.NoError(t, err, "bounds=%q", bounds)
	}
	period, err := ledger.ParsePeriod("2027-01-01", "", "")
	require.NoError(t, err)
	_, err = Read(t.Context(), api, "alice", period, nil)
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestPeriodSelectsEntriesByBookingTime(t *testing.T) {
	for _, test := range []struct {
		from, to, timeZone string
		opening, closing   int64
		sequenceNumbers    []uint64
	}{
		{"", "", "", 0, -100_005, []uint64{1, 2, 3, 4, 5}},
		{"2027-01-01", "2027-01-31", "", 99_995, 99_995, []uint64{3, 4}},
		{"2027-01-01", "2027-01-31", "Europe/Berlin", 99_995, 98_745, []uint64{3}},
		{"2027-01-31T23:00:00Z", "2099-01-01", "", 98_745, -100_005, []uint64{4, 5}},
		{"2019-03-01", "2019-03-01", "", 100_000, 99_995, []uint64{2}},
		{"", "1999-12-31", "", 0, 100_000, []uint64{1}},
		{"2020-01-01", "2026-12-31", "", 99_995, 99_995, nil},
		{"", "1990-01-01", "", 0, 0, nil},
	} {
		s := readStatement(t, newMockLedger("EUR"), test.from, test.to, test.timeZone)
		var sequenceNumbers []uint64
		for entry, err := range s.Entries {
			require.NoError(t, err)
			sequenceNumbers = append(sequenceNumbers, entry.SequenceNumber)
		}
		require.Equal(t, []any{test.opening, test.closing, test.sequenceNumbers}, []any{s.OpeningBalance, s.ClosingBalance, sequenceNumbers}, "%+v", test)
	}
}

func TestPeriodSelectsImportedEntriesByWholeSeconds(t *testing.T) {
	api := &mockLedger{currency: "EUR"}
	api.addEntry("2027-01-05T10:00:00Z", &kaldenv1.Entry{Amount: 1, OriginalTime: "2019-03-01T12:00:00.7Z"})
	api.addEntry("2027-01-05T10:00:01Z", &kaldenv1.Entry{Amount: 2, OriginalTime: "2019-03-01T12:00:00Z"})
	require.EqualValues(t, 3, readStatement(t, api, "", "2019-03-01T12:00:00Z", "").ClosingBalance)
	require.EqualValues(t, 3, readStatement(t, api, "2019-03-01T12:00:00.5Z", "", "").OpeningBalance)
}

func TestPostdatedEntryIsBookedAtItsCommit(t *testing.T) {
	api := &mockLedger{currency: "EUR"}
	api.addEntry("2027-01-31T10:00:00Z", &kaldenv1.Entry{Amount: 1, OriginalTime: "2027-02-01T09:00:00Z"})
	api.addEntry("2027-01-31T11:00:00Z", &kaldenv1.Entry{Amount: 2})
	rows, err := csv.NewReader(bytes.NewReader(captureOutput(t, readStatement(t, api, "2027-01-01", "2027-01-31", "").WriteCSV))).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"2027-01-31", "2027-01-31"}, []string{rows[1][1], rows[2][1]})
}

func TestCommitPeriodHasTheEntriesOfTheStatement(t *testing.T) {
	api := newMockLedger("EUR")
	for _, bounds := range [][2]string{{"2027-01-01", "2027-01-31"}, {"2019-03-01", "2019-03-01"}, {"", "1999-12-31"}, {"2000-01-01", "2027-02-28"}} {
		booked, err := ledger.ParsePeriod(bounds[0], bounds[1], "")
		require.NoError(t, err)
		committed, err := FindCommitPeriod(t.Context(), api, "alice", booked)
		require.NoError(t, err)
		var expected []*kaldenv1.Entry
		for entry, err := range readStatement(t, api, bounds[0], bounds[1], "").Entries {
			require.NoError(t, err)
			expected = append(expected, entry.Entry)
		}
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(api.entries), func(entry *kaldenv1.Entry) bool {
			return entry.CommitTimestamp < ledger.ConvertTime(committed.First) || entry.CommitTimestamp > ledger.ConvertTime(committed.Last)
		}), bounds)
	}
	empty, err := ledger.ParsePeriod("2000-01-01", "2000-12-31", "")
	require.NoError(t, err)
	_, err = FindCommitPeriod(t.Context(), api, "alice", empty)
	require.ErrorContains(t, err, "has no entry in this period")
}

func TestAmountsUseTheCurrencysMinorUnits(t *testing.T) {
	for currency, expected := range map[string][]string{
		"EUR":    {"-0.05", "0.00", "-92233720368547758.08"},
		"LTL":    {"-0.05", "0.00", "-92233720368547758.08"},
		"ITL":    {"-5", "0", "-9223372036854775808"},
		"IQD":    {"-0.005", "0.000", "-9223372036854775.808"},
		"JPY":    {"-5", "0", "-9223372036854775808"},
		"POINTS": {"-5", "0", "-9223372036854775808"},
	} {
		s := readStatement(t, newMockLedger(currency), "", "", "")
		require.Equal(t, expected, []string{s.formatAmount(-5), s.formatAmount(0), s.formatAmount(math.MinInt64)})
	}
}

func TestCSVHasNoFormula(t *testing.T) {
	rows, err := csv.NewReader(bytes.NewReader(captureOutput(t, readStatement(t, newMockLedger("EUR"), "2019-01-01", "2027-02-01", "Europe/Berlin").WriteCSV))).ReadAll()
	require.NoError(t, err)
	require.Equal(t, [][]string{
		{"2", "2019-03-01", "", "-0.05", "EUR", "999.95", "'-fees", "", "2", "", "", "2027-01-05T10:00:01Z", "2019-03-01T00:00:00Z", ""},
		{"3", "2027-01-31", "2027-02-01", "-12.50", "EUR", "987.45", longAccountID, "'=1+1", "3", "", "7", "2027-01-31T22:59:59Z", "", ""},
		{"4", "2027-02-01", "", "12.50", "EUR", "999.95", "shop", "Miete <März> & \"Strom\"\x00;'@x", "4", "3", "", "2027-01-31T23:00:00Z", "", "'=E2E<1>"},
	}, rows[1:])
	for _, text := range []string{"+1", "@SUM(A1)", "  -2", `"=1`} {
		require.Equal(t, "'"+text, escapeFormula(text))
	}
	for text, expected := range map[string]string{"\t=1": "'\t'=1", "\r=1": "'\r'=1", "Invoice 17\n=1+1;": "Invoice 17\n'=1+1;", "a;\r\n -1": "a;'\r\n' -1"} {
		require.Equal(t, expected, escapeFormula(text))
	}
	for text, expected := range map[string]string{"\x00=1": "'\x00=1", "a; \x00\x01@x": "a;' \x00\x01@x", "a\n\x00 +1": "a\n'\x00 +1"} {
		require.Equal(t, expected, escapeFormula(text))
	}
	require.Equal(t, "a-b; c=d", escapeFormula("a-b; c=d"))
}

func TestJSON(t *testing.T) {
	output := captureOutput(t, readStatement(t, newMockLedger("EUR"), "2027-01-01", "2027-01-31", "Europe/Berlin").WriteJSON)
	require.True(t, json.Valid(output))
	require.JSONEq(t, `{"account_id": "alice", "currency": "EUR", "decimal_places": 2, "time_zone": "Europe/Berlin",
		"from": "2027-01-01T00:00:00+01:00", "to": "2027-01-31T23:59:59.999999999+01:00", "opening_balance": "999.95", "closing_balance": "987.45",
		"entries": [{"sequence_number": "3", "booking_date": "2027-01-31", "value_date": "2027-02-01", "amount": "-12.50", "balance": "987.45",
		"counterparty_account_ids": ["`+longAccountID+`"], "reference": "=1+1", "transfer_id": "3", "hold_id": "7", "commit_time": "2027-01-31T22:59:59Z"}]}`, string(output))
}

func TestIndependentParserReadsCamt053(t *testing.T) {
	var document struct {
		Message camt_v08.BankToCustomerStatementV08 `xml:"BkToCstmrStmt"`
	}
	require.NoError(t, xml.Unmarshal(captureOutput(t, readStatement(t, newMockLedger("EUR"), "2027-01-01", "2027-02-28", "Europe/Berlin").WriteCamt053), &document))
	parsed := document.Message.Stmt[0]
	require.EqualValues(t, "alice", parsed.Acct.Id.Othr.Id)
	var balances, entries [][]any
	for _, balance := range parsed.Bal {
		balances = append(balances, []any{string(balance.Tp.CdOrPrtry.Cd), balance.Amt.Value, string(balance.CdtDbtInd), time.Time(balance.Dt.Dt).Format(time.DateOnly)})
	}
	require.Equal(t, [][]any{{"OPBD", 999.95, "CRDT", "2027-01-01"}, {"CLBD", 1000.05, "DBIT", "2027-02-28"}}, balances)
	for _, entry := range parsed.Ntry {
		entries = append(entries, []any{
			entry.Amt.Value, string(entry.CdtDbtInd), entry.RvslInd, time.Time(entry.BookgDt.Dt).Format(time.DateOnly), time.Time(entry.ValDt.Dt).Format(time.DateOnly),
			string(entry.NtryDtls[0].TxDtls[0].RmtInf.Ustrd[0]),
		})
	}
	require.Equal(t, [][]any{
		{12.5, "DBIT", false, "2027-01-31", "2027-02-01", "=1+1"},
		{12.5, "CRDT", true, "2027-02-01", "2027-02-01", "Miete <März> & \"Strom\"\ufffd;@x"},
		{2000.0, "DBIT", false, "2027-02-02", "2027-02-02", strings.Repeat("💶", 140)},
	}, entries)
	require.Nil(t, parsed.Ntry[0].NtryDtls[0].TxDtls[0].Refs.EndToEndId)
	require.EqualValues(t, "=E2E<1>", *parsed.Ntry[1].NtryDtls[0].TxDtls[0].Refs.EndToEndId)
	creditor := parsed.Ntry[0].NtryDtls[0].TxDtls[0].RltdPties.CdtrAcct
	require.EqualValues(t, longAccountID, *creditor.Nm)
	require.Regexp(t, "^/[0-9a-f]{32}$", creditor.Id.Othr.Id)
}

func TestCamt053HasNothingThatReadersDropOrRound(t *testing.T) {
	api := &mockLedger{currency: "LTL"}
	api.addEntry("2027-01-05T10:00:00Z", &kaldenv1.Entry{Amount: 9, CounterpartyAccountIds: []string{"bank"}, ValueDate: "0000-03-01"})
	api.addEntry("2027-01-06T10:00:00Z", &kaldenv1.Entry{Amount: -4, CounterpartyAccountIds: []string{longAccountID}})
	type entry struct {
		Debtor      string `xml:"NtryDtls>TxDtls>RltdPties>Dbtr>Pty>Nm"`
		Creditor    string `xml:"NtryDtls>TxDtls>RltdPties>Cdtr>Pty>Nm"`
		ValueDate   string `xml:"ValDt>Dt"`
		Information string `xml:"AddtlNtryInf"`
	}
	var document struct {
		To      string  `xml:"BkToCstmrStmt>Stmt>FrToDt>ToDtTm"`
		Entries []entry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	require.NoError(t, xml.Unmarshal(captureOutput(t, readStatement(t, api, "2027-01-01", "2027-01-31", "Europe/Berlin").WriteCamt053), &document))
	require.Equal(t, "2027-01-31T23:59:59+01:00", document.To)
	require.Equal(t, []entry{{Debtor: "bank", Information: "Value date 0000-03-01"}, {Creditor: longAccountID, ValueDate: "2027-01-06"}}, document.Entries)
}

func TestUnknownDecimalPlacesMustBeGiven(t *testing.T) {
	formatBalance := func(currency string, decimalPlaces *int) string {
		s, err := Read(t.Context(), newMockLedger(currency), "alice", ledger.Period{Location: time.UTC}, decimalPlaces)
		if err != nil {
			return err.Error()
		}
		return s.formatAmount(s.ClosingBalance)
	}
	require.Contains(t, formatBalance("DDM", nil), `currency="DDM" is a withdrawn code`)
	require.Equal(t, "-1000.05", formatBalance("DDM", new(2)))
	require.Equal(t, "-100.005", formatBalance("XAU", new(3)))
	require.Equal(t, "-100005", formatBalance("XAU", nil))
	require.Equal(t, "-0.00100005", formatBalance("BTC", new(8)))
	require.Contains(t, formatBalance("BTC", new(19)), "decimal-places=19 must be")
	require.Contains(t, formatBalance("EUR", new(3)), "contradicts ISO 4217")
}

func TestCamt053RefusesWhatItCannotRepresent(t *testing.T) {
	require.ErrorContains(t, readStatement(t, newMockLedger("POINTS"), "", "", "").WriteCamt053(io.Discard), `currency="POINTS" is not in ISO 4217`)
	api := newMockLedger("EUR")
	api.addEntry("2027-02-03T00:00:00Z", &kaldenv1.Entry{Amount: math.MaxInt64})
	require.ErrorContains(t, readStatement(t, api, "", "", "").WriteCamt053(io.Discard), "closing balance=92233720368546758.02 has more than")
	api.addEntry("2027-02-04T00:00:00Z", &kaldenv1.Entry{Amount: -math.MaxInt64})
	require.ErrorContains(t, readStatement(t, api, "", "", "").WriteCamt053(io.Discard), "transfer_id=6: amount=92233720368547758.07 has more than")
}

// slowLedger fails with code for each page after the first that is larger than maxPageSize.
type slowLedger struct {
	*mockLedger
	maxPageSize int32
	code        codes.Code
}

func (l slowLedger) ListEntries(ctx context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	if request.PageToken != "" && request.PageSize > l.maxPageSize {
		return nil, status.Error(l.code, "injected")
	}
	return l.mockLedger.ListEntries(ctx, request)
}

func TestTimeoutShrinksThePageToOneEntry(t *testing.T) {
	api := newMockLedger("EUR")
	for _, code := range []codes.Code{codes.DeadlineExceeded, codes.Unavailable} {
		s, err := Read(t.Context(), slowLedger{api, 1, code}, "alice", ledger.Period{Location: time.UTC}, nil)
		require.NoError(t, err)
		require.Equal(t, captureOutput(t, readStatement(t, api, "", "", "").WriteCSV), captureOutput(t, s.WriteCSV))

		s, err = Read(t.Context(), slowLedger{api, 0, code}, "alice", ledger.Period{Location: time.UTC}, nil)
		require.NoError(t, err)
		require.Equal(t, code, status.Code(s.WriteCSV(io.Discard)))
	}
}

// interruptedLedger fails the first failureCount requests that have a page token, and records the page size of the last one.
type interruptedLedger struct {
	*mockLedger
	failureCount int
	pageSize     int32
}

func (l *interruptedLedger) ListEntries(ctx context.Context, request *kaldenv1.ListEntriesRequest, _ ...grpc.CallOption) (*kaldenv1.ListEntriesResponse, error) {
	if request.PageToken != "" {
		if l.pageSize, l.failureCount = request.PageSize, l.failureCount-1; l.failureCount >= 0 {
			return nil, status.Error(codes.Unavailable, "injected")
		}
	}
	return l.mockLedger.ListEntries(ctx, request)
}

func TestPageSizeRecoversAfterAnOutage(t *testing.T) {
	api := &interruptedLedger{mockLedger: newMockLedger("EUR"), failureCount: 2}
	for range 5 * pageGrowthInterval * ledger.MaxPageSize / 4 {
		api.addEntry("2027-02-04T00:00:00Z", &kaldenv1.Entry{Amount: 1})
	}
	s, err := Read(t.Context(), api, "alice", ledger.Period{Location: time.UTC}, nil)
	require.NoError(t, err)
	require.NoError(t, s.WriteCSV(io.Discard))
	require.Negative(t, api.failureCount)
	require.EqualValues(t, ledger.MaxPageSize, api.pageSize)
}

func TestCamt053IDChangesExactlyWithTheContent(t *testing.T) {
	api := &mockLedger{currency: "EUR"}
	readID := func(from, to string) string {
		document := captureOutput(t, readStatement(t, api, from, to, "UTC").WriteCamt053)
		return string(regexp.MustCompile(`<Stmt>\s*<Id>(\w+)<`).FindSubmatch(document)[1])
	}
	var januaryIDs, februaryIDs []string
	// The last two entries leave the closing balance of January unchanged.
	for index, amounts := range [][]int64{nil, {100}, {5, -5}} {
		for offset, amount := range amounts {
			api.addEntry(fmt.Sprintf("2027-01-05T10:0%d:0%dZ", index, offset), &kaldenv1.Entry{Amount: amount, OriginalTime: "2019-01-20T00:00:00Z"})
		}
		januaryIDs, februaryIDs = append(januaryIDs, readID("2019-01-01", "2019-01-31")), append(februaryIDs, readID("2019-02-01", "2019-02-28"))
	}
	require.Len(t, slices.Compact(slices.Clone(januaryIDs)), 3)
	require.NotEqual(t, februaryIDs[0], februaryIDs[1], "the opening balance has changed")
	require.Equal(t, februaryIDs[1], februaryIDs[2])
	api.addEntry("2027-01-05T11:00:00Z", &kaldenv1.Entry{Amount: 1, OriginalTime: "2019-02-20T00:00:00Z"})
	require.Equal(t, januaryIDs[2], readID("2019-01-01", "2019-01-31"))
}
