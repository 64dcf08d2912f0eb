package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
)

const (
	// lostVoterTimeout is how long a rebooted store waits for a lost voter while faults continue. It exceeds
	// the time after which a store that is wrongly trusted votes, and the time that a fence needs for its proof.
	lostVoterTimeout      = 1500 * time.Millisecond
	lostVoterPollInterval = 50 * time.Millisecond
)

// eraseMemory makes the next start of a stopped node follow a reboot.
func (n *Node) eraseMemory() error {
	n.wasUntrusted = true
	return errors.Join(n.disk.files.RemoveAll(provenancetest.VolatileFile), provenance.SyncAncestors(n.disk.files, provenancetest.VolatileFile))
}

// rebootNode is eraseMemory in a run that must end without an operator. docs/operations/disk-recovery.md requires one after a reboot
// beside a lost voter without a valid fence (TestRebootBesideLostDiskWaitsAndLosesNothing). The simulation knows that the
// disk is current, so it ends that wait itself. It ends no other wait, so the check progress fails on any other.
func (r *run) rebootNode(n *Node) {
	r.counts["reboot"]++
	if r.reportFailure(n.eraseMemory()); r.areLostStoresReplaced() {
		return
	}
	r.counts["reboot_beside_lost_store"]++
	(&rebootMonitor{run: r, node: n, hosts: r.findOracleDescriptor()}).pollNode()
}

// rebootMonitor applies the documented rules of fences to one reboot. Its inputs are the injected faults, the
// frames on the network and the members of the ranges, and never the reason for which the store itself waits.
type rebootMonitor struct {
	run  *run
	node *Node
	// hosts is the oracle's descriptor at the power loss. It is nil if no host ran then, or once its voter count has changed.
	hosts        *protocol.Descriptor
	waitDuration time.Duration
}

// pollNode repeats itself until the store is trusted or gone.
func (m *rebootMonitor) pollNode() {
	r, n := m.run, m.node
	if current := r.findOracleDescriptor(); current == nil || m.hosts != nil && countVoters(current) != countVoters(m.hosts) {
		m.hosts = nil
	}
	switch {
	case n.isRemoved || slices.Contains(r.lostStores, n.Store) || n.opened != nil && n.opened.Store.IsTrusted():
		return
	case n.opened == nil || !n.isRunning() || !slices.ContainsFunc(r.listNewestDescriptors(), m.isWaitRequired):
	case m.waitDuration < lostVoterTimeout && r.injector.IsInjecting():
		m.waitDuration += lostVoterPollInterval
	default:
		r.trustDisk(n)
	}
	r.World.After(lostVoterPollInterval, m.pollNode)
}

// isWaitRequired reports whether the node shares the range of descriptor with a lost voter that has no valid fence or,
// among six voters, with too many lost ones.
func (m *rebootMonitor) isWaitRequired(descriptor *protocol.Descriptor) bool {
	_, isMember := descriptor.FindStore(m.node.Store)
	if isMember && descriptor.ToleratesImages() {
		return !descriptor.CoversEveryQuorum(m.canAnswer, func(member protocol.Replica) bool {
			opened := m.run.findMemberNode(member).opened
			return opened != nil && opened.Store.IsTrusted()
		})
	}
	return isMember && slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool {
		return member.Role.CanVote() && !m.canAnswer(member) && m.lacksValidFence(member.Store)
	})
}

// canAnswer is false for a lost store. A restored copy is not lost until it is retired.
func (m *rebootMonitor) canAnswer(member protocol.Replica) bool {
	memberNode := m.run.findMemberNode(member)
	return !slices.Contains(m.run.lostStores, member.Store) || memberNode.opened != nil && memberNode.Store == member.Store
}

// lacksValidFence reports whether a majority of the hosts holds no fence of the node's previous process against store.
// A host that has restarted or was replaced holds none.
func (m *rebootMonitor) lacksValidFence(store protocol.StoreID) bool {
	r := m.run
	return m.hosts == nil || m.hosts.HasQuorum(func(host protocol.Replica) bool {
		hostNode := r.findMemberNode(host)
		current, isMember := r.findOracleDescriptor().FindReplica(host.ID)
		return !isMember || !current.Role.IsNewVoter() || !hostNode.isRunning() ||
			!r.fences.isHeld(m.node.previousProcess, hostNode.Process, m.hosts.Generation, store)
	})
}

// countVoters returns the number of voters that descriptor has after its joint configuration, if any, has ended.
func countVoters(descriptor *protocol.Descriptor) (voterCount int) {
	for _, member := range descriptor.Replicas {
		if member.Role.IsNewVoter() {
			voterCount++
		}
	}
	return voterCount
}

// findOracleDescriptor returns nil if no host of the oracle runs.
func (r *run) findOracleDescriptor() *protocol.Descriptor {
	for _, descriptor := range r.listNewestDescriptors() {
		if keyspace.GetTable(descriptor.StartKey) == keyspace.TableOracle {
			return descriptor
		}
	}
	return nil
}

// trustDisk is `kalden node trust-disks` for n alone, because another node may be running on a copy.
func (r *run) trustDisk(n *Node) {
	r.counts["reboot_trusted_by_simulation"]++
	store := n.opened.Store
	n.Process.Post(func() {
		disk := store.HandleRecoveryQuery(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}}).Disk
		store.HandleRecoveryQuery(protocol.RecoveryQuery{TrustedIncarnations: []uint64{disk.Incarnation}})
	})
}
