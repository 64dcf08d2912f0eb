package liveness

import (
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// counterMessage is the body of a protocol.FrameCounter: the report of a store, or its answer.
type counterMessage struct {
	isAnswer bool
	sender   protocol.StoreID
	// recipient is the only observer that may record the counter of a report. It is zero until that
	// observer has answered, so that its first answer cannot include a counter of this incarnation.
	recipient protocol.StoreID
	// incarnation and counter are those of the reporting store. An answer has the highest counter seen.
	incarnation, counter uint64
	// status is set in reports only.
	status StoreStatus
	// abandoned and descriptor are all that the sender knows.
	abandoned  []protocol.StoreID
	descriptor *protocol.Descriptor
}

// StoreStatus is what a store reports for operators.
type StoreStatus struct {
	Waits []protocol.Wait
	// HasSharedAnchor is set if every anchor of the store is on the device of its data.
	HasSharedAnchor bool
}

func (w *counterMessage) encodeFrame() []byte {
	frame := codec.AppendBool([]byte{protocol.FrameCounter}, w.isAnswer)
	for _, value := range [...]uint64{uint64(w.sender), uint64(w.recipient), w.incarnation, w.counter} {
		frame = codec.AppendUint64(frame, value)
	}
	frame = codec.AppendUvarint(codec.AppendBool(frame, w.status.HasSharedAnchor), len(w.status.Waits))
	for _, wait := range w.status.Waits {
		frame = codec.AppendBytes(codec.AppendUint64(frame, wait.Awaited.Store), wait.Awaited.Address)
		frame = codec.AppendUvarint(append(frame, byte(wait.Cause)), wait.RangeCount)
	}
	frame = codec.AppendUvarint(frame, len(w.abandoned))
	for _, store := range w.abandoned {
		frame = codec.AppendUint64(frame, store)
	}
	if w.descriptor != nil {
		frame = w.descriptor.AppendTo(frame)
	}
	return frame
}

// IsCounterReport reports whether frame is a protocol.FrameCounter that is not an answer.
func IsCounterReport(frame []byte) bool {
	return frame[0] == protocol.FrameCounter && len(frame) > 1 && (frame[1] == 0 || frame[1] == fenceRequest)
}

func readCounterMessage(reader *codec.Reader) counterMessage {
	message := counterMessage{
		isAnswer:    reader.ReadBool(),
		sender:      protocol.StoreID(reader.ReadUint64()),
		recipient:   protocol.StoreID(reader.ReadUint64()),
		incarnation: reader.ReadUint64(),
		counter:     reader.ReadUint64(),
		status:      StoreStatus{HasSharedAnchor: reader.ReadBool()},
	}
	for range reader.ReadCount() {
		message.status.Waits = append(message.status.Waits, protocol.Wait{
			Awaited:    protocol.Location{Store: protocol.StoreID(reader.ReadUint64()), Address: string(reader.ReadBytes())},
			Cause:      protocol.WaitCause(reader.ReadUint8()),
			RangeCount: int(uint32(reader.ReadUvarint())),
		})
	}
	for range reader.ReadCount() {
		message.abandoned = append(message.abandoned, protocol.StoreID(reader.ReadUint64()))
	}
	if reader.Len() > 0 {
		message.descriptor = protocol.ReadDescriptor(reader)
	}
	return message
}
