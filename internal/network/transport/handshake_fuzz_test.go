package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzHello requires that only a stream that starts with this version's hello is accepted, and that
// the exchange consumes nothing else.
func FuzzHello(f *testing.F) {
	hello := binary.BigEndian.AppendUint16([]byte(helloMagic), WireVersion)
	for _, seed := range []string{string(hello), string(hello) + "frame", "", "kalden\x00", "kalden\x00\x00", "kalden\xff\xff", "GET / HTTP/1.1"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, received []byte) {
		var sent bytes.Buffer
		input := bytes.NewReader(received)
		err := exchangeHello(struct {
			io.Reader
			io.Writer
		}{input, &sent})
		require.Equal(t, bytes.HasPrefix(received, hello), err == nil, "error=%v", err)
		require.Equal(t, hello, sent.Bytes())
		require.Equal(t, max(len(received)-len(hello), 0), input.Len())
	})
}
