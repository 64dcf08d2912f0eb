package txn

import (
	"time"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// randomOperationCostBytes stands for the storage block that a node reads for a random key (journal/decisions/statement-proofs.md).
	randomOperationCostBytes = 2 << 10
	randomStepOperationCount = 16
)

// randomReadSender has one step at a time in the pacer, whose bound on the delay would otherwise release a large batch at once.
type randomReadSender struct {
	protocol.QueueingSender
	pacer   *background.Pacer
	waiting []func()
	// isScheduling is set during scheduleSteps, and hasStep while the pacer holds a step.
	isScheduling, hasStep bool
}

func (s *randomReadSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.waiting = append(s.waiting, func() { s.QueueingSender.Send(kind|protocol.KindBackground, deadline, operation) })
	s.scheduleSteps()
}

func (s *randomReadSender) scheduleSteps() {
	if s.isScheduling {
		return
	}
	for s.isScheduling = true; !s.hasStep && len(s.waiting) > 0; {
		step := s.waiting[:min(len(s.waiting), randomStepOperationCount)]
		s.waiting, s.hasStep = s.waiting[len(step):], true
		s.pacer.Schedule(background.ClassVerification, len(step)*randomOperationCostBytes, func() {
			for _, send := range step {
				send()
			}
			clear(step)
			s.hasStep = false
			s.scheduleSteps()
		})
	}
	s.isScheduling = false
}

// NewRandomReadClient is GetBackgroundClient for many reads of unrelated keys, which cost a node far more than their bytes.
func (c *Client) NewRandomReadClient(pacer *background.Pacer) *Client {
	options := c.options
	options.Sender = &randomReadSender{QueueingSender: options.Sender, pacer: pacer}
	return NewClient(options)
}
