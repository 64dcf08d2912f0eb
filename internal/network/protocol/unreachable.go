package protocol

import "github.com/kalden/kalden/internal/base/codec"

// maxUnreachableCount bounds the addresses in a gateway's FrameHealth.
const maxUnreachableCount = 1024

// EncodeUnreachableNodes returns the FrameHealth in which a gateway lists the nodes that do not answer it.
func EncodeUnreachableNodes(addresses []string) []byte {
	frame := []byte{FrameHealth}
	for _, address := range addresses {
		frame = codec.AppendBytes(frame, []byte(address))
	}
	return frame
}

// ReadUnreachableNodes decodes the first maxUnreachableCount addresses that follow the frame type.
func ReadUnreachableNodes(reader *codec.Reader) (addresses []string) {
	for reader.Len() > 0 && len(addresses) < maxUnreachableCount {
		addresses = append(addresses, string(reader.ReadBytes()))
	}
	return addresses
}
