package apiserver

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// jsonExpansion estimates the size of a message in JSON from its size in protobuf.
const jsonExpansion = 5

// Marshal implements runtime.Marshaler. Transfer results and long lists bypass protojson, which
// takes as long to encode a transfer's result as the gateway takes to coordinate the transfer.
func (m *jsonMarshaler) Marshal(value any) ([]byte, error) {
	switch value := value.(type) {
	case *kaldenv1.TransferResult:
		return appendJSONResult(make([]byte, 0, resultJSONBytes), value), nil
	case *kaldenv1.BatchPostTransfersResponse:
		return encodeJSONResults(value.Results), nil
	case *kaldenv1.ListEntriesResponse:
		return encodeJSONPage(value), nil
	case *kaldenv1.Account, *kaldenv1.ReadBalancesResponse, *kaldenv1.FeedPage:
		return encodeJSONMessage(value.(proto.Message)), nil
	case json.RawMessage:
		return value, nil
	default:
		return m.JSONPb.Marshal(value)
	}
}

func encodeJSONMessage(message proto.Message) []byte {
	return appendJSONMessage(make([]byte, 0, jsonExpansion*measureMessage(message)), message.ProtoReflect())
}

// appendJSONMessage gives the same JSON value as protojson, for messages that have only the kinds
// of appendJSONValue, no map, and a first field that is not optional.
func appendJSONMessage(buffer []byte, message protoreflect.Message) []byte {
	buffer = append(buffer, '{')
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		field := fields.Get(fieldIndex)
		if field.ContainingOneof() != nil && !message.Has(field) {
			continue
		}
		buffer = append(appendJSONString(appendSeparator(buffer, fieldIndex), string(field.Name())), ':')
		if !field.IsList() {
			buffer = appendJSONValue(buffer, field, message.Get(field))
			continue
		}
		buffer = append(buffer, '[')
		list := message.Get(field).List()
		for index := range list.Len() {
			buffer = appendJSONValue(appendSeparator(buffer, index), field, list.Get(index))
		}
		buffer = append(buffer, ']')
	}
	return append(buffer, '}')
}

func appendSeparator(buffer []byte, index int) []byte {
	if index == 0 {
		return buffer
	}
	return append(buffer, ',')
}

func appendJSONValue(buffer []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.StringKind:
		return appendJSONString(buffer, value.String())
	case protoreflect.BoolKind:
		return strconv.AppendBool(buffer, value.Bool())
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), value.Bytes()), '"')
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(buffer, '"'), value.Int(), 10), '"')
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(buffer, '"'), value.Uint(), 10), '"')
	case protoreflect.EnumKind:
		if named := field.Enum().Values().ByNumber(value.Enum()); named != nil {
			return appendJSONString(buffer, string(named.Name()))
		}
		return strconv.AppendInt(buffer, int64(value.Enum()), 10)
	case protoreflect.MessageKind:
		if !value.Message().IsValid() {
			return append(buffer, "null"...)
		}
		return appendJSONMessage(buffer, value.Message())
	default:
		panic(fmt.Sprintf("field %s has kind=%s, which appendJSONValue does not encode", field.FullName(), field.Kind()))
	}
}

func appendJSONString(buffer []byte, text string) []byte {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			quoted, _ := json.Marshal(text) // A string always has an encoding.
			return append(buffer, quoted...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}
