package kaldenv1_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

var codecs = map[string]encoding.CodecV2{"generated": kaldenv1.Codec{}, "standard": encoding.GetCodecV2("proto")}

func newTransferBatch() *kaldenv1.StreamTransfersRequest {
	batch := &kaldenv1.StreamTransfersRequest{}
	for index := range uint64(100) {
		batch.Items = append(batch.Items, &kaldenv1.TransferItem{ItemId: index, TimeoutMs: 5000, Transfer: &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprintf("%032x", index),
			Postings:   []*kaldenv1.Posting{{DebitAccountId: "account-123456", CreditAccountId: "account-654321", Amount: 1250, Currency: "EUR"}},
		}})
	}
	return batch
}

func TestCodecInteroperatesWithStandardCodec(t *testing.T) {
	for _, message := range []proto.Message{newTransferBatch(), &kaldenv1.Account{}, wrapperspb.String("other package")} {
		for _, encoder := range codecs {
			for _, decoder := range codecs {
				data, err := encoder.Marshal(message)
				require.NoError(t, err)
				decoded := message.ProtoReflect().New().Interface()
				require.NoError(t, decoder.Unmarshal(data, decoded))
				require.True(t, proto.Equal(message, decoded))
			}
		}
	}
}

func BenchmarkCodecRoundTripOf100Transfers(b *testing.B) {
	batch := newTransferBatch()
	for name, codec := range codecs {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				data, err := codec.Marshal(batch)
				require.NoError(b, err)
				require.NoError(b, codec.Unmarshal(data, &kaldenv1.StreamTransfersRequest{}))
				data.Free()
			}
		})
	}
}
