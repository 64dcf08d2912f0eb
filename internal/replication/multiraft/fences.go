package multiraft

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
)

// A store that has fenced a member (see liveness.Fencer) keeps this invariant: whatever it acknowledges from then on
// is durable on a member that it has not fenced before it counts. After a reboot, the answers of those members
// therefore cover all that the disk can have forgotten. journal/bugs/machine-image-is-trusted.md has the proof.

// fenceOwnerName is the file in storeName that holds a liveness.FenceOwner after its CRC-32.
const fenceOwnerName = "fence-owner"

// readFenceOwner returns the zero value if the file is missing or damaged.
func (d dataDirectory) readFenceOwner() (liveness.FenceOwner, error) {
	content, err := provenance.ReadFile(d.fs, d.getPath(storeName, fenceOwnerName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return liveness.FenceOwner{}, fmt.Errorf("read %s: %w", fenceOwnerName, err)
	}
	reader := codec.NewReader(content)
	checksum, body := reader.ReadUint64(), reader.ReadBytes()
	if reader.Finish() != nil || len(body) == 0 || checksum != uint64(crc32.ChecksumIEEE(body)) {
		return liveness.FenceOwner{}, nil
	}
	reader = codec.NewReader(body)
	return liveness.FenceOwner{Incarnation: reader.ReadUint64(), Hosts: protocol.ReadDescriptor(&reader)}, reader.Finish()
}

func (d dataDirectory) writeFenceOwner(owner liveness.FenceOwner) error {
	body := owner.Hosts.AppendTo(codec.AppendUint64(nil, owner.Incarnation))
	if err := d.writeFile(codec.AppendBytes(codec.AppendUint64(nil, uint64(crc32.ChecksumIEEE(body))), body), storeName, fenceOwnerName+".tmp"); err != nil {
		return err
	}
	path := d.getPath(storeName, fenceOwnerName)
	if err := d.fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return d.syncDirectory(d.getPath(storeName))
}

func (h *handshake) startFencer() {
	s := h.store
	h.fencer = liveness.NewFencer(h.observerGroup, liveness.FencerOptions{
		Previous: h.previousFenceOwner,
		SaveOwner: func(owner liveness.FenceOwner, done func()) {
			s.options.Loop.Go(func() {
				s.checkIO("write "+fenceOwnerName, dataDirectory{s.options.FS, s.options.Directory}.writeFenceOwner(owner))
			}, done)
		},
		SyncLog: h.syncBatch, IsTrusted: s.IsTrusted, ListSilentStores: s.listSilentStores, IsLatestGeneration: s.isLatestObserverGeneration,
		OnProof: s.handleFenceProof,
	})
	if r := s.byStartKey.findReplica(s.options.CounterObserverKey); r != nil {
		h.observeDescriptor(r.descriptor)
	}
}

// observeDescriptor is called with each descriptor that a replica applies.
func (h *handshake) observeDescriptor(descriptor *protocol.Descriptor) {
	if h.fencer != nil && descriptor.ContainsKey(h.store.options.CounterObserverKey) {
		h.fencer.ObserveHosts(descriptor)
	}
}

// FenceBeforeStop ends the store's part in all its ranges, and calls done once it could recover from a reboot
// without any of its peers, or if it is untrusted, without those that its previous run had fenced.
// It calls done at once if that cannot be, and never if too few observers answer or confirm such a fence.
func (s *Store) FenceBeforeStop(done func()) {
	if !s.handshake.hasJoined {
		done()
		return
	}
	s.handshake.fencer.FenceBeforeStop(s.listMemberStores(func(*member) bool { return true }), done)
}

func (s *Store) listMemberStores(isSelected func(*member) bool) (stores []protocol.StoreID) {
	s.byStartKey.Scan(func(_ string, r *replica) bool {
		for _, m := range r.membership.members {
			if isSelected(m) && !slices.Contains(stores, m.Store) {
				stores = append(stores, m.Store)
			}
		}
		return true
	})
	return stores
}

func (s *Store) listSilentStores() (stores []protocol.StoreID) {
	if s.mayHaveSilentMember {
		stores = s.listMemberStores(func(m *member) bool { return m.peer.IsSilent(m.Store) })
	}
	s.mayHaveSilentMember = len(stores) > 0 || !s.monitor.AreAllPeersUp()
	return stores
}

func (s *Store) isLatestObserverGeneration(generation uint64) bool {
	r := s.byStartKey.findReplica(s.options.CounterObserverKey)
	return r != nil && r.isRunning() && r.rejoin == nil && r.descriptor.Generation == generation && !r.hasMembershipChangeUpTo(r.log.getLastIndex())
}

func (s *Store) handleFenceProof(store protocol.StoreID) {
	s.handshake.fencedStores = append(s.handshake.fencedStores, store)
	isAwaited := false
	for _, r := range s.rejoining {
		if r.isRunning() && r.rejoin.IsMemberDown(r.getRejoinView(), store) {
			isAwaited = true
			r.restartRejoinRound()
		}
	}
	if isAwaited && !s.handshake.isTrusted {
		s.options.Logger.Info("the counter observers confirm a fence from before the restart, so no range waits for that store", "fenced_store", store)
		s.ticker.markActive()
	}
}

// While a store has fences, its acknowledgements carry a condition in the field Commit, which the library leaves
// unset. The leader must sync an entry before it counts one, unless the condition is 1 + its own generation.
// Otherwise it could commit with only this store and fenced ones, and then lose the entry in a crash.
const conditionAlwaysSync = 1

// addCondition is called for each Raft message that the replica sends.
func (r *replica) addCondition(message *raftpb.Message) {
	if monitor := r.store.monitor; monitor.HasFences() && message.GetType() == raftpb.MsgAppResp {
		message.Commit = new(r.descriptor.Generation + 1)
		if r.descriptor.HasQuorum(func(listed protocol.Replica) bool { return listed.ID == r.id || monitor.IsFenced(listed.Store) }) {
			*message.Commit = conditionAlwaysSync
		}
	}
}

// defersAcknowledgement limits a conditional acknowledgement to the synced entries, and reports whether none is left.
func (rp *replicator) defersAcknowledgement(m *member, message *raftpb.Message) bool {
	r := rp.replica
	if message.GetType() != raftpb.MsgAppResp || message.GetCommit() == 0 || message.GetCommit() == r.descriptor.Generation+1 ||
		message.GetReject() || message.GetIndex() <= rp.syncedIndex || !r.isLeader() || message.GetTerm() != r.log.term {
		return false
	}
	m.deferredIndex = max(m.deferredIndex, message.GetIndex())
	message.Index = new(rp.syncedIndex)
	return rp.syncedIndex == 0
}

// handleOwnMessage counts the deferred acknowledgements of the entries that the leader has synced.
func (rp *replicator) handleOwnMessage(message *raftpb.Message) {
	r := rp.replica
	if message.GetType() != raftpb.MsgAppResp || !r.isLeader() || message.GetTerm() != r.log.term {
		return
	}
	previousIndex := rp.syncedIndex
	rp.syncedIndex = max(previousIndex, message.GetIndex())
	for _, m := range r.membership.members {
		if m.deferredIndex > previousIndex {
			r.stepRaft(&raftpb.Message{Type: message.Type, From: new(uint64(m.ID)), Term: message.Term, Index: new(min(m.deferredIndex, rp.syncedIndex))})
		}
	}
}
