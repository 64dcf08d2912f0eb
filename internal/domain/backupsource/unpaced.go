package backupsource

import (
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// UnpacedHeader selects UnpacedReader if it is "true". It is a gRPC header and not a field of the
// requests, because the gateways of earlier releases reject unknown fields.
const UnpacedHeader = "kalden-backup-unpaced"

// Reader implements the calls that read outcomes for a backup. Those of a Service are background work.
type Reader interface {
	ReadBackupLeaves(*eventloop.Task, *kaldenv1.ReadBackupLeavesRequest, time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error)
	ScanUncommittedRequests(*eventloop.Task, *kaldenv1.ScanUncommittedRequestsRequest, time.Duration) (*kaldenv1.ScanUncommittedRequestsResponse, error)
	ScanUnsealed(*eventloop.Task, *kaldenv1.ScanUnsealedRequest, time.Duration) (*kaldenv1.ScanUnsealedResponse, error)
}

// UnpacedReader bypasses the pacers. It serves the rounds that extend a backup: they read each new outcome once,
// and any limit below the rate of the transfers would let the backup's lag grow without bound.
type UnpacedReader struct{ Service *Service }

// ReadBackupLeaves implements Reader.
func (r UnpacedReader) ReadBackupLeaves(task *eventloop.Task, request *kaldenv1.ReadBackupLeavesRequest, deadline time.Duration) (*kaldenv1.ReadBackupLeavesResponse, error) {
	return r.Service.readBackupLeaves(task, r.Service.getOnlineClient, request, deadline)
}

// ScanUncommittedRequests implements Reader.
func (r UnpacedReader) ScanUncommittedRequests(
	task *eventloop.Task, request *kaldenv1.ScanUncommittedRequestsRequest, deadline time.Duration,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	return r.Service.scanUncommittedRequests(task, r.Service.getOnlineClient, request, deadline)
}

// ScanUnsealed implements Reader.
func (r UnpacedReader) ScanUnsealed(task *eventloop.Task, request *kaldenv1.ScanUnsealedRequest, deadline time.Duration) (*kaldenv1.ScanUnsealedResponse, error) {
	return r.Service.scanUnsealed(task, r.Service.getOnlineClient, request, deadline)
}

// clientGetter is called right before each read, as txn.Client.GetBackgroundClient requires.
type clientGetter func() *txn.Client

func (s *Service) getOnlineClient() *txn.Client { return s.transactions }
