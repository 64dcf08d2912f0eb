package backupsource_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestOnlyAnOwnCheckpointIsAttestedByAnUnrevokedKey(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(2 * time.Second)
	gateway, signer := h.Gateways[0], h.NewSigner("extra", evidence.PurposeCheckpoints)
	service, head := h.StartExtraSealer(gateway, sealer.Options{RecordSigner: gateway.RecordSigner, CheckpointSigner: signer}), gateway.Sealer.GetLastHead()
	requestAttestation := func(signed []byte, maxTimestamp uint64) ([]byte, error) {
		scan := &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: 1, MaxTimestamp: maxTimestamp, Checkpoint: string(signed)}
		return logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) ([]byte, error) {
			for {
				page, err := backupsource.New(service).ScanUncommittedRequests(task, scan, deadline)
				if err != nil || len(page.NextPageToken) == 0 {
					return page.GetAttestation(), err
				}
				scan.PageToken, scan.Attestation = page.NextPageToken, page.Attestation
			}
		})
	}
	requireAttests := func(expected bool) {
		prepared, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.PrepareBackupResponse, error) {
			return backupsource.New(service).PrepareBackup(task, &kaldenv1.PrepareBackupRequest{BackupId: 1, Wait: true}, deadline)
		})
		require.NoError(t, err)
		require.Equal(t, expected, prepared.CanAttest)
		signed, err := requestAttestation(head.SignedCheckpoint, head.Timestamp)
		require.NoError(t, err)
		require.Equal(t, expected, len(signed) > 0)
	}
	requireAttests(true)
	_, err := requestAttestation(head.SignedCheckpoint, head.Timestamp-1)
	require.ErrorIs(t, err, sealer.ErrInvalidArgument)
	_, err = requestAttestation(signer.SignCheckpoint(head.Tree.Size, tlog.Hash{1}, head.Timestamp), head.Timestamp)
	require.ErrorIs(t, err, sealer.ErrInvalidArgument)

	require.NoError(t, h.RevokeKey(h.Gateways[1], h.Gateways[1].Sealer, signer))
	requireAttests(false)
}
