package forwarding

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

type envelopeKind uint8

const (
	// kindRequest is acknowledged by its destination. One without a frame probes the path.
	kindRequest envelopeKind = iota + 1
	kindAcknowledgement
	kindReply
	// kindDisconnect comes from a forwarder that has lost its connection to the origin.
	kindDisconnect
)

// envelope is the body of a protocol.FrameForwarded. A forwarder passes it on unchanged.
type envelope struct {
	kind                envelopeKind
	origin, destination string
	sequence            uint64
	frame               []byte
}

func (e envelope) encodeFrame() []byte {
	buffer := codec.AppendBytes(codec.AppendBytes([]byte{protocol.FrameForwarded, byte(e.kind)}, e.origin), e.destination)
	return append(codec.AppendUint64(buffer, e.sequence), e.frame...)
}

func decodeEnvelope(frame []byte) (envelope, error) {
	reader := codec.NewReader(frame[1:])
	decoded := envelope{
		kind: envelopeKind(reader.ReadUint8()), origin: string(reader.ReadBytes()), destination: string(reader.ReadBytes()),
		sequence: reader.ReadUint64(), frame: reader.ReadRest(),
	}
	return decoded, reader.Err()
}
