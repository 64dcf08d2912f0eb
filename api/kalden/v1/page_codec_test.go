package kaldenv1

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func encodePageResponse(t testing.TB, entries ...*Entry) []byte {
	data, err := proto.Marshal(&StreamReadsResponse{GatewayRank: 2, Results: []*ReadItemResult{
		{ItemId: 1, Response: &ReadItemResult_Entries{Entries: &ListEntriesResponse{Entries: entries, NextPageToken: "token", Timestamp: 7}}},
		{ItemId: 2, Response: &ReadItemResult_Account{Account: &Account{Id: "account"}}},
	}})
	require.NoError(t, err)
	return data
}

func buildTypicalEntries() (entries []*Entry) {
	for index := range uint64(25) {
		entries = append(entries, &Entry{
			SequenceNumber: index + 1, TransferId: 1<<60 + index, CommitTimestamp: 1<<60 + 2*index, Amount: -1250, Balance: 99000,
			CommitTime: "2027-01-10T19:45:23.123456789Z", CounterpartyAccountIds: []string{fmt.Sprint("account-", index)}, Reference: "invoice 1234", ValueDate: "2027-01-10",
		})
	}
	return entries
}

func decodeWithCodec(data []byte) (*StreamReadsResponse, error) {
	response := new(StreamReadsResponse)
	return response, Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, response)
}

func TestPageDecoderAgreesWithTheGeneratedCode(t *testing.T) {
	full := &Entry{
		SequenceNumber: 1, TransferId: 2, CommitTimestamp: 3, Amount: -4, Balance: 5, CommitTime: "6", CounterpartyAccountIds: []string{"7a", "", "7c"},
		Reference: "8", ValueDate: "9", Reverses: 10, HoldId: 11, OriginalTime: "12", ExternalId: "13",
	}
	full.ProtoReflect().SetUnknown(protowire.AppendFixed32(protowire.AppendTag(nil, 99, protowire.Fixed32Type), 1))
	original := encodePageResponse(t, full, &Entry{}, buildTypicalEntries()[0])
	rapid.Check(t, func(t *rapid.T) {
		data, changeCount := append([]byte(nil), original...), rapid.IntRange(0, 2).Draw(t, "changeCount")
		for range changeCount {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "value")
		}
		var expected StreamReadsResponse
		expectedErr := expected.UnmarshalVT(data)
		decoded, err := decodeWithCodec(data)
		if err != nil {
			// The generated code accepts some malformed varints and groups that the standard decoder rejects.
			require.True(t, changeCount > 0 && (expectedErr != nil || proto.Unmarshal(data, new(StreamReadsResponse)) != nil), "error=%v", err)
			return
		}
		require.NoError(t, expectedErr)
		clear(data) // The codec frees its buffer.
		require.True(t, proto.Equal(&expected, decoded), "decoded=%v", decoded)
	})
}

func TestEntriesOfAPageDoNotShareCounterparties(t *testing.T) {
	response, err := decodeWithCodec(encodePageResponse(t, buildTypicalEntries()...))
	require.NoError(t, err)
	entries := response.Results[0].GetEntries().Entries
	entries[0].CounterpartyAccountIds = append(entries[0].CounterpartyAccountIds, "added")
	require.Equal(t, []string{"account-1"}, entries[1].CounterpartyAccountIds)
}

func BenchmarkPageDecoding(b *testing.B) {
	data := encodePageResponse(b, buildTypicalEntries()...)
	for name, decode := range map[string]func(*StreamReadsResponse, []byte) error{"generated": (*StreamReadsResponse).UnmarshalVT, "shared": (*StreamReadsResponse).decodeResults} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, decode(new(StreamReadsResponse), data))
			}
		})
	}
}
