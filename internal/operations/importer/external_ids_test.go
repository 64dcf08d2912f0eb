package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExternalIDRevealsACopyInTheFile(t *testing.T) {
	for _, test := range []struct {
		// rows has ID:EXTERNAL_ID:AMOUNT:DAY for each row, and | where another export starts.
		rows    string
		options Options
		isCopy  bool
	}{
		{rows: ":E1:5:1 :E1:5:1", isCopy: true},
		{rows: ":E1:5:1 :e1:5:2", isCopy: true},
		{rows: "a:E1:5:1 :E1:5:2", isCopy: true},
		{rows: "a:E1:5:1 | b:E1:5:2", isCopy: true},
		{rows: ":E1:1:1 :E1:2:1 | :E1:3:2", isCopy: true},
		{rows: "a:E1:5:1 a:E1:5:2", options: Options{AllowRepeatedIDs: true}, isCopy: true},
		{rows: ":E1:5:1 :E1:5:1", options: Options{AllowEqualRows: true}, isCopy: true},
		{rows: "a:E1:5:1 a:E1:6:1 :E1:6:2", options: Options{Format: Format{JoinRows: true}}, isCopy: true},
		{rows: ":E1:5:1 :E1:5:2", options: Options{AllowRepeatedExternalIDs: true}},
		{rows: "a:E1:5:1 b:E1:5:2"},
		{rows: ":E1:5:1 :E1:6:1 :E2:5:1"},
		{rows: ":NOTPROVIDED:5:1 :NOTPROVIDED:5:2 :NULL:5:3 :NULL:5:4"},
	} {
		const header = transferHeader + ",external_id\n"
		content := header
		for row := range strings.FieldsSeq(test.rows) {
			if fields := strings.Split(row, ":"); row == "|" {
				content += header
			} else {
				content += fmt.Sprintf("%s,bank,alice,%s,EUR,2019-03-0%sT00:00:00Z,%s\n", fields[0], fields[2], fields[3], fields[1])
			}
		}
		if _, faults := checkContent(t, content, test.options); test.isCopy {
			require.ErrorContains(t, faults, "line 2 has a posting with the same accounts and external_id", test.rows)
		} else {
			require.NoError(t, faults, test.rows)
		}
	}
}
