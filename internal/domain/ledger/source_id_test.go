package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/versions"
)

func TestSourceIDWaitsForItsVersion(t *testing.T) {
	f := newFixture(t)
	gateway, version := f.Gateways[0], versions.NewTracker(versions.SourceIDs-1)
	gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
		Loop: gateway.Process, Sender: gateway.Router, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords, Version: version,
	}), gateway.RecordSigner.GetKeyID())
	importTransfer := func(sourceID string) *kaldenv1.TransferResult {
		return requireResponse(f, ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{ImportId: "history", Transfers: []*kaldenv1.ImportedTransfer{{
			Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 1, "EUR")}, OriginalTime: "2021-01-01T00:00:00Z", SourceId: sourceID,
		}}})).Failure
	}
	require.Contains(t, importTransfer("t-1").GetMessage(), "source_id: "+versions.ErrInactive.Error())
	version.ObserveVersion(versions.SourceIDs)
	require.Nil(t, importTransfer("t-1"))
	require.Equal(t, kaldenv1.Reason_REQUEST_KEY_REUSED, importTransfer("t-2").GetReason())
}
