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

func TestImportRefusesTheExternalIDOfAnEarlierFile(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	for _, id := range []string{"bank", "shop"} {
		_, err := api.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true})
		require.NoError(t, err)
	}
	runImport := func(allowsRepetition bool, rows ...string) error {
		content := "id,external_id,debit_account_id,credit_account_id,amount,currency,original_time\n" + strings.Join(rows, "")
		options := importer.Options{
			Ledger: api.Ledger, Import: api.Import, Format: importer.Format{JoinRows: true}, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
		}
		if allowsRepetition {
			options.AllowRepeatedExternalIDs, options.AllowRecurringRows, options.ImportID = true, true, "standing-order"
		}
		_, err := importer.Run(t.Context(), writeTemporaryFile(t, content), options)
		return err
	}
	formatRow := func(id, externalID string, amount, month int) string {
		return fmt.Sprintf("%s,%s,bank,shop,%d,EUR,2019-%02d-01T00:00:00Z\n", id, externalID, amount, month)
	}
	// The last rows are on the second page of a statement.
	var january []string
	for index := range 1100 {
		january = append(january, formatRow("", fmt.Sprint("E2E-", index), 1, 1))
	}
	require.NoError(t, runImport(false, append(january, formatRow("joined", "E2E-J", 20, 1), formatRow("joined", "E2E-J", 30, 1))...))

	const refusal = "line 3: another file has imported a posting with the same accounts and external_id"
	for _, copied := range []string{formatRow("", "E2E-0", 1, 2), formatRow("", "e2e-1099", 1, 2), formatRow("", "E2E-J", 30, 2), formatRow("", "E2E-J", 50, 2), formatRow("", "E2E-0", 300, 2)} {
		require.ErrorContains(t, runImport(false, formatRow("", "E2E-NEW", 1, 2), copied), refusal, copied)
	}
	// The committed rows of a resumed import are not those of another file.
	february := []string{formatRow("a", "E2E-F", 100, 2), formatRow("b", "E2E-F", 100, 3)}
	require.NoError(t, runImport(false, february[0]))
	require.NoError(t, runImport(false, february...))
	require.NoError(t, runImport(true, formatRow("c", "E2E-F", 100, 4)))
	shop, err := api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "shop"})
	require.NoError(t, err)
	require.EqualValues(t, 1450, shop.Balance)
}

func TestImportFindsAnExternalIDBehindAClearingAccount(t *testing.T) {
	t.Parallel()
	clusterFlag := "--cluster=" + devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}).GetClusterFile()
	const direct, cleared = "1,,payer-N,payee-N,5,EUR,TIME,E1\n", "2,,payer-N,clearing-N,5,EUR,TIME,E1\n2,,clearing-N,payee-N,5,EUR,TIME,E1\n"
	for index, files := range [][2]string{{direct, cleared}, {cleared, direct}} {
		buildArgs := func(rows, originalTime string) []string {
			content := "id,allow_negative,debit_account_id,credit_account_id,amount,currency,original_time,external_id\n" +
				"payer-N,true,,,,EUR,,\nclearing-N,,,,,EUR,,\npayee-N,,,,,EUR,,\n" + rows
			content = strings.NewReplacer("-N", fmt.Sprint(index), "TIME", originalTime).Replace(content)
			return []string{"import", clusterFlag, "--time-zone=UTC", "--join-rows", writeTemporaryFile(t, content)}
		}
		runKalden(t, buildArgs(files[0], "2019-01-01")...)
		requireKaldenFailure(t, "the same accounts and external_id", buildArgs(files[1], "2019-02-01")...)
	}
}
