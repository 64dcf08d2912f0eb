package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/quorum"
)

// fuzzDecoder checks that seed survives a round trip, that each of its proper prefixes is refused,
// and that whatever read accepts survives a round trip.
func fuzzDecoder[T any](f *testing.F, seed T, read func(*codec.Reader) T, appendTo func(*T, []byte) []byte) {
	f.Helper()
	decode := func(data []byte) (T, error) {
		reader := codec.NewReader(data)
		value := read(&reader)
		return value, reader.Finish()
	}
	encoded := appendTo(&seed, nil)
	decoded, err := decode(encoded)
	require.NoError(f, err)
	require.Equal(f, seed, decoded)
	for length := range encoded {
		_, err = decode(encoded[:length])
		require.ErrorIs(f, err, codec.ErrMalformed, "length=%d", length)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := decode(data); err == nil {
			again, err := decode(appendTo(&value, nil))
			require.NoError(t, err)
			require.Equal(t, value, again)
		}
	})
}

func FuzzReadRequest(f *testing.F) {
	request := Request{ID: 1 << 63, RangeID: 300, Epoch: 2, Kind: KindRead, Operations: []byte{1, 7}}
	fuzzDecoder(f, request, ReadRequest, (*Request).AppendTo)
}

func FuzzReadResponse(f *testing.F) {
	descriptor := &Descriptor{
		ID: 300, StartKey: []byte{3}, EndKey: []byte{4}, Epoch: 2, Generation: 5, NextReplicaID: 8,
		Replicas: []Replica{{Location: Location{Store: 1 << 60, Address: "node:1"}, ID: 7, Role: quorum.RoleLearner}},
	}
	response := Response{
		RequestID: 1 << 63, Status: StatusRedirect, FirstIndex: 200, Results: []byte{1, 7},
		Routes: []Route{{Descriptor: descriptor, Leader: 7, Term: 9}},
	}
	fuzzDecoder(f, response, ReadResponse, (*Response).AppendTo)
}
