package multiraft

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// checksumTickCount bounds the wait for a member that skipped the entry or restarted.
const checksumTickCount = 600

// checksumRound collects the digests of all replicas at one log index.
type checksumRound struct {
	tickets   []ReadTicket
	startTick int
	// index is zero until the leader has applied the entry.
	index   uint64
	digests map[protocol.StoreID]string
}

func (r *replica) startChecksum(ticket ReadTicket) {
	if r.checksum == nil {
		if r.raft.Propose([]byte{entryChecksum}) != nil {
			r.answerAdmin(ticket, protocol.AdminResponse{})
			return
		}
		r.checksum = &checksumRound{startTick: r.store.tickCount, digests: make(map[protocol.StoreID]string)}
		r.eagerTickCount = 2
		r.startTicking()
		r.store.pending.addReplica(r)
	}
	r.checksum.tickets = append(r.checksum.tickets, ticket)
}

// applyChecksum hashes the replica outside the loop and reports the digest to the leader.
func (r *replica) applyChecksum(isOwnEntry bool) {
	if isOwnEntry && r.checksum != nil && r.checksum.index == 0 {
		r.checksum.index = r.applied.index
	}
	chunk := r.saveMetadata().appendTo(nil)
	report, rows := codec.AppendUvarint(nil, r.applied.index), r.rows.NewSnapshot()
	r.store.options.Loop.Go(func() {
		hash := sha256.New()
		hash.Write(chunk)
		for isLast := false; !isLast; {
			var err error
			chunk, isLast, err = rows.AppendChunk(chunk[:0], maxSnapshotChunkBytes)
			r.store.checkIO("hash rows", err)
			hash.Write(chunk)
		}
		report = hash.Sum(report)
	}, func() {
		rows.Close()
		r.checksumReport = report
		if leader := r.findMember(r.leaderID); leader != nil {
			r.sendMessage(leader, messageChecksum, report)
		} else {
			r.handleChecksum(r.store.id, report)
			r.requestChecksums() // A report that arrived before the leader applied the entry was dropped.
		}
	})
}

func (r *replica) handleChecksum(storeID protocol.StoreID, report []byte) {
	reader := codec.NewReader(report)
	if round := r.checksum; round != nil && round.index != 0 && round.index == reader.ReadUvarint() {
		round.digests[storeID] = hex.EncodeToString(reader.ReadRest())
		r.finishChecksum()
	}
}

// requestChecksums asks again for the reports that are missing, because messages can be lost.
func (r *replica) requestChecksums() {
	for _, m := range r.members {
		if r.checksum != nil && r.checksum.digests[m.Store] == "" {
			r.sendMessage(m, messageChecksumRequest, nil)
		}
	}
}

// finishChecksum answers once every healthy member has reported, or without IsDone at the timeout.
func (r *replica) finishChecksum() {
	round := r.checksum
	if round == nil {
		return
	}
	isDone := round.digests[r.store.id] != "" && !slices.ContainsFunc(r.members, func(m *member) bool {
		return m.isUp() && !m.needsSnapshot() && round.digests[m.Store] == ""
	})
	if isDone || r.store.tickCount-round.startTick >= checksumTickCount {
		r.checksum = nil
		for _, ticket := range round.tickets {
			r.answerAdmin(ticket, protocol.AdminResponse{IsDone: isDone, Checksums: round.digests})
		}
	}
}
