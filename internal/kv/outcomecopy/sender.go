// Package outcomecopy keeps the newest outcomes of a gateway in the memory of a node on another machine, for a range recovery
// after the gateway has failed together with the node beside it (docs/operations/range-recovery.md). No call waits for a copy.
//
// A protocol.FrameOutcomeCopy of a gateway has a batch number, the gateway's owner ID and name, and whole outcomes in the encoding of package txn.
// The node answers with the number. One batch is in flight at a time, so the copy at one node has no gap unless its sender has fallen behind.
package outcomecopy

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

const (
	// SendInterval and one round trip bound the age of an outcome without a copy. It is not scaled.
	SendInterval = 20 * time.Millisecond
	// AnswerTimeout is the time, before scaling, after which a batch goes to the next holder.
	AnswerTimeout = 500 * time.Millisecond
)

// SenderOptions configures a Sender.
type SenderOptions struct {
	Loop        eventloop.Loop
	Network     transport.Network
	Timing      protocol.Timing
	GatewayName string
	Owner       protocol.OwnerID
	// TakeOutcomes returns those since its previous call.
	TakeOutcomes func() []byte
}

// Sender is the gateway's side. Its methods run on the loop.
type Sender struct {
	options SenderOptions
	// holders has the addresses of the nodes that may hold the copy, the current one first.
	holders []string
	// frame is the unanswered batch with batchNumber, or nil. It is sent again at resendTime.
	frame        []byte
	batchNumber  uint64
	resendTime   time.Duration
	scheduleSend func()
}

// NewSender returns a Sender without holders, which sends nothing.
func NewSender(options SenderOptions) *Sender {
	s := &Sender{options: options}
	s.scheduleSend = eventloop.NewDelayedTrigger(options.Loop, SendInterval, s.sendBatch)
	return s
}

// SetHolders takes the addresses of the nodes that may hold the copy, in order of preference. The current holder stays while it is among them.
func (s *Sender) SetHolders(addresses []string) {
	if len(s.holders) > 0 {
		if index := slices.Index(addresses, s.holders[0]); index > 0 {
			addresses = slices.Concat(addresses[index:index+1], addresses[:index], addresses[index+1:])
		}
	}
	s.holders = addresses
	s.scheduleSend()
}

func (s *Sender) sendBatch() {
	if len(s.holders) == 0 {
		return
	}
	s.scheduleSend()
	switch now := s.options.Loop.Now(); {
	case s.frame == nil:
		outcomes := s.options.TakeOutcomes()
		if len(outcomes) == 0 {
			return
		}
		s.batchNumber++
		s.frame = append(codec.AppendBytes(codec.AppendUint64(encodeAnswer(s.batchNumber), uint64(s.options.Owner)), s.options.GatewayName), outcomes...)
	case now >= s.resendTime:
		s.holders = slices.Concat(s.holders[1:], s.holders[:1])
	default:
		return
	}
	s.resendTime = s.options.Loop.Now() + s.options.Timing.Apply(AnswerTimeout)
	s.options.Network.Send(s.holders[0], bytes.Clone(s.frame))
}

// HandleFrame takes the protocol.FrameOutcomeCopy of a node.
func (s *Sender) HandleFrame(frame []byte) {
	if bytes.Equal(frame, encodeAnswer(s.batchNumber)) {
		s.frame = nil
	}
}

// encodeAnswer is also the start of the batch.
func encodeAnswer(batchNumber uint64) []byte {
	return codec.AppendUint64([]byte{protocol.FrameOutcomeCopy}, batchNumber)
}
