package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestFilterKeepsNoTransferThatMatchesOnlyPartsOfDifferentRows(t *testing.T) {
	newTransfer := func(amount int64, externalID string) *kaldenv1.ImportedTransfer {
		return &kaldenv1.ImportedTransfer{Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "alice", Amount: amount, Currency: "EUR"}}, ExternalId: externalID}
	}
	filter := new(rowFilter)
	for _, row := range []*kaldenv1.ImportedTransfer{newTransfer(100, "NEW-1"), newTransfer(7, "")} {
		filter.addHashes(row)
	}
	require.Empty(t, filter.selectHashes(newTransfer(100, "TX-1")))
	require.NotEmpty(t, filter.selectHashes(newTransfer(100, "")))
	require.NotEmpty(t, filter.selectHashes(newTransfer(7, "TX-1")))
}
