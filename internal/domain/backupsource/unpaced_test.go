package backupsource_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/backupsource"
	"github.com/kalden/kalden/internal/testing/logharness"
)

func TestUnpacedBackupReaderBypassesThePacers(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(2 * time.Second)
	h.World.RunFor(5 * time.Second)
	gateway := h.Gateways[0]
	head := gateway.Sealer.GetLastHead()
	readLeaves := func(reader *backupsource.Service) (leaves [][]byte, pacedBytes uint64) {
		earlierBytes := h.SumPacedBytes(background.ClassRequest)
		page, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error) {
			_, requestsErr := reader.ScanUncommittedRequests(task, &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: 1, MaxTimestamp: head.Timestamp}, deadline)
			_, unsealedErr := reader.ScanUnsealed(task, &kaldenv1.ScanUnsealedRequest{MinTimestamp: 1, MaxTimestamp: head.Timestamp}, deadline)
			page, err := reader.ReadBackupLeaves(task, &kaldenv1.ReadBackupLeavesRequest{Count: uint32(head.Tree.Size)}, deadline)
			return page, errors.Join(requestsErr, unsealedErr, err)
		})
		require.NoError(t, err)
		h.World.RunFor(time.Second) // A node charges the result of a detached read in its next step.
		return page.Leaves, h.SumPacedBytes(background.ClassRequest) - earlierBytes
	}
	expectedLeaves, pacedBytes := readLeaves(gateway.Backup)
	require.Len(t, expectedLeaves, int(head.Tree.Size))
	require.NotZero(t, pacedBytes)
	leaves, pacedBytes := readLeaves(gateway.Backup.GetUnpaced())
	require.Equal(t, expectedLeaves, leaves)
	require.Zero(t, pacedBytes)
}
