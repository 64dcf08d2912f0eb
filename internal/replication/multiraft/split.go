package multiraft

import (
	"bytes"
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

type medianKeySearch struct{ tickets []ReadTicket }

// splitter finds split keys, and proposes and applies splits.
type splitter struct {
	replica *replica
	// medianKeySearch is shared by all requests that arrive while it runs.
	medianKeySearch *medianKeySearch
	// pendingAlignments wait for the next round, whose job owns runningAlignments.
	pendingAlignments, runningAlignments []keyAlignment
	// resetCount counts the calls of abandonSearch, each of which invalidates all tickets.
	resetCount int
}

// isValidSplitKey checks key against the descriptor. alignSplitKey also checks it against the rows.
func (sp *splitter) isValidSplitKey(key []byte) bool {
	r := sp.replica
	if r.descriptor.IsIncomplete() && !bytes.Equal(key, keyspace.GetArchiveStartKey()) {
		return false // Its recovery writes to a fixed span.
	}
	return !r.isSystem() && r.descriptor.ContainsKey(key) && !bytes.Equal(key, r.descriptor.StartKey)
}

// answerSplitKey answers ticket with the valid split key next to candidate, if there is one.
func (sp *splitter) answerSplitKey(ticket ReadTicket, candidate []byte) {
	sp.alignSplitKey(candidate, func(key []byte) { sp.replica.answerAdmin(ticket, protocol.AdminResponse{IsDone: true, SplitKey: key}) })
}

func (sp *splitter) findSizeSplitKey(ticket ReadTicket) {
	r := sp.replica
	if sp.medianKeySearch != nil {
		sp.medianKeySearch.tickets = append(sp.medianKeySearch.tickets, ticket)
		return
	}
	search, rows := &medianKeySearch{tickets: []ReadTicket{ticket}}, r.rows.NewSnapshot()
	sp.medianKeySearch = search
	var key []byte
	span := r.descriptor
	r.store.options.Loop.Go(func() {
		if key = r.store.engine.EstimateMedianKey(span.StartKey, span.EndKey); key != nil {
			return
		}
		var err error
		key, err = rows.FindMedianKey()
		if !r.store.checkRead("find median key", err) {
			key = nil
		}
	}, func() {
		rows.Close()
		r.applier.runAfterRound(func() {
			if sp.medianKeySearch == search {
				sp.medianKeySearch = nil
				for _, ticket := range search.tickets {
					sp.answerSplitKey(ticket, key)
				}
			}
		})
	})
}

// requestSplit answers ticket with whether key is already a range boundary, and otherwise proposes the split.
func (sp *splitter) requestSplit(ticket ReadTicket, key []byte) {
	r := sp.replica
	if bytes.Equal(key, r.descriptor.StartKey) {
		r.answerAdmin(ticket, protocol.AdminResponse{IsDone: true})
		return
	}
	sp.alignSplitKey(key, func(aligned []byte) {
		var response protocol.AdminResponse
		if aligned != nil && bytes.Equal(aligned, key) {
			sp.proposeSplit(key)
		} else {
			response.Error = fmt.Sprintf("key %x is not a valid split key of range %d", key, r.descriptor.ID)
		}
		r.answerAdmin(ticket, response)
	})
}

func (sp *splitter) proposeSplit(key []byte) {
	r := sp.replica
	if r.membership.canChange() && !r.descriptor.IsJoint() {
		left := *r.descriptor
		left.Epoch++
		left.Generation++
		right := left
		left.EndKey, right.StartKey = key, key
		// Bit 62 keeps the ID apart from those of bootstrap, and positive as an int64.
		right.ID = protocol.RangeID(r.store.options.Loop.GetRandom().Uint64()>>2 | 1<<62)
		r.membership.beginChange(r.raft.Propose(right.AppendTo(left.AppendTo([]byte{entrySplit}))))
	}
}

// applySplit shrinks the replica and creates the right side on the same store. No rows move in
// storage. The leader campaigns for the new range at once.
func (sp *splitter) applySplit(data []byte) {
	r := sp.replica
	s, reader := r.store, codec.NewReader(data)
	left, right := r.readCommittedDescriptor(&reader), r.readCommittedDescriptor(&reader)
	if left.Generation != r.descriptor.Generation+1 {
		return // Another change was applied after this one was proposed.
	}
	if !bytes.Equal(left.StartKey, r.descriptor.StartKey) || !bytes.Equal(left.EndKey, right.StartKey) || !bytes.Equal(right.EndKey, r.descriptor.EndKey) {
		invariant.Failf("split into [%x, %x) and [%x, %x) does not cover the span", left.StartKey, left.EndKey, right.StartKey, right.EndKey)
	}
	child := sp.splitReplica(left, right)
	if r.log.mayHaveForgotten(r.applied.Term) {
		child.scheduleTermSkip()
	}
	switch isRepeatedSplit := r.passTrustToChild(child); {
	case child.id <= s.tombstones[right.ID]:
		child.destroyReplica() // A snapshot created this replica earlier, and it has been removed since.
	case r.rejoin != nil:
		child.continueRejoin(r)
	case isRepeatedSplit:
		child.beginRejoin()
	case r.isLeader():
		s.options.Logger.Info("split range", "range_id", left.ID, "new_range_id", right.ID, "key", fmt.Sprintf("%x", right.StartKey))
		child.election.startElection()
	default:
		child.election.scheduleFirstCampaign(startupStagger)
	}
	s.peerRouter.replayEarlyMessages(right.ID)
}

// splitReplica gives the replica the descriptor left, and returns a new one with right.
func (sp *splitter) splitReplica(left, right *protocol.Descriptor) *replica {
	r := sp.replica
	s, state := r.store, r.machine.Save()
	r.machine.Close()
	rightRows := r.rows.Split(right.StartKey)
	r.membership.setDescriptor(left)
	r.applier.splitState = &savedState{replicaMetadata{descriptor: left, applied: r.applied, state: state, termGaps: r.log.termGaps}, r.rows.Fork()}
	r.openMachine(state)
	r.resetAdmin()

	childState := &savedState{replicaMetadata{descriptor: right, applied: initialPosition, state: state}, rightRows.Fork()}
	child := s.openReplica(childState.metadata, rightRows)
	child.applier.splitState = childState
	child.applier.markDirty()
	s.flusher.hasUnflushedSplit = true
	r.redirectReads()
	r.redirectQueued()
	if r.election.isServing {
		r.setMachineLeader(true)
	}
	return child
}

func (sp *splitter) abandonSearch() {
	sp.medianKeySearch, sp.pendingAlignments = nil, nil
	sp.resetCount++
}
