package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/tagged"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// prewriteRecorder concatenates the prewrites of accounts.
type prewriteRecorder struct {
	protocol.QueueingSender
	prewrites []byte
}

func (r *prewriteRecorder) SendQueued(deadline time.Duration, startTimestamp uint64, operation protocol.QueuedOperation) {
	if keyspace.GetTable(operation.GetKey()) == keyspace.TableAccount {
		r.prewrites = operation.AppendTo(r.prewrites)
	}
	r.QueueingSender.SendQueued(deadline, startTimestamp, operation)
}

func TestImportHasTaggedFieldsOnlyAtTheirVersion(t *testing.T) {
	for _, version := range []versions.Version{versions.Extensions - 1, versions.Extensions} {
		f := newFixture(t)
		gateway := f.Gateways[0]
		recorder := &prewriteRecorder{QueueingSender: gateway.Router}
		gateway.Ledger = ledger.New(txn.NewClient(txn.Options{
			Loop: gateway.Process, Sender: recorder, Oracle: gateway.Oracle, SignRecords: gateway.RecordSigner.SignRecords, Version: versions.NewTracker(version),
		}), gateway.RecordSigner.GetKeyID())
		importFirstEntry := func(importID string) *kaldenv1.ImportTransfersResponse {
			return requireResponse(f, ledger.NewImportCall(caller, &kaldenv1.ImportTransfersRequest{
				ImportId: importID, EntryCounts: []uint64{0, 0},
				Transfers: []*kaldenv1.ImportedTransfer{{Postings: []*kaldenv1.Posting{newPosting("bank", "alice", 1, "EUR")}, OriginalTime: "2021-01-01T00:00:00Z"}},
			}))
		}
		require.Nil(t, importFirstEntry("first").Failure)
		require.Equal(t, kaldenv1.Reason_IMPORT_OUT_OF_ORDER, importFirstEntry("second").GetFailure().GetReason())
		require.Equal(t, version == versions.Extensions, bytes.Contains(recorder.prewrites, tagged.NewWriter(nil).AddUint(1, 1).FinishBlock()), "version=%d", version)
	}
}
