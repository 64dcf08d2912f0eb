package router

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// frameRecorder is a Network that keeps the frames sent to it.
type frameRecorder struct{ frames [][]byte }

func (r *frameRecorder) Send(_ string, frame []byte) { r.frames = append(r.frames, frame) }

// BenchmarkRoundTrip measures Send, encoding and completion of one 64-byte operation in loop
// batches of 256 with uniform keys. It includes the fake node, which echoes each request.
func BenchmarkRoundTrip(b *testing.B) {
	for _, rangeCount := range []int{16, 1024, 65535} {
		b.Run(fmt.Sprintf("ranges=%d", rangeCount), func(b *testing.B) {
			network, loop := &frameRecorder{}, simworld.New(1).NewProcess(gatewayName)
			router := New(Options{Loop: loop, Network: network})
			router.scheduleFlush = func() {}
			getBound := func(index int) []byte {
				return binary.BigEndian.AppendUint16(makeKey(), uint16(index*0xffff/rangeCount))
			}
			for index := range rangeCount {
				router.AddRoutes([]protocol.Route{{Leader: 1, Descriptor: &protocol.Descriptor{
					ID: protocol.RangeID(index), StartKey: getBound(index), EndKey: getBound(index + 1), Replicas: makeReplicas(0, 1, 2),
				}}})
			}
			completedCount := 0
			done := func([]byte, error) { completedCount++ }
			operations := make([]protocol.EncodedOperation, 1<<14)
			for index := range operations {
				key := binary.BigEndian.AppendUint16(makeKey(), uint16(loop.GetRandom().IntN(0xffff)))
				operations[index] = protocol.EncodedOperation{Key: append(key, "account-id"...), Payload: make([]byte, 64), Done: done}
			}
			var responses []byte
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N {
				router.Send(protocol.KindWrite, math.MaxInt64, &operations[index%len(operations)])
				if index%256 != 255 && index != b.N-1 {
					continue
				}
				router.flushOperations()
				responses = append(responses[:0], protocol.FrameResponse)
				for reader := codec.NewReader(network.frames[0][9:]); reader.Len() > 0; {
					request := protocol.ReadRequest(&reader)
					response := protocol.Response{RequestID: request.ID, Status: protocol.StatusOK, Results: request.Operations}
					responses = response.AppendTo(responses)
				}
				network.frames = network.frames[:0]
				router.HandleFrame(getAddress(0), responses)
			}
			if completedCount != b.N {
				b.Fatalf("completedCount=%d, expected %d", completedCount, b.N)
			}
		})
	}
}
