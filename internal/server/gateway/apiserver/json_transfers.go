package apiserver

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

var transferOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.UnmarshalFromFunc(decodeAmount)))

// decodeTransfers decodes a transfer or a batch by the tags of its struct, several times faster than
// protojson. It accepts a subset of what decodeMessage accepts, with the same result, and otherwise
// returns false and leaves message empty. So it has no error message of its own.
func decodeTransfers(content []byte, message proto.Message) (isDecoded bool) {
	switch message := message.(type) {
	case *kaldenv1.TransferRequest:
		isDecoded = json.Unmarshal(content, message, transferOptions) == nil && !hasNullElement(message)
	case *kaldenv1.BatchPostTransfersRequest:
		isDecoded = json.Unmarshal(content, message, transferOptions) == nil && !slices.ContainsFunc(message.Transfers, hasNullElement)
	}
	if isDecoded && bytes.Contains(content, []byte("null")) {
		isDecoded = checkJSONNulls(gjson.ParseBytes(content), message.ProtoReflect().Descriptor()) == nil
	}
	if isDecoded = isDecoded && content[0] == '{'; !isDecoded {
		proto.Reset(message)
	}
	return isDecoded
}

func hasNullElement(transfer *kaldenv1.TransferRequest) bool {
	return transfer == nil || slices.Contains(transfer.Postings, nil)
}

// decodeAmount accepts a decimal integer, as a number or as a string.
func decodeAmount(decoder *jsontext.Decoder, amount *int64) error {
	value, err := decoder.ReadValue()
	if err != nil {
		return err
	}
	text := string(bytes.Trim(value, `"`))
	if !isDecimalInteger(text) {
		return strconv.ErrSyntax
	}
	*amount, err = strconv.ParseInt(text, 10, 64)
	return err
}
