package apiserver

import (
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// decodeErrorField is an unknown field in which the JSON decoder records why it could not decode
// a message. Such a message then fails by itself, like one with any other unknown field, and the
// rest of its batch proceeds.
const decodeErrorField = protowire.MaxValidNumber

func setDecodeError(message proto.Message, err error) {
	tag := protowire.AppendTag(nil, decodeErrorField, protowire.BytesType)
	message.ProtoReflect().SetUnknown(protowire.AppendString(tag, err.Error()))
}

// checkFields returns an InvalidArgument error if message itself has an unknown field.
func checkFields(message proto.Message) error {
	unknown := message.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	number, _, tagLength := protowire.ConsumeTag(unknown)
	if number == decodeErrorField {
		text, _ := protowire.ConsumeString(unknown[tagLength:])
		return status.Error(codes.InvalidArgument, strings.ToValidUTF8(text, "?"))
	}
	return status.Errorf(codes.InvalidArgument, "%s has the unknown field number %d", message.ProtoReflect().Descriptor().Name(), number)
}

func checkTransferFields(transfer *kaldenv1.TransferRequest) error {
	for _, posting := range transfer.Postings {
		if err := checkFields(posting); err != nil {
			return err
		}
	}
	return checkFields(transfer)
}
