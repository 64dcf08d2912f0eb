package router

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Durations before scaling.
const (
	// confirmationTimeout is how long results wait for a quorum before the leader is asked to confirm itself.
	confirmationTimeout = 30 * time.Millisecond
	// provisionalReadBackoff is how long a range then gets only such reads.
	provisionalReadBackoff = 100 * time.Millisecond
)

// confirmation collects the quorum of a provisional read. The leader's results count once a quorum
// of its configuration has been in its term at some instant after the read was sent: no later leader
// can have been elected before then. That takes one round trip, and the leader's own check a second.
type confirmation struct {
	descriptor *protocol.Descriptor
	// voters parallels descriptor.Replicas, and the sets have one bit for each index. askedLater is the part
	// of asked that did not get its query together with the leader.
	voters                                []*node
	asked, askedLater, confirmed, refused uint64
	// query is what a voter is sent. Those beyond a bare quorum get it at hedgeTime.
	query     protocol.Request
	hedgeTime time.Duration
	// heldResponses are the leader's, from heldTime until the quorum is complete.
	heldResponses []protocol.Response
	heldTime      time.Duration
	hasFallenBack bool
}

// maxConfirmedReplicaCount is the number of bits in the sets of a confirmation.
const maxConfirmedReplicaCount = 64

func (c *confirmation) getBit(replicaID protocol.ReplicaID) uint64 {
	for index := range c.descriptor.Replicas {
		if c.descriptor.Replicas[index].ID == replicaID {
			return 1 << index
		}
	}
	return 0
}

func (c *confirmation) isQuorum(replicaBits uint64) bool {
	return c.descriptor.HasQuorum(func(replica protocol.Replica) bool { return replicaBits&c.getBit(replica.ID) != 0 })
}

// beginConfirmation returns the claim under which the first transmission of batch is provisional, if
// it can be. Placement's reads change its leader's memory, so they need a confirmed leader. Those of a final range need none.
func (r *Router) beginConfirmation(batch *request, now time.Duration) (claim protocol.Claim, isProvisional bool) {
	entry := batch.entry
	descriptor := entry.route.Descriptor
	if batch.kind&^protocol.KindBackground != protocol.KindRead || r.nodes.isBackground || descriptor.IsFinal || now < entry.nextProvisionalTime ||
		len(descriptor.Replicas) > maxConfirmedReplicaCount || keyspace.GetTable(descriptor.StartKey) == keyspace.TablePlacement {
		return claim, false
	}
	if entry.findHintedLeader() != batch.target {
		// A result shows who leads, but not in which term.
		if entry.leader == batch.target {
			entry.nextProvisionalTime = now + r.timing.Apply(provisionalReadBackoff)
			r.nodes.sendLocate(batch.target, descriptor.StartKey)
		}
		return claim, false
	}
	state := &batch.confirmation
	state.descriptor, state.voters = descriptor, entry.replicaNodes
	// A result from the leader is its own confirmation.
	state.confirmed = state.getBit(entry.route.Leader)
	for index, voter := range entry.replicaNodes {
		if voter.isDown {
			r.nodes.markUsed(voter)
		}
		if voter.isDown || voter == batch.target || descriptor.Replicas[index].Role == quorum.RoleLearner {
			state.refused |= 1 << index &^ state.confirmed
		}
	}
	return protocol.Claim{Leader: entry.route.Leader, Term: entry.route.Term, Generation: descriptor.Generation}, state.isQuorum(^state.refused)
}

// handleProvisionalResponse handles any response to a provisional transmission.
func (r *Router) handleProvisionalResponse(sent transmission, source *node, response *protocol.Response, now time.Duration) {
	batch := sent.request
	state := &batch.confirmation
	switch {
	case response.Status == protocol.StatusConfirmed:
		// The address does not identify the voter: a replaced store and its successor share one.
		reader := codec.NewReader(response.Results)
		bit := state.getBit(protocol.ReplicaID(reader.ReadUvarint()))
		if state.confirmed |= bit; bit&^state.askedLater != 0 && !state.hasFallenBack && source.latency.minimum > 0 {
			r.recordQueueingDelay(batch.sendTime, now-batch.sendTime-source.latency.minimum)
		}
	case source != batch.target:
		for index, replica := range state.descriptor.Replicas {
			if replica.Address == source.address {
				state.refused |= 1 << index
			}
		}
		batch.entry.nextBareQuorumTime = now + r.timing.Apply(provisionalReadBackoff)
		if state.isQuorum(state.confirmed | ^state.refused) {
			r.confirmer.askRemainingVoters(state, now)
		} else {
			r.fallBackToLeader(batch, now)
		}
	case response.Status == protocol.StatusUnconfirmed && batch.entry.hasLiveLeader() && batch.entry.leader != source:
		r.finishRequest(batch) // The response has named another leader.
	case response.Status == protocol.StatusUnconfirmed:
		r.fallBackToLeader(batch, now)
	case response.Status == protocol.StatusOK:
		if len(state.heldResponses) == 0 {
			state.heldTime = now
		}
		state.heldResponses = append(state.heldResponses, *response)
	default:
		r.handleResponse(sent, response)
		return
	}
	// handleResponse empties heldResponses when it frees batch.
	for len(state.heldResponses) > 0 && state.isQuorum(state.confirmed) {
		held := state.heldResponses[0]
		state.heldResponses = slices.Delete(state.heldResponses, 0, 1)
		r.handleResponse(sent, &held)
	}
}

func (r *Router) isConfirmationLate(batch *request, now time.Duration) bool {
	state := &batch.confirmation
	return len(state.heldResponses) > 0 && !state.hasFallenBack && now-state.heldTime >= r.timing.Apply(confirmationTimeout)
}

// fallBackToLeader sends batch again as an ordinary read. The provisional one can still succeed.
func (r *Router) fallBackToLeader(batch *request, now time.Duration) {
	if !batch.confirmation.hasFallenBack {
		batch.confirmation.hasFallenBack = true
		batch.entry.nextProvisionalTime = now + r.timing.Apply(provisionalReadBackoff)
		r.resendRequest(batch, now)
	}
}
