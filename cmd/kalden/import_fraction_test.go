//go:build cluster

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/importer"
)

func TestImportSeesEntriesBehindAnEarlierFractionOfASecond(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	runImport := func(importID string, rows string) error {
		_, err := importer.Run(t.Context(), writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+rows), importer.Options{
			Ledger: api.Ledger, Import: api.Import, ImportID: importID, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
		})
		return err
	}
	formatRow := func(amount, fraction string) string {
		return ",EUR,,bank,shop," + amount + ",2019-03-01T14:30:00." + fraction + "Z,\n"
	}
	require.NoError(t, runImport("", formatRow("1", "1")+formatRow("10", "7")))
	fee, err := api.Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: "fee", Transfers: []*kaldenv1.ImportedTransfer{{
		Postings: []*kaldenv1.Posting{{DebitAccountId: "shop", CreditAccountId: "bank", Amount: 1, Currency: "EUR"}}, OriginalTime: "2019-03-01T14:30:00Z",
	}}})
	require.NoError(t, err)
	require.EqualValues(t, 1, fee.CommittedCount)

	require.ErrorContains(t, runImport("", formatRow("10", "7")), "already has an entry at this time")
	require.ErrorContains(t, runImport("copy", formatRow("10", "7")), "another file has imported this row")
	require.ErrorContains(t, runImport("earlier", formatRow("2", "0")+formatRow("10", "7")), "already has a later entry")
	require.NoError(t, runImport("distinct", formatRow("100", "7")))
	require.NoError(t, runImport("", formatRow("1000", "8")))
	shop, err := api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "shop"})
	require.NoError(t, err)
	require.EqualValues(t, 1110, shop.Balance)
}
