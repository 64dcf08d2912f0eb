package simulation

import (
	"errors"
	"slices"
	"time"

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

// rebootNode is eraseMemory in a run that must end without an operator. A reboot beside a lost store that was not fenced
// needs one (TestRebootBesideLostDiskWaitsAndLosesNothing). The simulation knows that the disk is current, so it ends that wait itself.
func (r *run) rebootNode(n *Node) {
	r.counts["reboot"]++
	if r.reportFailure(n.eraseMemory()); r.areLostStoresReplaced() {
		return
	}
	r.counts["reboot_beside_lost_store"]++
	var waitDuration time.Duration
	var poll func()
	poll = func() {
		switch {
		case n.isRemoved || slices.Contains(r.lostStores, n.Store) || n.opened != nil && n.opened.Store.IsTrusted():
			return
		case n.opened == nil || !n.isRunning() || !r.sharesRangeWithLostStore(n):
		case waitDuration < lostVoterTimeout && r.injector.IsInjecting():
			waitDuration += lostVoterPollInterval
		default:
			r.restartAsTrusted(n)
		}
		r.World.After(lostVoterPollInterval, poll)
	}
	poll()
}

// sharesRangeWithLostStore ignores a restored copy that has not been retired, because that answers.
func (r *run) sharesRangeWithLostStore(n *Node) (isShared bool) {
	isGone := func(member protocol.Replica) bool {
		return slices.Contains(r.lostStores, member.Store) && !slices.ContainsFunc(r.Nodes, func(other *Node) bool { return other.opened != nil && other.Store == member.Store })
	}
	r.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		_, isMember := status.Descriptor.FindStore(n.Store)
		isShared = isShared || isMember && slices.ContainsFunc(status.Descriptor.Replicas, isGone)
	})
	return isShared
}

// restartAsTrusted gives n the anchors that it would have without the reboot. It does nothing until n has recorded a sync counter.
func (r *run) restartAsTrusted(n *Node) {
	volatile := provenance.NewVolatileAnchor(n.getProvenance())
	counter, isTrusted := volatile.ReadCounter(n.Store)
	if counter == 0 || isTrusted {
		return
	}
	r.counts["reboot_trusted_by_simulation"]++
	r.killNode(n, true)
	anchor, err := provenance.Open(n.disk.files, dataDirectory, true, n.getProvenance())
	if err == nil {
		_, err = anchor.CheckStore(n.Store, counter)
		err = errors.Join(err, anchor.Write(counter, true), anchor.Close())
	}
	r.reportFailure(errors.Join(err, volatile.WriteCounter(n.Store, counter, true), volatile.Close()))
	r.startNode(n)
}
