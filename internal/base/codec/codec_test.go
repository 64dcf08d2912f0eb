package codec

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRoundTrip(f *testing.F) {
	for _, length := range []int{0, 0x7f, 0x80, 0x3fff, 0x4000} {
		value := make([]byte, length)
		for index := range value {
			value[index] = byte(index)
		}
		f.Add(value, uint64(length)<<48, int64(-length), length%2 == 0)
	}
	f.Fuzz(func(t *testing.T, value []byte, unsigned uint64, signed int64, flag bool) {
		prefix := AppendBool(binary.AppendVarint(AppendUvarint(AppendUint64(nil, unsigned), unsigned), signed), flag)
		encoded, offset := BeginBytes(prefix[:len(prefix):len(prefix)])
		encoded = EndBytes(append(encoded, value...), offset)
		require.Equal(t, AppendBytes(prefix, value), encoded)

		reader := NewReader(encoded)
		require.Equal(t, unsigned, reader.ReadUint64())
		require.Equal(t, unsigned, reader.ReadUvarint())
		require.Equal(t, signed, reader.ReadVarint())
		require.Equal(t, flag, reader.ReadBool())
		require.Equal(t, string(value), string(reader.ReadBytes()))
		require.NoError(t, reader.Finish())

		truncated := NewReader(encoded[len(prefix) : len(encoded)-1])
		require.Empty(t, truncated.ReadBytes())
		require.ErrorIs(t, truncated.Err(), ErrMalformed)
	})
}

// FuzzReader applies the read methods that methodIndexes selects to arbitrary data.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4, 5}, []byte{1, 2, 3})
	f.Add([]byte{4, 5}, AppendUvarint(nil, ^uint64(0)))
	f.Fuzz(func(t *testing.T, methodIndexes, data []byte) {
		reader := NewReader(data)
		methods := []func(){
			func() { reader.ReadUint8() },
			func() { reader.ReadUint64() },
			func() { reader.ReadUvarint() },
			func() { reader.ReadVarint() },
			func() { reader.ReadBytes() },
			func() { require.LessOrEqual(t, reader.ReadCount(), len(data)) },
		}
		for _, index := range methodIndexes {
			previousLength := reader.Len()
			methods[int(index)%len(methods)]()
			if reader.Err() == nil {
				require.Less(t, reader.Len(), previousLength)
			} else {
				require.Zero(t, reader.Len())
			}
		}
		isComplete := reader.Err() == nil && reader.Len() == 0
		require.Equal(t, isComplete, reader.Finish() == nil)
	})
}
