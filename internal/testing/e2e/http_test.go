//go:build cluster

package e2e

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testHTTPCalls(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("http")
	h.requireResponse("/v1/accounts", `{"id": "http-alice", "currency": "EUR"}`, http.StatusOK, object{"id": "http-alice", "allow_negative": false, "balance": "0"})
	h.requireResponse("/v1/accounts", `{"id": "http-alice", "currency": "USD"}`, http.StatusConflict, nil)
	h.requireResponse("/v1/accounts", `{"id": "http:a.b:batch", "currency": "EUR"}`, http.StatusOK, nil)
	h.requireBalance("http:a.b:batch", 0)
	h.requireResponse("/v1/accounts/http-nobody", "", http.StatusNotFound, nil)

	first := h.requireResponse("/v1/transfers", formatDeposit("http", "1", 100), http.StatusOK, object{"request_key": "http-1", "outcome": "COMMITTED", "replayed": false, "is_final": true})
	replayed := object{"outcome": "COMMITTED", "transfer_id": first["transfer_id"], "commit_timestamp": first["commit_timestamp"], "replayed": true}
	h.requireResponse("/v1/transfers", formatDeposit("http", "1", `"100"`), http.StatusOK, replayed)
	h.requireResponse("/v1/requests/http-1", "", http.StatusOK, object{"outcome": "COMMITTED", "transfer_id": first["transfer_id"]})
	h.requireResponse("/v1/requests:cancel", `{"request_key": "http-1"}`, http.StatusOK, object{"outcome": "COMMITTED", "transfer_id": first["transfer_id"]})
	h.requireResponse("/v1/transfers", formatDeposit("http", "1", 101), http.StatusUnprocessableEntity, object{
		"outcome": "INVALID", "reason": "REQUEST_KEY_REUSED", "is_final": false, "identity": "admin",
		"original_outcome": "COMMITTED", "original_transfer_id": first["transfer_id"],
	})
	h.requireResponse("/v1/transfers", formatDeposit("absent", "1", 1), http.StatusPaymentRequired, object{"outcome": "REFUSED", "reason": "ACCOUNT_NOT_FOUND"})
	h.requireResponse("/v1/requests/absent-1", "", http.StatusOK, object{"outcome": "REFUSED"})
	withdrawal := strings.NewReplacer("debit", "credit", "credit", "debit").Replace(formatDeposit("http", "2", 101))
	h.requireResponse("/v1/transfers", withdrawal, http.StatusPaymentRequired, object{"outcome": "REFUSED", "reason": "INSUFFICIENT_FUNDS"})
	const maxPosting = `{"debit_account_id": "http-bank", "credit_account_id": "http-alice", "amount": "9223372036854775807", "currency": "EUR"}`
	overflow := object{"outcome": "REFUSED", "reason": "BALANCE_OVERFLOW"}
	h.requireResponse("/v1/transfers", `{"request_key": "http-overflow", "postings": [`+maxPosting+`,`+maxPosting+`]}`, http.StatusPaymentRequired, overflow)
	h.requireResponse("/v1/requests/http-overflow", "", http.StatusOK, overflow)
	h.requireResponse("/v1/requests/http-3", "", http.StatusOK, object{"outcome": "NOT_FOUND"})
	h.requireResponse("/v1/requests:cancel", `{"request_key": "http-3"}`, http.StatusOK, object{"outcome": "CANCELLED"})
	h.requireResponse("/v1/transfers", formatDeposit("http", "3", 1), http.StatusPaymentRequired, object{"outcome": "CANCELLED"})
	h.requireResponse("/v1/transfers", "\uFEFF"+formatDeposit("http", "4", 20), http.StatusOK, nil)

	h.requireBalance("http-alice", 120)
	h.requireResponse(fmt.Sprint("/v1/accounts/http-alice?timestamp=", first["commit_timestamp"]), "", http.StatusOK, object{"balance": "100"})
	h.requireResponse("/v1/balances:read", `{"account_ids": ["http-alice", "http-bank"]}`, http.StatusOK, object{"balances": []any{
		object{"account_id": "http-alice", "balance": "120"}, object{"account_id": "http-bank", "balance": "-120"},
	}})
	page := h.requireResponse("/v1/accounts/http-bank/entries?page_size=1&descending=true", "", http.StatusOK, nil)
	h.requireResponse("/v1/accounts/http-bank/entries?descending=true&page_token="+url.QueryEscape(page["next_page_token"].(string)), "", http.StatusOK, object{
		"next_page_token": "",
		"entries": []any{object{
			"sequence_number": "1", "transfer_id": first["transfer_id"], "commit_timestamp": first["commit_timestamp"], "amount": "-100", "balance": "-100",
			"commit_time": first["commit_time"], "counterparty_account_ids": []any{"http-alice"}, "reference": "", "value_date": "", "external_id": "", "source_id": "",
			"reverses": "0", "hold_id": "0", "original_time": "",
		}},
	})
	record := h.requireResponse(fmt.Sprintf("/v1/transfers/%s/evidence", first["transfer_id"]), "", http.StatusOK, object{"commit_timestamp": first["commit_timestamp"]})
	for _, field := range []string{"record", "signature", "key_id"} {
		require.NotEmpty(t, record[field], field)
	}
	h.requireResponse("/v1/transfers/1/evidence", "", http.StatusNotFound, nil)
	for _, key := range []string{"http//+a/b==", "http/../x/", "/http:cancel"} {
		h.requireResponse("/v1/requests:cancel", fmt.Sprintf(`{"request_key": %q}`, key), http.StatusOK, nil)
		for _, spelling := range []string{key, url.PathEscape(key), url.QueryEscape(key)} {
			h.requireResponse("/v1/requests/"+spelling, "", http.StatusOK, object{"request_key": key, "outcome": "CANCELLED"})
		}
	}
	h.requireResponse("/v1/requests/http%252F1", "", http.StatusBadRequest, nil)
	h.requireResponse("/v1/accounts/http-bank/entries?to=2020-01-01T00:00:00+01:00", "", http.StatusOK, object{"entries": []any{}})
	h.requireResponse("/v1/nothing", "", http.StatusNotFound, nil)
	h.requireResponse("/v1/holds", "", http.StatusMethodNotAllowed, nil)
	h.requireResponse("/v1/status", "", http.StatusOK, object{"live_node_count": 3.0})
}

func (f *fixture) testHTTPBadInput(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	h.openAccounts("bad")
	valid := formatDeposit("bad", "1", 1)
	replace := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	for _, test := range []struct{ path, body, expectedMessage string }{
		{"/v1/transfers", valid[:40], "invalid JSON"},
		{"/v1/transfers", valid + valid, "invalid JSON"},
		{"/v1/transfers", "\xff", "invalid JSON"},
		{"/v1/transfers", " ", "request_key"},
		{"/v1/transfers", replace(`"currency"`, `"curency"`), `unknown field "curency"`},
		{"/v1/transfers", replace(`"postings"`, `"request_key": "other", "postings"`), `duplicate field "request_key"`},
		{"/v1/transfers", replace("bad-1", "bad 1"), `request_key="bad 1"`},
		{"/v1/transfers", replace("bad-alice", "bad-bank"), "postings[0].credit_account_id"},
		{"/v1/transfers", formatDeposit("bad", "1", 0), "postings[0].amount=0"},
		{"/v1/transfers", formatDeposit("bad", "1", 1.5), "amount: 1.5"},
		{"/v1/transfers", formatDeposit("bad", "1", `"25.00"`), `postings[0].amount: "25.00" must be a whole number of minor units`},
		{"/v1/transfers", formatDeposit("bad", "1", `25.0`), "amount: 25.0 must"},
		{"/v1/transfers", formatDeposit("bad", "1", `2.5e1`), "amount: 2.5e1 must"},
		{"/v1/transfers", formatDeposit("bad", "1", `"1,000"`), `amount: "1,000" must`},
		{"/v1/transfers", formatDeposit("bad", "1", `"25\u002e00"`), "whole number"},
		{"/v1/transfers", strings.Replace(formatDeposit("bad", "1", `1.000`), "amount", `\u0061mount`, 1), "amount: 1.000 must"},
		{"/v1/balances:read", `{"accountIds": ["bad-alice"], "timestamp": 1.7992241e18}`, "timestamp: 1.7992241e18 must"},
		{"/v1/balances:read", `{"account_ids": ["bad-alice"], "timestamp": 1799224100}`, "timestamp=1799224100 would mean 1970"},
		{"/v1/accounts/bad-alice/entries?max_timestamp=20270101", "", "max_timestamp=20270101 would mean 1970"},
		{"/v1/accounts/bad-alice/entries?page_size=1.0", "", "page_size"},
		{"/v1/accounts/bad-alice/entries?page_size=025", "", "leading zero"},
		{"/v1/accounts/bad-alice/entries?page_size=1&pageSize=2", "", "duplicate field"},
		{"/v1/audit/accounts?timestamp=1799224100205", "", "timestamp=1799224100205 would mean 1970"},
		{"/v1/audit/entries?timestamp=1799224100205", "", "timestamp=1799224100205 would mean 1970"},
		{"/v1/transfers/010/evidence", "", `transfer_id="010"`},
		{"/v1/transfers", formatDeposit("bad", "1", `"9223372036854775808"`), "amount"},
		{"/v1/transfers", valid + strings.Repeat(" ", 32<<20), "33554432 bytes"},
		{"/v1/transfers?dry_run=true", valid, `"dry_run"`},
		{"/v1/transfers:batch", `{"transfers": [` + valid + `], "atomic": true}`, `"atomic"`},
		{"/v1/transfers:batch", `{"transfers": [` + valid, "invalid JSON"},
		{"/v1/transfers:batch", `{"transfers": ` + valid + `}`, `"transfers"`},
		{"/v1/transfers:batch", `[` + valid + `]`, "invalid JSON"},
		{"/v1/transfers:batch", `{"transfers": [` + strings.Repeat(valid+",", 10_000) + `{"x": 1}]}`, "transfers has 10001 items"},
		{"/v1/accounts", `{"id": "bad-new", "currency": "EUR", "balance": 5}`, `"balance"`},
		{"/v1/accounts", `{"id": "..", "currency": "EUR"}`, `id=".."`},
		{"/v1/accounts/bad-alice?timestmp=1", "", `"timestmp"`},
		{"/v1/accounts/bad-alice?id=bad-bank", "", `"id"`},
		{"/v1/accounts/bad-alice?timestamp=yesterday", "", "timestamp"},
		{"/v1/accounts/bad-alice?timestamp=18000000000000000000", "", "timestamp"},
		{"/v1/accounts/bad%FF", "", "id="},
		{"/v1/accounts/bad-alice/entries?page_size=1001", "", "page_size"},
		{"/v1/accounts/bad-alice/entries?page_token=abc", "", "page_token"},
		{"/v1/requests/bad-1?wait=true", "", `"wait"`},
		{"/v1/transfers/abc/evidence", "", "transfer_id"},
	} {
		response := h.requireResponse(test.path, test.body, http.StatusBadRequest, nil)
		require.Contains(t, response["message"], test.expectedMessage)
		if path, _, _ := strings.Cut(test.path, "?"); path == "/v1/transfers" {
			require.Subset(t, response, object{"outcome": "INVALID", "is_final": false, "identity": "admin"})
		}
	}
	h.requireBalance("bad-alice", 0)
	h.requireResponse("/v1/accounts/bad-new", "", http.StatusNotFound, nil)
	h.requireResponse("/v1/transfers", valid, http.StatusOK, object{"replayed": false})
}

func (f *fixture) testHTTPBatches(t *testing.T) {
	h := newHTTPClient(t, f.admin)
	opened := h.requireResponse("/v1/accounts:batch", `{"accounts": [{"id": "batch-bank", "currency": "EUR", "allow_negative": true},
		{"id": "batch-bob", "currency": "EUR", "owner": "Bob"}, {"id": "batch-alice", "currency": "EUR"}]}`, http.StatusOK, nil)["results"].([]any)
	require.Len(t, opened, 3)
	require.NotContains(t, opened[0], "error")
	require.NotContains(t, opened[1], "account")
	require.Contains(t, opened[1].(object)["error"].(object)["message"], `"owner"`)
	require.Equal(t, "batch-alice", opened[2].(object)["account"].(object)["id"])

	h.requireResponse("/v1/transfers:batch", `{"transfers": []}`, http.StatusOK, object{"results": []any{}})
	transfers := make([]string, 10_000)
	for index := range transfers {
		transfers[index] = formatDeposit("batch", strconv.Itoa(index), 1)
	}
	invalid := map[int]string{1: formatDeposit("batch", "1", `"many"`), 2: formatDeposit("batch", "2", -1), 3: `{"request_key": "batch-3", "x": 1}`}
	invalid[4] = formatDeposit("batch", "4", `"25.00"`)
	for index, transfer := range invalid {
		transfers[index] = transfer
	}
	results := h.requireResponse("/v1/transfers:batch", `{"transfers": [`+strings.Join(transfers, ",")+`]}`, http.StatusOK, nil)["results"].([]any)
	require.Len(t, results, len(transfers))
	for index, result := range results {
		expected := "COMMITTED"
		if invalid[index] != "" {
			expected = "INVALID"
		}
		require.Equal(t, expected, result.(object)["outcome"], result)
		require.Equal(t, "batch-"+strconv.Itoa(index), result.(object)["request_key"])
	}
	h.requireBalance("batch-alice", len(transfers)-len(invalid))
}

func (f *fixture) testHTTPVersions(t *testing.T) {
	for _, protocols := range [][]string{nil, {"http/1.1"}, {"h2"}, {"h2", "http/1.1"}} {
		h := newHTTPClient(t, f.admin)
		h.transport.Protocols = new(http.Protocols)
		h.transport.Protocols.SetHTTP1(len(protocols) != 1 || protocols[0] != "h2")
		h.transport.Protocols.SetHTTP2(len(protocols) > 0 && protocols[0] == "h2")
		h.transport.TLSClientConfig.NextProtos = protocols
		h.transport.TLSClientConfig.MaxVersion = tls.VersionTLS12
		// The first request exceeds the initial HTTP/2 window.
		for range 2 {
			h.requireResponse("/v1/accounts", strings.Repeat(" ", 100_000)+`{"id": "versions", "currency": "EUR"}`, http.StatusOK, nil)
		}
	}
}

func (f *fixture) testOperationalEndpoints(t *testing.T) {
	admin, anonymous := newHTTPClient(t, f.admin), newHTTPClient(t, f.admin)
	anonymous.header.Del("Authorization")
	for _, test := range []struct {
		path, expectedContent string
		anonymousStatus       int
	}{
		{"/healthz", "ok", http.StatusOK},
		{"/readyz", "ok", http.StatusOK},
		{"/openapi.json", "/v1/transfers:batch", http.StatusOK},
		{"/metrics", `kalden_gateway_transfer_duration_seconds_count{outcome="COMMITTED"}`, http.StatusUnauthorized},
		{"/debug/pprof/goroutine?debug=1", "goroutine profile", http.StatusUnauthorized},
	} {
		httpStatus, content := admin.sendRequest(test.path, "")
		require.Equal(t, http.StatusOK, httpStatus, test.path)
		require.Contains(t, content, test.expectedContent)
		httpStatus, _ = anonymous.sendRequest(test.path, "")
		require.Equal(t, test.anonymousStatus, httpStatus, test.path)
	}
}
