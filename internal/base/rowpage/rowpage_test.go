package rowpage

import (
	"bytes"
	"slices"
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
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		values := rapid.SliceOfN(rapid.OneOf(content, rapid.Just([]byte(nil))), len(keys), len(keys)).Draw(t, "values")
		for index, key := range keys {
			builder.AddRow(key, values[index])
		}
		reader.OpenPage(builder.FinishPage([]byte("prefix"))[len("prefix"):])
		minKey := rapid.OneOf(content, rapid.SampledFrom(keys), rapid.Just([]byte(nil))).Draw(t, "minKey")
		index, _ := slices.BinarySearchFunc(keys, minKey, bytes.Compare)
		for hasRow := reader.SeekRow(minKey); hasRow; hasRow, index = reader.ReadRow(), index+1 {
			require.Equal(t, string(keys[index]), string(reader.Key))
			require.Equal(t, values[index], reader.Value)
		}
		require.Len(t, keys, index)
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

// FuzzSeekRow requires that a seek returns what a sequential read does, for any page with ascending keys.
func FuzzSeekRow(f *testing.F) {
	var builder Builder
	for _, key := range []string{"a", "ab", "ac", "b"} {
		builder.AddRow([]byte(key), []byte("shared "+key+key))
	}
	f.Add(builder.rows)
	f.Fuzz(func(t *testing.T, rows []byte) {
		var sequential, seeking Reader
		page, previousKey := s2.Encode(nil, rows), ""
		for sequential.OpenPage(page); sequential.ReadRow() && previousKey < string(sequential.Key); previousKey = string(sequential.Key) {
			seeking.OpenPage(page)
			require.True(t, seeking.SeekRow(sequential.Key))
			require.Equal(t, [][]byte{sequential.Key, sequential.Value}, [][]byte{seeking.Key, seeking.Value})
		}
	})
}
