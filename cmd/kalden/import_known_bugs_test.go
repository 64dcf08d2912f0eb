//go:build knownbugs

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/importer"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugImportRepeatsAnEditedRowWithoutExternalID(t *testing.T) {
	knownbug.ExpectFailure(t, "an import posts a row without an external_id again if another file repeats it with a later time and another reference", `An error is expected`, func(t *testing.T) {
		api := devclustertest.OpenClient(t, devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}))
		importSalary := func(timeAndReference string) error {
			content := "id,currency,allow_negative,debit_account_id,credit_account_id,amount,original_time,reference\nbank,EUR,true,,,,,\nalice,EUR,,,,,,\nT-2,EUR,,bank,alice,2000," + timeAndReference
			_, err := importer.Run(t.Context(), writeTemporaryFile(t, content), importer.Options{
				Ledger: api.Ledger, Import: api.Import, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {},
			})
			return err
		}
		require.NoError(t, importSalary("2019-02-28T22:00:00Z,Salary"))
		require.Error(t, importSalary("2019-03-01T06:00:00Z,Wages"))
	})
}
