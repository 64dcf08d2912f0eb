package importer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const transferHeader = "id,debit_account_id,credit_account_id,amount,currency,original_time"

// rowFormats write the transfer with an id and an amount as one line. Each file's first line is its header, or empty.
var rowFormats = map[string]struct{ header, row string }{
	"CSV":        {transferHeader, "%s,bank,alice,%s,EUR,2019-03-01T00:00:00Z"},
	"JSON Lines": {"\ufeff", `{"id": "%s", "debit_account_id": "bank", "credit_account_id": "alice", "amount": %s, "currency": "EUR", "original_time": "2019-03-01T00:00:00Z"}`},
	"JSON Lines with postings": {
		"\ufeff", `{"id": "%s", "postings": [{"debit_account_id": "bank", "credit_account_id": "alice", "amount": %s}], "currency": "EUR", "original_time": "2019-03-01T00:00:00Z"}`,
	},
}

func checkContent(t *testing.T, content string, options Options) (transferCount int, faults error) {
	options.OnProgress = func(string, int64, int64) {}
	i := &importer{Options: options, source: openSource(t, content, options.Format), accounts: map[string]*account{}}
	require.NoError(t, i.checkFile(t.Context()))
	return i.report.TransferCount, i.joinFaults()
}

func TestIDNamesOneTransfer(t *testing.T) {
	joined := Format{JoinRows: true}
	for _, test := range []struct {
		// rows has ID:AMOUNT for each row, and | where another export starts.
		rows                  string
		options               Options
		expectedFault         string
		expectedTransferCount int
	}{
		{rows: "a:1 b:2 c:3 | b:2 c:3", expectedFault: `line 6: it repeats the transfer id="b" of line 3`},
		{rows: "a:1 b:2 a:1", expectedFault: `line 4: it repeats the transfer id="a" of line 2`},
		{rows: "a:1 a:1", expectedFault: `line 3: it repeats the transfer id="a" of line 2`},
		{rows: "a:1 | A:1", expectedFault: `line 4: it repeats the transfer id="A" of line 2`},
		{rows: "007:1 | 7.0:1", expectedFault: `line 4: it repeats the transfer id="7.0" of line 2`},
		{rows: "0:1 0:2", expectedFault: `line 3: line 2 also has id="0"`},
		{rows: "a:1 b:2 a:3", expectedFault: `line 4: line 2 also has id="a"`},
		{rows: ":1 :2 | :2", expectedFault: `line 5: it also occurs in the transfer at line 3, so the export that starts at line 4`},
		{rows: ":1 :1 | :2 :2", expectedTransferCount: 4},
		{rows: "a:1 b:1 | c:2 d:2", expectedTransferCount: 4},
		{rows: "1:1 1.000:1 1.1:1 1.10:1 1-23:1 12-3:1", expectedTransferCount: 6},
		{rows: "'007:1 7.00:1", expectedFault: `line 3: it repeats the transfer id="7.00" of line 2`},
		{rows: "007:1 | 7:2", expectedFault: `line 4: line 2 also has id="7"`},
		{rows: "{AB}:1 ab:2", expectedFault: `line 3: line 2 also has id="ab"`},
		{rows: "7:1 | :1", expectedFault: `line 4: it also occurs in the transfer at line 2, so the export`},
		{rows: ":1 | 7:1", expectedFault: `line 4: it also occurs in the transfer at line 2, so the export`},
		{rows: "TX-7:1 | 7:1", expectedFault: `line 4: it also occurs in the transfer at line 2, so the export`},
		{rows: "1234567890123456:1 | 1234567890123450:1", expectedFault: `line 4: it also occurs in the transfer at line 2, so the export`},
		{rows: "7:1 :1", expectedFault: `line 3: it also occurs in the transfer at line 2, and one of the two has no id`},
		{rows: "NULL:1 7:1", expectedFault: `line 3: it also occurs in the transfer at line 2, and one of the two has no id`},
		{rows: "a:1 b:1 | c:1 :1", options: Options{AllowEqualRows: true}, expectedTransferCount: 4},
		{rows: ":1 | :1", options: Options{AllowEqualRows: true}, expectedTransferCount: 2},
		{rows: "a:1 a:1", options: Options{AllowEqualRows: true}, expectedFault: `line 3: line 2 also has id="a"`},

		{rows: "a:1 a:2 b:1", options: Options{Format: joined}, expectedTransferCount: 2},
		{rows: "a:1 b:2 a:3", options: Options{Format: joined}, expectedFault: `line 4: line 2 also has id="a"`},
		{rows: "a:1 a:2 a:2", options: Options{Format: joined}, expectedFault: `line 4: it repeats a posting of the transfer id="a"`},
		{rows: "a:1 a:2 | a:2", options: Options{Format: joined}, expectedFault: `line 2: line 5 also has id="a", but is in the export that starts at line 4`},
		{rows: "1:5 2:6 | 2:5", options: Options{Format: joined}, expectedFault: `line 3: line 5 also has id="2", but is in the export that starts at line 4`},
		{rows: "a:1 a:2 b:1 | a:1 a:2", options: Options{Format: joined}, expectedFault: `line 6: its posting of amount=1 from "bank" to "alice" repeats the transfer id="a" of line 2`},
		{rows: "a:1 a:1", options: Options{Format: joined, AllowEqualRows: true}, expectedTransferCount: 1},

		{rows: "0:1 0:2 0:3", options: Options{AllowRepeatedIDs: true}, expectedTransferCount: 3},
		{rows: "0:1 0:2 0:1", options: Options{AllowRepeatedIDs: true}, expectedFault: `line 4: it repeats the transfer id="0" of line 2`},
		{rows: "0:1 0:2 0:1", options: Options{AllowRepeatedIDs: true, AllowEqualRows: true}, expectedTransferCount: 3},
		{rows: "a:1 a:2 b:1 a:3", options: Options{Format: joined, AllowRepeatedIDs: true}, expectedTransferCount: 3},
		{rows: "a:1 A:2", options: Options{AllowRepeatedIDs: true}, expectedTransferCount: 2},
		{rows: "1:1 2:2 | 1:2", options: Options{AllowRepeatedIDs: true}, expectedFault: `line 5: it also occurs in the transfer at line 3`},

		{rows: "007:1 007:2 | 7:2", options: Options{Format: joined}, expectedFault: `line 5: it repeats the transfer id="7" of line 2`},
		{rows: "a:1 a:2 | :2", options: Options{Format: joined}, expectedFault: `line 5: it also occurs in the transfer at line 2`},
		{rows: "a:1 a:2 b:3 | a:2", options: Options{Format: joined, AllowRepeatedIDs: true}, expectedFault: `line 6: it repeats the transfer id="a" of line 2`},
		{
			rows: "a:1 a:2 b:3 a:2 b:4 b:3", options: Options{Format: joined, AllowRepeatedIDs: true},
			expectedFault: `line 6: its posting of amount=3 from "bank" to "alice" repeats the transfer id="b" of line 4`,
		},
		// With all flags, the positions are those of an import that an earlier release began.
		{rows: "07:1 07:2 7:2 | :2 07:1", options: Options{Format: joined, AllowRepeatedIDs: true, AllowEqualRows: true}, expectedTransferCount: 4},
	} {
		for name, format := range rowFormats {
			lines := []string{format.header}
			for field := range strings.FieldsSeq(test.rows) {
				if id, amount, isRow := strings.Cut(field, ":"); isRow {
					lines = append(lines, fmt.Sprintf(format.row, id, amount))
				} else {
					lines = append(lines, format.header)
				}
			}
			transferCount, faults := checkContent(t, strings.Join(lines, "\n"), test.options)
			if test.expectedFault != "" {
				require.ErrorContains(t, faults, test.expectedFault, "%s: %s", name, test.rows)
			} else {
				require.NoError(t, faults, "%s: %s", name, test.rows)
				require.Equal(t, test.expectedTransferCount, transferCount, "%s: %s", name, test.rows)
			}
		}
	}
}

func TestSpellingOfAReferenceHidesNoOverlap(t *testing.T) {
	const export = transferHeader + ",reference\n,bank,alice,1,EUR,2019-03-01T00:00:00Z,%s\n"
	for _, test := range []struct {
		reference, otherReference string
		isCopy                    bool
	}{{"Salary", "SALARY", true}, {"000123", "123", true}, {"Geb\u00fchr", "Gebu\u0308hr", true}, {"Invoice 1", "Invoice 2", false}} {
		_, faults := checkContent(t, fmt.Sprintf(export+export, test.reference, test.otherReference), Options{})
		require.Equal(t, test.isCopy, faults != nil, "%+v: %v", test, faults)
	}
}

func TestHeaderInAnotherSpellingStartsAnExport(t *testing.T) {
	const transferRow = "\n,bank,alice,1,EUR,2019-03-01T00:00:00Z\n"
	for _, header := range []string{strings.ToUpper(transferHeader), strings.ReplaceAll(transferHeader, "_", " "), strings.ReplaceAll(transferHeader, ",", ", ")} {
		_, faults := checkContent(t, header+transferRow+transferHeader+transferRow, Options{})
		require.ErrorContains(t, faults, "line 4: it also occurs in the transfer at line 2, so the export that starts at line 3", header)
	}
}

func TestPostingsOfOneLineMayBeEqual(t *testing.T) {
	const posting = `{"debit_account_id": "bank", "credit_account_id": "alice", "amount": 1}`
	for _, joinsRows := range []bool{false, true} {
		transferCount, faults := checkContent(t, `{"id": 7, "currency": "EUR", "original_time": "2019-03-01T00:00:00Z", "postings": [`+posting+","+posting+"]}", Options{Format: Format{JoinRows: joinsRows}})
		require.NoError(t, faults)
		require.Equal(t, 1, transferCount)
	}
}

func TestLongOverlapReportsItsFirstLinesOnce(t *testing.T) {
	var export strings.Builder
	export.WriteString(transferHeader + "\n")
	for index := range 3 * maxFaultCount {
		fmt.Fprintf(&export, rowFormats["CSV"].row+"\n", fmt.Sprint(index), "1")
	}
	_, faults := checkContent(t, export.String()+export.String(), Options{})
	require.Error(t, faults)
	for index, message := range strings.Split(faults.Error(), "\n")[:maxFaultCount] {
		require.Contains(t, message, fmt.Sprintf(`line %d: it repeats the transfer id="%d" of line %d;`, 3*maxFaultCount+3+index, index, index+2))
	}
}

func TestIndexKeepsOneBlockPerPartitionInMemory(t *testing.T) {
	const keyCount, duplicateInterval = 10_000, 97
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	index := newDuplicateIndex(3 * inputBytesPerPartition)
	defer index.closeFile()
	index.blockBytes = blockHeaderBytes + 10*indexEntryBytes
	var expected, actual []duplicate
	for line := range keyCount {
		key := computeRowKey(keyID, fmt.Append(nil, line))
		require.NoError(t, index.addKey(key, line, line))
		if line%duplicateInterval == 0 {
			expected = append(expected, duplicate{key, keyCount + line, line})
		}
	}
	for _, added := range expected {
		require.NoError(t, index.addKey(added.key, added.line, added.line))
	}
	require.NoError(t, index.findDuplicates(t.Context(), func(found duplicate) { actual = append(actual, found) }))
	require.ElementsMatch(t, expected, actual)
	for _, partition := range index.partitions {
		require.Less(t, len(partition), index.blockBytes)
	}
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestIndexReportsAnUnwritableDirectory(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	index := newDuplicateIndex(0)
	index.blockBytes = blockHeaderBytes + indexEntryBytes
	require.ErrorContains(t, index.addKey(rowKey{}, 1, 1), "TMPDIR=")
}
