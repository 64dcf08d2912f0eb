//go:build cluster

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/importer"
)

func TestImportAcceptsOnlyARowThatAPermanentIDShowsToBeNew(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	const repeatedID, repeatedExternalID, needsWaiver = "another file has imported id=", "the same accounts and external_id", "set --allow-recurring-rows and --import-id"
	waiver, longID := importer.Options{AllowRecurringRows: true}, strings.Repeat("x", 200)
	for index, test := range []struct {
		// Each row is ID:AMOUNT:EXTERNAL_ID:REFERENCE:PAYEE. | starts the next file, a month later. Only the last has options.
		files         string
		options       importer.Options
		expectedFault string
	}{
		{files: "T-1:5::Fare:shop | T-2:5::Fare:shop | T-3:5::Fare:shop"},
		{files: "T-2:5::Salary:shop | T-2:5::Wages:shop", expectedFault: repeatedID},
		{files: "T-2:5:E1::shop | t-2:6:E2::shop", expectedFault: repeatedID},
		{files: "T-2:5:::shop | T-2:5:::other", expectedFault: repeatedID},
		{files: "1:7:::shop 002:5:::shop | 3:8:::shop | 4:9:::shop 2:5:::shop", expectedFault: repeatedID},
		{files: "1:5:::shop 1:6:::shop | 1:11:::shop", expectedFault: repeatedID},
		{files: "1:5:::shop | 1:5:::shop", options: waiver, expectedFault: repeatedID},
		{files: "1:5:::shop | 1:5:::shop", options: importer.Options{AllowEqualRows: true}, expectedFault: repeatedID},
		{files: longID + "a:5:::shop | " + longID + "b:5:::shop"},
		{files: longID + "a:5:::shop | " + longID + "A:6:::shop", expectedFault: repeatedID},

		{files: ":5:E1::shop | :5:E2::shop"},
		{files: ":5:E1::shop | 2:5:E2::shop"},
		{files: "1:5:E1::shop | 2:5:E1::other"},
		{files: ":5:E1::shop | :5:E1::other", expectedFault: needsWaiver},
		{files: "1:5:E1::shop | :5:E1::other", expectedFault: needsWaiver},
		{files: ":5:E1::shop | 1:5:E1::other", expectedFault: needsWaiver},
		{files: ":5:E1::shop | :5:E1::other", options: waiver},
		{files: "1:5:E1::shop | 2:6:E1::shop", expectedFault: repeatedExternalID},
		{files: ":5:E1::shop | :5:E1::shop", options: waiver, expectedFault: repeatedExternalID},
		{files: "1:5:E1::shop | 2:5:E1::shop", options: importer.Options{AllowRepeatedExternalIDs: true}},

		{files: ":5::January:shop | :6::February:shop", expectedFault: needsWaiver},
		{files: ":5::January:shop | :6::February:other", expectedFault: needsWaiver},
		{files: "1:5:::shop | :6:::shop", expectedFault: needsWaiver},
		{files: "1:5:::shop | 2:6:::shop :7:::shop", expectedFault: needsWaiver},
		{files: "1:5:::shop :6:::shop 3:7:::shop | 4:8:::shop", expectedFault: needsWaiver},
		{files: "1:5:::shop | :5:E1::shop", expectedFault: needsWaiver},
		{files: ":5:E1::shop | 1:5:::shop", expectedFault: needsWaiver},
		{files: "NULL:5:::shop | 2:5:::shop", expectedFault: needsWaiver},
		{files: "1:5:::shop | 2.01903E+15:5:::shop", expectedFault: needsWaiver},
		{files: ":5:E1::shop | :5:NOTPROVIDED::shop", expectedFault: needsWaiver},
		{files: "1:5:::shop | 1:5:::shop", options: importer.Options{AllowRepeatedIDs: true}, expectedFault: needsWaiver},
		{files: ":5:E1::shop | :5:E1::shop", options: importer.Options{AllowRepeatedExternalIDs: true}, expectedFault: needsWaiver},
		{files: ":5:::shop | :5:::shop", options: waiver},
		{files: ":5:::shop | 1:5:::shop", options: waiver},
		{files: "1:5:::shop | 1:5:::shop", options: importer.Options{AllowRepeatedIDs: true, AllowRecurringRows: true}},
	} {
		bankID, files := fmt.Sprint("bank-", index), strings.Split(test.files, "|")
		runImport := func(fileIndex int, options importer.Options) error {
			content := "id,amount,external_id,reference,credit_account_id,debit_account_id,original_time,currency,allow_negative\n" +
				fmt.Sprintf("bank-%[1]d,,,,,,,EUR,true\nshop-%[1]d,,,,,,,EUR,\nother-%[1]d,,,,,,,EUR,\n", index)
			for row := range strings.FieldsSeq(files[fileIndex]) {
				content += fmt.Sprintf("%s-%d,%s,2019-%02d-28T00:00:00Z,EUR,\n", strings.ReplaceAll(row, ":", ","), index, bankID, fileIndex+1)
			}
			options.Ledger, options.Import, options.JoinRows = api.Ledger, api.Import, true
			options.RetryTimeout, options.OnProgress = time.Minute, func(string, int64, int64) {}
			if options.AllowRecurringRows || options.AllowEqualRows {
				options.ImportID = bankID
			}
			_, err := importer.Run(t.Context(), writeTemporaryFile(t, content), options)
			return err
		}
		readBalance := func() int64 {
			bank, err := api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: bankID})
			require.NoError(t, err)
			return bank.Balance
		}
		for fileIndex := range len(files) - 1 {
			require.NoError(t, runImport(fileIndex, importer.Options{}), test.files)
		}
		balance, err := readBalance(), runImport(len(files)-1, test.options)
		if test.expectedFault != "" {
			require.ErrorContains(t, err, test.expectedFault, test.files)
		} else {
			require.NoError(t, err, test.files)
		}
		require.Equal(t, test.expectedFault != "", readBalance() == balance, test.files)
	}
}

func TestWaivedImportCannotShareASecondWithAnother(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(importID, flag string, fractions ...string) []string {
		content := importHeader + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"
		for _, fraction := range fractions {
			content += ",EUR,,bank,shop,1,2019-03-01T14:30:" + fraction + "Z,\n"
		}
		return []string{"import", clusterFlag, "--import-id=" + importID, flag, writeTemporaryFile(t, content)}
	}
	const waiver, refusal = "--allow-recurring-rows", "already has an entry at this time from another import"
	runKalden(t, buildArgs("first", waiver, "00.7")...)
	requireKaldenFailure(t, refusal, buildArgs("second", waiver, "00.7")...)
	requireKaldenFailure(t, refusal, buildArgs("second", waiver, "00.8")...)
	// The entries of the import itself do not count, and do not hide those of another.
	runKalden(t, buildArgs("second", waiver, "01")...)
	runKalden(t, buildArgs("second", waiver, "01", "01")...)
	runKalden(t, buildArgs("third", "--allow-equal-rows", "01")...)
	runKalden(t, buildArgs("second", "--allow-equal-rows", "01", "01", "01")...)
	requireKaldenFailure(t, refusal, buildArgs("second", waiver, "01", "01", "01", "01")...)
	require.Equal(t, "5", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
}

func TestImportContinuesOneThatStoredNoIDs(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	clusterFlag := "--cluster=" + cluster.GetClusterFile()
	buildArgs := func(ids string, flags ...string) []string {
		content := importHeader + "bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"
		for id := range strings.FieldsSeq(ids) {
			content += id + ",EUR,,bank,shop,1,2019-03-01T00:00:00Z," + id + "\n"
		}
		return append([]string{"import", clusterFlag, writeTemporaryFile(t, content)}, flags...)
	}
	runKalden(t, buildArgs("a b", "--allow-repeated-ids")...)
	runKalden(t, buildArgs("a b c")...)
	runKalden(t, buildArgs("a b c d", "--allow-repeated-ids")...)
	require.EqualValues(t, 4, runKaldenJSON(t, buildArgs("a b c d e")...)["existing_transfer_count"])
	requireKaldenFailure(t, "line 6: an earlier run has imported another transfer", buildArgs("a b x d e")...)
	requireKaldenFailure(t, "some of them have no id", buildArgs("f")...)

	api := devclustertest.OpenClient(t, cluster)
	page, err := api.Ledger.ListEntries(t.Context(), &kaldenv1.ListEntriesRequest{Id: "shop"})
	require.NoError(t, err)
	var sourceIDs []string
	for _, entry := range page.Entries {
		transfer, err := api.Ledger.GetTransfer(t.Context(), &kaldenv1.GetTransferRequest{TransferId: entry.TransferId})
		require.NoError(t, err)
		require.Equal(t, entry.SourceId, transfer.SourceId)
		sourceIDs = append(sourceIDs, entry.SourceId)
	}
	require.Equal(t, []string{"", "", "c", "", "e"}, sourceIDs)
	runKalden(t, "audit", clusterFlag)

	_, err = api.Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: "invalid", Transfers: []*kaldenv1.ImportedTransfer{{
		Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "shop", Amount: 1, Currency: "EUR"}}, OriginalTime: "2019-03-02T00:00:00Z", SourceId: "a\nb",
	}}})
	require.ErrorContains(t, err, `transfers[0].source_id="a\nb"`)
}

func TestImportStoresNoRoundedIDAndNoSecondHeader(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	buildArgs := func(content string, flags ...string) []string {
		return append([]string{"import", "--cluster=" + cluster.GetClusterFile(), writeTemporaryFile(t, content)}, flags...)
	}
	const accounts = "id,currency,owner_id\nbank,EUR,\nshop,EUR,\n"
	const transfers = "debit_account_id,credit_account_id,amount,currency,original_time,external_id\nbank,shop,1,EUR,2019-03-01T00:00:00Z,2.01903E+15\n"
	for _, header := range []string{"owner_id,currency,id", "account_id,Currency,owner_id", "\ufeffcurrency,id,owner_id"} {
		requireKaldenFailure(t, "written nothing:\nline 4: it is a header with other columns than line 1", buildArgs(accounts+header+"\n")...)
	}
	requireKaldenFailure(t, `line 4: id="1.2E15" is a number that a spreadsheet has rounded`, buildArgs(accounts+"1.2E15,EUR,\n")...)
	requireKaldenFailure(t, `line 4: owner_id="1.2E15" is a number`, buildArgs(accounts+"alice,EUR,1.2E15\n")...)
	runKalden(t, buildArgs(accounts)...)
	requireKaldenFailure(t, `line 2: external_id="2.01903E+15" is a number`, buildArgs(transfers, "--allow-overdrawn")...)

	// A row that an earlier release has imported cannot change.
	_, err := devclustertest.OpenClient(t, cluster).Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: "earlier", Transfers: []*kaldenv1.ImportedTransfer{{
		Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "shop", Amount: 1, Currency: "EUR"}}, OriginalTime: "2019-03-01T00:00:00Z", ExternalId: "2.01903E+15",
	}}})
	require.NoError(t, err)
	runKalden(t, buildArgs(transfers+"shop,bank,1,EUR,2019-03-02T00:00:00Z,E2E-2\n", "--import-id=earlier")...)
}
