package placement

import (
	"fmt"
	"slices"
)

// A superseded store may register again, as it must after its node ran for a while without its disk. The server
// generation tells that apart from the return of a server which the operator has replaced. So does another address,
// where the generations are equal because an earlier release made the replacement.

// getStoredGeneration returns what the registry records of serverGeneration.
func (m *stateMachine) getStoredGeneration(serverGeneration uint64) uint64 {
	if m.processes.header.Version < generationsVersion {
		return 0
	}
	return serverGeneration
}

// refuseReplacedServer returns nil twice unless a later server has registered under the name of node. The
// replaced one runs for as long as ranges list its store, because one of them may need its vote.
func (l *leader) refuseReplacedServer(node Node, serverGeneration uint64) (*reportFeedback, error) {
	holder, found := l.registry.byName.Get(node.Name)
	if !found || holder.Store == node.Store || holder.ServerGeneration < serverGeneration {
		return nil, nil
	}
	if _, isSuperseded := l.registry.stores.Get(node.Store); holder.ServerGeneration == serverGeneration && (!isSuperseded || holder.Address == node.Address) {
		return nil, nil
	}
	err := fmt.Errorf("this server has been replaced: it has server_generation=%d, and node %q has registered with server_generation=%d at %s; "+
		"to use it again, stop that one and put a higher value into server-generation.json", serverGeneration, node.Name, holder.ServerGeneration, holder.Address)
	if !l.directory.isComplete() || slices.ContainsFunc(l.directory.copysets.Values(), func(set *copyset) bool {
		_, isMember := set.template.FindStore(node.Store)
		return isMember
	}) {
		l.replacedDeadlines[node.Store] = l.clock + l.timing.Apply(silentReportLimit*getReportInterval(true))
		return nil, err
	}
	return &reportFeedback{StopReason: err.Error()}, nil
}

// addressCheck is one call of AgentOptions.CheckAddress.
type addressCheck struct {
	processID uint64
	isDone    bool
	err       error
	// previousErr is the failure of the check before, which is reported while this one runs.
	previousErr error
}

// confirmTakeover reports whether node may take its name from another store. Its address must lead to it. The original
// of a moved node has the same certificate and server generation, and would otherwise take the name while that one is down.
// The result is false without an error until the first check has ended. processID is zero without AgentOptions.CheckAddress.
func (l *leader) confirmTakeover(node Node, processID uint64) (bool, error) {
	// Not every network lets a host reach its own address.
	if holder, found := l.registry.byName.Get(node.Name); !found || holder.Store == node.Store || processID == 0 || processID == l.processID {
		delete(l.addressChecks, node.Store)
		return true, nil
	}
	check := l.addressChecks[node.Store]
	switch {
	case check == nil || check.processID != processID:
		check = l.startAddressCheck(node, processID, nil)
	case check.isDone && check.err == nil:
		return true, nil
	case check.isDone:
		check = l.startAddressCheck(node, processID, check.err)
	}
	if check.previousErr == nil {
		return false, nil
	}
	return false, fmt.Errorf("node name %q belongs to another store, and address=%q does not lead to this process: %w", node.Name, node.Address, check.previousErr)
}

func (l *leader) startAddressCheck(node Node, processID uint64, previousErr error) *addressCheck {
	check := &addressCheck{processID: processID, previousErr: previousErr}
	l.addressChecks[node.Store] = check
	l.loop.Go(func() { check.err = l.checkAddress(node.Address, processID) }, func() { check.isDone = true })
	return check
}
