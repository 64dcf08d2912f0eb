package liveness

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// HeaderSize is the length of the header that starts every frame between two stores.
const HeaderSize = 6*8 + 4

// pace is the rate of heartbeats that a store asks of a peer.
type pace byte

const (
	paceIdle pace = iota
	// paceFollowing asks for the full rate because the recipient is active. Unlike paceActive, it
	// does not make the recipient expect that rate, or neither store could return to paceIdle.
	paceFollowing
	paceActive
)

type header struct {
	store       protocol.StoreID
	incarnation uint64
	// counter is the sender's sync counter.
	counter uint64
	// challenge is Peer.challenge of the sender, and echoedChallenge the recipient's as the sender last saw it.
	challenge, echoedChallenge uint64
	// observedCounter is the highest sync counter that the sender has seen from the recipient's store.
	observedCounter uint64
	// isReceiving is set if the sender has recently received a frame from the recipient.
	isReceiving bool
	// isWatching asks the recipient for heartbeats.
	isWatching bool
	// isProbe asks for a frame at once.
	isProbe bool
	pace    pace
}

func (h *header) appendTo(buffer []byte) []byte {
	for _, value := range [...]uint64{
		uint64(h.store), h.incarnation, h.counter, h.challenge, h.echoedChallenge, h.observedCounter,
	} {
		buffer = codec.AppendUint64(buffer, value)
	}
	return append(codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, h.isReceiving), h.isWatching), h.isProbe), byte(h.pace))
}

func readHeader(reader *codec.Reader) header {
	return header{
		store:           protocol.StoreID(reader.ReadUint64()),
		incarnation:     reader.ReadUint64(),
		counter:         reader.ReadUint64(),
		challenge:       reader.ReadUint64(),
		echoedChallenge: reader.ReadUint64(),
		observedCounter: reader.ReadUint64(),
		isReceiving:     reader.ReadBool(),
		isWatching:      reader.ReadBool(),
		isProbe:         reader.ReadBool(),
		pace:            pace(reader.ReadUint8()),
	}
}
