// Package snapshot streams the rows of a replica to another store, and keeps the log entries that follow
// them. Its caller decides when a snapshot is sent and whether it is installed. All methods run on the loop.
//
// A snapshot is a sequence of parts. A part starts with the transfer ID and its sequence number. Part 0, the
// offer, continues with the weight and the caller's metadata, and each later part with a chunk of rows and a
// byte of flags. A reply holds the transfer ID, the highest staged sequence number and a Status.
//
// # Invariants
//
//  1. A Receiver stages each part once and in order, and passes on only a whole snapshot.
//  2. A transfer has at most windowPartCount parts without a reply, and the undelivered parts of all transfers
//     exceed the congestion window by at most one part.
//  3. Every transfer ends: both sides abandon one that has not advanced for TimeoutTickCount.
//  4. The rows of a transfer are closed exactly once, and never while a job reads them.
//  5. A Backlog holds consecutive committed entries, and none of its files outlasts the process.
package snapshot

import (
	"math/bits"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Status is the reply to a part.
type Status byte

// The statuses of a reply.
const (
	StatusContinue Status = iota + 1
	StatusRejected
	StatusInstalled
	// statusDelivered precedes the staging of a part, and has that part's number.
	statusDelivered
)

// Flags of a part.
const (
	partIsLast byte = 1 << iota
	// partIsUrgent exempts the part from the pacers of both stores.
	partIsUrgent
	// partIsUnconfirmed marks all parts of an Offer with IsUnconfirmed. Earlier releases ignore it.
	partIsUnconfirmed
)

const (
	// MaxChunkBytes bounds Environment.ChunkBytes.
	MaxChunkBytes = 256 << 10
	// MaxOutgoingWeight lets a store send four large snapshots at a time, or 128 small ones.
	MaxOutgoingWeight = 4 * maxWeight
	maxIncomingWeight = 2 * MaxOutgoingWeight
	maxWeight         = 32
	// windowPartCount is the number of parts that may await a reply, once part 0 has had one.
	windowPartCount = 16
	// Parts without a reply are sent again after resendTickCount, and whenever that time has doubled.
	resendTickCount = 6
	// TimeoutTickCount is the time without progress after which a transfer is abandoned.
	TimeoutTickCount = 200
)

func beginMessage(transferID, sequence uint64) []byte {
	return codec.AppendUvarint(codec.AppendUint64(nil, transferID), sequence)
}

func isResendDue(idleTickCount int) bool {
	return idleTickCount%resendTickCount == 0 && bits.OnesCount(uint(idleTickCount/resendTickCount)) == 1
}

// Environment is what the Sender and the Receiver of one store share.
type Environment struct {
	Loop       eventloop.Loop
	Timing     protocol.Timing
	Pacer      *background.Pacer
	ChunkBytes int
	GetTick    func() int
	// CheckIO stops the process if err is not nil. CheckRead returns false instead if rows are damaged. Jobs call both.
	CheckIO   func(operation string, err error)
	CheckRead func(operation string, err error) (isIntact bool)

	// Each of the large snapshots that a store sends at a time can use a core, if the pacer allows.
	queues     [MaxOutgoingWeight / maxWeight]*background.JobQueue
	queueIndex int
}

// GetWeight returns the weight of a snapshot of byteCount: its size in half chunks, from 1 to maxWeight.
func (e *Environment) GetWeight(byteCount uint64) int {
	return min(int(2*byteCount)/e.ChunkBytes+1, maxWeight)
}

// ChooseQueue returns the queue for all jobs of a new snapshot. Small ones share a queue, and so their jobs.
func (e *Environment) ChooseQueue(weight int) *background.JobQueue {
	if weight >= maxWeight {
		e.queueIndex = (e.queueIndex + 1) % len(e.queues)
	}
	if e.queues[e.queueIndex] == nil {
		e.queues[e.queueIndex] = e.Pacer.NewJobQueue(background.ClassReplication, e.ChunkBytes)
	}
	return e.queues[e.queueIndex]
}
