package kaldenv1

import "google.golang.org/protobuf/proto"

// Operation is a request that executes at most once per request key, and whose response is a TransferResult:
// a TransferRequest, CreateHoldRequest, CaptureHoldRequest, UpdateHoldRequest, VoidHoldRequest, ReverseTransferRequest or UpdateAccountRequest.
type Operation interface {
	proto.Message
	GetRequestKey() string
	SizeVT() int
	assignTo(item *TransferItem)
}

func (x *TransferRequest) assignTo(item *TransferItem)        { item.Transfer = x }
func (x *CreateHoldRequest) assignTo(item *TransferItem)      { item.CreateHold = x }
func (x *CaptureHoldRequest) assignTo(item *TransferItem)     { item.CaptureHold = x }
func (x *UpdateHoldRequest) assignTo(item *TransferItem)      { item.UpdateHold = x }
func (x *VoidHoldRequest) assignTo(item *TransferItem)        { item.VoidHold = x }
func (x *ReverseTransferRequest) assignTo(item *TransferItem) { item.ReverseTransfer = x }
func (x *UpdateAccountRequest) assignTo(item *TransferItem)   { item.UpdateAccount = x }

// SetOperation sets the field of x that has the type of operation.
func (x *TransferItem) SetOperation(operation Operation) { operation.assignTo(x) }

// GetOperation returns one of the operations that are set in x, or nil, and their number, which is 1 in a valid item.
func (x *TransferItem) GetOperation() (operation Operation, operationCount int) {
	addOperation := func(isSet bool, candidate Operation) {
		if isSet {
			operation, operationCount = candidate, operationCount+1
		}
	}
	addOperation(x.Transfer != nil, x.Transfer)
	addOperation(x.CreateHold != nil, x.CreateHold)
	addOperation(x.CaptureHold != nil, x.CaptureHold)
	addOperation(x.UpdateHold != nil, x.UpdateHold)
	addOperation(x.VoidHold != nil, x.VoidHold)
	addOperation(x.ReverseTransfer != nil, x.ReverseTransfer)
	addOperation(x.UpdateAccount != nil, x.UpdateAccount)
	return operation, operationCount
}
