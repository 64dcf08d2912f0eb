// Package kaldenv1 holds the messages, gRPC services and HTTP mappings of the public API.
package kaldenv1

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Codec is a gRPC codec with the standard protobuf wire format that encodes the Ledger service's
// messages with generated code instead of reflection. Install it with grpc.ForceServerCodecV2 or
// grpc.ForceCodecV2. Unlike the standard codec it does not check that their strings are valid UTF-8.
type Codec struct{}

// messageBuffers has tiers for the sizes of batches. gRPC's default pool has none between 32 KiB
// and 1 MiB, and clears a whole buffer on each use.
var messageBuffers = mem.NewTieredBufferPool(4<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 1<<20)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2. Other messages use the standard codec.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, ok := value.(generatedMessage)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	buffer := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(buffer)
	return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
}

// Unmarshal implements encoding.CodecV2. Other messages use the standard codec.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(interface {
		Reset()
		UnmarshalVT(data []byte) error
	})
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(messageBuffers)
	defer buffer.Free()
	message.Reset() // UnmarshalVT merges, and a retry decodes into the message of the previous attempt.
	if response, hasPages := value.(*StreamReadsResponse); hasPages {
		return response.decodeResults(buffer.ReadOnlyData())
	}
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
