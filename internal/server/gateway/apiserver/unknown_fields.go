package apiserver

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// The JSON decoder records its findings in unknown fields of a message.
const (
	// decodeErrorField holds why the message could not be decoded. Such a message then fails by itself, like
	// one with any other unknown field, and the rest of its batch proceeds.
	decodeErrorField = protowire.MaxValidNumber
	// nullErrorField names a null in a kaldenv1.Operation, which was decoded as if that field were absent.
	nullErrorField = decodeErrorField - 1
)

func setDecodeError(message proto.Message, err error) { setErrorField(message, decodeErrorField, err) }

func setErrorField(message proto.Message, number protowire.Number, err error) {
	tag := protowire.AppendTag(nil, number, protowire.BytesType)
	message.ProtoReflect().SetUnknown(protowire.AppendString(tag, err.Error()))
}

// readUnknownField returns the number of the first unknown field of message, or 0, and the text of an error field.
func readUnknownField(message proto.Message) (number protowire.Number, text string) {
	unknown := message.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return 0, ""
	}
	number, _, tagLength := protowire.ConsumeTag(unknown)
	text, _ = protowire.ConsumeString(unknown[tagLength:])
	return number, strings.ToValidUTF8(text, "?")
}

// checkOwnFields returns an InvalidArgument error if message itself has an unknown field.
// It leaves the nullErrorField of an operation to restrictAmbiguousCall.
func checkOwnFields(message proto.Message) error {
	number, text := readUnknownField(message)
	if number == 0 {
		return nil
	}
	if _, isOperation := message.(kaldenv1.Operation); isOperation && number == nullErrorField {
		return nil
	}
	if number == decodeErrorField {
		return status.Error(codes.InvalidArgument, text)
	}
	return status.Errorf(codes.InvalidArgument, "%s has the unknown field number %d", message.ProtoReflect().Descriptor().Name(), number)
}

// checkFields applies checkOwnFields at every depth of message. It skips the items of a batch or stream, each
// of which fails by itself. No request has a map.
func checkFields(message proto.Message) error {
	err := checkOwnFields(message)
	switch message.(type) {
	case *kaldenv1.BatchPostTransfersRequest, *kaldenv1.BatchOpenAccountsRequest, *kaldenv1.StreamTransfersRequest, *kaldenv1.StreamReadsRequest:
		return err
	}
	values := message.ProtoReflect()
	fields := values.Descriptor().Fields()
	for fieldIndex := 0; err == nil && fieldIndex < fields.Len(); fieldIndex++ {
		switch field := fields.Get(fieldIndex); {
		case field.Message() == nil || !values.Has(field):
		case field.IsList():
			list := values.Get(field).List()
			for index := 0; err == nil && index < list.Len(); index++ {
				err = checkFields(list.Get(index).Message().Interface())
			}
		default:
			err = checkFields(values.Get(field).Message().Interface())
		}
	}
	return err
}

// checkTransferFields is checkFields without its walk of the descriptors.
func checkTransferFields(transfer *kaldenv1.TransferRequest) error {
	for _, posting := range transfer.Postings {
		if err := checkOwnFields(posting); err != nil {
			return err
		}
	}
	return checkOwnFields(transfer)
}

// restrictAmbiguousCall keeps the call of an operation with a null, or of a reversal that does not say how much it
// reverses, from taking effect. Earlier releases have executed such requests, so their keys still replay.
// The operation must have passed checkFields.
func restrictAmbiguousCall(identity string, operation kaldenv1.Operation, call ledger.Call[*kaldenv1.TransferResult]) ledger.Call[*kaldenv1.TransferResult] {
	if number, text := readUnknownField(operation); number != 0 {
		return ledger.RestrictToReplay(identity, operation.GetRequestKey(), call, text)
	}
	if reversal, isReversal := operation.(*kaldenv1.ReverseTransferRequest); isReversal && len(reversal.Amounts) == 0 && !reversal.AllRemaining {
		return ledger.RestrictToReplay(identity, reversal.RequestKey, call, "amounts=[] is empty: give one amount per posting, or set all_remaining to reverse all that remains")
	}
	return call
}
