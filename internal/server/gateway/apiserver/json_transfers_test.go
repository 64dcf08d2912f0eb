package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const usualTransfer = `{"request_key": "k", "reference": "\u00e9", "postings": [{"debit_account_id": "a", "amount": "25"}, {"amount": -7}]}`

func TestUsualTransfersNeedNoProtojson(t *testing.T) {
	require.True(t, decodeTransfers([]byte(usualTransfer), &kaldenv1.TransferRequest{}))
	require.True(t, decodeTransfers([]byte(`{"transfers": [`+usualTransfer+`]}`), &kaldenv1.BatchPostTransfersRequest{}))
}

// FuzzDecodeTransfers requires that decodeTransfers accepts only what the general decoder accepts, with its result.
func FuzzDecodeTransfers(f *testing.F) {
	transfers := []string{
		usualTransfer, `null`, `{} {}`, `{"postings": [null]}`, `{"postings": null}`, `{"force": null}`, `{"Request_Key": "k"}`, `{"requestKey": "k"}`,
		`{"request_key": "a", "request_key": "b"}`, `{"reference": "\ud800"}`, "{\"reference\": \"\xff\"}", `{"request_key": 1}`,
	}
	for _, amount := range []string{`25.00`, `"25.00"`, `2.5e1`, `"025"`, `"+25"`, `" 25"`, `"2_5"`, `"\u0032"`, `""`, `-0`, `null`, `[1]`, `9223372036854775808`} {
		transfers = append(transfers, `{"postings": [{"amount": `+amount+`}]}`)
	}
	for _, transfer := range transfers {
		f.Add([]byte(transfer))
		f.Add([]byte(`{"transfers": [` + transfer + `]}`))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, actual := range []proto.Message{&kaldenv1.TransferRequest{}, &kaldenv1.BatchPostTransfersRequest{}} {
			expected := proto.Clone(actual)
			if decodeTransfers(content, actual) {
				require.NoError(t, checkJSONIntegers(gjson.ParseBytes(content), expected.ProtoReflect().Descriptor()))
				require.NoError(t, checkJSONNulls(gjson.ParseBytes(content), expected.ProtoReflect().Descriptor()))
				require.NoError(t, protojson.Unmarshal(content, expected))
			}
			require.True(t, proto.Equal(expected, actual), "content=%q", content)
		}
	})
}
