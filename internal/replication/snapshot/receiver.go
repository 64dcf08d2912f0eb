package snapshot

import (
	"slices"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Destination is the replica to which a part is addressed, which need not exist.
type Destination interface {
	// CheckOffer decodes Offer.Metadata. It returns StatusContinue, with the descriptor, if the snapshot could be installed.
	CheckOffer(metadata []byte) (*protocol.Descriptor, Status)
	// InstallSnapshot is called on the Destination that has accepted the offer. It calls done once.
	InstallSnapshot(staged *Incoming, done func(Status))
	SendReply(body []byte, status Status)
}

// Incoming is a snapshot that is being staged.
type Incoming struct {
	id          uint64
	destination Destination
	descriptor  *protocol.Descriptor
	weight      int
	jobs        *background.JobQueue
	// chunks holds the rows until ingestion is set.
	chunks    [][]byte
	heldBytes int
	ingestion *storage.Ingestion
	// The parts after stagedSequence, up to acceptedSequence, are being staged or installed.
	acceptedSequence, stagedSequence uint64
	hasLastPart                      bool
	progressTick                     int
	// checker may be nil. The jobs own it and missingErr until the last part is checked.
	checker    *storage.RowChecker
	missingErr error
}

// GetProgressTick returns the tick of the last reply that has reset the sender's timeout.
func (in *Incoming) GetProgressTick() int { return in.progressTick }

// TakeRows returns either chunks or an ingestion, which the caller must commit.
func (in *Incoming) TakeRows() (chunks [][]byte, ingestion *storage.Ingestion) {
	chunks, ingestion, in.chunks, in.ingestion = in.chunks, in.ingestion, nil, nil
	return chunks, ingestion
}

// A snapshot of up to maxHeldChunkCount full chunks stays in memory, and shares its sstables and syncs
// with the others that are installed at the same time.
const maxHeldChunkCount = 4

// Receiver stages the snapshots that a store receives.
type Receiver struct {
	environment  *Environment
	newIngestion func(startKey, endKey []byte) *storage.Ingestion
	incoming     []*Incoming
}

// NewReceiver returns a Receiver that stages large snapshots in the results of newIngestion.
func NewReceiver(environment *Environment, newIngestion func(startKey, endKey []byte) *storage.Ingestion) *Receiver {
	return &Receiver{environment: environment, newIngestion: newIngestion}
}

// HandlePart keeps body.
func (r *Receiver) HandlePart(destination Destination, body []byte) {
	reader := codec.NewReader(body)
	transferID, sequence := reader.ReadUint64(), reader.ReadUvarint()
	reply := func(status Status) {
		destination.SendReply(append(beginMessage(transferID, sequence), byte(status)), status)
	}
	index := slices.IndexFunc(r.incoming, func(in *Incoming) bool { return in.id == transferID })
	if index < 0 {
		status := StatusRejected
		if sequence == 0 {
			status = r.handleOffer(transferID, destination, max(int(reader.ReadUint8()), 1), reader.ReadRest())
		}
		reply(status)
		return
	}
	switch in := r.incoming[index]; {
	case sequence == in.stagedSequence:
		reply(StatusContinue)
	case sequence == in.acceptedSequence+1 && sequence <= in.stagedSequence+windowPartCount && !in.hasLastPart && reader.Len() > 0:
		chunk, flags := reader.ReadFixed(reader.Len()-1), reader.ReadUint8()
		isLast := flags&partIsLast != 0
		finishTransfer := func(status Status) {
			r.discardSnapshot(in)
			reply(status)
		}
		if sequence == 1 && flags&partIsUnconfirmed != 0 && !in.beginCheck() {
			finishTransfer(StatusRejected)
			return
		}
		in.acceptedSequence, in.hasLastPart = sequence, isLast
		reply(statusDelivered)
		finishPart := func() {
			switch {
			case !isLast:
				in.stagedSequence, in.progressTick = sequence, r.environment.GetTick()
				reply(StatusContinue)
			case in.missingErr != nil:
				in.destination.(CheckingDestination).ReportMissingRow(in.missingErr)
				finishTransfer(StatusRejected)
			default:
				in.destination.InstallSnapshot(in, finishTransfer)
			}
		}
		r.checkChunk(in, chunk, flags, func() { r.stageChunk(in, chunk, flags&partIsUrgent != 0, finishPart) })
	}
}

func (r *Receiver) handleOffer(transferID uint64, destination Destination, weight int, metadata []byte) Status {
	descriptor, status := destination.CheckOffer(metadata)
	if status != StatusContinue {
		return status
	}
	incomingWeight := 0
	for _, in := range r.incoming {
		incomingWeight += in.weight
	}
	if incomingWeight >= maxIncomingWeight {
		// A sender does not announce that it has given up, so a transfer that stands still yields.
		r.expireSnapshots(3 * resendTickCount)
		return StatusRejected
	}
	r.incoming = append(r.incoming, &Incoming{
		id: transferID, destination: destination, descriptor: descriptor, weight: weight,
		jobs: r.environment.ChooseQueue(weight), progressTick: r.environment.GetTick(),
	})
	return StatusContinue
}

// stageChunk keeps chunk in memory if the snapshot is as small as its weight implies, allowing for
// compression, and otherwise writes it to files.
func (r *Receiver) stageChunk(in *Incoming, chunk []byte, isUrgent bool, done func()) {
	if in.chunks = append(in.chunks, chunk); in.ingestion == nil {
		if in.heldBytes < min(in.weight+1, maxHeldChunkCount)*r.environment.ChunkBytes {
			in.heldBytes += len(chunk)
			done()
			return
		}
		in.ingestion = r.newIngestion(in.descriptor.StartKey, in.descriptor.EndKey)
	}
	chunks := in.chunks
	in.chunks = nil
	in.jobs.EnqueueJob(background.Job{IsUrgent: isUrgent, Work: func() (costBytes int) {
		for _, chunk := range chunks {
			r.environment.CheckIO("stage snapshot", in.ingestion.AddChunk(chunk))
			costBytes += len(chunk)
		}
		return costBytes
	}, Done: done})
}

// discardSnapshot forgets in, and deletes the rows that nobody has taken.
func (r *Receiver) discardSnapshot(in *Incoming) {
	if r.incoming = slices.DeleteFunc(r.incoming, func(other *Incoming) bool { return other == in }); in.ingestion != nil {
		r.environment.Loop.Go(in.ingestion.Abort, func() {})
	}
	if in.checker != nil {
		in.checker.Close()
	}
}

// HandleTick abandons the transfers that have timed out.
func (r *Receiver) HandleTick() { r.expireSnapshots(TimeoutTickCount) }

func (r *Receiver) expireSnapshots(idleTickCount int) {
	for _, in := range slices.Clone(r.incoming) {
		if in.stagedSequence == in.acceptedSequence && r.environment.GetTick()-in.progressTick >= idleTickCount {
			r.discardSnapshot(in)
		}
	}
}

// IsReceiving reports whether any snapshot is being staged or installed.
func (r *Receiver) IsReceiving() bool { return len(r.incoming) > 0 }

// IsReceivingRange is IsReceiving for the snapshots of rangeID.
func (r *Receiver) IsReceivingRange(rangeID protocol.RangeID) bool {
	return slices.ContainsFunc(r.incoming, func(in *Incoming) bool { return in.descriptor.ID == rangeID })
}
