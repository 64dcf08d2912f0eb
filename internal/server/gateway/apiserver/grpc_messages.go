package apiserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/requestsize"
)

const (
	// messageHeaderBytes is a compression flag and a 32-bit length.
	messageHeaderBytes = 5
	// receiveCopyCount counts the copies of a message before decoding: its frames, and their concatenation.
	receiveCopyCount  = 2
	discardChunkBytes = 16 << 10
)

// apiMessage is a message of package kaldenv1.
type apiMessage interface {
	proto.Message
	SizeVT() int
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

// messageSource is gRPC's transport stream. RecvMsg buffers a whole message before any hook learns
// its length, so calls could hold maxRequestBytes each without a reservation.
type messageSource interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

func getMessageSource(ctx context.Context) messageSource {
	return grpc.ServerTransportStreamFromContext(ctx).(messageSource)
}

// receiveMessageLength waits for the next message of the gRPC call of ctx. It returns io.EOF after the last.
func receiveMessageLength(ctx context.Context) (int, error) {
	var header [messageHeaderBytes]byte
	if err := getMessageSource(ctx).ReadMessageHeader(header[:]); err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if header[0] != 0 {
		return 0, status.Error(codes.Unimplemented, "the gateway does not accept compressed messages")
	} else if length > maxRequestBytes {
		return 0, status.Errorf(codes.ResourceExhausted, "the message has %d bytes, expected at most %d; send smaller batches", length, maxRequestBytes)
	}
	return int(length), nil
}

// receiveMessage follows receiveMessageLength. It reserves the memory of each step before that step,
// and leaves decodedBytes reserved.
func receiveMessage(ctx context.Context, reservation *admission.Reservation, length int, message apiMessage) (decodedBytes int, err error) {
	if err := reservation.ReserveBytes(receiveCopyCount * length); err != nil {
		return 0, err
	}
	defer reservation.AdjustBytes(-receiveCopyCount * length)
	frames, err := getMessageSource(ctx).Read(length)
	if err != nil {
		return 0, errIncompleteBody
	}
	defer frames.Free()
	measured := &measuredMessage{reservation: reservation, message: message}
	err = kaldenv1.Codec{}.Unmarshal(frames, measured)
	return measured.decodedBytes, err
}

// measuredMessage reserves the memory of message before it decodes it.
type measuredMessage struct {
	reservation  *admission.Reservation
	message      apiMessage
	decodedBytes int
}

// UnmarshalVT is called by kaldenv1.Codec.
func (m *measuredMessage) UnmarshalVT(encoded []byte) (err error) {
	descriptor := m.message.ProtoReflect().Descriptor()
	if m.decodedBytes, err = requestsize.MeasureProtobuf(descriptor, encoded); err != nil {
		return err
	}
	if err := m.reservation.ReserveBytes(m.decodedBytes); err != nil {
		return err
	}
	if err := m.message.UnmarshalVT(encoded); err != nil {
		return status.Errorf(codes.InvalidArgument, "the message is not a valid %s: %v", descriptor.Name(), err)
	}
	return nil
}

// receiveOnlyMessage reads the request of a unary call, and the end of the stream.
func receiveOnlyMessage(ctx context.Context, reservation *admission.Reservation, message apiMessage) error {
	length, err := receiveMessageLength(ctx)
	if err == nil {
		_, err = receiveMessage(ctx, reservation, length, message)
	}
	if errors.Is(err, io.EOF) || err == nil && !errors.Is(getMessageSource(ctx).ReadMessageHeader(make([]byte, 1)), io.EOF) {
		return status.Error(codes.InvalidArgument, "a unary call needs exactly one request message")
	}
	return err
}

// discardMessages reads the call of ctx to its end, so that gRPC buffers nothing for it.
func discardMessages(ctx context.Context) {
	for source := getMessageSource(ctx); ; {
		frames, err := source.Read(discardChunkBytes)
		if err != nil {
			return
		}
		frames.Free()
	}
}

// wrapUnaryMethods returns a copy of service whose unary methods account for the memory of their messages.
func (s *Server) wrapUnaryMethods(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		service.Methods[index].Handler = func(implementation any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			call := &unaryCall{Server: s, reservation: s.newReservation(ctx)}
			defer call.reservation.Release()
			response, err := method.Handler(implementation, ctx, func(request any) error {
				if call.receiveErr = call.reservation.ReserveBytes(callOverheadBytes); call.receiveErr == nil {
					call.receiveErr = receiveOnlyMessage(ctx, call.reservation, request.(apiMessage))
				}
				return nil
			}, call.interceptCall)
			if err != nil {
				return nil, err
			}
			fitBatchResponse(response)
			encoded, err := response.(apiMessage).MarshalVT()
			if err != nil {
				return nil, err
			}
			return s.reserveResponse(ctx, encoded), nil
		}
	}
	return &service
}

// reserveResponse counts encoded against the caller until gRPC has written or dropped it, which for a
// client that does not read is long after the handler has returned.
func (s *Server) reserveResponse(ctx context.Context, encoded []byte) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(cap(encoded)) {
		return mem.SliceBuffer(encoded)
	}
	reservation := s.newReservation(ctx)
	reservation.AdjustBytes(cap(encoded))
	// gRPC does not free every buffer of a connection that closes.
	return mem.NewBuffer(&encoded, &responseOwner{reservation: reservation, stopWatching: context.AfterFunc(getConnection(ctx).socket.Context, reservation.Release)})
}

// responseOwner is the mem.BufferPool of one response.
type responseOwner struct {
	mem.NopBufferPool
	reservation  *admission.Reservation
	stopWatching func() bool
}

// Put implements mem.BufferPool.
func (o *responseOwner) Put(*[]byte) {
	o.stopWatching()
	o.reservation.Release()
}

// encodedResponseCodec sends the results of reserveResponse.
type encodedResponseCodec struct{ kaldenv1.Codec }

// Marshal implements encoding.CodecV2.
func (encodedResponseCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{value.(mem.Buffer)}, nil
}
