package admin

import (
	"encoding/json"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Durations, before scaling.
const (
	listTimeout, registryTimeout = 500 * time.Millisecond, 300 * time.Millisecond
	// pingTimeout includes the time to establish a connection.
	pingTimeout = 500 * time.Millisecond
	// maxListAge limits how often a console makes placement encode all nodes while no count changes.
	maxListAge = 2 * time.Second
	// maxRegistryAge is the same for the registry of a placement replica without a leader.
	maxRegistryAge = 30 * time.Second
)

// survey is all that a gateway could learn about the cluster. diagnoseCluster needs nothing else.
type survey struct {
	status *kaldenv1.ClusterStatus
	// ownGateway is the gateway that surveys.
	ownGateway placement.Gateway
	// If status.IsPartial is set, IsLive tells whether a node answered this gateway, the state of the
	// other gateways is unknown, and the ranges are only those that this gateway has used.
	nodes                                    []placement.NodeStatus
	gateways                                 []placement.Gateway
	unavailableRanges, underReplicatedRanges []*kaldenv1.RangeInfo
	// hasUnavailableHotRange is set if transfers write to an unavailable range, or may do so to one that is not listed.
	hasUnavailableHotRange bool
	// isOnlyHistoryWaiting is set if all unavailable ranges are history ranges that wait for an absent voter.
	isOnlyHistoryWaiting bool
	// isConfirmedDown holds the IDs of the ranges that placement or the state of their nodes shows to be unavailable.
	isConfirmedDown map[uint64]bool
	// details is nil if status.IsPartial is set.
	details *placement.Details
}

// placementLists holds the last lists of placement. Only the loop uses it, and its slices are never modified.
type placementLists struct {
	nodes    []placement.NodeStatus
	gateways []placement.Gateway
	details  *placement.Details
	// counts are those of the status at updateTime.
	counts     [4]uint32
	updateTime time.Duration
}

// surveyCluster returns a survey whose status has its diagnosis. It takes at most about 2 s while placement is down.
func (s *Service) surveyCluster(client placement.Client) *survey {
	// Each step leaves a part of the caller's time to the next, whatever the timeout scale.
	result := &survey{status: s.collectStatus(shortenDeadline(client, 0.75))}
	status := result.status
	status.IsPartial = status.IsPartial || !s.refreshLists(shortenDeadline(client, 0.4), status)
	var unavailable, underReplicated []protocol.RangeStatus
	if status.IsPartial {
		result.nodes = s.pingNodes(client)
		unavailable, underReplicated = s.classifyCachedRanges(result.nodes)
		status.LiveNodeCount = uint32(len(filterItems(result.nodes, func(node placement.NodeStatus) bool { return node.IsLive })))
		status.NodeCount = status.LiveNodeCount + uint32(len(filterItems(result.nodes, isNodeDown)))
		status.UnavailableRangeCount = max(status.UnavailableRangeCount, uint32(len(unavailable)))
		// Zero would allow an operator to stop a node, and placement may have failed since its summary.
		status.UnderReplicatedRangeCount = max(1, status.UnderReplicatedRangeCount, status.UnavailableRangeCount, uint32(len(unavailable)+len(underReplicated)))
	} else {
		result.nodes, result.details = s.lists.nodes, s.lists.details
		unavailable, underReplicated = result.details.UnavailableRanges, result.details.UnderReplicatedRanges
	}
	// Without placement, the nodes can report more waiting ranges than this gateway has used.
	status.RangeCount = max(status.RangeCount, status.UnderReplicatedRangeCount)
	result.isConfirmedDown = s.findConfirmedOutages(result, unavailable)
	result.hasUnavailableHotRange = slices.ContainsFunc(unavailable, s.isHotRange) ||
		!status.IsPartial && int(status.UnavailableRangeCount) > max(len(unavailable), result.details.ColdUnavailableCount)
	result.isOnlyHistoryWaiting = !status.IsPartial && status.UnavailableRangeCount > 0 && int(status.UnavailableRangeCount) <= result.details.WaitingHistoryCount
	result.unavailableRanges, result.underReplicatedRanges = s.convertRanges(limitRanges(unavailable)), s.convertRanges(limitRanges(underReplicated))

	result.ownGateway = s.describeGateway()
	result.gateways = slices.Clone(s.lists.gateways)
	if index := slices.IndexFunc(result.gateways, func(gateway placement.Gateway) bool { return gateway.Name == s.settings.Name }); index >= 0 {
		result.ownGateway.URL = result.gateways[index].URL
		result.gateways[index] = result.ownGateway
	} else {
		result.gateways = append(result.gateways, result.ownGateway)
	}
	status.Diagnosis = diagnoseCluster(result)
	return result
}

// findConfirmedOutages returns survey.isConfirmedDown.
func (s *Service) findConfirmedOutages(surveyed *survey, unavailable []protocol.RangeStatus) map[uint64]bool {
	// Placement lists at most MaxDetailRangeCount ranges, which may omit those whose probes have timed out.
	if status := surveyed.status; !status.IsPartial && (status.Oracle.Leader == "" || status.EvidenceTail.Leader == "") {
		cached, _ := s.classifyCachedRanges(surveyed.nodes)
		unavailable = slices.Concat(unavailable, cached)
	}
	isDown := make(map[uint64]bool)
	for _, described := range unavailable {
		isDown[uint64(described.Descriptor.ID)] = true
	}
	return isDown
}

// shortenDeadline returns client with fraction of its remaining time.
func shortenDeadline(client placement.Client, fraction float64) placement.Client {
	now := client.Loop.Now()
	client.Deadline = now + time.Duration(fraction*float64(client.Deadline-now))
	return client
}

func limitRanges(ranges []protocol.RangeStatus) []protocol.RangeStatus {
	return ranges[:min(len(ranges), placement.MaxDetailRangeCount)]
}

func filterItems[Item any](items []Item, isKept func(Item) bool) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !isKept(item) })
}

// refreshLists makes s.lists agree with status, and reports whether placement answered.
func (s *Service) refreshLists(client placement.Client, status *kaldenv1.ClusterStatus) bool {
	lists, now := s.lists, s.core.Loop.Now()
	counts := [...]uint32{status.NodeCount, status.LiveNodeCount, status.UnavailableRangeCount, min(status.UnderReplicatedRangeCount, 1)}
	calls := []func(placement.Client) error{func(client placement.Client) error {
		list, err := client.ListGateways()
		lists.gateways = list.Gateways
		return err
	}}
	if lists.details == nil || lists.counts != counts || now-lists.updateTime > client.Timing.Apply(maxListAge) {
		lists.counts, lists.updateTime = counts, now
		calls = append(calls,
			func(client placement.Client) (err error) { lists.nodes, err = s.loadNodes(client); return err },
			func(client placement.Client) (err error) { lists.details, err = client.GetDetails(); return err })
	}
	hasFailed := false
	core.RunConcurrently(client.WithTimeout(listTimeout), len(calls), func(client placement.Client, index int) {
		if calls[index](client) != nil {
			hasFailed = true
		}
	})
	if !hasFailed {
		s.lists = lists
	}
	return !hasFailed
}

// loadRegistry replaces old lists with the registry of any placement replica that answers.
func (s *Service) loadRegistry(client placement.Client) {
	if len(s.lists.nodes) > 0 && s.core.Loop.Now()-s.lists.updateTime < client.Timing.Apply(maxRegistryAge) {
		return
	}
	_, encoded := s.core.Recovery.PingNodes(client.Task, s.core.Recovery.ListHosts(keyspace.TablePlacement), true, client.Deadline)
	var registry placement.Registry
	if json.Unmarshal(encoded, &registry) == nil && len(registry.Nodes) > 0 {
		s.lists = placementLists{nodes: registry.Nodes, gateways: registry.Gateways, updateTime: s.core.Loop.Now()}
		s.rememberNodes(registry.Nodes)
	}
}

// pingNodes returns the known nodes without their figures. A node that only a route or the seeds name has its address as its name.
func (s *Service) pingNodes(client placement.Client) (nodes []placement.NodeStatus) {
	s.loadRegistry(shortenDeadline(client, 0.4).WithTimeout(registryTimeout))
	var addresses []string
	isListed := make(map[string]bool)
	addNode := func(node placement.NodeStatus) {
		if !isListed[node.Address] {
			isListed[node.Address], addresses, nodes = true, append(addresses, node.Address), append(nodes, node)
		}
	}
	for _, node := range s.lists.nodes {
		addNode(placement.NodeStatus{Node: node.Node, State: node.State, ReplicaCount: node.ReplicaCount})
	}
	if len(nodes) == 0 {
		unnamed := s.core.Recovery.ListHosts(keyspace.TablePlacement)
		for _, descriptor := range s.core.Router.ListCachedRanges() {
			for _, replica := range descriptor.Replicas {
				unnamed = append(unnamed, replica.Address)
			}
		}
		for _, address := range unnamed {
			addNode(placement.NodeStatus{Node: placement.Node{Name: address, Address: address}, State: placement.StateActive})
		}
	}
	hasAnswered, _ := s.core.Recovery.PingNodes(client.Task, addresses, false, client.WithTimeout(pingTimeout).Deadline)
	for index := range nodes {
		nodes[index].IsLive = hasAnswered[nodes[index].Address]
	}
	return nodes
}

// classifyCachedRanges returns the ranges of the router that have a replica on one of nodes that is not live.
func (s *Service) classifyCachedRanges(nodes []placement.NodeStatus) (unavailable, underReplicated []protocol.RangeStatus) {
	isDown := make(map[string]bool)
	for _, node := range nodes {
		isDown[node.Address] = !node.IsLive
	}
	for _, descriptor := range s.core.Router.ListCachedRanges() {
		described := protocol.RangeStatus{Route: protocol.Route{Descriptor: descriptor}}
		for _, replica := range descriptor.Replicas {
			if isDown[replica.Address] {
				described.UnhealthyReplicas = append(described.UnhealthyReplicas, replica.ID)
			}
		}
		if !descriptor.HasQuorum(func(replica protocol.Replica) bool { return !isDown[replica.Address] }) {
			unavailable = append(unavailable, described)
		} else if len(described.UnhealthyReplicas) > 0 {
			underReplicated = append(underReplicated, described)
		}
	}
	return unavailable, underReplicated
}

// isHotRange reports whether transfers write to the range.
func (s *Service) isHotRange(described protocol.RangeStatus) bool {
	timestamp := s.core.Oracle.EstimateClock().PredictTimestamp(0)
	for tailIndex := range s.core.Transactions.GetTailSchedule().GetLatestCount() {
		if described.Descriptor.ContainsKey(keyspace.AppendEvidenceKey(nil, byte(tailIndex), timestamp)) {
			return true
		}
	}
	table := keyspace.GetTable(described.Descriptor.StartKey)
	return table == keyspace.TableAccount || table == keyspace.TableRequest
}
