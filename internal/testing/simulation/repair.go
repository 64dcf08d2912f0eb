package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

const (
	minVoterCount      = 3
	repairPollInterval = 500 * time.Millisecond
)

func (c *Cluster) visitReplicas(visit func(*Node, protocol.RangeStatus)) {
	for _, n := range c.Nodes {
		if n.opened != nil {
			n.opened.Store.VisitRanges(func(status protocol.RangeStatus) { visit(n, status) })
		}
	}
}

// waitForRepair requires the cluster to return to full health without an operator.
func (r *run) waitForRepair() error {
	for deadline := r.World.Now() + stageTimeout; r.failure == nil; r.World.RunFor(repairPollInterval) {
		err := cmp.Or(r.checkConvergence(), r.injector.CheckNodeStates(), r.checkKeyIndexes())
		if err == nil {
			err = r.waitForCallback("inspect replicas", func(done func(error)) {
				r.runOperator(defaultCallTimeout, func(_ *Gateway, admin placement.Client) { done(r.inspectReplicas(admin)) })
			})
		}
		if err == nil {
			break
		}
		if r.World.Now() > deadline {
			return fmt.Errorf("the cluster is not repaired %s after the read-out: %w", stageTimeout, err)
		}
	}
	for _, n := range r.Nodes {
		r.checkStoreIdentity(n)
	}
	return nil
}

// checkConvergence requires that the ranges tile the key space, that each has a leader and at least
// three voters which all hold it, and that no store holds a replica from which it was removed.
func (r *run) checkConvergence() error {
	var replicationErr error
	var leaders []*protocol.Descriptor
	holders := map[protocol.RangeID][]protocol.StoreID{}
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		holders[status.Descriptor.ID] = append(holders[status.Descriptor.ID], n.Store)
		if status.IsLeader {
			leaders = append(leaders, status.Descriptor)
		}
	})
	slices.SortFunc(leaders, func(left, right *protocol.Descriptor) int { return bytes.Compare(left.StartKey, right.StartKey) })
	endKey := keyspace.TablePlacement.GetStartKey()
	for _, descriptor := range append(leaders, &protocol.Descriptor{StartKey: keyspace.TableJournal.GetEndKey()}) {
		stores := holders[descriptor.ID]
		isComplete := len(stores) >= minVoterCount && len(stores) == len(descriptor.Replicas) && !slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool {
			return member.Role != quorum.RoleVoter || !slices.Contains(stores, member.Store)
		})
		if !bytes.Equal(endKey, descriptor.StartKey) {
			return fmt.Errorf("keys %x to %x do not have exactly one leader:%s", endKey, descriptor.StartKey, r.describeReplicas(endKey))
		}
		if descriptor.ID != 0 && !isComplete && replicationErr == nil {
			replicationErr = fmt.Errorf("range %d is not fully replicated:%s", descriptor.ID, r.describeReplicas(endKey))
		}
		endKey = descriptor.EndKey
	}
	return replicationErr
}

func (r *run) describeReplicas(key []byte) (text string) {
	r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
		if descriptor := status.Descriptor; descriptor.ContainsKey(key) {
			text += fmt.Sprintf("\n  %s store=%d range=%d generation=%d term=%d leader=%d members=%v",
				n.Name, n.Store, descriptor.ID, descriptor.Generation, status.Term, status.Leader, descriptor.Replicas)
		}
	})
	return text
}

// inspectReplicas requires that no lock is left, and that all replicas of a range have equal
// contents at one log index.
func (r *run) inspectReplicas(admin placement.Client) error {
	summary, err := admin.GetSummary()
	if err == nil && r.countRacks() < rackCount {
		summary.UnderReplicatedRangeCount -= summary.RackDependentRangeCount // No placement survives the loss of any rack.
	}
	if err == nil && (summary.LockCount > 0 || summary.UnavailableRangeCount > 0 || summary.UnderReplicatedRangeCount > 0) {
		err = fmt.Errorf("placement reports %+v", *summary)
	}
	admin.Task.Wait(func(done func()) {
		pendingCount := 0
		r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
			if !status.IsLeader {
				return
			}
			pendingCount++
			request := protocol.AdminRequest{Action: protocol.ActionChecksum, Key: status.Descriptor.StartKey}
			protocol.SendAdmin(admin.Sender, admin.Deadline, request, func(response protocol.AdminResponse, sendErr error) {
				if err = errors.Join(err, sendErr); sendErr == nil {
					err = errors.Join(err, r.compareChecksums(response))
				}
				if pendingCount--; pendingCount == 0 {
					done()
				}
			})
		})
	})
	return err
}

// compareChecksums returns an error if a checksum is missing. Unequal ones fail the run at once.
func (r *run) compareChecksums(response protocol.AdminResponse) error {
	descriptor := response.Status.Descriptor
	if len(slices.Compact(slices.Sorted(maps.Values(response.Checksums)))) > 1 {
		r.reportFailure(fmt.Errorf("replicas of range %d at key %x differ: checksums=%v", descriptor.ID, descriptor.StartKey, response.Checksums))
	}
	if len(response.Checksums) != len(descriptor.Replicas) {
		return fmt.Errorf("range %d has members=%v, but checksums=%v", descriptor.ID, descriptor.Replicas, response.Checksums)
	}
	r.counts["range_compared"]++
	return nil
}
