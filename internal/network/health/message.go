package health

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// measurements describe one node during one period.
type measurements struct {
	// isBusy is set if the node wrote its log often. The other fields are compared only then.
	isBusy bool
	// roundTrip and lossPPM are the lower medians of the node's links, so one bad peer does not raise them.
	roundTrip, logWriteTime time.Duration
	lossPPM                 uint32
}

// message is a probe, or the immediate answer to one.
type message struct {
	isAnswer bool
	// probeTime is on the clock of the probe's sender.
	probeTime time.Duration
	// measurements, severity and isDraining describe the sender of the message.
	measurements
	severity   Severity
	isDraining bool
	// linkRoundTrip is what the sender has measured to the recipient. A node that runs only in bursts
	// cannot measure that itself: it sends its probes, and gets their answers, within one burst.
	linkRoundTrip time.Duration
	// sentLossPPM is the share of its segments to the recipient that the sender has retransmitted.
	sentLossPPM uint32
	// unreachableCount counts the gateways that reach the sender and not the recipient.
	unreachableCount uint16
}

func (m *message) encodeFrame() []byte {
	frame := append(make([]byte, 0, 48), protocol.FrameHealth)
	for _, flag := range [...]bool{m.isAnswer, m.isBusy, m.isDraining} {
		frame = codec.AppendBool(frame, flag)
	}
	for _, value := range [...]uint64{
		uint64(m.probeTime), uint64(m.roundTrip), uint64(m.logWriteTime), uint64(m.linkRoundTrip),
		uint64(m.lossPPM), uint64(m.sentLossPPM), uint64(m.severity), uint64(m.unreachableCount),
	} {
		frame = codec.AppendUvarint(frame, value)
	}
	return frame
}

func readMessage(reader *codec.Reader) (m message) {
	m.isAnswer, m.isBusy, m.isDraining = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	m.probeTime, m.roundTrip, m.logWriteTime = time.Duration(reader.ReadUvarint()), time.Duration(reader.ReadUvarint()), time.Duration(reader.ReadUvarint())
	m.linkRoundTrip = time.Duration(reader.ReadUvarint())
	m.lossPPM, m.sentLossPPM = uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
	m.severity, m.unreachableCount = Severity(reader.ReadUvarint()), uint16(reader.ReadUvarint())
	return m
}
