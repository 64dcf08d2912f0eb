//go:build cluster

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// testSlowWitness reports a checkpoint only after the first attempts of the waiting calls have ended.
func (f *fixture) testSlowWitness(t *testing.T) {
	ctx, cancel := context.WithTimeout(attachToken(t.Context(), f.admin), 4*testTimeout)
	defer cancel()
	connection := f.dialConnection(t, f.grpcAddress)
	log, proofs, cosigning := kaldenv1.NewEvidenceClient(connection), kaldenv1.NewProofsClient(connection), kaldenv1.NewCosigningClient(connection)
	newHTTPClient(t, f.admin).openAccounts("cosigned")
	var err error
	for state := new(kaldenv1.PublishStateResponse); !state.Sealed; {
		state, err = openClient(t, f.admin).Proofs.PublishState(t.Context(), &kaldenv1.PublishStateRequest{MinCutoffTimestamp: state.MinCutoffTimestamp})
		require.NoError(t, err)
	}
	report := &kaldenv1.ReportCosigningRequest{Witnesses: []*kaldenv1.WitnessStatus{{Name: "auditor"}}}
	_, err = cosigning.ReportCosigning(ctx, report)
	require.NoError(t, err)

	var calls errgroup.Group
	calls.Go(func() error {
		_, err := proofs.ProveStatement(ctx, &kaldenv1.ProveStatementRequest{Id: "cosigned-alice", Cosigned: true})
		return err
	})
	calls.Go(func() error {
		_, err := log.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{Cosigned: true, Wait: true})
		return err
	})
	time.Sleep(core.DefaultTimeout - 2*time.Second)
	checkpoint, err := log.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{Wait: true})
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	report.Checkpoint = checkpoint.Checkpoint
	_, err = cosigning.ReportCosigning(ctx, report)
	require.NoError(t, err)
	require.NoError(t, calls.Wait())
	_, err = cosigning.DetachWitnesses(ctx, &kaldenv1.DetachWitnessesRequest{})
	require.NoError(t, err)
}
