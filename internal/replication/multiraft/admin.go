package multiraft

import (
	"encoding/json"
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// adminState is a leader's state for admin requests. It is reset when the term or the span ends.
type adminState struct {
	// isChanging is set while a split or membership change is proposed and not yet applied.
	isChanging bool
	// medianKeySearch and checksum are shared by all requests that arrive while they run.
	medianKeySearch *medianKeySearch
	checksum        *checksumRound
}

func (r *replica) hasAdminWork() bool {
	return r.isChanging || r.checksum != nil || r.descriptor.IsJoint()
}

func (r *replica) tickAdmin() {
	r.leaveJointConfiguration()
	r.finishChecksum()
	r.requestChecksums()
}

// runAdminRequest executes admin operations on a leader that has confirmed its leadership.
func (r *replica) runAdminRequest(request *clientRequest) {
	request.deferredCount = request.operationCount
	r.deferred = append(r.deferred, request)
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
	if request.Action != protocol.ActionDescribe {
		r.store.markActive()
	}
	var response protocol.AdminResponse
	var err error
	switch request.Action {
	case protocol.ActionDescribe:
		response.IsDone = true
	case protocol.ActionFindLoadSplitKey:
		response = r.newSplitKeyResponse(r.machine.GetLoadMedianKey())
	case protocol.ActionFindSizeSplitKey:
		r.findSizeSplitKey(ticket)
		return nil
	case protocol.ActionSplit:
		response.IsDone, err = r.proposeSplit(request.Key)
	case protocol.ActionTransferLeader:
		response.IsDone, err = r.transferLeaderTo(request.Targets)
	case protocol.ActionSetReplicas:
		response.IsDone, err = r.setReplicas(request.Targets, request.Generation)
	case protocol.ActionChecksum:
		r.startChecksum(ticket)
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
	r.joinExecution()
	response.Status = r.getStatus()
	response.Status.SizeBytes = r.estimateBytes()
	r.CompleteRead(ticket, protocol.EncodeJSON(response))
}

// beginChange records the outcome of proposing a split or membership change. Followers learn of
// its commit at once, because a new range or voter cannot work until they have applied it.
func (r *replica) beginChange(proposalErr error) {
	r.isChanging, r.eagerTickCount = proposalErr == nil, 3
	r.startTicking()
	r.store.pending.addReplica(r)
}

// canChange reports whether a split or membership change can be proposed now.
func (r *replica) canChange() bool { return r.isServing && !r.isChanging }
