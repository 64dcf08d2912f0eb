package multiraft

import (
	"bytes"
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

type medianKeySearch struct{ tickets []ReadTicket }

func (r *replica) isValidSplitKey(key []byte) bool {
	return !r.isSystem() && r.descriptor.ContainsKey(key) && !bytes.Equal(key, r.descriptor.StartKey) &&
		bytes.Equal(r.machine.AlignSplitKey(key), key)
}

func (r *replica) newSplitKeyResponse(candidate []byte) protocol.AdminResponse {
	response := protocol.AdminResponse{IsDone: true}
	if candidate != nil {
		if key := r.machine.AlignSplitKey(candidate); r.isValidSplitKey(key) {
			response.SplitKey = key
		}
	}
	return response
}

func (r *replica) findSizeSplitKey(ticket ReadTicket) {
	if r.medianKeySearch != nil {
		r.medianKeySearch.tickets = append(r.medianKeySearch.tickets, ticket)
		return
	}
	search, rows := &medianKeySearch{tickets: []ReadTicket{ticket}}, r.rows.NewSnapshot()
	r.medianKeySearch = search
	var key []byte
	r.store.options.Loop.Go(func() {
		var err error
		key, err = rows.FindMedianKey()
		r.store.checkIO("find median key", err)
	}, func() {
		if rows.Close(); r.medianKeySearch == search {
			r.medianKeySearch = nil
			r.joinExecution()
			for _, ticket := range search.tickets {
				r.answerAdmin(ticket, r.newSplitKeyResponse(key))
			}
		}
	})
}

// proposeSplit reports whether key is already a range boundary, and otherwise proposes the split.
func (r *replica) proposeSplit(key []byte) (isDone bool, err error) {
	if bytes.Equal(key, r.descriptor.StartKey) {
		return true, nil
	}
	if !r.isValidSplitKey(key) {
		return false, fmt.Errorf("key %x is not a valid split key of range %d", key, r.descriptor.ID)
	}
	if r.canChange() && !r.descriptor.IsJoint() {
		left := *r.descriptor
		left.Epoch++
		left.Generation++
		right := left
		left.EndKey, right.StartKey = key, key
		// Bit 62 keeps the ID apart from those of bootstrap, and positive as an int64.
		right.ID = protocol.RangeID(r.store.options.Loop.GetRandom().Uint64()>>2 | 1<<62)
		r.beginChange(r.raft.Propose(right.AppendTo(left.AppendTo([]byte{entrySplit}))))
	}
	return false, nil
}

// applySplit shrinks the replica and creates the right side on the same store. No rows move in
// storage. The leader campaigns for the new range at once.
func (r *replica) applySplit(data []byte) {
	s, reader := r.store, codec.NewReader(data)
	left, right := protocol.ReadDescriptor(&reader), protocol.ReadDescriptor(&reader)
	if left.Generation != r.descriptor.Generation+1 {
		return // Another change was applied after this one was proposed.
	}
	state := r.machine.Save()
	r.machine.Close()
	rightRows := r.rows.Split(right.StartKey)
	r.setDescriptor(left)
	r.machine, r.operationCount, r.adminState = s.options.OpenStateMachine(r, state), 0, adminState{}

	child := s.openReplica(replicaMetadata{descriptor: right, applied: initialPosition, state: state}, rightRows)
	child.markDirty()
	s.flusher.hasUnflushedSplit = true
	r.redirectReads()
	r.redirectQueued()
	if r.isServing {
		r.machine.SetLeader(true)
	}
	switch {
	case child.id <= s.tombstones[right.ID]:
		child.destroyReplica() // A snapshot created this replica earlier, and it has been removed since.
	case !s.hasJoined:
	case r.isLeader():
		s.options.Logger.Info("split range", "range_id", left.ID, "new_range_id", right.ID, "key", fmt.Sprintf("%x", right.StartKey))
		child.startElection()
	default:
		child.scheduleFirstCampaign(startupStagger)
	}
	s.replayEarlyMessages(right.ID)
}
