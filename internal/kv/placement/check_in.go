package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// CheckInInterval is the time between two calls of Client.CheckIn by one process, before scaling.
const CheckInInterval = time.Second

// ClusterView is what each process learns from placement.
type ClusterView struct {
	// Version is the cluster version. It can be below versions.Oldest until the first check-in after an upgrade.
	Version versions.Version `json:"version,omitempty"`
	// Seeds are the sorted addresses of the hosts of placement and the oracle. It is empty if they are unknown.
	Seeds []string `json:"seeds,omitempty"`
	// GatewayGenerations holds the server generation of each gateway for which that is not zero.
	GatewayGenerations map[string]uint64 `json:"gateway_generations,omitempty"`
}

// checkInAnswer asks for actionDescribeProcess under Revision if IsDescriptionRequired is set.
type checkInAnswer struct {
	ClusterView
	IsDescriptionRequired bool   `json:"is_description_required,omitempty"`
	Revision              uint64 `json:"revision,omitempty"`
	// ServerGeneration is that of the description with Revision, which a replaced gateway must not overwrite.
	ServerGeneration uint64 `json:"server_generation,omitempty"`
}

// ProcessStatus describes a member of the cluster. Only Name is set until a node has checked in.
type ProcessStatus struct {
	Process
	IsLive   bool   `json:"is_live"`
	Revision uint64 `json:"revision"`
	// IsExcluded marks a node whose store a range recovery has given up.
	IsExcluded bool `json:"is_excluded,omitempty"`
}

// ProcessList holds the nodes that are not decommissioned, and then the gateways that are not removed.
type ProcessList struct {
	ClusterView
	Processes []ProcessStatus `json:"processes"`
	// InitialVersion is the cluster version at the creation or restore of the cluster. It is zero if that is below 5, or unknown.
	InitialVersion versions.Version `json:"initial_version,omitempty"`
}

// CheckIn returns the view of the cluster, and replicates process if it has changed.
func (c Client) CheckIn(process Process) (ClusterView, error) {
	change := processChange{Name: process.Name, Digest: process.computeDigest()}
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionCheckIn, Process: change})
	isReplaced := process.IsGateway && process.getServerGeneration() < result.CheckIn.ServerGeneration
	if err == nil && result.CheckIn.IsDescriptionRequired && process.Version >= result.CheckIn.Version && !isReplaced {
		change.Process = &process
		_, err = c.executeRequest(protocol.KindWrite, request{Action: actionDescribeProcess, Process: change, Revision: result.CheckIn.Revision})
	}
	return result.CheckIn.ClusterView, err
}

// ListProcesses returns the members of the cluster.
func (c Client) ListProcesses() (ProcessList, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionListProcesses})
	return result.Processes, err
}

// TimestampSource yields fresh timestamps of the oracle. *txn.Client implements it.
type TimestampSource interface {
	GetTimestamp(deadline time.Duration, done func(uint64, error))
}

// setRemovalTimestamp must follow findStoppedGateway.
func (c Client) setRemovalTimestamp(change *processChange, source TimestampSource) (err error) {
	change.RemovalTimestamp, err = eventloop.Await(c.Task, func(done func(uint64, error)) { source.GetTimestamp(c.Deadline, done) })
	return err
}

// RemoveGateway makes the cluster forget a gateway that has stopped. It succeeds for an unknown name.
// With isPermanent, its name then needs a higher server generation.
func (c Client) RemoveGateway(name string, isPermanent bool, source TimestampSource) error {
	for {
		gateway, err := c.findStoppedGateway(name)
		if err != nil || !gateway.IsGateway {
			return err
		}
		removal := request{Action: actionRemoveGateway, Process: processChange{Name: name, IsPermanent: isPermanent}, Revision: gateway.Revision}
		if err := c.setRemovalTimestamp(&removal.Process, source); err != nil {
			return err
		}
		if _, err := c.executeRequest(protocol.KindWrite, removal); err != nil {
			return err
		}
	}
}

// RaiseGatewayGeneration makes nodes refuse the servers of a stopped gateway, which need not have started, below minGeneration.
// Unless isReplaced is set, the cluster also forgets the gateway, and refuses its last server whatever generation that has.
func (c Client) RaiseGatewayGeneration(name string, minGeneration uint64, isReplaced bool, source TimestampSource) error {
	for {
		// The revision is read first, so the write has no effect if the gateway has checked in since the list.
		result, err := c.executeRequest(protocol.KindRead, request{Action: actionCheckIn, Process: processChange{Name: name}})
		if err != nil {
			return err
		}
		entry := result.CheckIn
		gateway, err := c.findStoppedGateway(name)
		isRemoval := gateway.IsGateway && !isReplaced
		if err != nil || !isRemoval && entry.ServerGeneration >= minGeneration {
			return err
		}
		process := gateway.Process
		if isRemoval || !gateway.IsGateway {
			process = Process{Name: name, Version: entry.Version} // The entry is no member.
		}
		process.setServerGeneration(max(minGeneration, entry.ServerGeneration+1))
		write := request{Action: actionDescribeProcess, Process: processChange{Name: name, Process: &process}, Revision: entry.Revision}
		if isRemoval {
			if err := c.setRemovalTimestamp(&write.Process, source); err != nil {
				return err
			}
		}
		if _, err := c.executeRequest(protocol.KindWrite, write); err != nil {
			return err
		}
	}
}

// findStoppedGateway returns the zero value if no member has name, and fails if that is a node or is running.
func (c Client) findStoppedGateway(name string) (ProcessStatus, error) {
	list, err := c.ListProcesses()
	switch index := slices.IndexFunc(list.Processes, func(process ProcessStatus) bool { return process.Name == name }); {
	case err == nil && list.Version < generationsVersion:
		return ProcessStatus{}, fmt.Errorf("%w: the cluster has version=%d", versions.ErrInactive, list.Version)
	case err != nil || index < 0:
		return ProcessStatus{}, err
	case !list.Processes[index].IsGateway:
		return ProcessStatus{}, fmt.Errorf("%w: name=%q is a node, expected a gateway", ErrRefused, name)
	case list.Processes[index].IsLive:
		return ProcessStatus{}, fmt.Errorf("%w: gateway %q is running: stop it first", ErrRefused, name)
	default:
		return list.Processes[index], nil
	}
}

func (l *leader) handleCheckIn(change processChange) checkInAnswer {
	entry, found := l.processes.entries.Get(change.Name)
	if now := l.host.GetTime(); now >= l.nextReviewTime {
		l.nextReviewTime = now + l.timing.Apply(CheckInInterval)/2
		l.updateSeeds()
		l.raiseVersion()
		l.updateGatewayGenerations()
	}
	return checkInAnswer{
		ClusterView: l.getClusterView(), IsDescriptionRequired: !found || entry.Digest != change.Digest,
		Revision: entry.Revision, ServerGeneration: entry.getServerGeneration(),
	}
}

func (l *leader) updateGatewayGenerations() {
	l.gatewayGenerations = make(map[string]uint64)
	for _, entry := range l.processes.entries.Values() {
		if generation := entry.getServerGeneration(); generation > 0 {
			l.gatewayGenerations[entry.Name] = generation
		}
	}
}

func (l *leader) getClusterView() ClusterView {
	return ClusterView{Version: l.processes.header.Version, Seeds: l.seeds, GatewayGenerations: l.gatewayGenerations}
}

func (l *leader) updateSeeds() {
	if !l.directory.isComplete() {
		return
	}
	var seeds []string
	l.directory.copysets.Scan(func(_ copysetID, set *copyset) bool {
		if set.class.isSystem() {
			for _, member := range set.template.Replicas {
				seeds = append(seeds, member.Address)
			}
		}
		return true
	})
	slices.Sort(seeds)
	l.seeds = slices.Compact(seeds)
}

// raiseVersion proposes the highest version that all members support. A member that is down counts with
// its last description, and a node that has none prevents the raise. No member holds it below versions.Oldest,
// because such a process cannot connect to this one. A store that a range recovery has excluded never returns, so it does not count.
func (l *leader) raiseVersion() {
	header := l.processes.header
	if header.Version >= versions.Latest || !l.directory.isComplete() {
		return
	}
	version := versions.Latest
	for _, process := range l.listProcesses(l.getClusterState()) {
		if !process.IsExcluded {
			version = min(version, process.Version)
		}
	}
	if version = max(version, versions.Oldest); version > header.Version {
		l.logger.Info("raising the cluster version", "version", version)
		l.host.Propose(protocol.EncodeJSON(request{Version: formatVersion, Action: actionRaiseVersion, Process: processChange{Version: version}, Revision: header.Revision}))
	}
}

func (l *leader) listProcesses(state *clusterState) (processes []ProcessStatus) {
	for _, store := range state.stores {
		if store.isMember() {
			entry, _ := l.processes.entries.Get(store.Name)
			if entry.IsGateway {
				entry = processEntry{} // The node has taken the name of a gateway, and not yet checked in.
			}
			entry.Name = cmp.Or(store.Name, store.Address)
			isExcluded := l.listAbandonedStores != nil && slices.Contains(l.listAbandonedStores(), store.Store)
			processes = append(processes, ProcessStatus{Process: entry.Process, IsLive: store.isLive, Revision: entry.Revision, IsExcluded: isExcluded})
		}
	}
	for _, entry := range l.processes.entries.Values() {
		if entry.IsGateway {
			processes = append(processes, ProcessStatus{Process: entry.Process, IsLive: !l.isGatewayDown(entry.Name), Revision: entry.Revision})
		}
	}
	return processes
}

// findSeedRefusal refuses a decommissioning of names that takes the last seed from a process which cannot learn others.
// A full disk shows only when the seeds change, so once the nodes are empty, each process must have saved another.
func (l *leader) findSeedRefusal(state *clusterState, names []string) string {
	isLeaving, isRemaining := make(map[string]bool), make(map[string]bool)
	isFinished := true
	for _, store := range state.stores {
		if slices.Contains(names, store.Name) && !store.IsSuperseded {
			isLeaving[store.Address], isFinished = true, isFinished && !store.isMember()
		} else if store.isLive && store.State != StateDecommissioning {
			isRemaining[store.Address] = true
		}
	}
	var stranded []string
	for _, process := range l.listProcesses(state) {
		_, hasAnnounced := l.announcements.Get(process.Name)
		if (process.HasFixedSeeds || !process.IsLive || process.IsGateway && !hasAnnounced || isFinished) && !slices.Contains(names, process.Name) &&
			slices.ContainsFunc(process.Seeds, func(seed string) bool { return isLeaving[seed] }) &&
			!slices.ContainsFunc(process.Seeds, func(seed string) bool { return isRemaining[seed] }) {
			stranded = append(stranded, process.Name)
		}
	}
	if len(stranded) == 0 {
		return ""
	}
	return fmt.Sprintf("%d processes, among them %v, are down or cannot save new seeds, and no live node of their seeds would remain: "+
		"first start or remove them, or change their seeds", len(stranded), stranded[:min(len(stranded), maxNamedBlockerCount)])
}
