package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// FuzzDecodeMessage requires that every body becomes a message that gRPC can carry to the handler,
// and that an undecodable transfer is never an unmarked one.
func FuzzDecodeMessage(f *testing.F) {
	f.Add([]byte(`{"request_key": "k", "postings": [{"amount": "1"}], "extra": 1}`))
	f.Add([]byte(`{"transfers": [{"request_key": "k"}, {"request_key": 1}, null]}`))
	f.Add([]byte(`{"accounts": [{"id": "a", "allow_negative": "yes"}], "accounts": []}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		transfer, batch := &kaldenv1.TransferRequest{}, &kaldenv1.BatchPostTransfersRequest{}
		for _, message := range []proto.Message{transfer, batch, &kaldenv1.BatchOpenAccountsRequest{}} {
			decodeMessage(content, message)
			_, err := proto.Marshal(message)
			require.NoError(t, err)
		}
		require.Equal(t, protojson.Unmarshal(content, &kaldenv1.TransferRequest{}) != nil, checkFields(transfer) != nil)
		if len(batch.Transfers) <= ledger.MaxBatchSize {
			require.NotContains(t, batch.Transfers, (*kaldenv1.TransferRequest)(nil))
		}
	})
}
