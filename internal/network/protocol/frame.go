package protocol

import (
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
)

// The first byte of a frame gives its type.
const (
	// FrameRequest is followed by an OwnerID and any number of requests. A node answers a frame
	// without requests with a FrameResponse without responses; the pair serves as a heartbeat.
	FrameRequest byte = 1
	// FrameResponse is followed by any number of responses.
	FrameResponse byte = 2
	// FramePeer carries traffic between stores. Package multiraft defines its contents.
	FramePeer byte = 3
	// FrameCounter carries a sync counter between stores. Package liveness defines its contents.
	FrameCounter byte = 4
	// FrameForwarded carries a frame through a third node. Package forwarding defines its contents.
	FrameForwarded byte = 8
	// FrameClock carries the ledger clock between the oracle's replicas. Package oracle defines its contents.
	FrameClock byte = 9
	// FrameHealth carries a probe of package health between nodes, or the nodes that a gateway cannot reach.
	FrameHealth byte = 10
	// FrameKeyIndex copies a key index between nodes. Package keyindex defines its contents.
	FrameKeyIndex byte = 12
	// FrameActionCopies carries pending administrative actions between gateways and nodes, and the addresses of their holders. Package adminlog defines its contents.
	// Release b2df62df drops it.
	FrameActionCopies byte = 13
	// FrameOutcomeCopy carries a gateway's newest outcomes to a node, or its answer. Package outcomecopy defines its contents.
	FrameOutcomeCopy byte = 14
)

// Kind tells a node how to execute the operations of a request.
type Kind uint8

// Request kinds.
const (
	// KindWrite operations go through the Raft log, in request order.
	KindWrite Kind = iota + 1
	// KindRead operations run on the leader after it has confirmed its leadership with a quorum.
	KindRead
	// KindAdmin operations are JSON AdminRequests, which the leader answers with AdminResponses.
	KindAdmin
	// KindLocate asks any node for routes. Operations is one key, without a length prefix, and
	// RangeID is unused. The response is a StatusRedirect, with other routes if the node lacks the key.
	KindLocate
	// KindProvisionalRead is KindRead without the leader's quorum check. The sender may use the
	// results only after a quorum has confirmed the Claim, in answer to requests sent no earlier.
	KindProvisionalRead
	// KindConfirm asks a voter whether it is in the term of the Claim. It has no operations.
	KindConfirm
	// KindLazyWrite is KindWrite for operations that no caller waits for. The leader may hold them
	// until the next write to the range, until a read has to wait, or for MaxLazyDelay.
	KindLazyWrite
	// KindReplicaRead operations run on any replica at once, if its state machine allows that. Sender.Send
	// requires a ReplicaOperation.
	KindReplicaRead
)

// KindBackground is added to KindRead or KindWrite in Sender.Send for an operation that no transfer waits for. The
// gateway and the node each delay it by up to background.MaxDelay while that protects the latency of transfers.
const KindBackground Kind = 0x80

// MaxLazyDelay is the longest time that a leader holds a KindLazyWrite, before scaling.
const MaxLazyDelay = 50 * time.Millisecond

// HasClaim reports whether requests of the kind carry a Claim.
func (k Kind) HasClaim() bool { return k == KindProvisionalRead || k == KindConfirm }

// Claim states that Leader leads a range in Term, with the descriptor of Generation.
type Claim struct {
	Leader           ReplicaID
	Term, Generation uint64
}

// Request is a batch of operations for one range.
type Request struct {
	// ID is echoed in responses. A sender starts at a random value and never reuses one.
	ID      uint64
	RangeID RangeID
	Epoch   uint64
	Kind    Kind
	// IsBackground is encoded as KindBackground.
	IsBackground bool
	Claim        Claim
	// MinSequence, if not zero, asks for a StatusQueued response to a KindWrite, with at least this sequence.
	MinSequence uint64
	// Operations is a sequence of codec.AppendBytes values.
	Operations []byte
}

// BeginRequestFrame appends the header of a FrameRequest.
func BeginRequestFrame(buffer []byte, owner OwnerID) []byte {
	return codec.AppendUint64(append(buffer, FrameRequest), owner)
}

// AppendTo appends the binary encoding of the request.
func (r *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(buffer, r.ID)
	buffer = codec.AppendUvarint(buffer, r.RangeID)
	buffer = codec.AppendUvarint(buffer, r.Epoch)
	kind := r.Kind
	if r.IsBackground {
		kind |= KindBackground
	}
	if buffer = append(buffer, byte(kind)); r.Kind.HasClaim() {
		buffer = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Claim.Leader), r.Claim.Term), r.Claim.Generation)
	} else if r.Kind == KindWrite {
		buffer = codec.AppendUvarint(buffer, r.MinSequence)
	}
	return codec.AppendBytes(buffer, r.Operations)
}

// ReadRequest decodes the output of AppendTo.
func ReadRequest(reader *codec.Reader) Request {
	request := Request{
		ID:      reader.ReadUint64(),
		RangeID: RangeID(reader.ReadUvarint()),
		Epoch:   reader.ReadUvarint(),
		Kind:    Kind(reader.ReadUint8()),
	}
	request.Kind, request.IsBackground = request.Kind&^KindBackground, request.Kind&KindBackground != 0
	if request.Kind.HasClaim() {
		request.Claim = Claim{Leader: ReplicaID(reader.ReadUvarint()), Term: reader.ReadUvarint(), Generation: reader.ReadUvarint()}
	} else if request.Kind == KindWrite {
		// The bound keeps a leader's sequence from wrapping around.
		if request.MinSequence = reader.ReadUvarint(); request.MinSequence > math.MaxInt64 {
			reader.Fail()
		}
	}
	request.Operations = reader.ReadBytes()
	return request
}

// Status is the outcome of a request.
type Status uint8

// Response statuses.
const (
	// StatusOK responses carry results.
	StatusOK Status = iota + 1
	// StatusRedirect asks the sender to route the request's unanswered operations again: the node
	// does not hold or lead the range, or the epoch differs. Writes may still have been applied.
	StatusRedirect
	// StatusOverloaded asks the sender to retry after a delay. Nothing was applied.
	StatusOverloaded
	// StatusConfirmed answers KindConfirm. Results is the voter's ReplicaID as a uvarint.
	StatusConfirmed
	// StatusUnconfirmed answers a request whose Claim the node cannot support. Nothing was executed.
	StatusUnconfirmed
	// StatusQueued is the queue acknowledgement of a write with a MinSequence. Another response follows.
	StatusQueued
)

// Response answers a request, or part of one.
type Response struct {
	RequestID uint64
	Status    Status
	// Results is a sequence of codec.AppendBytes values for consecutive operations, starting with
	// the one at FirstIndex. An empty value marks an operation that a later response will answer.
	FirstIndex int
	Results    []byte
	// Routes accompanies StatusRedirect and StatusUnconfirmed: what the node knows of the range and of its splits.
	Routes []Route
	// Position accompanies StatusQueued, and the StatusOK of an acknowledged copy.
	Position QueuePosition
}

// AppendTo appends the binary encoding of the response.
func (r *Response) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint64(buffer, r.RequestID), byte(r.Status))
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, r.FirstIndex), r.Results)
	buffer = codec.AppendUvarint(r.Position.appendTo(buffer), len(r.Routes))
	for _, route := range r.Routes {
		buffer = route.AppendTo(buffer)
	}
	return buffer
}

// ReadResponse decodes the output of AppendTo.
func ReadResponse(reader *codec.Reader) Response {
	response := Response{
		RequestID:  reader.ReadUint64(),
		Status:     Status(reader.ReadUint8()),
		FirstIndex: int(uint32(reader.ReadUvarint())),
		Results:    reader.ReadBytes(),
		Position:   readQueuePosition(reader),
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		response.Routes = append(response.Routes, ReadRoute(reader))
	}
	return response
}
