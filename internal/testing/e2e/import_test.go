//go:build cluster

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatImport(startIndex int, creditAccountIDs ...string) string {
	var transfers []string
	for _, accountID := range creditAccountIDs {
		transfers = append(transfers, `{"original_time": "1999-01-01T01:00:00+01:00", "postings": [
			{"debit_account_id": "import-alice", "credit_account_id": "`+accountID+`", "amount": 5, "currency": "EUR"}]}`)
	}
	return fmt.Sprintf(`{"import_id": "e2e", "start_index": %d, "transfers": [%s]}`, startIndex, strings.Join(transfers, ","))
}

func (f *fixture) testImport(t *testing.T) {
	const path = "/v1/transfers:import"
	h := newHTTPClient(t, f.admin)
	h.openAccounts("import")
	requireFailure := func(body string, committedCount float64, outcome, messagePart string) {
		failure := h.requireResponse(path, body, http.StatusOK, object{"committed_count": committedCount})["failure"].(object)
		require.Equal(t, outcome, failure["outcome"])
		require.Contains(t, failure["message"], messagePart)
	}
	requireFailure(formatImport(0, "import-bank", "import-nobody", "import-bank"), 1, "REFUSED", `"import-nobody" does not exist`)
	requireFailure(formatImport(2, "import-bank"), 0, "NOT_ATTEMPTED", "the preceding request has not committed")
	h.requireResponse(path, formatImport(0, "import-bank", "import-bank"), http.StatusOK, object{"committed_count": 2.0, "failure": nil})
	requireFailure(formatImport(1, "import-nobody"), 0, "INVALID", "different transfer at index 1")
	requireFailure(strings.Replace(formatImport(1, "import-bank", "import-bank"), "{", `{"compare_only": true, `, 1), 1, "NOT_FOUND", "has not committed")
	for messagePart, body := range map[string]string{
		"transfers[0].original_time is required":                                  strings.Replace(formatImport(2, "import-bank"), "1999-01-01T01:00:00+01:00", "", 1),
		"transfers[1].postings[0].credit":                                         formatImport(2, "import-bank", "a b"),
		`transfers[0].original_time="2999-01-01T01:00:00+01:00" is in the future`: strings.Replace(formatImport(2, "import-bank"), "1999", "2999", 1),
		"transfers has 0 postings":                                                formatImport(2),
		"minor units":                                                             strings.Replace(formatImport(2, "import-bank"), "5,", "5.0,", 1),
	} {
		require.Contains(t, h.requireResponse(path, body, http.StatusBadRequest, nil)["message"], messagePart)
	}
	h.requireBalance("import-alice", -10)
	entry := h.requireResponse("/v1/accounts/import-alice/entries", "", http.StatusOK, nil)["entries"].([]any)[0].(object)
	require.Equal(t, "1999-01-01T00:00:00.000000000Z", entry["original_time"])
}
