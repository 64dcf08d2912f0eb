package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

// A lock stores its modifiers again, and replicas of both formats must write equal rows.
func TestModifiersKeepTheirEncoding(t *testing.T) {
	for encoded, modifiers := range map[string]Modifiers{
		"\x00\x00\x05\x0d":                     {OriginalTime: 5, MaxSequenceNumber: 7, IsFormat3: true},
		"\x00\x80\x00\x01\x07\x00\x00\x05\x00": {OriginalTime: 5, MaxSequenceNumber: 7},
		"\x00\x80\x01\x00\x00":                 {HeldChange: 64},
	} {
		require.Equal(t, encoded, string(modifiers.appendTo(nil)))
		reader := codec.NewReader([]byte(encoded))
		require.Equal(t, modifiers, readModifiers(&reader))
		require.NoError(t, reader.Finish())
	}
}

func TestUnknownTagMakesAWriteUnknown(t *testing.T) {
	operation := AppendPrewriteModified(nil, []byte("key"), &Attempt{StartTimestamp: 1}, 1, "EUR", 0, &Modifiers{OriginalTime: 5, MaxSequenceNumber: 7})
	require.False(t, isClearedByEncoder(operation))
	require.True(t, isClearedByEncoder(bytes.Replace(operation, []byte("\x01\x07"), []byte("\x01\x07\xc8\x01"), 1)))
	operation = AppendPrewriteWithDetails(nil, []byte("key"), &Attempt{StartTimestamp: 1}, 1, "EUR", 0, nil, []byte("details"))
	require.False(t, isClearedByEncoder(operation))
	require.True(t, isClearedByEncoder(bytes.Replace(operation, []byte("details"), []byte("details\xc8\x01"), 1)))
}

// isClearedByEncoder reports whether a leader would propose an empty operation in place of operation.
func isClearedByEncoder(operation []byte) bool {
	var m *Machine
	return bytes.Equal(m.EncodeOperations(nil, codec.AppendBytes(nil, operation)), m.EncodeOperations(nil, []byte{0}))
}
