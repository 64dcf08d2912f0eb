package search_test

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/search"
)

func TestTrialBalanceTellsWhetherItLacksImportedHistory(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	getPresent := func() uint64 {
		return runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{}).Timestamp
	}
	importTransfer := func(originalTimestamp uint64) {
		response := runCall(f, ledger.NewImportCall("test", &kaldenv1.ImportTransfersRequest{ImportId: fmt.Sprint(originalTimestamp), Transfers: []*kaldenv1.ImportedTransfer{{
			OriginalTime: time.Unix(0, int64(originalTimestamp)).UTC().Format(time.RFC3339Nano),
			Postings:     []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "deposit:1", Amount: 1, Currency: "EUR"}},
		}}}))
		require.Nil(t, response.Failure)
	}
	classifyImports := func(timestamp uint64) kaldenv1.TrialBalance_ImportedHistory {
		return runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{Timestamp: timestamp}).ImportedHistory
	}
	originalTimestamp, beforeImport := uint64(time.Date(2019, 3, 1, 0, 0, 0, 0, time.UTC).UnixNano()), getPresent()
	importTransfer(originalTimestamp)
	betweenImports, laterOriginal := getPresent(), getPresent()
	importTransfer(laterOriginal)
	expected := map[uint64]kaldenv1.TrialBalance_ImportedHistory{
		originalTimestamp - 1: kaldenv1.TrialBalance_COMPLETE, originalTimestamp: kaldenv1.TrialBalance_INCOMPLETE, beforeImport: kaldenv1.TrialBalance_INCOMPLETE,
		betweenImports: kaldenv1.TrialBalance_COMPLETE, laterOriginal: kaldenv1.TrialBalance_INCOMPLETE, getPresent(): kaldenv1.TrialBalance_COMPLETE,
	}
	requireExpected := func() {
		actual := map[uint64]kaldenv1.TrialBalance_ImportedHistory{}
		for _, timestamp := range slices.Sorted(maps.Keys(expected)) {
			actual[timestamp] = classifyImports(timestamp)
		}
		require.Equal(t, expected, actual)
	}
	requireExpected()

	f.Gateways[1].Process.Kill(true)
	f.World.RunFor(time.Second)
	require.NoError(t, f.runTask(f.gateway.Search.DropImports))
	require.Equal(t, kaldenv1.TrialBalance_IMPORTED_HISTORY_UNSPECIFIED, classifyImports(beforeImport))
	startIndexing(f.gateway)
	runCall(f, newTransferCall("later", "", 10))
	f.World.RunFor(10 * time.Second)
	requireExpected()
}

func TestTotalsSumTheClassesAndCurrenciesBeyondTheirLimit(t *testing.T) {
	totals := &search.Totals{}
	addPosting := func(class, currency string) {
		totals.AddRecord(&evidence.Record{Transfer: evidence.Transfer{Postings: []evidence.Posting{{DebitAccountID: "bank", CreditAccountID: class + ":1", Amount: 1, Currency: currency}}}})
	}
	addPosting("first", "USD")
	for index := range 1100 {
		addPosting(fmt.Sprint(index), "EUR")
	}
	for index := range 1100 {
		addPosting("0", fmt.Sprint("X", index))
	}
	addPosting("0", "EUR")
	addPosting("last", "USD")
	credits, sums := map[string]string{}, map[string]int64{}
	for _, row := range totals.ConvertRows() {
		balance, _ := new(big.Int).SetString(row.Balance, 10)
		credits[row.Class+" "+row.Currency], sums[row.Currency] = row.Credits, sums[row.Currency]+balance.Int64()
	}
	require.Len(t, credits, 2*search.MaxTotalCount+2)
	require.Subset(t, credits, map[string]string{"0 EUR": "2", "1020 EUR": "1", "* EUR": "79", "* USD": "1", "* X1022": "1", "* *": "77"})
	for currency, sum := range sums {
		require.Zero(t, sum, currency)
	}
}

func TestPastTrialBalanceReadsEachLargeRecordOnce(t *testing.T) {
	const transferCount, postingCount, idLength = 300, 128, 64
	f := newFixture(t)
	posting := &kaldenv1.Posting{DebitAccountId: strings.Repeat("a", idLength), CreditAccountId: strings.Repeat("b", idLength), Amount: 1, Currency: "EUR"}
	for _, id := range []string{posting.DebitAccountId, posting.CreditAccountId} {
		runCall(f, ledger.NewOpenAccountCall("test", &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true}))
	}
	var timestamp uint64
	for index := range transferCount {
		timestamp = runCall(f, ledger.NewTransferCall("test", &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(index), Postings: slices.Repeat([]*kaldenv1.Posting{posting}, postingCount)})).CommitTimestamp
	}
	startIndexing(f.gateway)
	runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{})
	earlierBytes := f.SumPacedBytes(background.ClassRequest)
	balance := runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{Timestamp: timestamp})
	require.Equal(t, fmt.Sprint(transferCount*postingCount), balance.Rows[0].Credits)
	f.World.RunFor(time.Second) // A node charges the result of a detached read in its next step.
	require.InEpsilon(t, transferCount*postingCount*2*idLength, f.SumPacedBytes(background.ClassRequest)-earlierBytes, 0.3)
}
