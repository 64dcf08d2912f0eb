package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/apiserver"
)

const (
	defaultCallTimeout = 5 * time.Second
	// deadlineTolerance is how long after its deadline a call may end.
	deadlineTolerance = 100 * time.Millisecond
)

var callers = []string{"payments", "cards"}

type responseCallback = func(proto.Message, error)

// client implements checker.Environment by calling the gateways' cores directly.
type client struct{ *run }

func (c client) Now() time.Duration { return c.World.Now() }

func (c client) GetWallTime() time.Time { return c.World.GetTrueTime() }

func (c client) After(delay time.Duration, callback func()) { c.World.After(delay, callback) }

// Send also checks that a gateway which keeps running answers once, and by the deadline.
func (c client) Send(callerIndex int, request proto.Message, done func(proto.Message, error, time.Duration)) {
	target := c.Gateways[c.random.IntN(len(c.Gateways))]
	for !target.Process.IsAlive() && c.random.IntN(8) > 0 {
		target = c.Gateways[c.random.IntN(len(c.Gateways))]
	}
	timeout := defaultCallTimeout
	if c.isDegraded {
		target = cmp.Or(c.selectReadyGateway(), target)
	} else if c.injector.IsInjecting() && c.drawChance(c.scenario.ShortTimeoutRate) {
		timeout = c.World.DrawDuration(0, time.Second) >> c.random.IntN(8)
	}
	core, process, startTime := target.Core, target.Process, c.World.Now()
	isAnswered, isFinished := false, false
	c.pendingCallCount++
	finishCall := func(response proto.Message, err error) {
		if !isFinished {
			if isFinished = true; startTime >= c.degradedCallTime {
				c.pendingCallCount--
			}
			c.backup.observeResponse(callers[callerIndex], response)
			done(response, err, c.Now())
		}
	}
	process.Post(func() {
		startCall(&Gateway{Core: core, Process: process}, callers[callerIndex], request, process.Now()+timeout, func(response proto.Message, err error) {
			if isAnswered {
				c.reportFailure(fmt.Errorf("%T{%v} was answered twice", request, request))
			}
			isAnswered = true
			c.World.After(time.Microsecond, func() { finishCall(response, err) })
		})
	})
	if !process.IsAlive() {
		timeout = 0
	}
	c.World.After(timeout+deadlineTolerance, func() {
		if !isAnswered && process.IsAlive() && c.pauseEndTimes[process] < startTime {
			c.reportFailure(fmt.Errorf("%s did not answer %T{%v} within timeout=%s", target.name, request, request, timeout))
		}
		finishCall(nil, status.Error(codes.DeadlineExceeded, "the gateway did not answer"))
	})
}

func runCall[R proto.Message](target *Gateway, call ledger.Call[R], deadline time.Duration, done responseCallback) {
	target.Coordinators.StartCall(call, deadline, func() { done(call.GetResult()) })
}

func startCall(target *Gateway, caller string, message proto.Message, deadline time.Duration, done responseCallback) {
	switch request := message.(type) {
	case *kaldenv1.TransferRequest:
		runCall(target, ledger.NewPrivilegedTransferCall(caller, request), deadline, done)
	case *kaldenv1.CreateHoldRequest:
		runCall(target, ledger.NewCreateHoldCall(caller, request), deadline, done)
	case *kaldenv1.CaptureHoldRequest:
		runCall(target, ledger.NewCaptureHoldCall(caller, request), deadline, done)
	case *kaldenv1.UpdateHoldRequest:
		runCall(target, ledger.NewUpdateHoldCall(caller, request), deadline, done)
	case *kaldenv1.VoidHoldRequest:
		runCall(target, ledger.NewVoidHoldCall(caller, request), deadline, done)
	case *kaldenv1.ReverseTransferRequest:
		runCall(target, ledger.NewReverseTransferCall(caller, request), deadline, done)
	case *kaldenv1.UpdateAccountRequest:
		runCall(target, ledger.NewUpdateAccountCall(caller, request), deadline, done)
	case *kaldenv1.GetHoldRequest:
		runCall(target, ledger.NewGetHoldCall(request), deadline, done)
	case *kaldenv1.GetTransferRequest:
		runCall(target, ledger.NewGetTransferCall(request), deadline, done)
	case *kaldenv1.OpenAccountRequest:
		runCall(target, ledger.NewOpenAccountCall(caller, request), deadline, done)
	case *kaldenv1.GetAccountRequest:
		runCall(target, ledger.NewGetAccountCall(request), deadline, done)
	case *kaldenv1.ReadBalancesRequest:
		runCall(target, ledger.NewReadBalancesCall(request), deadline, done)
	case *kaldenv1.ListEntriesRequest:
		runCall(target, ledger.NewListEntriesCall(request), deadline, done)
	case *kaldenv1.GetRequestRequest:
		runCall(target, ledger.NewGetRequestCall(caller, request), deadline, done)
	case *kaldenv1.CancelRequestRequest:
		runCall(target, ledger.NewCancelRequestCall(caller, request), deadline, done)
	case *kaldenv1.GetEvidenceRequest:
		runCall(target, ledger.NewGetEvidenceCall(request), deadline, done)
	case *kaldenv1.ImportTransfersRequest:
		runCall(target, ledger.NewImportCall(caller, request), deadline, done)
	default:
		eventloop.Spawn(target.Process, func(task *eventloop.Task) {
			response, err := callSealer(task, target, message, deadline)
			switch {
			case errors.Is(err, txn.ErrNotFound):
				err = status.Error(codes.NotFound, err.Error())
			case errors.Is(err, protocol.ErrDeadlineExceeded), errors.Is(err, txn.ErrUnavailable), errors.Is(err, sealer.ErrBackupBehind):
				err = status.Error(codes.Unavailable, err.Error())
			}
			done(response, err)
		})
	}
}

// callSealer stands in for the Evidence, Feed and Search services, whose handlers block on goroutines.
func callSealer(task *eventloop.Task, target *Gateway, message proto.Message, deadline time.Duration) (proto.Message, error) {
	switch request := message.(type) {
	case *kaldenv1.GetCheckpointRequest:
		var release sealer.Release
		var err error
		if request.Wait {
			release, err = target.Sealer.WaitForCurrentRelease(task, deadline)
		} else {
			release, err = target.Sealer.WaitForRelease(task, 0, deadline)
		}
		if err != nil {
			return nil, err
		}
		return &kaldenv1.SignedCheckpoint{Checkpoint: string(release.SignedCheckpoint), TreeSize: release.TreeSize, Timestamp: release.Timestamp}, nil
	case *kaldenv1.GetReceiptRequest:
		receipt, err := target.Sealer.BuildReceipt(task, request.TransferId, deadline)
		return &kaldenv1.TransferReceipt{Receipt: string(receipt)}, err
	case *kaldenv1.ListSealedRecordsRequest:
		page, err := target.Sealer.ReadLeaves(task, sealer.Paced, request.StartIndex, int(request.PageSize), deadline)
		response := &kaldenv1.ListSealedRecordsResponse{}
		for offset, leaf := range page.Leaves {
			response.Records = append(response.Records, &kaldenv1.SealedRecord{Index: request.StartIndex + uint64(offset), Leaf: leaf})
		}
		return response, err
	case *kaldenv1.FeedRequest:
		page, err := readFeedPage(task, target.Sealer, request, deadline)
		if err != nil {
			return nil, err
		}
		return apiserver.ConvertFeedPage(page)
	case *kaldenv1.ListAccountsRequest:
		return callSearch(task, target, search.NewAccountsQuery, request, deadline)
	case *kaldenv1.ListTransfersRequest:
		return callSearch(task, target, search.NewTransfersQuery, request, deadline)
	case *kaldenv1.ListHoldsRequest:
		return callSearch(task, target, search.NewHoldsQuery, request, deadline)
	case *kaldenv1.GetTrialBalanceRequest:
		return callSearch(task, target, search.NewTrialBalanceQuery, request, deadline)
	}
	return nil, fmt.Errorf("request type %T is not supported", message)
}

// readFeedPage ignores request.Wait.
func readFeedPage(task *eventloop.Task, log *sealer.Sealer, request *kaldenv1.FeedRequest, deadline time.Duration) (sealer.ReleasedPage, error) {
	cursor, err := &sealer.Cursor{}, error(nil)
	switch {
	case request.FromEnd:
		*cursor, err = log.ReadEndCursor(task, deadline)
	case request.Cursor != "":
		cursor, err = sealer.ParseCursor(request.Cursor)
	default:
		if _, err = log.WaitForRelease(task, 0, deadline); err == nil {
			return log.ReadReleasedLeaves(task, request.StartIndex, int(request.PageSize), deadline)
		}
	}
	if err != nil {
		return sealer.ReleasedPage{}, err
	}
	return log.ReadAfterCursor(task, *cursor, int(request.PageSize), deadline)
}
