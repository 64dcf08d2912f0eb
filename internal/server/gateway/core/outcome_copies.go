package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

const (
	// holderRefreshInterval, before scaling, separates two choices of the nodes that may hold the copy of the outcomes.
	holderRefreshInterval = 5 * time.Second
	routePageCount        = 256
)

// maintainOutcomeHolders runs while the gateway has a local node. It keeps the previous holders while placement does not answer.
func (c *Core) maintainOutcomeHolders(task *eventloop.Task) {
	for interval := c.Timing.Apply(holderRefreshInterval); ; task.Sleep(interval) {
		if !c.Version.IsActive(versions.OutcomeCopies) {
			continue
		}
		client := placement.Client{Loop: c.Loop, Task: task, Sender: c.Router, Timing: c.Timing, Deadline: c.Loop.Now() + interval}
		nodes, nodesErr := client.ListNodes()
		descriptors, rangesErr := listOutcomeRanges(client)
		if nodesErr != nil || rangesErr != nil {
			continue
		}
		c.Loop.GetRandom().Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
		holders := chooseOutcomeHolders(c.localNode, nodes, descriptors)
		c.Transactions.SetCopying(len(holders) > 0)
		c.outcomeSender.SetHolders(holders)
	}
}

// listOutcomeRanges returns the evidence ranges that still change, and the request ranges, which follow them. The router's cache can have former members.
func listOutcomeRanges(client placement.Client) (descriptors []*protocol.Descriptor, _ error) {
	for key := keyspace.TableEvidence.GetStartKey(); ; {
		routes, err := client.ListRoutes(key, routePageCount)
		for _, route := range routes {
			if keyspace.GetTable(route.Descriptor.StartKey) > keyspace.TableRequest {
				return descriptors, nil
			}
			if key = route.Descriptor.EndKey; !route.Descriptor.IsFinal {
				descriptors = append(descriptors, route.Descriptor)
			}
		}
		if len(routes) < routePageCount {
			return descriptors, err
		}
	}
}

// chooseOutcomeHolders returns the live nodes that share none of descriptors with local. It prefers those
// without any of them, and then another rack.
func chooseOutcomeHolders(local placement.Node, nodes []placement.NodeStatus, descriptors []*protocol.Descriptor) (addresses []string) {
	isMember, isPeer := map[protocol.StoreID]bool{}, map[protocol.StoreID]bool{local.Store: true}
	for _, descriptor := range descriptors {
		hasLocal := slices.ContainsFunc(descriptor.Replicas, func(member protocol.Replica) bool { return member.Store == local.Store })
		for _, member := range descriptor.Replicas {
			isMember[member.Store], isPeer[member.Store] = true, isPeer[member.Store] || hasLocal
		}
	}
	getRank := func(node placement.NodeStatus) (rank int) {
		if isMember[node.Store] {
			rank += 2
		}
		if node.Rack == local.Rack {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(nodes, func(left, right placement.NodeStatus) int { return cmp.Compare(getRank(left), getRank(right)) })
	for _, node := range nodes {
		if node.IsLive && node.State == placement.StateActive && !isPeer[node.Store] {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
