package health

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxListedPeerCount bounds each list of a message.
const maxListedPeerCount = 1024

// measurements describe one process during one period.
type measurements struct {
	// isBusy is set if a node wrote its log often, or a gateway sent many operations. The other fields are compared only then.
	isBusy bool
	// roundTrip, peakDelay and lossPPM are the lower medians of the process's links, so one bad peer does not raise them.
	// peakDelay also covers a recent pause of the process, which delays the probes of some links more than others.
	roundTrip, peakDelay, logWriteTime time.Duration
	lossPPM                            uint32
}

// message is a probe, or the immediate answer to one.
type message struct {
	isAnswer bool
	// probeTime is on the clock of the probe's sender.
	probeTime time.Duration
	// measurements, severity and isDraining describe the sender of the message. A draining gateway sends its clients away.
	measurements
	severity   Severity
	isDraining bool
	// isSaturated is set by a gateway that has no room for more clients, and in an answer to one if another has none.
	isSaturated bool
	// onlineMask is that of a gateway's admission control, and in an answer to one the union of the others'.
	onlineMask uint64
	// maxWriteCost is the Options.MaxWriteCost of a node, and in an answer to a gateway that gateway's share.
	maxWriteCost uint64
	// These three are what the sender has measured to the recipient. A node that runs only
	// in bursts cannot measure that itself: it sends its probes, and gets their answers, within one burst.
	linkRoundTrip, linkMinRoundTrip, linkPeakDelay time.Duration
	// sentLossPPM is the share of its segments to the recipient that the sender has retransmitted.
	sentLossPPM uint32
	// silentNodes lists, in a probe, the nodes that its sender cannot reach. The answer keeps those that are alive.
	silentNodes []string
	// cutGateways lists the gateways that reach the sender and not the recipient.
	cutGateways []string
	// In an answer to a gateway, hasHealthyGateway is set if most of the others are healthy, so only a minority
	// can send its clients away. otherGateway then has the medians of the busy ones.
	hasHealthyGateway bool
	otherGateway      measurements
	// An earlier release encodes the remaining fields only up to the last one that is set.
	// hasPaused is set after a recent pause of the sender itself. Its peakDelay also rises with those of its peers.
	hasPaused bool
	blocked   blockedDegradation
	// site is that of the sender, and siteRoundTrip its least round trip to any node of the recipient's site, or zero.
	site          string
	siteRoundTrip time.Duration
	// pauseDelay and falseAlarmCost are those of the sender's pauseMeter and falseAlarms. An earlier release ignores
	// them, and sends neither, which leaves hasHistory unset.
	pauseDelay, falseAlarmCost time.Duration
	hasHistory                 bool
}

func (m *measurements) appendTo(frame []byte) []byte {
	frame = codec.AppendBool(frame, m.isBusy)
	for _, value := range [...]uint64{uint64(m.roundTrip), uint64(m.peakDelay), uint64(m.logWriteTime), uint64(m.lossPPM)} {
		frame = codec.AppendUvarint(frame, value)
	}
	return frame
}

func readMeasurements(reader *codec.Reader) measurements {
	return measurements{
		isBusy: reader.ReadBool(), roundTrip: readDuration(reader), peakDelay: readDuration(reader),
		logWriteTime: readDuration(reader), lossPPM: uint32(reader.ReadUvarint()),
	}
}

func readDuration(reader *codec.Reader) time.Duration { return time.Duration(reader.ReadUvarint()) }

func appendPeers(frame []byte, peers []string) []byte {
	peers = peers[:min(len(peers), maxListedPeerCount)]
	frame = codec.AppendUvarint(frame, uint64(len(peers)))
	for _, peer := range peers {
		frame = codec.AppendBytes(frame, []byte(peer))
	}
	return frame
}

func readPeers(reader *codec.Reader) (peers []string) {
	for range min(reader.ReadUvarint(), maxListedPeerCount) {
		peers = append(peers, string(reader.ReadBytes()))
	}
	return peers
}

func (m *message) encodeFrame() []byte {
	frame := append(make([]byte, 0, 96), protocol.FrameHealth)
	for _, flag := range [...]bool{m.isAnswer, m.isDraining, m.isSaturated, m.hasHealthyGateway} {
		frame = codec.AppendBool(frame, flag)
	}
	for _, value := range [...]uint64{uint64(m.probeTime), uint64(m.linkRoundTrip), uint64(m.linkMinRoundTrip), uint64(m.linkPeakDelay), uint64(m.sentLossPPM), uint64(m.severity)} {
		frame = codec.AppendUvarint(frame, value)
	}
	frame = codec.AppendUvarint(codec.AppendUvarint(frame, m.onlineMask), m.maxWriteCost)
	frame = appendPeers(appendPeers(m.otherGateway.appendTo(m.appendTo(frame)), m.silentNodes), m.cutGateways)
	for _, flag := range [...]bool{m.hasPaused, m.blocked.isStarved, m.blocked.hadOwnFault} {
		frame = codec.AppendBool(frame, flag)
	}
	frame = codec.AppendBytes(codec.AppendUvarint(frame, uint64(m.blocked.delay)), []byte(m.site))
	for _, value := range [...]time.Duration{m.siteRoundTrip, m.pauseDelay, m.falseAlarmCost} {
		frame = codec.AppendUvarint(frame, uint64(value))
	}
	return frame
}

func decodeFrame(frame []byte) (m message, err error) {
	reader := codec.NewReader(frame[1:])
	m.isAnswer, m.isDraining, m.isSaturated, m.hasHealthyGateway = reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	m.probeTime, m.linkRoundTrip, m.linkMinRoundTrip, m.linkPeakDelay = readDuration(&reader), readDuration(&reader), readDuration(&reader), readDuration(&reader)
	m.sentLossPPM, m.severity = uint32(reader.ReadUvarint()), Severity(reader.ReadUvarint())
	m.onlineMask, m.maxWriteCost = reader.ReadUvarint(), reader.ReadUvarint()
	m.measurements, m.otherGateway = readMeasurements(&reader), readMeasurements(&reader)
	m.silentNodes, m.cutGateways = readPeers(&reader), readPeers(&reader)
	m.hasPaused = reader.Len() > 0 && reader.ReadBool()
	if reader.Len() > 0 {
		m.blocked = blockedDegradation{isStarved: reader.ReadBool(), hadOwnFault: reader.ReadBool(), delay: readDuration(&reader)}
	}
	if reader.Len() > 0 {
		m.site, m.siteRoundTrip = string(reader.ReadBytes()), readDuration(&reader)
	}
	if m.hasHistory = reader.Len() > 0; m.hasHistory {
		m.pauseDelay, m.falseAlarmCost = readDuration(&reader), readDuration(&reader)
	}
	return m, reader.Err()
}
