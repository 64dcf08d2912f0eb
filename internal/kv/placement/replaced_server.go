package placement

import (
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/network/versions"
)

// A superseded store may register again, as it must after its node ran for a while without its disk. Only the
// server generation tells that apart from the return of a server which the operator has replaced.

// getStoredGeneration returns what the registry records of serverGeneration. Replicas with an earlier binary ignore it.
func (m *stateMachine) getStoredGeneration(serverGeneration uint64) uint64 {
	if m.processes.header.Version < versions.SafetyChecks {
		return 0
	}
	return serverGeneration
}

// refuseReplacedServer returns nil twice unless a later server has registered under the name of node. The
// replaced one runs for as long as ranges list its store, because one of them may need its vote.
func (l *leader) refuseReplacedServer(node Node, serverGeneration uint64) (*reportFeedback, error) {
	holder, found := l.registry.byName.Get(node.Name)
	if !found || holder.Store == node.Store || holder.ServerGeneration <= serverGeneration {
		return nil, nil
	}
	err := fmt.Errorf("this server has been replaced: it has server_generation=%d, and node %q has registered with server_generation=%d at %s",
		serverGeneration, node.Name, holder.ServerGeneration, holder.Address)
	if !l.directory.isComplete() || slices.ContainsFunc(l.directory.copysets.Values(), func(set *copyset) bool {
		_, isMember := set.template.FindStore(node.Store)
		return isMember
	}) {
		l.replacedDeadlines[node.Store] = l.clock + l.timing.Apply(silentReportLimit*getReportInterval(true))
		return nil, err
	}
	return &reportFeedback{StopReason: err.Error()}, nil
}
