package rowpage

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/codec"
)

func TestRowsSurviveEncoding(t *testing.T) {
	var builder Builder
	var reader Reader
	rapid.Check(t, func(t *rapid.T) {
		content := rapid.SliceOfN(rapid.ByteRange(0, 1), 0, 300)
		keys := rapid.SliceOfN(content, 1, 50).Draw(t, "keys")
		values := rapid.SliceOfN(rapid.OneOf(content, rapid.Just([]byte(nil))), len(keys), len(keys)).Draw(t, "values")
		for index, key := range keys {
			builder.AddRow(key, values[index])
		}
		reader.OpenPage(builder.FinishPage([]byte("prefix"))[len("prefix"):])
		for index, key := range keys {
			require.True(t, reader.ReadRow())
			require.Equal(t, string(key), string(reader.Key))
			require.Equal(t, values[index], reader.Value)
		}
		require.False(t, reader.ReadRow())
		require.NoError(t, reader.Err())
	})
}

func TestMalformedPagesAreReported(t *testing.T) {
	for name, page := range map[string][]byte{
		"not compressed":      {5, 0xff},
		"too large":           codec.AppendUvarint(nil, maxDecodedBytes+1),
		"missing length":      s2.Encode(nil, []byte{flagKeyLength}),
		"missing key prefix":  s2.Encode(nil, []byte{flagKeyLength, 1}),
		"suffix exceeds key":  s2.Encode(nil, []byte{1 << flagBitCount, 'a'}),
		"truncated value":     s2.Encode(nil, []byte{flagValueLength, 3, 'a'}),
		"missing value bytes": s2.Encode(nil, []byte{flagValueLength | flagValuePrefix, 3, 2}),
	} {
		var reader Reader
		reader.OpenPage(page)
		require.False(t, reader.ReadRow(), name)
		require.ErrorIs(t, reader.Err(), codec.ErrMalformed, name)
	}
}
