package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSegmentsOfTheCurrentConnectionAreCounted(t *testing.T) {
	issuer := newAuthority(t)
	sender, receiver := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	sentCount, _ := sender.CountSegments(receiver.name)
	require.Zero(t, sentCount)
	for range 20 {
		sender.Send(receiver.name, []byte("frame"))
		receiveValue(t, receiver.events)
	}
	sentCount, retransmittedCount := sender.CountSegments(receiver.name)
	require.InDelta(t, 23, sentCount-retransmittedCount, 3, "the handshake adds a few")
}
