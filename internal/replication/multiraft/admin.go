package multiraft

import (
	"encoding/json"
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// resetAdmin abandons a leader's admin requests when its term or its span ends.
func (r *replica) resetAdmin() {
	r.membership.endChange()
	r.splitter.abandonSearch()
	r.checksummer.abandonChecksum()
}

func (r *replica) hasAdminWork() bool {
	return r.membership.isChanging || r.checksummer.checksum != nil || r.descriptor.IsJoint()
}

func (r *replica) tickAdmin() {
	r.membership.leaveJointConfiguration()
	r.checksummer.finishChecksum()
	r.checksummer.requestChecksums()
}

// runAdminRequest executes admin operations on a leader that has confirmed its leadership.
func (r *replica) runAdminRequest(request *clientRequest) {
	request.deferredCount = request.operationCount
	r.applier.deferred = append(r.applier.deferred, request)
	operations := codec.NewReader(request.Operations)
	for index := range request.operationCount {
		ticket := ReadTicket{request, index}
		if err := r.runAdminOperation(ticket, operations.ReadBytes()); err != nil {
			r.answerAdmin(ticket, protocol.AdminResponse{Error: err.Error()})
		}
	}
}

// runAdminOperation returns an error, or arranges for ticket to be answered or redirected.
func (r *replica) runAdminOperation(ticket ReadTicket, operation []byte) error {
	var request protocol.AdminRequest
	if err := json.Unmarshal(operation, &request); err != nil {
		return fmt.Errorf("decode admin request: %w", err)
	}
	if request.Action != protocol.ActionDescribe && request.Action != protocol.ActionDescribeSites {
		r.store.ticker.markActive()
	}
	var response protocol.AdminResponse
	var err error
	switch request.Action {
	case protocol.ActionDescribe:
		response.IsDone = true
	case protocol.ActionDescribeSites:
		response.IsDone, response.AppliedIndex, response.TwoSiteIndex = true, r.applied.Index, r.getTwoSiteIndex()
	case protocol.ActionFindLoadSplitKey:
		var candidate []byte
		r.applier.runGuarded(func() { candidate = r.machine.GetLoadMedianKey() })
		r.splitter.answerSplitKey(ticket, candidate)
		return nil
	case protocol.ActionFindSizeSplitKey:
		r.splitter.findSizeSplitKey(ticket)
		return nil
	case protocol.ActionSplit:
		r.splitter.requestSplit(ticket, request.Key)
		return nil
	case protocol.ActionTransferLeader:
		response.IsDone, err = r.membership.transferLeaderTo(request.Targets)
	case protocol.ActionSetReplicas:
		response.IsDone, err = r.membership.setReplicas(request.Targets, request.Generation)
	case protocol.ActionSetRecovery:
		response.IsDone, err = r.setRecovery(&request)
	case protocol.ActionChecksum:
		r.checksummer.startChecksum(ticket)
		return nil
	default:
		err = fmt.Errorf("unknown action %q", request.Action)
	}
	if err == nil {
		r.answerAdmin(ticket, response)
	}
	return err
}

func (r *replica) answerAdmin(ticket ReadTicket, response protocol.AdminResponse) {
	ticket.request.deferredCount--
	response.Status = r.getStatus()
	r.estimateBytes(func(byteCount uint64) {
		response.Status.SizeBytes = byteCount
		r.store.frameSender.sendResponse(ticket.request, &protocol.Response{
			RequestID: ticket.request.ID, Status: protocol.StatusOK, FirstIndex: ticket.index, Results: codec.AppendBytes(nil, protocol.EncodeJSON(response)),
		})
	})
}
