package workload

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// statementLedger is a fakeLedger that keeps the entries of its transfers.
type statementLedger struct {
	fakeLedger
	// changePage may change each response.
	changePage func(*kaldenv1.ListEntriesRequest, *kaldenv1.ListEntriesResponse)

	entryMutex sync.Mutex
	entries    map[string][]*kaldenv1.Entry
}

func (l *statementLedger) addEntries(request *kaldenv1.TransferRequest, result *kaldenv1.TransferResult) {
	addEntry := func(accountID, counterpartyID string, amount int64) {
		entries := l.entries[accountID]
		entry := &kaldenv1.Entry{
			SequenceNumber: uint64(len(entries) + 1), TransferId: result.TransferId, CommitTimestamp: result.CommitTimestamp,
			Amount: amount, Balance: amount, CounterpartyAccountIds: []string{counterpartyID}, Reference: request.Reference,
		}
		if len(entries) > 0 {
			entry.Balance += entries[len(entries)-1].Balance
		}
		l.entries[accountID] = append(entries, entry)
	}
	for _, posting := range request.Postings {
		addEntry(posting.DebitAccountId, posting.CreditAccountId, -posting.Amount)
		addEntry(posting.CreditAccountId, posting.DebitAccountId, posting.Amount)
	}
}

func (l *statementLedger) PostOperationAsync(operation kaldenv1.Operation, callback func(*kaldenv1.TransferResult)) error {
	l.entryMutex.Lock()
	defer l.entryMutex.Unlock()
	l.hook = func(result *kaldenv1.TransferResult) time.Duration {
		if result.Outcome == kaldenv1.Outcome_COMMITTED && !result.Replayed {
			l.addEntries(operation.(*kaldenv1.TransferRequest), result)
		}
		return 0
	}
	return l.fakeLedger.PostOperationAsync(operation, callback)
}

// ListEntriesAsync takes the number of remaining entries as the page token.
func (l *statementLedger) ListEntriesAsync(request *kaldenv1.ListEntriesRequest, callback func(*kaldenv1.ListEntriesResponse, error)) error {
	l.entryMutex.Lock()
	entries, page := l.entries[request.Id], &kaldenv1.ListEntriesResponse{Timestamp: rand.Uint64()}
	l.entryMutex.Unlock()
	remainingCount, _ := strconv.Atoi(request.PageToken)
	for remainingCount = cmp.Or(remainingCount, len(entries)); remainingCount > 0 && len(page.Entries) < int(request.PageSize); remainingCount-- {
		page.Entries = append(page.Entries, proto.CloneOf(entries[remainingCount-1]))
	}
	if remainingCount > 0 {
		page.NextPageToken = strconv.Itoa(remainingCount)
	}
	l.changePage(request, page)
	callback(page, nil)
	return nil
}

func runWithStatements(t *testing.T, options Options, load Load, changePage func(*kaldenv1.ListEntriesRequest, *kaldenv1.ListEntriesResponse)) (report *Report, recorded *history) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ledger := &statementLedger{fakeLedger: fakeLedger{timestamps: map[string]uint64{}}, changePage: changePage, entries: map[string][]*kaldenv1.Entry{}}
		r := newRunWithOptions(ledger, options, load)
		requests := r.accounts.buildFundings(listIndexes(0, r.accounts.getSourceIndex()), func() string { return "funding" })
		for round := 0; r.mix.isApp && round < initialRoundCount; round++ {
			requests = append(requests, r.accounts.buildInitialTransfers(round, 0, r.accounts.agedCount)...)
		}
		for _, request := range requests {
			ledger.addEntries(request, ledger.getResult(request.RequestKey))
		}
		for index := 0; r.mix.isApp && index < r.accounts.agedCount; index++ {
			require.Len(t, ledger.entries[r.accounts.getID(index)], 25)
		}
		var err error
		report, err = r.executeLoad(t.Context(), false, func(string, int64, int64) {})
		require.NoError(t, err)
		recorded = r.history
	})
	return report, recorded
}

func TestAppHasTheSpecifiedTraffic(t *testing.T) {
	const transferCount = 10_000
	var mutex sync.Mutex
	counts, references := map[string]float64{}, map[string]bool{}
	load := Load{Rate: transferCount, Duration: time.Second, OnResult: func(result Result) {
		mutex.Lock()
		defer mutex.Unlock()
		if counts[string(result.Kind)]++; result.Kind == KindStatement && result.IsMerchant {
			counts["merchant page"]++
		} else if result.Kind == KindTransfer && len(result.Request.Reference) == 30 {
			references[result.Request.Reference] = true
		}
	}}
	tokenCount := 0.0
	report, recorded := runWithStatements(t, Options{Workload: "app", AccountCount: 1000}, load, func(request *kaldenv1.ListEntriesRequest, page *kaldenv1.ListEntriesResponse) {
		if request.PageToken == "" && page.NextPageToken != "" && request.PageSize == 25 && request.Descending && !request.AmountsOnly {
			tokenCount++
		}
	})
	require.Empty(t, recorded.violations)
	require.True(t, report.IsSustained)
	require.InDelta(t, 24.5, report.EntriesPerPage, 0.5)
	require.EqualValues(t, counts["transfer"], len(references))
	require.EqualValues(t, 2*transferCount, counts["balance"])
	require.EqualValues(t, transferCount, counts["statement"])
	require.Zero(t, counts["lookup"])
	// These tolerances are at least six standard deviations.
	require.InDelta(t, 0.05*tokenCount, counts["next_page"], 135)
	require.InDelta(t, 0.7*0.12/2*transferCount, counts["merchant page"], 150)
	require.GreaterOrEqual(t, recorded.checkedEntryCount.Load(), int64(2*transferCount))
}

func TestAppIsNotSustainedWithShortPages(t *testing.T) {
	report, recorded := runWithStatements(t, Options{Workload: "app", AccountCount: minAccountCount}, Load{Rate: 100, Duration: time.Second},
		func(_ *kaldenv1.ListEntriesRequest, page *kaldenv1.ListEntriesResponse) {
			page.Entries, page.NextPageToken = page.Entries[:min(len(page.Entries), minAppEntriesPerPage-1)], ""
		})
	require.Empty(t, recorded.violations)
	require.False(t, report.IsSustained)
}

func TestGapBetweenPagesIsAViolation(t *testing.T) {
	_, recorded := runWithStatements(t, Options{Workload: "app", AccountCount: minAccountCount}, Load{Rate: 1000, Duration: time.Second},
		func(request *kaldenv1.ListEntriesRequest, page *kaldenv1.ListEntriesResponse) {
			if request.PageToken != "" && len(page.Entries) > 1 {
				page.Entries = page.Entries[1:]
			}
		})
	require.NotEmpty(t, recorded.violations)
	require.Contains(t, recorded.violations[0], "next_page read")
}

func TestWrongEntryDetailsAreViolations(t *testing.T) {
	for _, selection := range []struct {
		workload, name string
		isSelected     func(index int, entry *kaldenv1.Entry) bool
	}{
		{"mixed", "transfers", func(_ int, entry *kaldenv1.Entry) bool { return entry.SequenceNumber > 1 }},
		{"mixed", "fundings", func(_ int, entry *kaldenv1.Entry) bool { return entry.SequenceNumber == 1 }},
		{"app", "first of page", func(index int, _ *kaldenv1.Entry) bool { return index == 0 }},
		{"app", "last of page", func(index int, _ *kaldenv1.Entry) bool { return index == appPageSize-1 }},
		{"app", "initial transfers", func(_ int, entry *kaldenv1.Entry) bool {
			return entry.TransferId > 1 && entry.TransferId <= 100*initialRoundCount
		}},
	} {
		options := Options{Workload: selection.workload, AccountCount: 100}
		otherID := newAccountSet(options).getID(77)
		for name, corrupt := range map[string]func(*kaldenv1.Entry){
			"":                   func(*kaldenv1.Entry) {},
			"no details":         func(entry *kaldenv1.Entry) { entry.CounterpartyAccountIds, entry.Reference = nil, "" },
			"other counterparty": func(entry *kaldenv1.Entry) { entry.CounterpartyAccountIds[0] = otherID },
			"other reference":    func(entry *kaldenv1.Entry) { entry.Reference = "?" + entry.Reference[min(len(entry.Reference), 1):] },
		} {
			_, recorded := runWithStatements(t, options, Load{Rate: 1000, Duration: time.Second}, func(request *kaldenv1.ListEntriesRequest, page *kaldenv1.ListEntriesResponse) {
				for index, entry := range page.Entries {
					if request.Id != otherID && selection.isSelected(index, entry) {
						corrupt(entry)
					}
				}
			})
			require.Equal(t, name != "", recorded.violationCount > 0, "workload=%s selection=%q corruption=%q violations=%q", selection.workload, selection.name, name, recorded.violations)
		}
	}
}

// BenchmarkPageDetails measures what the workload app adds to one transfer: its reference, its slot and the check of one page.
func BenchmarkPageDetails(b *testing.B) {
	recorded := newHistory(Options{Workload: "app", AccountCount: minAccountCount})
	call, entry := &transferCall{transfer: transfer{creditIndex: 1, amount: 1}}, &kaldenv1.Entry{Amount: 1, CounterpartyAccountIds: []string{recorded.accounts.getID(0)}}
	page := &kaldenv1.ListEntriesResponse{Entries: []*kaldenv1.Entry{entry, entry}}
	b.ReportAllocs()
	for b.Loop() {
		call.transferID++
		call.buildRequest(recorded.accounts)
		recorded.commits.storeTransfer(&call.transfer)
		entry.TransferId, entry.Reference = call.transferID, call.request.Reference
		recorded.checkPageDetails(call.posting.CreditAccountId, page)
	}
	require.Empty(b, recorded.violations)
}
