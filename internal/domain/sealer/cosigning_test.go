package sealer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func reportCosigning(h *logharness.Harness, witnessName string, checkpoint []byte) error {
	_, err := logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (any, error) {
		report := &kaldenv1.ReportCosigningRequest{Witnesses: []*kaldenv1.WitnessStatus{{Name: witnessName}}, Checkpoint: string(checkpoint)}
		return h.Gateways[0].Sealer.ReportCosigning(task, report, deadline)
	})
	return err
}

func TestCheckpointOfFormerWitnessesIsNotServed(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[1]
	readCosigned := func(task *eventloop.Task, deadline time.Duration) (sealer.Release, error) {
		return gateway.Sealer.WaitForCosigned(task, 0, deadline)
	}
	for _, shouldDetach := range []bool{true, false} {
		release, err := logharness.RunTask(h, gateway, gateway.Sealer.WaitForCurrentRelease)
		require.NoError(t, err)
		require.NoError(t, reportCosigning(h, "former", release.SignedCheckpoint))
		cosigned, err := logharness.RunTask(h, gateway, readCosigned)
		require.NoError(t, err)
		require.Equal(t, release, cosigned)
		if shouldDetach {
			_, err = logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (any, error) {
				return h.Gateways[0].Sealer.DetachWitnesses(task, nil, deadline)
			})
			require.NoError(t, err)
		}
		require.NoError(t, reportCosigning(h, "current", nil))
		_, err = logharness.RunTask(h, gateway, readCosigned)
		require.ErrorIs(t, err, sealer.ErrWitnessesBehind)
	}
}

func TestCheckpointOfAFormerPolicyWithTheSameNamesIsNotServed(t *testing.T) {
	h := logharness.New(t, 1, 1)
	gateway := h.Gateways[0]
	reportAndRead := func(policyDigest string, checkpoint []byte) error {
		_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (sealer.Release, error) {
			_, err := gateway.Sealer.ReportCosigning(task, &kaldenv1.ReportCosigningRequest{
				Witnesses: []*kaldenv1.WitnessStatus{{Name: "auditor"}}, Checkpoint: string(checkpoint), PolicyDigest: []byte(policyDigest),
			}, deadline)
			require.NoError(t, err)
			return gateway.Sealer.WaitForCosigned(task, 0, deadline)
		})
		return err
	}
	release, err := logharness.RunTask(h, gateway, gateway.Sealer.WaitForCurrentRelease)
	require.NoError(t, err)
	for _, former := range []string{"", "former"} {
		require.NoError(t, reportAndRead(former, release.SignedCheckpoint))
		require.NoError(t, reportAndRead(former, nil))
		require.ErrorIs(t, reportAndRead("current", nil), sealer.ErrWitnessesBehind)
	}
}
