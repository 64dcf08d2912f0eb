package relay

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImpairmentHoldsOneDirectionUntilItEnds(t *testing.T) {
	for name, impairment := range map[string]Impairment{"held": {IsHeld: true}, "lost": {LossRate: 1}} {
		t.Run(name, func(t *testing.T) {
			listener := openListener(t)
			source := dialThroughRelay(t, listener, 0)
			target, err := listener.Accept()
			require.NoError(t, err)
			defer target.Close()
			transferByte := func(sender, receiver net.Conn) {
				_, err := sender.Write([]byte{1})
				require.NoError(t, err)
				_, err = io.ReadFull(receiver, make([]byte, 1))
				require.NoError(t, err)
			}
			transferByte(source, target)
			require.NoError(t, SetImpairments(func(Connection) (sent, received Impairment) { return impairment, received }))
			_, err = source.Write([]byte{2})
			require.NoError(t, err)
			transferByte(target, source)
			require.NoError(t, target.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
			_, err = target.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)

			require.NoError(t, SetImpairments(func(Connection) (sent, received Impairment) { return sent, received }))
			require.NoError(t, target.SetReadDeadline(time.Time{}))
			_, err = target.Read(make([]byte, 1))
			require.NoError(t, err)
		})
	}
}
