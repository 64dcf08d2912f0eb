package snapshot

import (
	"slices"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
)

const (
	// The congestion window holds at least minPartCount parts.
	minPartCount = 4
	// A delivered part can wait for the receiver's pacer, and is not sent again before stagingTickCount.
	stagingTickCount = 4 * resendTickCount
)

// Rows is the part of storage.Snapshot that a transfer reads.
type Rows interface {
	AppendChunk(buffer []byte, maxBytes int) (extended []byte, isLast bool, err error)
	Close()
}

// Recipient is the member to which a Transfer goes.
type Recipient interface {
	// IsActive is false once the member is down, or needs the snapshot no longer.
	IsActive() bool
	// IsUrgent reports whether the transfer must not wait for the pacers.
	IsUrgent() bool
	SendPart(part []byte, isRepeated bool)
	// FinishTransfer is called once. isAccepted tells whether the member has answered the offer with StatusContinue.
	FinishTransfer(isAccepted, isInstalled bool)
}

// Offer describes a snapshot to send.
type Offer struct {
	Recipient Recipient
	Metadata  []byte
	Rows      Rows
	// IsUnconfirmed means that no other replica is known to have equal rows.
	IsUnconfirmed bool
	// Weight and Jobs come from the Environment.
	Weight int
	Jobs   *background.JobQueue
}

// Transfer is a snapshot that is being sent.
type Transfer struct {
	offer Offer
	id    uint64
	// unanswered holds the parts that have been sent, from number answeredCount on, and unsent the next ones.
	unanswered    []sentPart
	unsent        [][]byte
	answeredCount uint64
	progressTick  int
	// A job owns the rows while isReading is set.
	isReading, hasReadAll, hasEnded bool
}

func (t *Transfer) getSentCount() uint64 { return t.answeredCount + uint64(len(t.unanswered)) }

// Sender runs the transfers of one store, which share a congestion window.
type Sender struct {
	environment *Environment
	transfers   []*Transfer
	window      congestionWindow
}

// NewSender returns a Sender without transfers.
func NewSender(environment *Environment) *Sender { return &Sender{environment: environment} }

// SumWeights returns the weight of all transfers.
func (s *Sender) SumWeights() (weight int) {
	for _, t := range s.transfers {
		weight += t.offer.Weight
	}
	return weight
}

// StartTransfer sends offer, and takes over its rows.
func (s *Sender) StartTransfer(offer Offer) *Transfer {
	t := &Transfer{offer: offer, id: s.environment.Loop.GetRandom().Uint64()}
	s.transfers = append(s.transfers, t)
	s.sendPart(t, append(append(beginMessage(t.id, 0), byte(offer.Weight)), offer.Metadata...))
	return t
}

func (s *Sender) sendPart(t *Transfer, part []byte) {
	if len(t.unanswered) == 0 {
		t.progressTick = s.environment.GetTick()
	} else if len(t.unanswered) >= windowPartCount {
		invariant.Failf("transfer_id=%d has unanswered_count=%d, expected fewer than %d", t.id, len(t.unanswered), windowPartCount)
	}
	t.unanswered = append(t.unanswered, sentPart{body: part, sendTime: s.environment.Loop.Now()})
	t.offer.Recipient.SendPart(part, false)
}

// HandleReply takes a reply of the recipient of t, and reports whether it has ended the transfer. FillWindow must follow.
func (s *Sender) HandleReply(t *Transfer, body []byte) (hasEnded bool) {
	reader := codec.NewReader(body)
	switch id, sequence, status := reader.ReadUint64(), reader.ReadUvarint(), Status(reader.ReadUint8()); {
	case id != t.id:
	case status != StatusContinue && status != statusDelivered:
		s.endTransfer(t, status == StatusInstalled)
		return true
	case sequence < t.answeredCount || sequence >= t.getSentCount():
	case status == statusDelivered:
		s.recordDelivery(&t.unanswered[sequence-t.answeredCount])
	default:
		t.unanswered = slices.Delete(t.unanswered, 0, int(sequence+1-t.answeredCount))
		t.answeredCount, t.progressTick = sequence+1, s.environment.GetTick()
		s.readNextPart(t)
	}
	return false
}

func (s *Sender) readNextPart(t *Transfer) {
	if t.isReading || t.hasReadAll || len(t.unanswered)+len(t.unsent) >= windowPartCount || len(t.unsent) >= minPartCount {
		return
	}
	t.isReading = true
	chunkBytes := min(s.environment.ChunkBytes, s.window.getSize()/minPartCount)
	part, isLast, isIntact := beginMessage(t.id, t.getSentCount()+uint64(len(t.unsent))), false, false
	isUrgent := t.offer.Recipient.IsUrgent()
	t.offer.Jobs.EnqueueJob(background.Job{IsUrgent: isUrgent, Work: func() int {
		var err error
		part, isLast, err = t.offer.Rows.AppendChunk(part, chunkBytes)
		isIntact = s.environment.CheckRead("read snapshot", err)
		return len(part)
	}, Done: func() {
		if t.isReading, t.hasReadAll = false, isLast; t.hasEnded {
			t.offer.Rows.Close()
			return
		}
		if !isIntact {
			s.endTransfer(t, false)
			return
		}
		var flags byte
		if isLast {
			flags |= partIsLast
		}
		if isUrgent {
			flags |= partIsUrgent
		}
		if t.offer.IsUnconfirmed {
			flags |= partIsUnconfirmed
		}
		t.unsent = append(t.unsent, append(part, flags))
		s.FillWindow()
		s.readNextPart(t)
	}})
}

func (s *Sender) endTransfer(t *Transfer, isInstalled bool) {
	if t.hasEnded = true; !t.isReading {
		t.offer.Rows.Close()
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(other *Transfer) bool { return other == t })
	t.offer.Recipient.FinishTransfer(t.answeredCount > 0, isInstalled)
}

// HandleTick repeats parts, and ends the transfers that cannot finish. FillWindow must follow.
func (s *Sender) HandleTick() {
	for _, t := range slices.Clone(s.transfers) {
		switch idleTickCount := s.environment.GetTick() - t.progressTick; {
		case !t.offer.Recipient.IsActive() || len(t.unanswered) > 0 && idleTickCount >= TimeoutTickCount:
			s.endTransfer(t, false)
			s.ResetWindow()
		case isResendDue(idleTickCount):
			for _, part := range t.unanswered {
				if !part.isDelivered || idleTickCount >= stagingTickCount {
					t.offer.Recipient.SendPart(part.body, true)
				}
			}
		}
	}
}
