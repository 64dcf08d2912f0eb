package apiserver

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// maxTextBytes limits the strings of one request together. An error message or a record takes several times their size.
const maxTextBytes = 2 << 20

// checkTextSize skips the requests that post, which can be larger. Their validation quotes only the start of a value.
func checkTextSize(request proto.Message) error {
	switch request.(type) {
	case kaldenv1.Operation, *kaldenv1.BatchPostTransfersRequest, *kaldenv1.BatchOpenAccountsRequest, *kaldenv1.ImportTransfersRequest:
		return nil
	}
	if textBytes, field := measureText(request.ProtoReflect()); textBytes > maxTextBytes {
		return status.Errorf(codes.InvalidArgument, "the request has %d bytes of text, the most in %s; the limit is %d", textBytes, field, maxTextBytes)
	}
	return nil
}

// measureText returns the size of all strings in message, and the name of the field with the most. No request has a map.
func measureText(message protoreflect.Message) (totalBytes int, largestField string) {
	largestBytes := 0
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		fieldBytes := 0
		if field.IsList() {
			for index := range value.List().Len() {
				fieldBytes += measureValue(field, value.List().Get(index))
			}
		} else {
			fieldBytes = measureValue(field, value)
		}
		if totalBytes += fieldBytes; fieldBytes > largestBytes {
			largestBytes, largestField = fieldBytes, field.TextName()
		}
		return true
	})
	return totalBytes, largestField
}

func measureValue(field protoreflect.FieldDescriptor, value protoreflect.Value) (textBytes int) {
	if field.Message() != nil {
		textBytes, _ = measureText(value.Message())
	} else if field.Kind() == protoreflect.StringKind {
		textBytes = len(value.String())
	}
	return textBytes
}
