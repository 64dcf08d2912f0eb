package sealer

import (
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// UnpacedBackupHeader selects UnpacedBackupReader if it is "true". It is a gRPC header and not a field of the
// requests, because the gateways of earlier releases reject unknown fields.
const UnpacedBackupHeader = "kalden-backup-unpaced"

// BackupReader implements the calls that read outcomes for a backup. Those of a Sealer are background work.
type BackupReader interface {
	ReadBackupLeaves(*eventloop.Task, *kaldenv1.ReadBackupLeavesRequest, time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error)
	ScanUncommittedRequests(*eventloop.Task, *kaldenv1.ScanUncommittedRequestsRequest, time.Duration) (*kaldenv1.ScanUncommittedRequestsResponse, error)
	ScanUnsealed(*eventloop.Task, *kaldenv1.ScanUnsealedRequest, time.Duration) (*kaldenv1.ScanUnsealedResponse, error)
}

// UnpacedBackupReader bypasses the pacers. It serves the rounds that extend a backup: they read each new outcome once,
// and any limit below the rate of the transfers would let the backup's lag grow without bound.
type UnpacedBackupReader struct{ Sealer *Sealer }

// ReadBackupLeaves implements BackupReader.
func (r UnpacedBackupReader) ReadBackupLeaves(task *eventloop.Task, request *kaldenv1.ReadBackupLeavesRequest, deadline time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error) {
	return r.Sealer.readBackupLeaves(task, r.Sealer.getOnlineClient, request, deadline)
}

// ScanUncommittedRequests implements BackupReader.
func (r UnpacedBackupReader) ScanUncommittedRequests(
	task *eventloop.Task, request *kaldenv1.ScanUncommittedRequestsRequest, deadline time.Duration,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	return r.Sealer.scanUncommittedRequests(task, r.Sealer.getOnlineClient, request, deadline)
}

// ScanUnsealed implements BackupReader.
func (r UnpacedBackupReader) ScanUnsealed(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
	return r.Sealer.scanUnsealed(task, r.Sealer.getOnlineClient, request, deadline)
}

// clientGetter is called right before each read, as txn.Client.GetBackgroundClient requires.
type clientGetter func() *txn.Client

func (s *Sealer) getOnlineClient() *txn.Client { return s.options.Transactions }
