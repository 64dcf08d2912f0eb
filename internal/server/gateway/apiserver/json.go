package apiserver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// maxDecodeErrorLength truncates messages that quote a large value.
const maxDecodeErrorLength = 300

// protojsonPrefix matches the package name at the start of protojson's errors, which is followed
// by either kind of space.
var protojsonPrefix = regexp.MustCompile(`^proto:[ \x{a0}]`)

// jsonMarshaler is grpc-gateway's JSON mapping, except that a message that cannot be decoded is
// marked with setDecodeError, and that the items of a batch are decoded independently.
type jsonMarshaler struct{ runtime.JSONPb }

func newJSONMarshaler() *jsonMarshaler {
	return &jsonMarshaler{runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}}}
}

// NewDecoder implements runtime.Marshaler. The decoder consumes the whole body.
func (*jsonMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(value any) error {
		content, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		if content = trimBody(content); len(content) == 0 {
			return io.EOF
		}
		decodeMessage(content, value.(proto.Message))
		return nil
	})
}

// trimBody also removes the byte order mark with which editors on Windows start a UTF-8 file.
func trimBody(body []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\uFEFF"))) }

func decodeMessage(content []byte, message proto.Message) {
	if decodeTransfers(content, message) {
		return
	}
	object, descriptor := gjson.ParseBytes(content), message.ProtoReflect().Descriptor()
	err := checkJSONIntegers(object, descriptor)
	if err == nil {
		err = protojson.Unmarshal(content, message)
	}
	if err == nil {
		err = checkJSONNulls(object, descriptor)
		if _, isOperation := message.(kaldenv1.Operation); isOperation && err != nil {
			setErrorField(message, nullErrorField, fmt.Errorf("invalid JSON: %w", err))
			return
		}
	}
	if reversal, isReversal := message.(*kaldenv1.ReverseTransferRequest); err == nil && isReversal && !hasMember(object, descriptor, "amounts", "all_remaining") {
		reversal.AllRemaining = true
	}
	if err == nil {
		return
	}
	proto.Reset(message)
	switch message := message.(type) {
	case *kaldenv1.BatchPostTransfersRequest:
		message.Transfers, err = decodeItems[kaldenv1.TransferRequest](content, "transfers")
	case *kaldenv1.BatchOpenAccountsRequest:
		message.Accounts, err = decodeItems[kaldenv1.OpenAccountRequest](content, "accounts")
	case kaldenv1.Operation:
		var partial struct {
			RequestKey string `json:"request_key"`
		}
		_ = json.Unmarshal(content, &partial) // The result echoes the key only if it can be read.
		fields := message.ProtoReflect()
		fields.Set(fields.Descriptor().Fields().ByName("request_key"), protoreflect.ValueOfString(partial.RequestKey))
	}
	if err != nil {
		setDecodeError(message, fmt.Errorf("invalid JSON: %.*s", maxDecodeErrorLength, protojsonPrefix.ReplaceAllString(err.Error(), "")))
	}
}

// decodeItems decodes an object whose only member is the list in field.
func decodeItems[Item any, Pointer interface {
	*Item
	proto.Message
}](content []byte, field string) ([]Pointer, error) {
	if err := json.Unmarshal(content, &struct{}{}); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	var encodedItems []json.RawMessage
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, fmt.Errorf("the body must be an object with the field %q", field)
	}
	for memberCount := 0; decoder.More(); memberCount++ {
		if name, _ := decoder.Token(); name != field {
			return nil, fmt.Errorf("unknown field %q", name)
		} else if memberCount > 0 {
			return nil, fmt.Errorf("duplicate field %q", name)
		}
		if err := decoder.Decode(&encodedItems); err != nil {
			return nil, fmt.Errorf("field %q must be a list", field)
		} else if encodedItems == nil {
			return nil, fmt.Errorf("%s=null must be a list", field)
		}
	}
	items := make([]Pointer, len(encodedItems))
	if len(items) > ledger.MaxBatchSize {
		return items, nil // The handler refuses the batch by its length alone.
	}
	for index, encoded := range encodedItems {
		items[index] = new(Item)
		decodeMessage(encoded, items[index])
	}
	return items, nil
}
