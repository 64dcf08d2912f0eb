package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

func FuzzHeader(f *testing.F) {
	f.Add((&header{store: 1, incarnation: 2, counter: 3, challenge: 4, echoedChallenge: 5, observedCounter: 6, isWatching: true}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		decoded := readHeader(&reader)
		if reader.Err() == nil {
			require.Len(t, data, HeaderSize+reader.Len())
			reader = codec.NewReader(decoded.appendTo(nil))
			require.Equal(t, decoded, readHeader(&reader))
		}
	})
}
