package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

func TestImportWithOutdatedEntryCountsIsRefused(t *testing.T) {
	f := newFixture(t)
	importFirstEntry := func(importID string) *kaldenv1.ImportTransfersResponse {
		return requireResponse(f, ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{
			ImportId: importID, EntryCounts: []uint64{0, 0},
			Transfers: []*kaldenv1.ImportedTransfer{{Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 1, "EUR")}, OriginalTime: "2021-01-01T00:00:00Z"}},
		}))
	}
	require.Nil(t, importFirstEntry("first").Failure)
	require.Equal(t, kaldenv1.Reason_IMPORT_OUT_OF_ORDER, importFirstEntry("second").GetFailure().GetReason())
}
