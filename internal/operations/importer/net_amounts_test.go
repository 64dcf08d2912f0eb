package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestNetAmountRevealsACopyInTheFile(t *testing.T) {
	const header, sameExternalID = transferHeader + ",external_id\n", "line 2 has a posting with the same accounts and external_id"
	// A key has ID:DEBIT:CREDIT:AMOUNT:DAY:EXTERNAL_ID for each row, and | where another export starts.
	for rows, expectedFault := range map[string]string{
		"a:x:y:1:1:E a:x:y:2:1:E | b:x:y:3:2:E":                                     sameExternalID,
		"b:x:y:3:1:E | a:x:y:1:2:E a:x:y:2:2:E":                                     sameExternalID,
		"a:x:y:5:1:E a:y:x:2:1:E :x:y:3:2:E":                                        sameExternalID,
		"a:x:y:1:1:E a:x:y:2:1:E a:x:z:9:1:E | b:x:y:3:2:E":                         sameExternalID,
		"a:x:y:7:1:E a:x:z:2:1:E | b:x:z:3:2:E b:x:y:6:2:E":                         sameExternalID,
		"a:x:z:3:1:E a:z:y:3:1:E a:u:w:4:1:E a:w:v:4:1:E | b:x:y:3:2:E b:u:v:4:2:E": sameExternalID,
		"a:x:z:3:1:E a:z:y:3:1:E | b:x:y:3:2:E":                                     sameExternalID,
		"a:x:y:1:1: a:x:y:2:1: | b:x:y:3:1:":                                        "line 5: it also occurs in the transfer at line 2",
		"a:x:y:7:1: a:x:z:2:1: | b:x:z:3:1: b:x:y:6:1:":                             "line 5: its net amount for an account also occurs in the transfer at line 2",
		"a:x:y:1:1:E a:x:y:2:1:E b:x:y:3:1:E":                                       "",
		"a:x:y:1:1:E a:x:y:2:1:E | b:y:x:3:1:E":                                     "",
		"a:x:y:1:1:E a:x:z:2:1:E | b:x:y:3:1:E":                                     sameExternalID,
		"a:x:y:1:1:E a:y:z:1:1:E | b:x:y:2:1:E b:y:z:2:1:E":                         sameExternalID,
		"a:x:y:1:1: a:x:z:2:1: | b:x:y:3:1:":                                        "",
		"a:x:y:1:1: a:y:z:1:1: | b:x:y:2:1: b:y:z:2:1:":                             "",
	} {
		content := header
		for row := range strings.FieldsSeq(rows) {
			if fields := strings.Split(row, ":"); row == "|" {
				content += header
			} else {
				content += fmt.Sprintf("%s,EUR,2019-03-0%sT00:00:00Z,%s\n", strings.Join(fields[:4], ","), fields[4], fields[5])
			}
		}
		if _, faults := checkContent(t, content, Options{Format: Format{JoinRows: true}}); expectedFault != "" {
			require.ErrorContains(t, faults, expectedFault, rows)
		} else {
			require.NoError(t, faults, rows)
		}
	}
}

func TestBatchHasOneAccountPairPerPosting(t *testing.T) {
	batch := &kaldenv1.ImportedTransfer{}
	for index := range 128 {
		batch.Postings = append(batch.Postings, &kaldenv1.Posting{DebitAccountId: fmt.Sprint("payer-", index), CreditAccountId: fmt.Sprint("payee-", index), Amount: 1})
	}
	require.Len(t, listAccountPairs(batch), len(batch.Postings))
}
