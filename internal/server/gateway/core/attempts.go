package core

import (
	"context"
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// attemptSender sends an operation with a long deadline in attempts, whose timeout starts at DefaultTimeout and
// doubles, and makes no further one once ctx has ended. The router itself frees an operation only at its deadline.
type attemptSender struct {
	protocol.Sender
	ctx  context.Context // It is the lifetime of the call that owns the sender.
	loop eventloop.Loop
}

// Send implements protocol.Sender, except for protocol.KindReplicaRead.
func (s attemptSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.sendAttempt(kind, deadline, operation, DefaultTimeout)
}

func (s attemptSender) sendAttempt(kind protocol.Kind, deadline time.Duration, operation protocol.Operation, timeout time.Duration) {
	switch attemptDeadline := s.loop.Now() + timeout; {
	case s.ctx.Err() != nil:
		s.loop.Post(func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
	case attemptDeadline >= deadline:
		s.Sender.Send(kind, deadline, operation)
	default:
		s.Sender.Send(kind, attemptDeadline, &protocol.EncodedOperation{Key: operation.GetKey(), Payload: operation.AppendTo(nil), Done: func(result []byte, err error) {
			if errors.Is(err, protocol.ErrDeadlineExceeded) {
				s.sendAttempt(kind, deadline, operation, 2*timeout)
			} else {
				operation.Complete(result, err)
			}
		}})
	}
}
