package apiserver

import (
	"cmp"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

func (l *ledgerService) StreamTransfers(rpc grpc.BidiStreamingServer[kaldenv1.StreamTransfersRequest, kaldenv1.StreamTransfersResponse]) error {
	stream := &itemStream{server: l.Server}
	hints := hintCursor{identity: authentication.GetCaller(rpc.Context()).Identity}
	stream.receiveItems = func() ([]item, int, error) {
		message := &kaldenv1.StreamTransfersRequest{}
		credential, decodedBytes, err := stream.receiveStreamMessage(rpc.Context(), message, kaldenv1.Ledger_PostTransfer_FullMethodName)
		if err != nil {
			return nil, 0, err
		}
		kind := admission.KindTransfer
		if message.IsBulk {
			kind = admission.KindBulkWrite
		}
		now, refusal := l.core.Loop.Now(), stream.getRefusal(kind, len(message.Items))
		items := make([]item, len(message.Items))
		for index, received := range message.Items {
			items[index].setStreamFields(received.ItemId, received.TimeoutMs, now)
			items[index].kind = kind
			items[index].setStreamOperation(credential, received, refusal)
		}
		stream.countWithheldCalls(items, message.WithheldCount)
		return items, decodedBytes, nil
	}
	stream.buildResponse = func(items []*item) ledgerMessage {
		now := l.core.Loop.Now()
		results := make([]kaldenv1.TransferItemResult, len(items))
		message := &kaldenv1.StreamTransfersResponse{Results: make([]*kaldenv1.TransferItemResult, len(items)), IsGatewayUnready: l.isUnready.Load(), GatewayRank: l.gatewayRank.Load()}
		message.ReceivedBytes, message.AcceptsAllRemaining = getConnection(rpc.Context()).receivedBytes.Load(), true
		message.RetryDelayMs = stream.getRetryDelayMs(items)
		message.RoutingHint = hints.takeChangedHint(l.routing.GetRequestBounds())
		for index, finished := range items {
			result, err := getResult[*kaldenv1.TransferResult](finished)
			if err != nil {
				l.reportDenial(rpc.Context(), kaldenv1.Ledger_StreamTransfers_FullMethodName, err)
				result = buildTransferFailure(authentication.GetCaller(rpc.Context()).Identity, finished.requestKey, err)
			}
			l.metrics.recordTransfer(result.Outcome, now-finished.arrivalTime)
			results[index].ItemId, results[index].Result = finished.id, result
			message.Results[index] = &results[index]
		}
		return message
	}
	return stream.serveItems(rpc)
}

func (l *ledgerService) StreamReads(rpc grpc.BidiStreamingServer[kaldenv1.StreamReadsRequest, kaldenv1.StreamReadsResponse]) error {
	stream := &itemStream{server: l.Server, isRead: true}
	var hints hintCursor
	stream.receiveItems = func() ([]item, int, error) {
		message := &kaldenv1.StreamReadsRequest{}
		credential, decodedBytes, err := stream.receiveStreamMessage(rpc.Context(), message, kaldenv1.Ledger_StreamReads_FullMethodName)
		if err != nil {
			return nil, 0, err
		}
		now := l.core.Loop.Now()
		items := make([]item, len(message.Items))
		for index, received := range message.Items {
			items[index].setStreamFields(received.ItemId, received.TimeoutMs, now)
			stream.prepareRead(&items[index], credential, received)
		}
		stream.countWithheldCalls(items, message.WithheldCount)
		return items, decodedBytes, nil
	}
	stream.buildResponse = func(items []*item) ledgerMessage {
		now := l.core.Loop.Now()
		results := make([]kaldenv1.ReadItemResult, len(items))
		message := &kaldenv1.StreamReadsResponse{Results: make([]*kaldenv1.ReadItemResult, len(items)), IsGatewayUnready: l.isUnready.Load(), GatewayRank: l.gatewayRank.Load()}
		message.ReceivedBytes = getConnection(rpc.Context()).receivedBytes.Load()
		message.RetryDelayMs = stream.getRetryDelayMs(items)
		message.RoutingHint = hints.takeChangedHint(l.routing.GetAccountBounds())
		for index, finished := range items {
			err := setReadResponse(&results[index], finished)
			if err != nil {
				l.reportDenial(rpc.Context(), kaldenv1.Ledger_StreamReads_FullMethodName, err)
				results[index].Response = &kaldenv1.ReadItemResult_Error{Error: ledger.NewError(err)}
			}
			l.metrics.recordStreamRead(err, now-finished.arrivalTime)
			results[index].ItemId = finished.id
			message.Results[index] = &results[index]
		}
		return message
	}
	return stream.serveItems(rpc)
}

func (i *item) setStreamFields(id uint64, timeoutMilliseconds uint32, now time.Duration) {
	timeout := min(cmp.Or(time.Duration(timeoutMilliseconds)*time.Millisecond, core.DefaultTimeout), maxTimeout)
	i.id, i.cost, i.arrivalTime, i.deadline = id, 1, now, now+core.SubtractMargin(core.SubtractMargin(timeout))
}

func (t *itemStream) prepareRead(prepared *item, credential *config.Credential, received *kaldenv1.ReadItem) {
	request, err := t.server.checkReadItem(credential, received)
	cost := getRequestCost(request)
	kind := getKind(getReadKind(request), cost)
	if prepared.kind, prepared.cost, prepared.err = kind, cost, err; err == nil {
		prepared.err = t.getRefusal(kind, cost)
	}
	if prepared.err != nil {
		return
	}
	prepared.setRequest(credential.Identity, request)
	prepared.applyScope(credential, request)
	prepared.kind, prepared.resultBytes = kind, estimateResultBytes(request)
	if !kind.IsBulk() && prepared.resultBytes > itemBytes {
		prepared.unreservedBytes = prepared.resultBytes
	}
	prepared.reservedBytes = estimateCallBytes(request) - prepared.unreservedBytes
}

// checkReadItem returns the request in received if credential may execute it.
func (s *Server) checkReadItem(credential *config.Credential, received *kaldenv1.ReadItem) (proto.Message, error) {
	var request proto.Message
	var method string
	switch variant := received.Request.(type) {
	case *kaldenv1.ReadItem_GetAccount:
		request, method = variant.GetAccount, kaldenv1.Ledger_GetAccount_FullMethodName
	case *kaldenv1.ReadItem_ReadBalances:
		request, method = variant.ReadBalances, kaldenv1.Ledger_ReadBalances_FullMethodName
	case *kaldenv1.ReadItem_ListEntries:
		request, method = variant.ListEntries, kaldenv1.Ledger_ListEntries_FullMethodName
	case *kaldenv1.ReadItem_GetRequest:
		request, method = variant.GetRequest, kaldenv1.Ledger_GetRequest_FullMethodName
	case *kaldenv1.ReadItem_GetEvidence:
		request, method = variant.GetEvidence, kaldenv1.Ledger_GetEvidence_FullMethodName
	case *kaldenv1.ReadItem_GetHold:
		request, method = variant.GetHold, kaldenv1.Ledger_GetHold_FullMethodName
	case *kaldenv1.ReadItem_GetTransfer:
		request, method = variant.GetTransfer, kaldenv1.Ledger_GetTransfer_FullMethodName
	default:
		return nil, status.Error(codes.InvalidArgument, "request is required")
	}
	return request, cmp.Or(s.authorizeMethod(credential, method), checkOwnFields(received), checkFields(request), authorizeScope(credential, config.RoleRead, request))
}

func setReadResponse(result *kaldenv1.ReadItemResult, finished *item) error {
	if finished.err != nil {
		return finished.err
	}
	var err error
	switch call := finished.call.(type) {
	case ledger.Call[*kaldenv1.Account]:
		response := &kaldenv1.ReadItemResult_Account{}
		response.Account, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.ReadBalancesResponse]:
		response := &kaldenv1.ReadItemResult_Balances{}
		response.Balances, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.ListEntriesResponse]:
		response := &kaldenv1.ReadItemResult_Entries{}
		response.Entries, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.TransferResult]:
		response := &kaldenv1.ReadItemResult_Request{}
		response.Request, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.TransferEvidence]:
		response := &kaldenv1.ReadItemResult_Evidence{}
		response.Evidence, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.Hold]:
		response := &kaldenv1.ReadItemResult_Hold{}
		response.Hold, err = call.GetResult()
		result.Response = response
	case ledger.Call[*kaldenv1.Transfer]:
		response := &kaldenv1.ReadItemResult_Transfer{}
		response.Transfer, err = call.GetResult()
		result.Response = response
	}
	return err
}
