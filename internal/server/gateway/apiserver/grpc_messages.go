package apiserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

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
	receiveCopyCount = 2
	maxPooledBytes   = 1 << 20
)

// messageBuffers has tiers for single calls and for batches. The decoder copies what it keeps.
var messageBuffers = mem.NewTieredBufferPool(256, 1<<10, 4<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, maxPooledBytes)

// ledgerMessage is a message of the Ledger service, which alone has a generated codec.
type ledgerMessage interface {
	proto.Message
	SizeVT() int
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

func measureMessage(message proto.Message) int {
	if generated, isGenerated := message.(ledgerMessage); isGenerated {
		return generated.SizeVT()
	}
	return proto.Size(message)
}

func marshalMessage(message proto.Message) ([]byte, error) {
	if generated, isGenerated := message.(ledgerMessage); isGenerated {
		return generated.MarshalVT()
	}
	return proto.Marshal(message)
}

func unmarshalMessage(encoded []byte, message proto.Message) error {
	if generated, isGenerated := message.(ledgerMessage); isGenerated {
		return generated.UnmarshalVT(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

// getRequestBody returns the length-prefixed request messages of the gRPC call of ctx.
func getRequestBody(ctx context.Context) io.Reader {
	if call, isHTTP := ctx.Value(httpCallKey{}).(*httpCall); isHTTP {
		return call.body
	}
	return getTransportReader(ctx)
}

// getMaxUnreadBytes returns the input that the server can buffer while the gRPC call of ctx is not read.
func getMaxUnreadBytes(ctx context.Context) int {
	if ctx.Value(httpCallKey{}) != nil {
		return connectionWindowBytes
	}
	return flowControlBytes
}

// messageHeader precedes each gRPC message.
type messageHeader struct {
	length       int
	isCompressed bool
}

// receiveMessageHeader waits for the next message of the gRPC call of ctx. It returns io.EOF after the last.
func receiveMessageHeader(ctx context.Context) (messageHeader, error) {
	var header [messageHeaderBytes]byte
	if _, err := io.ReadFull(getRequestBody(ctx), header[:]); errors.Is(err, io.EOF) {
		return messageHeader{}, err
	} else if err != nil {
		return messageHeader{}, errIncompleteBody
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > maxRequestBytes {
		return messageHeader{}, status.Errorf(codes.ResourceExhausted, "the message has %d bytes, expected at most %d; send smaller batches", length, maxRequestBytes)
	}
	return messageHeader{length: int(length), isCompressed: header[0] != 0}, nil
}

// receiveMessage follows receiveMessageHeader. It reserves the memory of each step before that step,
// and leaves decodedBytes reserved.
func receiveMessage(ctx context.Context, reservation *admission.Reservation, header messageHeader, message proto.Message) (decodedBytes int, err error) {
	length := header.length
	if err := reservation.ReserveBytes(receiveCopyCount * length); err != nil {
		return 0, err
	}
	defer reservation.AdjustBytes(-receiveCopyCount * length)
	pool := messageBuffers
	if length > maxPooledBytes {
		pool = mem.NopBufferPool{}
	}
	buffer := pool.Get(length)
	defer pool.Put(buffer)
	if _, err := io.ReadFull(getRequestBody(ctx), *buffer); err != nil {
		return 0, errIncompleteBody
	}
	encoded := *buffer
	if header.isCompressed {
		var reservedBytes int
		encoded, reservedBytes, err = decompressMessage(reservation, encoded, maxRequestBytes)
		defer reservation.AdjustBytes(-reservedBytes)
		if err != nil {
			return 0, err
		}
	}
	descriptor := message.ProtoReflect().Descriptor()
	if decodedBytes, err = requestsize.MeasureProtobuf(descriptor, encoded); err != nil {
		return 0, err
	}
	if err := reservation.ReserveBytes(decodedBytes); err != nil {
		return 0, err
	}
	if err := unmarshalMessage(encoded, message); err != nil {
		return decodedBytes, status.Errorf(codes.InvalidArgument, "the message is not a valid %s: %v", descriptor.Name(), err)
	}
	return decodedBytes, nil
}

// receiveOnlyMessage reads the request of a unary call, and the end of the stream.
func receiveOnlyMessage(ctx context.Context, reservation *admission.Reservation, message proto.Message) error {
	header, err := receiveMessageHeader(ctx)
	if err == nil {
		getConnection(ctx).paced.RecordRequestSize(header.length)
		_, err = receiveMessage(ctx, reservation, header, message)
	}
	if err == nil {
		if _, err := receiveMessageHeader(ctx); errors.Is(err, io.EOF) {
			return nil
		} else if errors.Is(err, errIncompleteBody) {
			return err
		}
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return status.Error(codes.InvalidArgument, "a unary call needs exactly one request message")
}

// discardMessages reads the call of ctx to its end, so that the server buffers nothing for it.
func discardMessages(ctx context.Context) { _, _ = io.Copy(io.Discard, getRequestBody(ctx)) }

// serveGRPC receives the request of a unary call, executes it, and returns a result of reserveResponse.
func (c *unaryCall) serveGRPC(ctx context.Context, implementation any, handler grpc.MethodHandler) (reservedResponse, error) {
	response, err := handler(implementation, ctx, func(request any) error {
		if c.receiveErr = c.reservation.ReserveBytes(callOverheadBytes); c.receiveErr == nil {
			// net/http has its own timeout.
			if cancel, isCancellable := ctx.Value(cancelCallKey{}).(context.CancelFunc); isCancellable {
				defer time.AfterFunc(messageTimeout, cancel).Stop()
			}
			c.receiveErr = receiveOnlyMessage(ctx, c.reservation, request.(proto.Message))
		}
		return nil
	}, c.interceptCall)
	if err == nil {
		err = findRetryStatus(ctx, response)
	}
	if err != nil {
		return reservedResponse{}, err
	}
	fitBatchResponse(response)
	encoded, err := marshalMessage(response.(proto.Message))
	if err != nil {
		return reservedResponse{}, err
	}
	return c.reserveResponse(ctx, encoded), nil
}

// reservedResponse is an encoded message. owner is nil if it is too small to count.
type reservedResponse struct {
	buffer mem.Buffer
	owner  *responseOwner
}

// reserveResponse counts encoded against the caller until gRPC has written or dropped it, which for a
// client that does not read is long after the handler has returned.
func (s *Server) reserveResponse(ctx context.Context, encoded []byte) reservedResponse {
	if mem.IsBelowBufferPoolingThreshold(cap(encoded)) {
		return reservedResponse{buffer: mem.SliceBuffer(encoded)}
	}
	reservation := s.newReservation(ctx)
	reservation.AdjustBytes(cap(encoded))
	// gRPC does not free every buffer of a connection that closes.
	owner := &responseOwner{reservation: reservation, stopWatching: context.AfterFunc(getConnection(ctx).socket.Context, reservation.Release)}
	return reservedResponse{buffer: mem.NewBuffer(&encoded, owner), owner: owner}
}

// sendTo must be called before the handler of rpc returns. gRPC drops, without freeing it, a buffer that is queued
// after the reset of its stream, and cancels the stream's context before it queues that reset.
func (r reservedResponse) sendTo(rpc grpc.ServerStream) error {
	err := rpc.SendMsg(r.buffer)
	if r.owner != nil && rpc.Context().Err() != nil {
		r.owner.Put(nil)
	}
	return err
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
