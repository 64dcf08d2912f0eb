package multiraft

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The wait for a member that skipped the entry or restarted ends checksumTickCount after the leader has
// hashed its own rows, plus checksumSlowdown times the time that this took, because a member may be busier.
const (
	checksumTickCount = 600
	checksumSlowdown  = 8
)

// checksumRound collects the digests of all replicas at one log index.
type checksumRound struct {
	tickets []ReadTicket
	// progressTick is when the leader last hashed a chunk.
	startTick, progressTick int
	// index is zero until the leader has applied the entry.
	index   uint64
	digests map[protocol.StoreID]string
}

// checksummer compares the rows of a range's replicas.
type checksummer struct {
	replica *replica
	// checksum is the leader's comparison, which all requests share that arrive while it runs.
	checksum *checksumRound
	// report is the body of the latest messageChecksum.
	report []byte
}

func (c *checksummer) startChecksum(ticket ReadTicket) {
	r := c.replica
	if c.checksum == nil {
		if r.raft.Propose([]byte{entryChecksum}) != nil {
			r.answerAdmin(ticket, protocol.AdminResponse{})
			return
		}
		c.checksum = &checksumRound{startTick: r.store.tickCount, progressTick: r.store.tickCount, digests: make(map[protocol.StoreID]string)}
		r.replicator.announceCommits(2)
	}
	c.checksum.tickets = append(c.checksum.tickets, ticket)
}

// applyChecksum hashes the replica outside the loop and reports the digest to the leader.
func (c *checksummer) applyChecksum(isOwnEntry bool) {
	r := c.replica
	if isOwnEntry && c.checksum != nil && c.checksum.index == 0 {
		c.checksum.index = r.applied.index
	}
	metadata, isIntact := r.applier.saveMetadata()
	if !isIntact {
		return
	}
	digest := sha256.New()
	digest.Write(metadata.appendTo(nil))
	c.hashRows(r.rows.NewSnapshot(), digest, r.applied.index, nil)
}

// hashRows adds the remaining chunks of rows to digest, and reports it for index. chunk is a buffer.
func (c *checksummer) hashRows(rows *storage.Snapshot, digest hash.Hash, index uint64, chunk []byte) {
	r := c.replica
	var isLast, isIntact bool
	r.store.verificationJobs.enqueueJob(pacedJob{work: func() int {
		var err error
		chunk, isLast, err = rows.AppendChunk(chunk[:0], maxSnapshotChunkBytes)
		isIntact = r.store.checkRead("hash rows", err)
		digest.Write(chunk)
		return len(chunk) / checksumCostDivisor
	}, done: func() {
		if round := c.checksum; round != nil && round.index == index {
			round.progressTick = r.store.tickCount
		}
		if isIntact && !isLast && r.isRunning() {
			c.hashRows(rows, digest, index, chunk)
			return
		}
		if rows.Close(); !isIntact || !isLast {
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

// finishChecksum answers once every healthy member has reported, or without IsDone at the timeout.
func (c *checksummer) finishChecksum() {
	r := c.replica
	round := c.checksum
	if round == nil {
		return
	}
	isDone := round.digests[r.store.id] != "" && !slices.ContainsFunc(r.membership.members, func(m *member) bool {
		return m.isUp() && !m.needsSnapshot() && round.digests[m.Store] == ""
	})
	if isDone || r.store.tickCount-round.progressTick >= checksumTickCount+checksumSlowdown*(round.progressTick-round.startTick) {
		c.checksum = nil
		for _, ticket := range round.tickets {
			r.answerAdmin(ticket, protocol.AdminResponse{IsDone: isDone, Checksums: round.digests})
		}
	}
}

func (c *checksummer) abandonChecksum() { c.checksum = nil }
