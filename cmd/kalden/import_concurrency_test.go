//go:build cluster

package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/importer"
)

// interceptedImport calls beforeWrite before each call that writes, and returns its error.
type interceptedImport struct {
	kaldenv1.ImportClient
	beforeWrite func(*kaldenv1.ImportTransfersRequest) error
}

func (c interceptedImport) ImportTransfers(ctx context.Context, request *kaldenv1.ImportTransfersRequest, _ ...grpc.CallOption) (*kaldenv1.ImportTransfersResponse, error) {
	if !request.CompareOnly {
		if err := c.beforeWrite(request); err != nil {
			return nil, err
		}
	}
	return c.ImportClient.ImportTransfers(ctx, request)
}

func TestImportSeesAnotherImportBetweenItsChecksAndWrites(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	prepareImport := func(importID string, client kaldenv1.ImportClient, rows ...string) func(*kaldenv1.ImportTransfersRequest) error {
		path := writeTemporaryFile(t, importHeader+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n"+strings.Join(rows, "\n"))
		return func(*kaldenv1.ImportTransfersRequest) error {
			_, err := importer.Run(t.Context(), path, importer.Options{
				Ledger: api.Ledger, Import: client, ImportID: importID, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
			})
			return err
		}
	}
	runImport := func(importID string, beforeWrite func(*kaldenv1.ImportTransfersRequest) error, rows ...string) error {
		return prepareImport(importID, interceptedImport{api.Import, beforeWrite}, rows...)(nil)
	}
	formatRow := func(amount, day string) string {
		return amount + ",EUR,,bank,shop," + amount + ",2019-03-" + day + "T00:00:00Z,"
	}

	err := runImport("", prepareImport("", api.Import, formatRow("1", "01")), formatRow("2", "01"), formatRow("1", "01"))
	require.ErrorContains(t, err, `another file has imported id="1"`)
	err = runImport("copy", prepareImport("", api.Import, formatRow("10", "02")), formatRow("10", "02"))
	require.ErrorContains(t, err, `another file has imported id="10"`)
	require.NoError(t, runImport("distinct", prepareImport("", api.Import, formatRow("100", "03")), formatRow("1000", "03")))
	err = runImport("rejected-condition", func(request *kaldenv1.ImportTransfersRequest) error {
		if len(request.EntryCounts) > 0 {
			return status.Error(codes.InvalidArgument, "unknown field")
		}
		return nil
	}, formatRow("10000", "04"))
	require.ErrorContains(t, err, "unknown field", "the importer must not repeat a call without its condition")
	shop, err := api.Ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "shop"})
	require.NoError(t, err)
	require.EqualValues(t, 1111, shop.Balance)

	transfer := &kaldenv1.ImportedTransfer{
		Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "shop", Amount: 1, Currency: "EUR"}}, OriginalTime: "2019-03-05T00:00:00Z",
	}
	for _, entryCounts := range [][]uint64{{5}, {5, 5, 5}, {5, 1 << 63}} {
		_, err = api.Import.ImportTransfers(t.Context(), &kaldenv1.ImportTransfersRequest{ImportId: "invalid", Transfers: []*kaldenv1.ImportedTransfer{transfer}, EntryCounts: entryCounts})
		require.ErrorContains(t, err, "entry_counts")
	}
}

func TestConcurrentImportsWithEqualRowsPostAnExternalIDOnce(t *testing.T) {
	t.Parallel()
	api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
	path := writeTemporaryFile(t, strings.Replace(importHeader, "reference", "external_id", 1)+"bank,EUR,true,,,,,\nshop,EUR,,,,,,\n,EUR,,bank,shop,1,2019-03-01T00:00:00Z,E2E-1")
	runImport := func(importID string, client kaldenv1.ImportClient) error {
		_, err := importer.Run(t.Context(), path, importer.Options{
			Ledger: api.Ledger, Import: client, ImportID: importID, AllowEqualRows: true, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
		})
		return err
	}
	err := runImport("first", interceptedImport{api.Import, func(*kaldenv1.ImportTransfersRequest) error { return runImport("second", api.Import) }})
	require.ErrorContains(t, err, "the same accounts and external_id")
}
