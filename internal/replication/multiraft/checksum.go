package multiraft

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/snapshot"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The wait for a member that skipped the entry or restarted ends checksumTickCount after the leader has
// hashed its own rows, plus checksumSlowdown times the time that this took, because a member may be busier.
const (
	checksumTickCount = 600
	checksumSlowdown  = 8
	// That wait doubles, up to maxChecksumTimeoutCount times, after each round that ends at it while a snapshot waits.
	maxChecksumTimeoutCount = 8
)

// checksumRound collects the digests of all replicas at one log index.
type checksumRound struct {
	tickets []ReadTicket
	// isForSnapshot is set if the replicas hash with the priority of a snapshot, and not with that of an audit.
	isForSnapshot bool
	// progressTick is when the leader last hashed a chunk.
	startTick, progressTick int
	// index is zero until the leader has applied the entry.
	index   uint64
	digests map[protocol.StoreID]string
	// interrupted holds the members that were down during the round, and may have forgotten it.
	interrupted []protocol.ReplicaID
}

func (round *checksumRound) getTimeoutTickCount() int {
	return checksumTickCount + checksumSlowdown*(round.progressTick-round.startTick)
}

// checksummer compares the rows of a range's replicas.
type checksummer struct {
	replica *replica
	// checksum is the leader's comparison, which all requests share that arrive while it runs.
	checksum *checksumRound
	// report is the body of the latest messageChecksum.
	report []byte
	// entryIndex is that of the latest applied entryChecksum. No round waits for an earlier one.
	entryIndex uint64
	// Until disputeEndTick the replica sends no snapshot, because no voter has confirmed its rows and some differ.
	disputeEndTick int
	timeoutCount   int
}

func (c *checksummer) startChecksum(ticket ReadTicket) {
	if c.beginChecksum(0) {
		c.checksum.tickets = append(c.checksum.tickets, ticket)
	} else {
		c.replica.answerAdmin(ticket, protocol.AdminResponse{})
	}
}

// beginChecksum starts a round unless one runs, and reports whether one runs then. snapshotWeight is that
// of a snapshot that waits for the round, or zero. It follows the type of the entry, where earlier releases ignore it.
// A snapshot replaces an audit's round, whose scans have the lowest priority, and takes over its requests.
// It does so only once that round has its index.
func (c *checksummer) beginChecksum(snapshotWeight int) bool {
	r, previous := c.replica, c.checksum
	isDue := previous == nil || snapshotWeight > 0 && !previous.isForSnapshot && previous.index != 0
	if isDue && r.raft.Propose([]byte{entryChecksum, byte(snapshotWeight)}) == nil {
		c.checksum = &checksumRound{
			isForSnapshot: snapshotWeight > 0, startTick: r.store.tickCount, progressTick: r.store.tickCount, digests: make(map[protocol.StoreID]string),
		}
		if previous != nil {
			c.checksum.tickets = previous.tickets
		}
		r.replicator.announceCommits(2)
		r.store.scheduler.triggerStep()
	}
	return c.checksum != nil
}

// applyChecksum hashes the replica outside the loop and reports the digest to the leader. arguments follow the type of the entry.
func (c *checksummer) applyChecksum(isOwnEntry bool, arguments []byte) {
	r := c.replica
	// The entry of a round that has timed out can precede that of the current one, and its scans end here.
	if c.entryIndex = r.applied.Index; isOwnEntry && c.checksum != nil {
		c.checksum.index = r.applied.Index
		clear(c.checksum.digests)
	}
	metadata, isIntact := r.applier.saveMetadata()
	if !isIntact {
		return
	}
	digest := sha256.New()
	digest.Write(metadata.encodeValue())
	jobs := r.store.verificationJobs
	if len(arguments) > 0 && arguments[0] > 0 {
		jobs = r.store.snapshots.environment.ChooseQueue(int(arguments[0]))
	}
	c.hashRows(jobs, r.rows.NewSnapshot(), digest, r.applied.Index, nil)
}

// hashRows adds the remaining chunks of rows to digest, and reports it for index. chunk is a buffer.
func (c *checksummer) hashRows(jobs *background.JobQueue, rows *storage.Snapshot, digest hash.Hash, index uint64, chunk []byte) {
	r := c.replica
	var isLast, isIntact bool
	isUrgent := jobs != r.store.verificationJobs && r.isSnapshotUrgent(index)
	jobs.EnqueueJob(background.Job{IsUrgent: isUrgent, Work: func() int {
		var err error
		chunk, isLast, err = rows.AppendChunk(chunk[:0], snapshot.MaxChunkBytes)
		isIntact = r.store.checkRead("hash rows", err)
		digest.Write(chunk)
		return len(chunk) / checksumCostDivisor
	}, Done: func() {
		if round := c.checksum; round != nil && round.index == index {
			round.progressTick = r.store.tickCount
		}
		if isIntact && !isLast && r.isRunning() && index == c.entryIndex {
			c.hashRows(jobs, rows, digest, index, chunk)
			return
		}
		if rows.Close(); !isIntact || !isLast || index != c.entryIndex {
			return
		}
		c.report = digest.Sum(codec.AppendUvarint(nil, index))
		if leader := r.membership.findMember(r.election.leaderID); leader != nil {
			r.sendMessage(leader, messageChecksum, c.report)
		} else {
			c.handleChecksum(r.store.id, c.report)
			c.requestChecksums() // A report that arrived before the leader applied the entry was dropped.
		}
	}})
}

func (c *checksummer) handleChecksum(storeID protocol.StoreID, report []byte) {
	reader := codec.NewReader(report)
	if round := c.checksum; round != nil && round.index != 0 && round.index == reader.ReadUvarint() {
		round.digests[storeID] = hex.EncodeToString(reader.ReadRest())
		c.finishChecksum()
	}
}

// requestChecksums asks again for the reports that are missing, because messages can be lost.
func (c *checksummer) requestChecksums() {
	for _, m := range c.replica.membership.members {
		if c.checksum != nil && c.checksum.digests[m.Store] == "" {
			c.replica.sendMessage(m, messageChecksumRequest, nil)
		}
	}
}

// finishChecksum answers once every healthy member has reported, or without IsDone at the timeout. A round
// that only snapshots wait for ends at the first confirmation, and does not wait for an interrupted member.
func (c *checksummer) finishChecksum() {
	r := c.replica
	round := c.checksum
	if round == nil {
		return
	}
	isDone := round.digests[r.store.id] != "" && !slices.ContainsFunc(r.membership.members, func(m *member) bool {
		return m.canReportChecksum() && round.digests[m.Store] == "" && (len(round.tickets) > 0 || !slices.Contains(round.interrupted, m.ID))
	})
	isFinal := isDone || r.store.tickCount-round.progressTick >= round.getTimeoutTickCount()<<c.timeoutCount
	isConfirmed := c.judgeSource(round, isFinal)
	if isConfirmed || isDone {
		c.timeoutCount = 0
	} else if isFinal && slices.ContainsFunc(r.membership.members, (*member).isWaitingForSnapshot) {
		c.timeoutCount = min(c.timeoutCount+1, maxChecksumTimeoutCount)
	}
	if isConfirmed && r.store.snapshots.sender.SumWeights() == 0 { // Otherwise the next ones start together, and share their syncs.
		defer r.store.snapshots.startSnapshots()
	}
	if isFinal || isConfirmed && len(round.tickets) == 0 {
		c.checksum = nil
		for _, ticket := range round.tickets {
			r.answerAdmin(ticket, protocol.AdminResponse{IsDone: isDone, Checksums: round.digests})
		}
	}
}

func (c *checksummer) recordInterruption(m *member) {
	if round := c.checksum; round != nil && !slices.Contains(round.interrupted, m.ID) {
		round.interrupted = append(round.interrupted, m.ID)
	}
}

func (c *checksummer) abandonChecksum() { c.checksum = nil }
