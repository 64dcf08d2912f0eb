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

func TestImportRefusesARowThatOnlyItsTimeTellsApart(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	for index, test := range []struct {
		// Each row is ID:AMOUNT:EXTERNAL_ID:VALUE_DATE:REFERENCE. Those of later are a month later.
		earlier, later string
		options        importer.Options
		isRefused      bool
	}{
		{earlier: "T-2:5:::", later: "T-2:5:::", isRefused: true},
		{earlier: "T-2:5:::", later: "T-2:5:::", options: importer.Options{ImportID: "march"}, isRefused: true},
		{earlier: "1:7::: 2:5:::Rent 3:8:::", later: "4:9::: 5:5:::RENT", isRefused: true},
		{earlier: "1:5:::Rent 1:6:::Rent", later: "1:6:::Rent", isRefused: true},
		{earlier: "1:5:::Rent 1:6:::Rent", later: "1:11:::Rent", isRefused: true},
		{earlier: "1:5:::Rent", later: "1:5:::Rent 1:6:::Rent", isRefused: true},
		{earlier: "1:11:::Rent", later: "1:5:::Rent 1:6:::Rent", isRefused: true},
		{earlier: "1:5::2019-01-02:", later: "1:5::2019-02-01:", isRefused: true},
		{earlier: "1:5:E1:2019-01-02:Rent", later: "1:5:::", isRefused: true},
		{earlier: "1:5:::", later: "1:5:E1:2019-01-02:Rent", isRefused: true},
		{earlier: "1:5:::NOTPROVIDED", later: "1:5:::Rent", isRefused: true},
		{earlier: "1:5:::2.01903E+15", later: "1:5:::2019030100012345", isRefused: true},
		{earlier: "1:5:E1::Rent", later: "1:5:NOTPROVIDED:2019-01-02:Rent", isRefused: true},
		{earlier: "1:5:E1::Rent", later: "1:5:E1::Rent", options: importer.Options{AllowRepeatedExternalIDs: true}, isRefused: true},
		{earlier: "1:5:E1::Rent", later: "1:5:E1::Rent", options: importer.Options{ImportID: "rent", AllowRecurringRows: true}, isRefused: true},
		{earlier: "1:5:::Rent", later: "2:5:::Rent", options: importer.Options{AllowRecurringRows: true}, isRefused: true},
		{earlier: "1:5:::Rent", later: "2:5:::Rent", options: importer.Options{ImportID: "standing-order", AllowRecurringRows: true}},
		{earlier: "1:5:E1::Rent", later: "1:6:E1::Rent", isRefused: true},
		{earlier: "1:5:::Rent", later: "1:6:::Rent"},
		{earlier: "1:5:::January", later: "1:5:::February"},
		{earlier: "1:5::2019-01-01:Rent", later: "1:5::2019-02-01:Rent"},
		{earlier: "1:5:E1::Rent", later: "1:5:E2::Rent"},
		// Each field of the later row occurs in an earlier one.
		{earlier: "1:5:E1::Rent 2:5::2019-01-01:Fee", later: "3:5:E2:2019-02-01:Rent 4:6:E3:2019-01-01:Fee"},
	} {
		debitID, creditID := fmt.Sprint("bank-", index), fmt.Sprint("shop-", index)
		runImport := func(rows string, month int, options importer.Options) error {
			content := fmt.Sprintf("id,amount,external_id,value_date,reference,debit_account_id,credit_account_id,original_time,currency,allow_negative\n%s,,,,,,,,EUR,true\n%s,,,,,,,,EUR,\n", debitID, creditID)
			for row := range strings.FieldsSeq(rows) {
				content += fmt.Sprintf("%s,%s,%s,2019-%02d-28T00:00:00Z,EUR,\n", strings.ReplaceAll(row, ":", ","), debitID, creditID, month)
			}
			options.Ledger, options.Import, options.Admin, options.JoinRows = api.Ledger, api.Import, api.Admin, true
			options.RetryTimeout, options.OnProgress = time.Minute, func(string, int64, int64) {}
			_, err := importer.Run(t.Context(), writeTemporaryFile(t, content), options)
			return err
		}
		readBalance := func() int64 {
			credited, err := api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: creditID})
			require.NoError(t, err)
			return credited.Balance
		}
		require.NoError(t, runImport(test.earlier, 1, importer.Options{}))
		balance, err := readBalance(), runImport(test.later, 2, test.options)
		if test.isRefused {
			require.ErrorContains(t, err, "--allow-re", "%+v", test)
		} else {
			require.NoError(t, err, "%+v", test)
		}
		require.Equal(t, test.isRefused, readBalance() == balance, "%+v", test)
	}
}

func TestResumedImportTellsItsOwnRecurringRowsFromThoseOfAnotherFile(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string, flags ...string) []string {
		return append([]string{"import", clusterFlag, "--time-zone=UTC", writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows)}, flags...)
	}
	const rents = ",EUR,,bank,shop,100,2019-02-01,Rent\n,EUR,,bank,shop,100,2019-03-01,Rent\n"
	runKalden(t, buildArgs(",EUR,,bank,shop,1,2019-01-01,Fee\n")...)
	idFlag := "--import-id=" + runKaldenJSON(t, buildArgs(rents[:len(rents)/2])...)["import_id"].(string)
	runKalden(t, buildArgs(rents)...)
	const extended = rents + ",EUR,,bank,shop,1,2019-04-01,Fee\n"
	requireKaldenFailure(t, "set --allow-recurring-rows and "+idFlag, buildArgs(extended)...)
	runKalden(t, buildArgs(extended, "--allow-recurring-rows", idFlag)...)
	runKalden(t, buildArgs(extended)...)
	require.Equal(t, "202", runKaldenJSON(t, "account", "show", clusterFlag, "shop")["balance"])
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

func TestImportComparesTheNetAmountOfBothAccounts(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	buildArgs := func(rows string) []string {
		const accounts = "bank,EUR,true,,,,,\nalice,EUR,true,,,,,\nshop,EUR,,,,,,\nfees,EUR,,,,,,\n"
		return []string{"import", clusterFlag, "--time-zone=UTC", "--join-rows", writeTemporaryFile(t, importHeader+accounts+rows)}
	}
	formatOrder := func(id, date, reference string) string {
		return fmt.Sprintf("%[1]s,EUR,,alice,shop,100,%[2]s,%[3]s\n%[1]s,EUR,,alice,shop,200,%[2]s,%[3]s\n%[1]s,EUR,,alice,fees,5,%[2]s,%[3]s\n", id, date, reference)
	}
	runKalden(t, buildArgs(strings.Repeat(",EUR,,bank,shop,1,2019-01-01,\n", 5)+formatOrder("1", "2019-02-01", "Order 1"))...)
	requireKaldenFailure(t, "line 6: another file has imported this row", buildArgs("2,EUR,,alice,shop,300,2019-02-02,Order 1")...)
	// A committed row is in the statements of alice and of fees, and counts once.
	first := formatOrder("3", "2019-03-01", "Subscription")
	runKalden(t, buildArgs(first)...)
	runKalden(t, buildArgs(first+formatOrder("4", "2019-04-01", "Subscription"))...)
}
