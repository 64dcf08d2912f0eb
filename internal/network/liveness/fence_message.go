package liveness

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

// The second byte of a protocol.FrameCounter with a fenceMessage. That of a counterMessage is 0 or 1.
const (
	fenceRequest byte = iota + 2
	fenceAnswer
	// fenceRelay is followed by an address and a frame of another kind. A gateway sends it on to that address, and names the sender there.
	fenceRelay
)

// fenceMessage asks an observer to hold the fences of a store, or answers that.
type fenceMessage struct {
	kind              byte
	sender, recipient protocol.StoreID
	// incarnation and counter are those of the fencing store.
	incarnation, counter uint64
	// challenge is that of the observer. A request takes effect only if it echoes it.
	challenge uint64
	// sequence orders the requests of an incarnation. An answer has the highest that has taken effect.
	sequence uint64
	// hostGeneration, in an answer with fences, is the latest generation of the hosts' descriptor that the observer has accepted.
	hostGeneration uint64
	// list is the store's current one in a request, and that of its previous incarnation in an answer.
	list fenceList
}

// fenceList holds the fences of one incarnation, for the hosts whose descriptor has generation.
type fenceList struct {
	incarnation, generation uint64
	fences                  []listedFence
}

// listedFence states that the log up to counter has all that was exchanged with store.
type listedFence struct {
	store   protocol.StoreID
	counter uint64
}

// IsFenceFrame reports whether frame belongs to Fencer.HandleFrame.
func IsFenceFrame(frame []byte) bool {
	return len(frame) > 1 && frame[0] == protocol.FrameCounter && frame[1] >= fenceRequest && frame[1] <= fenceRelay
}

func encodeRelayFrame(address string, frame []byte) []byte {
	return append(codec.AppendBytes([]byte{protocol.FrameCounter, fenceRelay}, address), frame...)
}

// readRelayFrame decodes the output of encodeRelayFrame. address is empty if frame is of another kind, or malformed.
func readRelayFrame(frame []byte) (address string, inner []byte) {
	reader := codec.NewReader(frame[1:])
	isRelay := reader.ReadUint8() == fenceRelay
	address, inner = string(reader.ReadBytes()), reader.ReadFixed(reader.Len())
	if !isRelay || reader.Finish() != nil || !IsFenceFrame(inner) || !transport.IsNode(address) {
		return "", nil
	}
	return address, inner
}

func (f *fenceMessage) encodeFrame() []byte {
	frame := []byte{protocol.FrameCounter, f.kind}
	for _, value := range [...]uint64{
		uint64(f.sender), uint64(f.recipient), f.incarnation, f.counter, f.challenge, f.sequence, f.hostGeneration, f.list.incarnation, f.list.generation,
	} {
		frame = codec.AppendUint64(frame, value)
	}
	frame = codec.AppendUvarint(frame, len(f.list.fences))
	for _, listed := range f.list.fences {
		frame = codec.AppendUvarint(codec.AppendUint64(frame, listed.store), listed.counter)
	}
	return frame
}

func readFenceMessage(reader *codec.Reader) fenceMessage {
	message := fenceMessage{
		kind:           reader.ReadUint8(),
		sender:         protocol.StoreID(reader.ReadUint64()),
		recipient:      protocol.StoreID(reader.ReadUint64()),
		incarnation:    reader.ReadUint64(),
		counter:        reader.ReadUint64(),
		challenge:      reader.ReadUint64(),
		sequence:       reader.ReadUint64(),
		hostGeneration: reader.ReadUint64(),
		list:           fenceList{incarnation: reader.ReadUint64(), generation: reader.ReadUint64()},
	}
	for range reader.ReadCount() {
		message.list.fences = append(message.list.fences, listedFence{protocol.StoreID(reader.ReadUint64()), reader.ReadUvarint()})
	}
	return message
}
