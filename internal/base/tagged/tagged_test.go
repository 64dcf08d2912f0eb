package tagged

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type sample struct {
	count uint64
	name  string
}

func (s sample) appendTo(buffer []byte) []byte {
	return NewWriter(buffer).AddUint(2, s.count).AddString(4, s.name).FinishBlock()
}

func cutSample(data string) (decoded sample, rest string, err error) {
	fields := NewReader(data)
	decoded = sample{fields.ReadUint(2), fields.ReadString(4)}
	rest, err = fields.FinishBlock()
	return decoded, rest, err
}

func TestEncodingIsStable(t *testing.T) {
	require.Empty(t, sample{}.appendTo(nil))
	require.Equal(t, "\x80\x00\x04\x01a\x00", string(sample{name: "a"}.appendTo(nil)))
	require.Equal(t, "\x80\x00\x02\xac\x02\x04\x02ab\x00", string(sample{300, "ab"}.appendTo(nil)))
	require.Panics(t, func() { NewWriter(nil).AddUint(2, 1).AddUint(2, 1) })
}

func TestBlockCanPrecedeAnyVarintOrTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, next := sample{rapid.Uint64().Draw(t, "count"), rapid.String().Draw(t, "name")}, rapid.Uint64().Draw(t, "next")
		for _, suffix := range [][]byte{nil, binary.AppendUvarint(nil, next), binary.BigEndian.AppendUint64(nil, next&math.MaxInt64)} {
			decoded, rest, err := cutSample(string(append(expected.appendTo(nil), suffix...)))
			require.NoError(t, err)
			require.Equal(t, expected, decoded)
			require.Equal(t, string(suffix), rest)
		}
	})
}

var invalidBlocks = map[string]struct {
	fields   string
	expected error
}{
	"no field":           {"\x00", ErrMalformed},
	"no end":             {"\x02\x01", ErrMalformed},
	"no value":           {"\x02", ErrMalformed},
	"zero value":         {"\x02\x00\x00", ErrMalformed},
	"empty string":       {"\x04\x00\x00", ErrMalformed},
	"padded varint":      {"\x02\x81\x00\x00", ErrMalformed},
	"overflow":           {"\x02\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02\x00", ErrMalformed},
	"truncated string":   {"\x04\x05ab\x00", ErrMalformed},
	"unknown first tag":  {"\x01\x01\x02\x01\x00", ErrUnknownTag},
	"unknown middle tag": {"\x02\x01\x03\x01\x04\x01a\x00", ErrUnknownTag},
	"unknown last tag":   {"\x02\x01\x05\x01\x00", ErrUnknownTag},
	"repeated tag":       {"\x02\x01\x02\x01\x00", ErrUnknownTag},
	"descending tags":    {"\x04\x01a\x02\x01\x00", ErrUnknownTag},
}

func TestInvalidBlocksAreRejected(t *testing.T) {
	for name, block := range invalidBlocks {
		_, _, err := cutSample(marker + block.fields)
		require.ErrorIs(t, err, block.expected, name)
	}
}

func TestCodecDoesNotAllocate(t *testing.T) {
	for _, value := range []sample{{}, {300, "ab"}} {
		encoded, isEqual := string(value.appendTo(nil)), false
		require.Zero(t, testing.AllocsPerRun(10, func() {
			decoded, _, _ := cutSample(encoded)
			isEqual = string(decoded.appendTo(make([]byte, 0, 32))) == encoded
		}))
		require.True(t, isEqual)
	}
}

// FuzzBlock requires that only the canonical encoding is accepted.
func FuzzBlock(f *testing.F) {
	f.Add(string(sample{300, "ab"}.appendTo(nil)) + "rest")
	for _, block := range invalidBlocks {
		f.Add(marker + block.fields)
	}
	f.Fuzz(func(t *testing.T, data string) {
		if decoded, rest, err := cutSample(data); err == nil {
			require.Equal(t, data, string(decoded.appendTo(nil))+rest)
		}
	})
}
