package requestsize

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func buildBatch(transferCount, postingCount int) *kaldenv1.BatchPostTransfersRequest {
	transfer := &kaldenv1.TransferRequest{Reference: `\",{[`, Postings: slices.Repeat([]*kaldenv1.Posting{{}}, postingCount)}
	return &kaldenv1.BatchPostTransfersRequest{Transfers: slices.Repeat([]*kaldenv1.TransferRequest{transfer}, transferCount)}
}

func TestLimitsApplyToBothEncodings(t *testing.T) {
	for _, test := range []struct {
		request       proto.Message
		minBytes      int
		expectedError string
	}{
		{buildBatch(10_000, 2), 30_000 * messageBytes, ""},
		{buildBatch(1, 20_000), 20_000 * messageBytes, ""},
		{buildBatch(10_001, 0), 0, "transfers has 10001 items"},
		{buildBatch(2, 660_000), 0, "more values than"},
		{&kaldenv1.ReadBalancesRequest{AccountIds: make([]string, 10_000)}, 10_000 * elementBytes, ""},
		{&kaldenv1.ReadBalancesRequest{AccountIds: make([]string, 10_001)}, 0, "account_ids has 10001 items"},
		{&kaldenv1.TransferRequest{Reference: strings.Repeat(`"[,],`, 20_000)}, 100_000, ""},
	} {
		binary, err := proto.Marshal(test.request)
		require.NoError(t, err)
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(test.request)
		require.NoError(t, err)
		checkResult := func(byteCount int, err error) {
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.GreaterOrEqual(t, byteCount, test.minBytes)
			require.Less(t, byteCount, 2*test.minBytes)
		}
		checkResult(MeasureProtobuf(test.request.ProtoReflect().Descriptor(), binary))
		checkResult(MeasureJSON(text))
	}
}

func TestLargestBatchIsAccepted(t *testing.T) {
	batch := buildBatch(10_000, 128)
	encoded, err := batch.MarshalVT()
	require.NoError(t, err)
	_, err = MeasureProtobuf(batch.ProtoReflect().Descriptor(), encoded)
	require.NoError(t, err)
}

// FuzzMeasure requires that no accepted encoding decodes to more messages than were counted, even if decoding then fails.
func FuzzMeasure(f *testing.F) {
	seed, err := buildBatch(3, 2).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(protojson.Format(buildBatch(3, 2))))
	f.Add([]byte(`{"\`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch := &kaldenv1.BatchPostTransfersRequest{}
		checkResult := func(byteCount int, err error) {
			for _, transfer := range batch.Transfers {
				byteCount -= (1 + len(transfer.Postings)) * messageBytes
			}
			require.True(t, err != nil || byteCount >= 0)
		}
		_ = batch.UnmarshalVT(encoded)
		checkResult(MeasureProtobuf(batch.ProtoReflect().Descriptor(), encoded))
		_ = protojson.Unmarshal(encoded, batch)
		checkResult(MeasureJSON(encoded))
	})
}
