package apiserver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestEmptyListOfAmountsIsNoWholeReversal(t *testing.T) {
	for fields, expected := range map[string]bool{
		``: true, `, "all_remaining": true`: true, `, "amounts": [], "allRemaining": true`: true,
		`, "amounts": [ ]`: false, `, "am\u006funts": []`: false, `, "amounts": null`: false, `, "amounts": ["1"]`: false,
		`, "all_remaining": false`: false, `, "allRemaining": false`: false, `, "all_remaining": null`: false,
	} {
		request := &kaldenv1.ReverseTransferRequest{}
		decodeMessage([]byte(`{"request_key": "refund"`+fields+`}`), request)
		require.Equal(t, "refund", request.RequestKey)
		require.Equal(t, expected, request.AllRemaining, fields)
	}
}

// visitRequestFields calls visit with the path to each field of each unary request of the API, at every depth.
func visitRequestFields(t *testing.T, visit func(request proto.Message, path []protoreflect.FieldDescriptor)) {
	var visitFields func(requestType protoreflect.MessageType, parent protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor)
	visitFields = func(requestType protoreflect.MessageType, parent protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor) {
		for index := range parent.Fields().Len() {
			field := parent.Fields().Get(index)
			require.False(t, field.IsMap(), "checkFields does not visit the map %s", field.FullName())
			visit(requestType.New().Interface(), append(path, field))
			// The items of a batch are checked as requests of their own.
			if field.Message() != nil && !strings.HasPrefix(string(parent.Name()), "Batch") {
				visitFields(requestType, field.Message(), append(path, field))
			}
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("kalden.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				if method := methods.Get(index); !method.IsStreamingClient() {
					requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
					require.NoError(t, err)
					visitFields(requestType, method.Input(), nil)
				}
			}
		}
		return true
	})
}

func TestOnlyALabelMayBeNull(t *testing.T) {
	var acceptedNames []string
	visitRequestFields(t, func(request proto.Message, path []protoreflect.FieldDescriptor) {
		body := "%s"
		for index, field := range path {
			value := "%s"
			if field.IsList() && index < len(path)-1 {
				value = "[%s]"
			}
			body = fmt.Sprintf(body, `{"`+field.TextName()+`": `+value+`}`)
		}
		decodeMessage(fmt.Appendf(nil, body, "null"), request)
		if name := path[len(path)-1].TextName(); len(request.ProtoReflect().GetUnknown()) == 0 {
			acceptedNames = append(acceptedNames, name)
		} else {
			require.Contains(t, string(request.ProtoReflect().GetUnknown()), name+"=null")
		}
	})
	require.Subset(t, []string{"reference", "external_id", "value_date", "owner_id"}, acceptedNames)
	require.Contains(t, acceptedNames, "reference")
}

func TestUnknownFieldIsRefusedAtEveryDepth(t *testing.T) {
	nestedCount := 0
	visitRequestFields(t, func(request proto.Message, path []protoreflect.FieldDescriptor) {
		if len(path) > 1 {
			nestedCount++
		}
		parent := request.ProtoReflect()
		for _, field := range path[:len(path)-1] {
			if value := parent.Mutable(field); field.IsList() {
				value.List().AppendMutable()
				parent = value.List().AppendMutable().Message()
			} else {
				parent = value.Message()
			}
		}
		require.NoError(t, checkFields(request))
		parent.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		require.ErrorContains(t, checkFields(request), string(parent.Descriptor().Name())+" has the unknown field number 999")
	})
	require.Positive(t, nestedCount)
}
