package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// drawFields follows the descriptor, so a field that is added to a response is tested too.
func drawFields(t *rapid.T, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch name := string(field.Name()); {
		case rapid.IntRange(0, 4).Draw(t, "omission") == 0:
		case field.IsList() && field.Kind() == protoreflect.StringKind:
			for _, text := range rapid.SliceOfN(rapid.String(), 1, 3).Draw(t, name) {
				message.Mutable(field).List().Append(protoreflect.ValueOf(text))
			}
		case field.IsList():
			for range rapid.IntRange(1, 3).Draw(t, name) {
				drawFields(t, message.Mutable(field).List().AppendMutable().Message())
			}
		case field.Kind() == protoreflect.StringKind:
			message.Set(field, protoreflect.ValueOf(rapid.String().Draw(t, name)))
		case field.Kind() == protoreflect.MessageKind:
			drawFields(t, message.Mutable(field).Message())
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOf(rapid.SliceOf(rapid.Byte()).Draw(t, name)))
		case field.Kind() == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOf(rapid.Uint32().Draw(t, name)))
		case field.Kind() == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOf(true))
		case field.Kind() == protoreflect.EnumKind:
			message.Set(field, protoreflect.ValueOfEnum(protoreflect.EnumNumber(rapid.Int32Range(0, 20).Draw(t, name))))
		case field.Kind() == protoreflect.Int64Kind:
			message.Set(field, protoreflect.ValueOf(rapid.Int64().Draw(t, name)))
		default:
			message.Set(field, protoreflect.ValueOf(rapid.Uint64().Draw(t, name)))
		}
	}
}

func TestListResponsesEncodeLikeProtojson(t *testing.T) {
	marshaler := newJSONMarshaler()
	rapid.Check(t, func(t *rapid.T) {
		for _, response := range []proto.Message{&kaldenv1.Account{}, &kaldenv1.TransferResult{}, &kaldenv1.BatchPostTransfersResponse{}, &kaldenv1.ListEntriesResponse{}, &kaldenv1.ReadBalancesResponse{}, &kaldenv1.FeedPage{}} {
			drawFields(t, response.ProtoReflect())
			expected, err := marshaler.JSONPb.Marshal(response)
			require.NoError(t, err)
			actual, err := marshaler.Marshal(response)
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}
