package apiserver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Reasons, beside those of package admission, why an item was not started.
var (
	errIncompleteBody = status.Error(codes.Unavailable, "the request body did not arrive completely")
	errShuttingDown   = status.Error(codes.Unavailable, "the gateway is shutting down; retry on another gateway")
)

// The states of an item of a unary call. The handler and the loop race for the first transition.
const (
	itemQueued int32 = iota
	itemStarted
	itemFinished
	itemAbandoned
)

const (
	// A read costs 1, and 1 more for every rowsPerCost rows or entriesPerCost consecutive entries.
	rowsPerCost    = 4
	entriesPerCost = 16
	// A read from minBulkReadCost on is bulk work, and so is a batch from minBulkBatchCost on, which no
	// single transfer reaches.
	minBulkReadCost  = 32
	minBulkBatchCost = ledger.MaxPostingCount + 1
	// maxOnlineLogCost covers a receipt, and a page of the feed with up to 128 records.
	maxOnlineLogCost = proofCost
)

// getKind returns the kind of a call of onlineKind that has cost.
func getKind(onlineKind admission.Kind, cost int) admission.Kind {
	minBulkCost := minBulkReadCost
	switch onlineKind {
	case admission.KindTransfer:
		minBulkCost = minBulkBatchCost
	case admission.KindLog:
		minBulkCost = maxOnlineLogCost + 1
	default:
	}
	if cost >= minBulkCost {
		return onlineKind.GetBulkKind()
	}
	return onlineKind
}

// getReadKind returns the kind of a small read with request.
func getReadKind(request any) admission.Kind {
	if _, isPage := request.(*kaldenv1.ListEntriesRequest); isPage {
		return admission.KindPage
	}
	return admission.KindLookup
}

// getRequestCost returns the cost of any ledger call other than a kaldenv1.Operation.
func getRequestCost(request any) int {
	switch request := request.(type) {
	case *kaldenv1.ReadBalancesRequest:
		return 1 + min(len(request.GetAccountIds()), ledger.MaxBatchSize)/rowsPerCost
	case *kaldenv1.ListEntriesRequest:
		return 1 + getPageSize(request)/entriesPerCost
	default:
		return 1
	}
}

// item is one ledger call on its way through admission control.
type item struct {
	// call is a ledger.Call. It is nil if the request was rejected before admission.
	call core.Call
	// err is why the call has not been started.
	err  error
	cost int
	// isCancellation marks the one ledger.Query that writes.
	isCancellation bool
	// kind is that of the item alone. A unary call has the kind of its first item, or the bulk one if it is large.
	kind admission.Kind
	// keyHash is set for a read of one account.
	keyHash  uint32
	deadline time.Duration
	// requestKey is set for a kaldenv1.Operation.
	requestKey  string
	state       atomic.Int32
	arrivalTime time.Duration
	// id is set for the items of a stream.
	id uint64
	// reservedBytes is the memory that a stream frees with the item, and resultBytes the part of it for a large result.
	reservedBytes, resultBytes int
	// unreservedBytes is the part of resultBytes that is reserved only when the item starts.
	unreservedBytes int
	// excessBytes is reserved in addition, for a result above its estimate.
	excessBytes int
	// timeline and times are set from sealTimeline until profileCalls.
	timeline *slowtrace.Timeline
	times    slowtrace.CallTimes
}

// GetCost implements admission.Item.
func (i *item) GetCost() int { return i.cost }

// GetDeadline implements admission.Item.
func (i *item) GetDeadline() time.Duration { return i.deadline }

// GetKeyHash implements admission.Item.
func (i *item) GetKeyHash() uint32 { return i.keyHash }

func hashKey(key string) uint32 { return uint32(xxhash.Sum64String(key)) }

func getTransferCost(transfer *kaldenv1.TransferRequest) int {
	return min(max(len(transfer.GetPostings()), 1), ledger.MaxPostingCount)
}

// setTransfer, like setRequest and setOperation, requires that authorizeContent has passed.
func (i *item) setTransfer(identity string, transfer *kaldenv1.TransferRequest) {
	i.requestKey = transfer.GetRequestKey()
	i.cost = getTransferCost(transfer)
	if transfer == nil {
		i.err = status.Error(codes.InvalidArgument, "transfer is required")
	} else if i.err = checkTransferFields(transfer); i.err == nil {
		i.call = restrictAmbiguousCall(identity, transfer, ledger.NewPrivilegedTransferCall(identity, transfer))
	}
}

// setRequest prepares any ledger call other than a kaldenv1.Operation.
func (i *item) setRequest(identity string, request any) {
	i.kind, i.cost = getReadKind(request), getRequestCost(request)
	switch request := request.(type) {
	case *kaldenv1.OpenAccountRequest:
		i.call, i.kind = ledger.NewPrivilegedOpenAccountCall(identity, request), admission.KindTransfer
	case *kaldenv1.CancelRequestRequest:
		i.call, i.kind, i.isCancellation = ledger.NewCancelRequestCall(identity, request), admission.KindTransfer, true
	case *kaldenv1.GetAccountRequest:
		i.call, i.keyHash = ledger.NewGetAccountCall(request), hashKey(request.GetId())
	case *kaldenv1.ReadBalancesRequest:
		i.call = ledger.NewReadBalancesCall(request)
		if len(request.GetAccountIds()) == 1 {
			i.keyHash = hashKey(request.AccountIds[0])
		}
	case *kaldenv1.ListEntriesRequest:
		i.call, i.keyHash = ledger.NewListEntriesCall(request), hashKey(request.GetId())
		if reader, isValid := i.call.(ledger.RecordReader); isValid {
			reader.SetIdentity(identity)
		}
	case *kaldenv1.GetRequestRequest:
		i.call = ledger.NewGetRequestCall(identity, request)
	case *kaldenv1.GetEvidenceRequest:
		i.call = ledger.NewGetEvidenceCall(request)
	case *kaldenv1.GetTransferRequest:
		i.call = ledger.NewGetTransferCall(request)
	case *kaldenv1.GetHoldRequest:
		i.call = ledger.NewGetHoldCall(request)
	}
}

// startCall runs on the loop. ctx ends when the caller leaves.
func (i *item) startCall(ctx context.Context, c *core.Core, done func()) {
	if read, isQuery := i.call.(ledger.Query); isQuery && !i.isCancellation && i.deadline-i.arrivalTime > core.DefaultTimeout {
		i.startRead(ctx, c, read, core.DefaultTimeout, done)
	} else if i.call != nil {
		c.Coordinators.StartCall(i.call, i.deadline, done)
	} else {
		done()
	}
}

// setRefusal records why admission control did not start the item. Rejected input takes precedence.
func (i *item) setRefusal(refusal error) {
	if refusal != nil && i.err == nil {
		i.err = refusal
	}
}

// explainRefusal replaces the error of an item that admission control has dropped for a shutdown.
func (s *Server) explainRefusal(refusal error) error {
	if refusal != nil && s.isAdmissionClosed.Load() {
		return errShuttingDown
	}
	return refusal
}

// getResult returns the result of an item that the loop has finished.
func getResult[Response any](finished *item) (response Response, err error) {
	if finished.err != nil {
		return response, finished.err
	}
	return finished.call.(ledger.Call[Response]).GetResult()
}

// takeResult returns the result of an item of a unary call, which need not have finished. An item
// that is still queued will never start.
func takeResult[Response any](taken *item) (response Response, err error) {
	if taken.state.CompareAndSwap(itemQueued, itemAbandoned) {
		return response, admission.ErrQueueDeadline
	}
	if taken.state.Load() == itemStarted {
		return response, core.ErrUnfinished
	}
	return getResult[Response](taken)
}

// buildTransferFailure returns the result of a transfer that ended with err outside package ledger.
func buildTransferFailure(identity, requestKey string, err error) *kaldenv1.TransferResult {
	result := ledger.NewNotAttemptedResult(identity, requestKey, kaldenv1.Reason_UNAVAILABLE, status.Convert(err).Message())
	switch code := status.Code(err); {
	case code == codes.InvalidArgument:
		result.Outcome, result.Reason = kaldenv1.Outcome_INVALID, kaldenv1.Reason_INVALID_FIELD
	case code == codes.PermissionDenied:
		result.Outcome, result.Reason = kaldenv1.Outcome_INVALID, kaldenv1.Reason_PERMISSION_DENIED
	case code == codes.ResourceExhausted:
		result.Reason = kaldenv1.Reason_OVERLOADED
	case errors.Is(err, admission.ErrQueueDeadline):
		result.Reason = kaldenv1.Reason_DEADLINE_EXCEEDED
	case !errors.Is(err, errShuttingDown) && !errors.Is(err, errIncompleteBody) && !errors.Is(err, authentication.ErrCredentialsUnavailable):
		result.Outcome, result.Reason = kaldenv1.Outcome_UNKNOWN, kaldenv1.Reason_DEADLINE_EXCEEDED
	}
	return result
}

// executeItems submits the items of a unary call, and waits until all have finished or ctx ends.
// Their results must then be read with takeResult.
func (s *Server) executeItems(ctx context.Context, items []item) {
	if len(items) == 0 {
		return
	}
	remainingCount := len(items)
	finished := make(chan struct{})
	submitted := &admission.Job[*item]{
		Items:       make([]*item, len(items)),
		ArrivalTime: s.core.Loop.Now(),
		IsAbandoned: func() bool { return ctx.Err() != nil || s.isAdmissionClosed.Load() },
		Start: func(started *item, done func()) {
			if started.state.CompareAndSwap(itemQueued, itemStarted) {
				started.startCall(ctx, s.core, done)
			} else {
				done()
			}
		},
		Finish: func(ended *item, refusal error) {
			ended.setRefusal(s.explainRefusal(refusal))
			ended.state.Store(itemFinished)
			if remainingCount--; remainingCount == 0 {
				close(finished)
			}
		},
	}
	deadline, cost := s.core.GetLoopDeadline(ctx), 0
	for index := range items {
		items[index].arrivalTime, items[index].deadline = submitted.ArrivalTime, deadline
		submitted.Items[index] = &items[index]
		cost += items[index].cost
	}
	submitted.Class = admission.Class{Identity: authentication.GetCaller(ctx).Identity, Kind: getKind(items[0].kind, cost)}
	s.cohorts.ScheduleCalls(cost, submitted.Class.Kind.IsWrite(), func() { s.scheduler.SubmitJob(submitted) })
	select {
	case <-finished:
		for index := range items {
			s.profileCalls([]*item{&items[index]})
		}
	case <-ctx.Done():
	case <-s.drainExpired:
	}
}
