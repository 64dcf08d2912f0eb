package ledger_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

func TestGatewayWithWrongTailCountNeitherReadsEvidenceNorCancels(t *testing.T) {
	f := newFixture(t)
	var transferID uint64
	for transferID == 0 || keyspace.GetTailIndex(transferID, 4) == 0 {
		transferID = f.commitTransfer("bank", "alice", 100).TransferId
	}
	gateway := f.Gateways[1]
	f.Gateways = f.Gateways[1:]
	restartGateway := func(tailCount int) {
		gateway.Process.Kill(true)
		gateway.Process = f.World.NewProcess(gateway.Process.GetName())
		gateway.Core = core.New(core.Options{
			Loop: gateway.Process, Network: gateway.Process, Logger: slog.New(slog.DiscardHandler), Seeds: []string{f.Nodes[0].GetName()}, TailCount: tailCount,
			RecordSigner: gateway.RecordSigner, CheckpointSigner: evidence.CertifyKey(f.RootKey, evidence.DeriveKey("other"), evidence.PurposeCheckpoints, "other"),
		})
		gateway.Process.Handler = gateway.Core
	}
	// Without a delay, the call precedes the gateway's first read of the log.
	for _, delay := range []time.Duration{0, time.Second} {
		restartGateway(4)
		f.World.RunFor(delay)
		requireError(f, ledger.NewGetTransferCall(&kaldenv1.GetTransferRequest{TransferId: transferID}), codes.Unavailable, "evidence_tail_count=4")
		requireError(f, ledger.NewCancelRequestCall(caller, &kaldenv1.CancelRequestRequest{RequestKey: "cancelled"}), codes.Unavailable, "evidence_tail_count=4")
	}
	restartGateway(1)
	require.Equal(t, transferID, f.getTransfer(transferID).TransferId)
	require.Equal(t, kaldenv1.Outcome_NOT_FOUND, f.lookUpRequest("cancelled").Outcome)
}
