package client

import (
	"cmp"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// GetAccountAsync is Ledger.GetAccount with the error and callback rules of PostTransferAsync.
func (c *Client) GetAccountAsync(request *kaldenv1.GetAccountRequest, callback func(*kaldenv1.Account, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetAccount, callback)
}

// ReadBalancesAsync is Ledger.ReadBalances with the error and callback rules of PostTransferAsync.
func (c *Client) ReadBalancesAsync(request *kaldenv1.ReadBalancesRequest, callback func(*kaldenv1.ReadBalancesResponse, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetBalances, callback)
}

// ListEntriesAsync is Ledger.ListEntries with the error and callback rules of PostTransferAsync.
func (c *Client) ListEntriesAsync(request *kaldenv1.ListEntriesRequest, callback func(*kaldenv1.ListEntriesResponse, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetEntries, callback)
}

// GetRequestAsync is Ledger.GetRequest with the error and callback rules of PostTransferAsync.
func (c *Client) GetRequestAsync(request *kaldenv1.GetRequestRequest, callback func(*kaldenv1.TransferResult, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetRequest, callback)
}

// GetEvidenceAsync is Ledger.GetEvidence with the error and callback rules of PostTransferAsync.
func (c *Client) GetEvidenceAsync(request *kaldenv1.GetEvidenceRequest, callback func(*kaldenv1.TransferEvidence, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetEvidence, callback)
}

// GetTransferAsync is Ledger.GetTransfer with the error and callback rules of PostTransferAsync.
func (c *Client) GetTransferAsync(request *kaldenv1.GetTransferRequest, callback func(*kaldenv1.Transfer, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetTransfer, callback)
}

// GetHoldAsync is Ledger.GetHold with the error and callback rules of PostTransferAsync.
func (c *Client) GetHoldAsync(request *kaldenv1.GetHoldRequest, callback func(*kaldenv1.Hold, error)) error {
	return submitRead(c, request, (*kaldenv1.ReadItemResult).GetHold, callback)
}

func submitRead[Response any](c *Client, request any, getResponse func(*kaldenv1.ReadItemResult) Response, callback func(Response, error)) error {
	reads := c.selectReadDispatcher(request)
	s, err := reads.admitCall(request)
	if err != nil {
		return err
	}
	reads.startCall(s, newReadItem(request), c.options.Timeout, func(result *kaldenv1.ReadItemResult) {
		callback(getResponse(result), convertItemError(result.GetError()))
	})
	return nil
}

// selectReadDispatcher gives large reads streams of their own: a gateway pauses a stream whose unfinished reads have large results.
func (c *Client) selectReadDispatcher(request any) *dispatcher[*kaldenv1.ReadItem, *kaldenv1.ReadItemResult] {
	if isOnlineRead(request) {
		return c.reads
	}
	return c.bulkReads
}

func isOnlineRead(request any) bool {
	balances, _ := request.(*kaldenv1.ReadBalancesRequest)
	entries, _ := request.(*kaldenv1.ListEntriesRequest)
	return len(balances.GetAccountIds()) <= maxOnlineRowCount && entries.GetPageSize() <= maxOnlineRowCount
}

// newReadItem returns the stream item for request, or nil if StreamReads cannot carry its type.
func newReadItem(request any) *kaldenv1.ReadItem {
	switch request := request.(type) {
	case *kaldenv1.GetAccountRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetAccount{GetAccount: request}}
	case *kaldenv1.ReadBalancesRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_ReadBalances{ReadBalances: request}}
	case *kaldenv1.ListEntriesRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_ListEntries{ListEntries: request}}
	case *kaldenv1.GetRequestRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetRequest{GetRequest: request}}
	case *kaldenv1.GetEvidenceRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetEvidence{GetEvidence: request}}
	case *kaldenv1.GetTransferRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetTransfer{GetTransfer: request}}
	case *kaldenv1.GetHoldRequest:
		return &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetHold{GetHold: request}}
	default:
		return nil
	}
}

func convertItemError(itemErr *kaldenv1.Error) error {
	if itemErr == nil {
		return nil
	}
	return status.Error(cmp.Or(codes.Code(itemErr.Code), codes.Unknown), itemErr.Message)
}

type readCall = call[*kaldenv1.ReadItem, *kaldenv1.ReadItemResult]

// readProtocol is the streamProtocol of StreamReads.
type readProtocol struct{}

func (readProtocol) getMaxPreferringCallCount() int64 { return maxPreferringReadCount }

func (readProtocol) getMethod() string { return kaldenv1.Ledger_StreamReads_FullMethodName }

func (readProtocol) isWriting() bool { return false }

func (readProtocol) getSize(item *kaldenv1.ReadItem) int { return item.SizeVT() }

func (readProtocol) buildMessage(calls []*readCall, firstID uint64, now time.Duration, _ gatewayState, withheldCount uint32) any {
	message := &kaldenv1.StreamReadsRequest{Items: make([]*kaldenv1.ReadItem, len(calls)), WithheldCount: withheldCount}
	for index, c := range calls {
		c.request.ItemId, c.request.TimeoutMs = firstID+uint64(index), c.getTimeoutMilliseconds(now)
		message.Items[index] = c.request
	}
	return message
}

func (readProtocol) receiveMessage(rpc grpc.ClientStream, results []itemResult[*kaldenv1.ReadItemResult]) (_ []itemResult[*kaldenv1.ReadItemResult], _ gatewayState, err error) {
	var message kaldenv1.StreamReadsResponse
	err = rpc.RecvMsg(&message)
	for _, item := range message.Results {
		results = append(results, itemResult[*kaldenv1.ReadItemResult]{id: item.ItemId, result: item})
	}
	return results, &message, err
}

func (readProtocol) classifyResult(result *kaldenv1.ReadItemResult, _ bool) attemptStatus {
	return classifyCode(codes.Code(result.GetError().GetCode()))
}

func (readProtocol) buildFailure(failed *readCall) *kaldenv1.ReadItemResult {
	if failed.lastErr == nil && failed.lastResult != nil {
		return failed.lastResult
	}
	cause := status.Convert(cmp.Or(failed.lastErr, errNoResponse))
	return &kaldenv1.ReadItemResult{Response: &kaldenv1.ReadItemResult_Error{Error: &kaldenv1.Error{Code: int32(cause.Code()), Message: cause.Message()}}}
}
